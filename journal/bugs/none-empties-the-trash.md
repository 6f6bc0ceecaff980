# A missing term emptied the trash

**How it showed.** Tried as a new user would, `set_trash(volume, settings.get("keep_s"))` passed `None`, which emptied the trash and turned it off.
`collect(min_age_s=None)` erased with no wait. A plain gRPC `TrashSet` without `keep_s` did the same (`missing-term-empties-the-trash`).

**Cause.** Protobuf takes `None` for a field that is not set, and a field without presence then reads as 0.

**Fix.** `keep_s` and `on` have presence, and a gateway refuses a request without them. Python's `build` refuses `None` for those two and for every
field without presence, which it finds in the descriptor. That also covers `exchange=None` beside `replace=True`, and `absent=None`. Of the other
fields without presence only `min_age_s` has a harmful zero. A gateway still accepts it, since collectors of 0.2.0 send no zero.

**Test.** `test_a_missing_value_is_refused_by_the_client_and_by_the_gateway`, and "a zero that is meant reaches the service" in
`clients/cases/calls.json`.

**Cost.** A client of 0.2.0 cannot turn the trash or the collection off through a new gateway. It gets an error that says so.
