# one-lost-request-stops-the-archive

**Found by** an independent test with a faulty proxy before the store.

**How it showed.** One unanswered upload stopped the archive for 60 s, without a warning.

**Cause.** The follower waited out the timeout, which is long so that a slow link can finish.

**Fix.** A `Repeater` sends a segment, a manifest or a part again once it is overdue by the recent ones. The first attempt goes on, so a slow store still gets it. The script then lost under a second, also with the default timeout.

**Test.** The tests in `repeater.rs`, and the lost writes of the simulator's archive world. The planted bug `archive-waits-for-a-lost-upload` takes the fix out.

**Cost.** An upload that is suddenly slow is sent twice.
