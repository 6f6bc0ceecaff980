# backup-gives-up-on-a-slow-move

**Found by** an independent test of the archive.

**How it showed.** A backup with `--timeout 10` failed during a move of 24 MB at 8 Mbit/s.

**Cause.** It counted only whole chunks as progress.

**Fix.** Replicas also count the bytes of a move that they have fetched and saved, and a backup goes by those. A checkpoint that begins again counts only once it has come further, so a full disk is no progress.

**Test.** The replica's `a_slow_move_shows_its_progress_within_a_chunk_and_within_a_checkpoint`.
