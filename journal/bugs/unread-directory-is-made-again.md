# unread-directory-is-made-again

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** A quota kept a deleted directory from being opened. Its old subdirectory was made again, without its ID and quota, and the status was 0.

**Cause.** A directory was made again once the volume had been searched for it, whether or not every deleted directory had been read.

**Fix.** It is made again only once all the tree's deleted directories have been read. Otherwise it is missing, and the directory that was refused is named.

**Test.** The fault case of this name.
