# A lease outlived its own client's delete

**How it showed.** An independent test of the fixes to the clients renamed a leased file's directory from another client, and had the holder delete
the new one before its next renewal. The lease was still held.

**Cause.** Only a renewal shows that a file has left its path.

**Fix.** Under format 5 the service refuses that delete as `lease_held`, since it lacks the token. The client then sends it again with all its tokens,
and doubts all those leases. That also lets a delete through that overlaps the grant of a lease. A delete with `break_leases` doubts every lease from
the start.

The gap remains under format 4, where any client's delete has the same effect. Closing it there would cost a renewal of every lease at every recursive
delete.

**Test.** "a delete ends a lease whose file has come below it unnoticed" in `clients/cases/calls.json`.

**Cost.** A recursive delete that another client's lease stops is sent twice, and its client's leases are not held during the repeat.
