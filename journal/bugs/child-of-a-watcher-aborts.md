# child-of-a-watcher-aborts

**Who found it.** An independent test of the connectors.

**How it showed.** About one child in 140 of a process with an open watch died of SIGABRT.

**Cause.** A channel with an open stream kept a thread inside gRPC's poller, and the child inherited a list of workers that it did not have.

**Fix.** A watch now has [no thread of the channel's](python-watches-stall-their-client.md), so one at rest has none in gRPC. Before a fork, the streams that are being read are cancelled, and the fork waits for their readers to leave.
They go on from their positions afterwards.

**Cost.** A fork begins every stream that is being read again. A fork while another thread is in an ordinary call keeps a smaller risk, which was 1 in 2,625. Waiting for such calls could hold up a fork for their whole timeout.

**Test.** The case of this name.
