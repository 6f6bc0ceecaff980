# copies-above-the-quorum-are-ignored

**Found by** an independent test of the operator's tools.

**How it showed.** With `--replicas 5 --copies 4`, the log was trimmed on two copies, and two bad disks lost the shard.

**Cause.** Trimming waited for the lesser of `copies` and the write quorum.

**Fix.** It waits for `copies`, in existing clusters too. `init` refuses more copies than replicas, and by default makes one replica more than the
copies. `init` and `status` say how many bad disks are tolerated.

**Test.** `more_copies_than_the_write_quorum_are_waited_for` and `more_copies_than_the_write_quorum_are_kept_or_refused`.

**Cost.** Such a cluster stops trimming when fewer than `copies` replicas are saving, as its operator had asked.
