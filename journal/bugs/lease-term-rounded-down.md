# A Rust client's lease could be shorter than it was told

**How it showed.** By reading. `Namespace::lease_acquire` tells its caller to count the term that it gave, but asked the
cluster for up to a millisecond less. A term of under a millisecond was called `invalid`.

**Cause.** The term was rounded down to whole milliseconds.

**Fix.** It is rounded up. The Go and Python clients count the rounded term themselves, so they were right.

An independent review later found the same rounding in `gridlog lease acquire` and `renew`, which now round up too.

**Tests.** `a_lease_is_never_shorter_than_its_holder_asked` and `a_lease_is_never_shorter_than_the_command_line_asked`.

**Cost.** None.
