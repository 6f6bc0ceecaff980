# closed-watch-opens-again

**Found by** an independent test of the clients. Release 0.2.0 did not have it.

**How it showed.** A Python loop that closed its watch's iterator went on getting changes, and never ended.

**Cause.** The iterator opens a new stream whenever the last has finished, so that it can go on after an error. It could not tell a close from that.

**Fix.** Both kinds of iterator remember that they have been closed.

**Test.** `test_a_closed_iterator_ends_and_its_watch_loses_nothing`.
