# What makes the tail on one machine

At 1.95 million operations a second the mix had a p99 of 10 to 20 ms with a third of the cores idle.
The machines and the layout are those of [the bottlenecks](one-machine-bottlenecks.md). Unless it says
otherwise, a figure is one run of 2 to 8 s. The quiet machine's host made identical runs differ by a
factor of two in the tail.

## Memory that was given back

On the busy machine we looked through a profile for consecutive samples of one thread inside a page
fault. In 7 s there were 72 runs of 4 to 27 samples of a millisecond, in event loops, lanes, journals
and the generator. mimalloc gives free memory back after a second, the process soon wants it again, and
the kernel clears a whole huge page. We take the length for the hypervisor having to supply the page too.

| | Such stalls in 7 s |
| --- | --- |
| As before | 72 |
| Never giving back | 1 |
| No huge pages | 2, but about as many samples in faults, and a replica's lookups want huge pages |
| Giving back when quiet, when grown by 64 MiB and a 32nd, and after two minutes (kept) | 0 |

Never giving back would leave a node at the size of its worst moment. The quiet machine's host does not
take memory back, so the gain there is probably smaller.

## Threads that wait for a core

The old suspicion was right. On the quiet machine `/proc/PID/schedstat` showed threads waiting 7 cores'
worth at 1.95 million a second while 10 cores were idle, and 15 cores' worth in overload while 6 or 7
were. A write passes through about 14 wakeups. Waking and switching were 23% of the event loops' time.

A busy generator thread now sleeps through answers until its next turn, so nobody has to wake it.

| One cluster, one pair of runs each | Generator, µs | Unbatchers, µs | p99 of writes, ms |
| --- | --- | --- | --- |
| 1.95 million | 2.71 to 2.37 | 1.02 to 0.83 | 8.3 to 6.3 |
| 3 million | 2.18 to 2.00 | 0.64 to 0.60 | 18.9 to 12.5 |

## What did not help

- **Pinning** lanes and generator threads saved 6 to 14% of the CPU below the peak, but the tail was no
  better, and at 3.6 million it was worse. So were four other ways of dividing the cores.
- **Time slices of 100 µs** for the event loops gave a p99 of 7.2 against 8.1 ms at 1.95 million, and 25.6
  against 19.8 at 3 million.
- **TCP.** We guessed that BBR's small window met delayed acknowledgements. In 131 samples of every
  socket, none had bytes waiting for that window.
- **More batchers by default.** The default layout held 2.8 million for 2 s. With 4 batchers and 3
  unbatchers it used more CPU and did no better, on the mix or on `deep-paths`.

Half the `messages_per_second` saved 0.9 µs an operation at 1.95 million, and gave a p99 of 13 ms against
19 at 3 million. It would also lengthen the pauses that a lone client meets, so it stayed as it is.

## Where it stands

Three alternating rounds of 4 s on the quiet machine, against `5a8dc6b`. The new build also has faster
lanes and [a cheaper generator](load-generator.md).

| | CPU an operation, µs | p99 of writes, ms |
| --- | --- | --- |
| 1.95 million, before | 10.5, 10.2, 9.7 | 11.7, 13.5, 21.6 |
| after | 9.6, 9.7, 9.4 | 9.5, 8.7, 15.2 |
| 3 million, before | 7.7, 7.6, 7.5 | 43, 45, 48 |
| after | 6.9, 6.8, 7.1 | 28, 25, 17 |

A cluster grows slower as it is used, probably because the mix creates more than it deletes, so that
the pages of popular directories fill. 370 s at 2.4 million gave a p99 of 20.3 ms for writes and 14.8 for
reads, while the host withheld 1.4 cores on average. Its slowest answer took 92 ms. It refused 7,307 of 888
million requests, none in the 25 slowest tenths of a second, and we did not find why.

## Refusals that nobody needed

Ten minutes at 2.4 million refused 1.9 million requests, in 96 of 6,000 tenths of a second. We had guessed
at a late pong. But the counters showed only batchers refusing, in a shorter run only two of the three, and
the slowest answer in many such tenths took 25 to 45 ms, under the 50 at which a backlog counts. That
pointed to the batcher's estimate of how long its sockets had waited. A pipelined packet is a long read, so
a batcher that was merely busy for 50 ms seemed 50 ms behind. `965043d` changes the estimate. After it, none
of the short runs that held refused anything, but the one long run
was spoiled by its host. Overloaded with `deep-paths`, the cluster still refused, and answered within 232 ms.

## The long runs

Each is ten minutes of the mix on the quiet machine.

| Commit | Rate | p99 of writes/reads | Refused | Cores that the host withheld |
| --- | --- | --- | --- | --- |
| `bb9f84b` | 2.4M | 15.7/15.9 ms | 0.13% | 0.1 |
| `56cf63b` | 2.4M | never | 27% | 6.6 |
| `4eeee55` | 2.4M | 48/58 ms | 0.04% | 2.1 |
| `8f93987` | 2.4M | 14.6/11.6 ms | 0.001% | 0.08 |
| `8f93987` | 2.7M | 27.2/30.4 ms | 0.06% | 0.03 |

After the two failures we could not rule out that the code had grown slower. The fourth run points to the host. The fifth
cannot be blamed on it. Its last minute had an answer of 1.4 s, which we did not trace.

We suspected `8f93987` too, when its first short runs were a step lower than those of `56cf63b`. So it alternated with
`a4edd22`. The mix gave 3.08, 3.36 and 3.08 million against the older commit's 2.80, 2.80 and 3.08. One volume gave 1.0, 1.2 and
1.2 against 1.2 three times, and on a fresh machine both gave 1.0 three times. That shows no loss, to within the search's 10%.
