# replica-catches-up-too-slowly

**Found by** the simulator, in 5 of 84 seeds of `--service --catching-up`.

**How it showed.** Under renames, which every replica must run, a returning replica applied about 450 slots a second against 400 of growth. It did not serve within 30 s.

**Cause.** It asked its peer for the quickest way, but a peer offered only the checkpoint that it happened to have. Checkpoints are due by the journal's bytes, and these commands are dear and short.

**Fix.** That question now makes a checkpoint due, if the asker lacks more of the journal than a copy would take. The replica then repeats it every second, unless pages are on their way. Without that condition the answers filled a thin link, and four seeds of `--lasting` failed.
The source writes at most six bytes of snapshots for each byte of slots, as under its other rules.

The first version offered any checkpoint that was smaller than the journal it skipped. In 13 of 480 seeds of `--lasting --large`, a rebuild over a thin link then threw away the pages that were on their way, and ended too late.
So those pages now count as part of a copy's cost.
That version also repeated the question only after 5 s or more. In seed 53059010 each checkpoint was by then as old as the gap. Asking the first question sooner failed two existing tests, and was taken back.

**Tests.** `a_peer_whose_checkpoint_is_not_due_writes_one_for_a_replica_that_does_not_gain`, and the seeds in `a_replica_catches_up_under_renames_beside_peers_that_are_nearly_full`.
The simulator charges nothing for writing or loading a checkpoint. The gain was not measured on real processes.

**Cost.** A source may write a checkpoint while it is short of a peer. A replica that lacks less of the log than the snapshots' size must still replay it.
