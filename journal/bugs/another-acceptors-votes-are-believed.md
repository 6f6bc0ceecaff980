# another-acceptors-votes-are-believed

**How it showed.** An independent review found it by reading. If an acceptor's `votes/` folder was replaced by another acceptor's, as by a
wrong mount or a copy from the wrong node, it started as whole. It had then forgotten its own promises and votes, and could be vouched for.

**Cause.** Only the data folder's `identity` file said whose the folder was. Nothing in a segment did.

**Fix.** Each segment's head names its cluster and its node. A start reads every head before it changes anything. It refuses a segment of
another owner, names the file, and leaves everything as it is. A head also lists the salt of each older segment, so one that is left from an
earlier use of the same disk counts as missing. A segment whose head is damaged is believed only if a later head lists it.

**Test.** Storage's `another_acceptors_votes_are_refused_and_left_alone` and `a_segment_from_an_earlier_use_of_the_same_disk_is_not_believed`.
The simulator now copies files and folders between nodes. The planted bug `votes-of-anybody` takes the fix out.

**Cost.** Vote segments have format 3.
