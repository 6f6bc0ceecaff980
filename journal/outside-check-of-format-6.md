# The outside check of format 6

An independent review ran [the outside check](outside-check.md) on a development build of format 6, draft 2. It asked whether clients get
right answers under faults and load: on a new cluster, across a stopped upgrade from 0.2.0, and while nodes of 0.3.0 run beside new ones.

## A layout for mixed releases

No layout mixed two releases. The fault case `rolling-upgrade-fails-requests` does, but its only faults are restarts and one killed leader.
So nothing judged a wiped disk, a partition or a move between shards while the releases were mixed.

The layout `upgrade-rolling` begins as the last release, with TLS, three shards and the planner under stress. Half of the nodes are upgraded.
Then the usual faults strike, and each start of a node draws either program, so nodes go forward and back. Halfway, the rest are upgraded,
`upgrade finish` runs while nodes crash, and the faults go on. The recorded clients keep the old release to the end.

```sh
sudo tools/outside-check/run --layouts upgrade-rolling --old-gridlog target/old-releases/format-5
```

## Five clusters on four cores

The program was a release build. `gridlog bench` offered 5,000 operations a second beside each record, and 2,000 in `upgrade-rolling`.

| Layout | Calls | Acknowledged writes | Faults | Lost writes or wrong answers | Other reports |
| --- | --- | --- | --- | --- | --- |
| `shards-tls` | 15,468 | 5,335 | 7 | None | **2 recoveries took over 2 s** |
| `spread` | 38,800 | 13,787 | 18 | None | **2 such recoveries, and 3 starved clients** |
| `restored-machines` | 46,977 | 19,275 | 12 | None | None |
| `upgrade-in-place`, from 0.2.0 | 20,134 | 5,657 | 11 | None | **1 such recovery, 1 starved client, and no merge was counted** |
| `upgrade-rolling`, from 0.3.0 | 199,081 | 87,082 | 60, of which 20 upgraded a node | None | **4 starved clients** |

**Four of the five runs failed.** It was a mistake to run them together: one such cluster nearly fills four cores.
A starved client is one that got no answer in 120 s, though it repeated its request all the time. Those that were examined gave each attempt 0.3 s.
`upgrade-rolling` outlasted the other runs, and shows the cause:

| Seconds into the run | Median time of a create | Attempts of `open_session` that succeeded |
| --- | --- | --- |
| 40 to 80, beside four clusters | 430 ms | 5 of 339 |
| 160 to 200, as those ended | 129 ms | 18 of 19 |
| 200 to 240, alone and still mixed | 32 ms | 24 of 24 |
| 280 to 320, alone and in format 6 | 26 ms | 24 of 24 |

The old release starved in the same way. From 40 to 80 s, `upgrade-in-place` had only nodes of 0.2.0, and 11 of 276 attempts succeeded.
In its last three minutes, alone, `upgrade-rolling` reported nothing, though its four starved clients had ended by then.
These runs are evidence about answers, and not about the times of recovery.

## One cluster on four cores

The same program then ran three of those layouts, one at a time.

| Layout | Calls | Acknowledged writes | Faults | Result |
| --- | --- | --- | --- | --- |
| `upgrade-rolling`, from 0.3.0 | 402,837 | 177,236 | 76 | No lost write, wrong answer or late recovery. **Failed by a fault of the check** |
| `upgrade-in-place`, from 0.2.0 | 139,429 | 63,087 | 38 | Every promise held |
| `shards-tls` | 87,984 | 40,095 | 33 | Every promise held |

Twice, `volume move` gave up beside the planner and advised `split --pause`. The check follows that advice and demands that it works, but it recognized
the advice only from a program whose file is named `gridlog`. It now goes by the rest of the sentence.
The new layout had a fault too: after `upgrade finish` it waited 88 s for its first load to end, and dealt no faults meanwhile. It now keeps that load running.

## After the last fixes

A later release build had the last fix to the acceptor, narrow keys and restores of one host's share. Each layout ran once, alone on four cores, and **every promise held**.

| Layout | Calls | Acknowledged writes | Faults |
| --- | --- | --- | --- |
| `upgrade-rolling`, from 0.3.0 | 173,473 | 81,493 | 74, of which 21 upgraded a node |
| `upgrade-in-place`, from 0.2.0 | 102,858 | 47,840 | 31 |
| `shards-tls` | 83,197 | 39,062 | 33 |
| `grid` | 93,782 | 43,521 | 42 |
| `spread` | 236,052 | 110,354 | 57 |
| `salvage` | 114,761 | 49,026 | 23 |
| `resuming` | 170,653 | 80,015 | 19 |

The other layouts were not run on this build, nor were `interface`, `lifecycle`, `outages`, `streams` and `times`.
`upgrade-in-place` ends in format 5, and no layout here had sidecars.

## A rename that got no answer

`sidecars` then ran once on that code, on four cores beside the fault suite. Its 79,599 calls showed no lost write or wrong answer, but **the run failed.** One kind of transaction never succeeded, and
a client repeated one rename between volumes for 120 s without an answer. It gave each attempt 0.3 s. Another client gave such renames 5 s, and all its 623 succeeded, with a median of 0.16 s and a longest of 3.9 s.
So the rename may simply have needed more than 0.3 s. That was not shown, nor was 0.3.0 tried. An earlier run on an overloaded machine also left such a rename unanswered.
