# outvoted-replica-is-trimmed-past

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** operating.md, "If replicas differ": an outvoted replica "goes on following the log", and the steps for a wrong majority bring the shard back.
- **Trigger:** the outvoted, right replica is down for about 10 s (`trim_slack_s` is 20), while writes make its peers checkpoint. It is started again. After the manual's steps no replica serves within 30 s: "the log is trimmed past slot 89; waiting for a sound replica of shard 0 to copy from". No salvage was tried.
- **Control:** it keeps running. A stop of 30 s without checkpoints passes too.
- **Cause, by reading:** in `Checkpoints::trim_point`, a diverged replica's report counts as nothing saved, so `is_lost` holds as soon as it is silent, and it gets no slack. The log is trimmed on the disputed majority alone.
- **Seen:** 2 of 2, and the control passed.
