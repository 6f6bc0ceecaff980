# restarted-healer-removes-a-new-machine

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** healing.md: an absent replica gets a successor "unless it has been added and not yet started".
- **Trigger:** the leader nodes restart while `member replace --host` waits for its new machine. The healer uses up the spare and removes the twin. The command exits 1, and the shard has 4 replicas.
- **Control:** the same wait with no restarts.
- **Cause:** `is_awaited` in `RollCall::next_call` is only in memory, and false for every member at a first call. By reading, `healing on`, or a new `--absence`, resets it too (`set_delays`).
- **Seen:** 2 of 2, and the control passed.
