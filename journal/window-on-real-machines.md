# The window on real machines

## The question

This was written before any machine was borrowed. A drill of stalls on one machine collapses as the runs at full size did, and the log's admission window is its cause. But the drill has no round trip and no syncs, and we chose its weather.

**On real hosts, is it the window that spreads the harm of slow ones, and does adding the stall time to it mend that?** Fifteen machines of 4 cores are the fewest with three zones, two shards and several sidecars.
The same machines run three builds in turn: the old one, the new one with the stall time left out, and the new one.
