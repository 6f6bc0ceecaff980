# restarted-leader-forgets-a-dispute

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** operating.md, "Meanwhile no volume can be moved off its shard".
- **Trigger:** the outvoted replica is stopped, and the leader node restarts. `volume move` succeeds, and after the manual's steps for a wrong majority /v has the wrong name.
- **Control:** no restart of the leader node. The move is refused.
- **Cause:** `Checkpoints::has_diverged` (leader/trim.rs), which `vet::sources` uses, is only in a leader's memory. A replica with no report counts as agreeing.
- **Seen:** 2 of 2, and the control passed.
- **Note:** the control ends at the refusal. Carried on to the manual's steps, it meets outvoted-replica-is-trimmed-past.
