# python-watches-stall-their-client

**Who found it.** An independent test under stress.

**How it showed.** Beside 1,500 idle watches a `stat` took seconds, and then the client collapsed.

**Cause.** Each watch had two threads. gRPC's own wait woke one of them in Python ten times a second, and each heartbeat of an `AsyncWatch` also woke the loop.

**Fix.** Watches use gRPC's single-threaded streams, which wait in C. One thread times all silences. An `AsyncWatch` passes over heartbeats on its own thread, and a stream begins without a second call if its gateway is known to answer.
With only the first two, the slowest `stat` beside 3,000 watches took 0.5 to 0.9 s. With all four it took 0.1 s.

**Options.** `grpc.aio` would need no threads. But its poller never leaves gRPC, so [a fork](child-of-a-watcher-aborts.md) could not be made safe.

**What remains.** A bare gRPC stream took 0.2 ms of CPU for each heartbeat on a busy machine, and a gateway sends one a second. So 3,000 watches take most of a core. Beside a compiler on the same three cores, 3 runs of 12 failed with that many, and one collapsed.
Beside 24 busy loops on three cores, 1,500 watches failed too: one full garbage collection took 1.06 s. It visits 210,000 objects, and took 0.06 to 0.11 s without the loops, and 0.2 to 0.33 s beside nine.
A slow disk failed the case through [another bug](opening-watches-hold-up-a-call.md).
Rarer heartbeats would need a new header, and would leave an idle watch with an older position when its gateway fails. One stream for many watches would end it.

**Test.** The case of this name, with the 1,500 watches that first showed it. Its variant with 3,000 stays an expected failure.
