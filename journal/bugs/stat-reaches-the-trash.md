# A stat could reach the trash

**How it showed.** An independent review found it by reading. A `stat` of the internal path of an entry in a trash gave its attributes, where that path is `invalid`.
The answer depended on the replica's hints, so two replicas could differ. A client that is limited to some volumes was denied such a path. No release had the bug.

**Cause.** The fast path of `stat` does not validate a path that leads to an entry, since every stored name had been valid. The trash, buried subtrees and the queues
of dead files were later stored under top-level names that begin with NUL.

**Fix.** The fast path leaves such a path to the ordinary one, which refuses it.

**Test.** `no_stat_reaches_a_hidden_name`.
