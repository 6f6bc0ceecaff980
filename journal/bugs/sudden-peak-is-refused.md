# sudden-peak-is-refused

**Open.**

**Found by** [a run on 94 machines](../proving-it-at-scale.md#the-whole-rate-with-a-tenth-of-the-files), at `233a2336`.

**How it showed.** After a warm-up of 25 s, 13% of 3.9 million requests a second were refused. Five minutes later, 0.0005% were.

**Cause.** Four shards each had one lane that was full. The planner began one job of 58 pieces, and was still moving them six minutes later.

**Tried.** A source with over half a thread of load now gets the whole window of transfers. That has not been measured.
The planner has only a tenth of a tenant's share during an overload, and raising that has not been tried. See [spreading under load](../spreading-under-load.md#all-of-it-together).

**Test.** None.
