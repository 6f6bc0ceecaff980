# large-record-stops-a-thin-follower

**Found by** an independent test of the clients' fixes. It showed in its one judged run, and a control with small records passed.

**Cause, by reading.** A page always has its first record, and no attempt lasted over 4 s. This record needs 4.3 s.

**Open.** No fix has been tried, and the gate has no test of it.
