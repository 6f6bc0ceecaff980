# A batcher's stall was taken for a delay in the network

**How it showed.** By reading, in a review of [uneven-way-shrinks-the-window](uneven-way-shrinks-the-window.md).

**Cause.** A welcome says how long its ping waited to be read. The node counted that only up to the start of the round that read the ping. If it lost its core in that round, it reported too short a wait.
The session would then put the delay down to an uneven way, and allow up to 400 ms more of queue for it.

**Fix.** The node counts up to the moment at which it serves the connection. A stall after that, or while it sleeps with nothing to read, is still not counted.

**Test.** `the_wait_to_be_read_counts_a_stall_in_the_round_that_reads`.

**On real processes,** 16 sessions offered 60,000 requests a second to one batcher, which was stopped and continued for 8 s so that it could serve only some of them.

| The batcher was stopped for | Answered | Mean latency from 2 s into the overload | Mean latency in the first whole second after it |
| --- | --: | --: | --: |
| 10 ms at a time | 40 to 65% | 99 to 153 ms | 12 ms |
| 60 ms at a time | 17 to 27% | 173 to 254 ms | 13 ms |

In both, the excess was refused from the second second on, and nothing was refused from a second after the end. These are single runs on a busy machine. The code before this fix behaved alike.

**Cost.** A node reads the clock once for each connection that it serves in a round.
