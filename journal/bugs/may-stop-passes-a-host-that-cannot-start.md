# may-stop-passes-a-host-that-cannot-start

**Found by** an independent test of the operator's tools.

**How it showed.** A renewed certificate arrived cut short, and the running node ignored it. `health` found all well, `--may-stop` called the host safe to stop, and the node stayed down after its restart.

**Cause.** `StopVerdict::of` judges only the nodes that stay. A node's status says nothing of a certificate of its own that it has ignored.

**Open.** No fix has been tried. The next step is to report an ignored certificate, and have `--may-stop` refuse for that and for a refused `ca.pem`.

**Test.** The fault case of this name is expected to fail.
