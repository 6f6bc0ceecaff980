# slowest-syncs-refuse-writes (open)

**How it shows.** With syncs of 2.5 s on every acceptor and 230 writes a second, only 10 to 25% of the writes are answered within 5 s. Service
does not stop, which the case `slowest-syncs-stop-all-service` checks. This is what is left of [slow-syncs-refuse-writes](slow-syncs-refuse-writes.md).

**Cause.** A write takes two syncs. When an acceptor begins a new segment of its vote log it takes five more, and a small log has segments of only 1 MiB.

**The fix that is left to try.** Prepare the next segment away from the thread that commits votes, or with fewer syncs. That changes the order of the
vote log's writes, so it needs the tests of power cuts and failed syncs to be extended first.

**Test.** The fault suite's case of this name, which is expected to fail.
