# bad-spare-blocks-healing

**Found by** an independent test of healing.

**How it showed.** The healer tried a spare with a hung disk for five minutes, beside a sound one. A spare with a full disk was given the seat.

**Cause.** The plan had one choice, and such a spare went on answering the leader.

**Fix.** The plan lists every fit spare, those that have failed last. A spare does not answer if its disk is full when the copy would begin, or if a
sync has hung for an absence. The leader's existing limit on an heir's silence then ends the attempt, so no timeout was added.

**Test.** `the_next_spare_is_tried_when_one_could_not_be_seated`.
