# shard-restart-replays-too-long

**How it showed.** A shard with 1 MiB of state, which had taken 3.6 million writes, served again 4.4 s after all its replicas restarted.

**Cause.** No checkpoint was due until the journal had 512 MiB, however little a checkpoint would have cost.

**Fix.** A checkpoint is also due once the journal has 32 MiB and is larger than the snapshots. It is due too once one thread would replay 64 MiB,
and that would take longer than loading the snapshots. The figure is a new one, `quick_replay_bytes`, because the old floor also says how much
journal is kept for an absent peer. A `journal_floor_kib` that is set replaces both.

The case now serves again after 0.2 s. A shard of gigabytes still cannot load in 2 s, and its rule is unchanged.

**Test.** Replica `a_small_shard_with_the_default_settings_never_has_much_journal_to_replay`, and the fault suite's case of this name.

**Cost.** Shards of under 3 GiB write checkpoints more often. The first rule writes at most as much again as the journal. The second writes up to six
times as much, as it always has for large shards, and reaches that from about 400 MiB of snapshots. The effect on throughput was not measured.

The first rule has since been [eased for a journal that several threads replay](../winning-back-the-tail.md#checkpoints).
