# collect-writes-have-no-event

**Found by** a reading of the manual.

**How it showed.** A watch is said to give every write that succeeds, but `collect_set` and `collect_forget` give no change.

**Cause.** The feed has no kind of change for them.

**Open.** No fix has been tried. The next step is to add those kinds, which takes a new log format and a change to every client.

**Test.** The fault case of this name is expected to fail.
