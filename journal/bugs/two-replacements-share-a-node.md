# two-replacements-share-a-node

**Found by** an independent test of the operator's tools.

**How it showed.** Two `member replace` commands ran at once in a local cluster, for two replicas of a shard. Both succeeded, and the shard had one replica fewer.

**Cause.** Both drafted the same name and ports. The one that lost the race found an equal member, and took it for its own.

**Fix.** A command fails if its new member has appeared since it began, though none of its own proposals can have been made. Repeating a command that has finished still succeeds.
If the loser's proposal got no answer, it still cannot tell whose the member is, since both proposed the same bytes.

**Test.** The fault case of this name.

**Cost.** One of the two commands must be repeated.
