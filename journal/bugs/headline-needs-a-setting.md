# headline-needs-a-setting

**Found by** a reading of the manual.

**How it showed.** [The peak's figures](../the-whole-target-again.md) were measured with `messages_per_second = 6000`. The only trial with the default, on worse hosts, had a p99 of 570 ms against 179.

**Cause.** The setting was chosen before slots were compressed, and the two have not been compared on the same hosts.

**Open.** No fix has been tried. The next step is to compare them, and make the better one the default.

**Test.** It has no test. One needs the peak load, on many machines.
