# may-stop-ignores-shared-processes

**Found by** an independent test of the log's core.

**How it showed.** With one server of three down, `health --may-stop` called a batcher safe to stop. Its process also ran an acceptor that the quorum needed, so stopping it stopped the cluster.

**Cause.** `StopVerdict::of` is given only the named nodes. Nothing in `health` knows which members share a process.

**Open.** No fix has been tried. The next step is to add every member with the same host and process ID, and name them in the answer.

**Test.** The fault case of this name is expected to fail.
