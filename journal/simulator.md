# The simulator: exact checks, and whether they can fail

## Checking without a search

A million seeds leave no time for a linearizability search in each. So the state machine under test
is a hash chain of the commands that a partition has run, and each answer names the whole history
behind it. Positions order all commands, so a request need only come after everything that any
client had seen when it was made. That is one comparison. In 15% of the seeds the commands also
carry operations on a real namespace, whose answers go into the chain: that shows that it is
deterministic and survives checkpoints, but not that its answers are right.

What is chosen is worked out from the votes that reach each disk, not from what proxies say.

A seed took about 22 ms (300 seeds, a development build, a busy machine), with a flat profile.

## Planted bugs

Each was planted alone, and run for seeds 0 to 1999.

| Bug | Seeds that failed | Mostly as |
| --- | --- | --- |
| Reply before the sync | 2,000 | durability |
| A watermark of only the committed slot | 1,970 | catch-up |
| No deduplication | 1,415 | at most once |
| No fencing | 676 | agreement |
| Reads pass a held command | 332 | linearizability |
| A restarted acceptor votes at once | 273 | catch-up |
| A restarted acceptor's disk is trusted | 40 | catch-up |
| Phase 1 keeps the lowest vote | 23 | agreement |
| A slot takes batches newer than its stamp | 20 | log time |
| Trimming on one replica's word | 8 | progress |
| A replica answers reads of an old epoch | **0** | |
| Any voter keeps its seat across epochs | **0** | |
| A promise although another came since the probe | **0** | |
| Log time does not stop at an older ballot's stamp | **0** | |
| One folder sync left out when a segment begins | **0** | |

The first four that were missed need a node that stays busy but does not hear one piece of news, or
a rare order of ballots. A fault that withholds one kind of message from some nodes was added for
them. The planted bugs have not been run again since.

Other seeds [run the namespace itself](simulating-one-tree.md), and judge its answers.

## What it does not run

Sockets, TLS, threads and the node's driver. Messages between two roles of one node never reach the
network, so they are checked only through what follows from them. Authorization, the change feed and
backups were outside it too, [until later](simulating-the-edges.md).

## A seed that did not finish

`--from 3000000 --seeds 200000` at commit 29ff543 reported no failure in its first 190,000 seeds, but
was stopped with seed 3157230 still running after minutes. Its only fault is a change of shards, and
each change that a node learns of may set off another. That fed on itself: 895 epochs in 1.4 simulated
seconds. Simulated time was still moving, and the samples that we took were in the fault injector's own
bookkeeping.

The operator now asks for nothing beyond epoch 500, and forgets requests for epochs that have passed.
All other faults go on, and a run with fewer epochs is the same as before. The seed passes, in 4 s.
Of seeds 0 to 5999, one reaches the limit, and no other has more than 98 changes.
