# forget-ends-waiting-followers

**Open.** An independent test of the fixes found it, and its fault case has the same name.

**How it showed.** A follower waited for a stream that had never existed. After `stream forget` it ended with `not_found`, and never got the first record.

**Cause.** The follower has seen the name end at 0, and then sees it end at the partition's floor.

**Why it is not fixed.** The answers are the same if the stream was made, deleted and forgotten between two polls. A follower that went on would then skip records
in silence, which is worse than a false error. To tell the two apart, a floor would have to keep when its newest stream was deleted, and a follower
would have to say when it last asked. Neither is stored or sent today.
