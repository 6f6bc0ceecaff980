# Final checks

## A first try

Somebody who had not seen the project followed the README and the pages that it links, before reading
any code: the demo, the shell, programs of their own in Rust, Go and Python, killed, frozen and wiped
nodes, replaced members, backup and restore, TLS, and three "machines" on loopback addresses. The
systemd units were read but not run. Every instruction worked, and no answer was wrong. These were the
stumbles, all mended:

| What happened | Now |
| --- | --- |
| With a client's certificate, `status` showed 14 nodes as down, and `member add` said to start the cluster | They fail with `denied` |
| A refused `mv` said that its *source* was taken | It names both paths |
| A replica that restarted while there was no leader was "at slot 694 of 647" | It says that it waits for news of the log |
| A gateway without its certificate gave the same sentence twice | Once |
| `host` asked for "its name", without saying whose or from where | It says |
| `pip install` left a `build` folder for git to report | Ignored |

## Reading the code

They then read the crates `cli`, `cluster`, `backup`, `gateway`, `node`, `kv`, `check`, `model` and most
of `client`, and the tools, scripts and other clients, but not the tests. Four things were faults:

- **`gridlog up 2>&1 | head` took the cluster down.** Results were written with care for a closed pipe,
  but remarks went through `eprintln!`, which panics, and nodes die with their launcher. The first try
  had closed only standard output. Remarks now go through `anstream`, and a test closes both.
- `gridlog host` looked at each node's exit twice, so one that stopped on purpose between the two looks
  would have been started again. This was never seen to happen.
- A program that depended only on the client, as the README says, could not name `Op` or match on
  `Exists`. The client now exports `api`, `Position` and `tls`.
- `watch` alone refused a path with a trailing slash.

Written more than once, and now once: the names of errors (the command line and the gateway each had a
table), the logging flags, raising the limit on open files (three times), the port after a node's own,
and following renewed certificates, where the gateway's copy repeated its warning every second.
`Cluster::from_seeds` was documented, but nothing called it; a test now does.

Left as it is: the client depends on `gridlog-cluster` for the configuration file, and so builds `clap`,
which it never uses.

Another reader took `metadata` and `bench` with their tests, and the client's `window`, `requests` and
`steering`, all just reworked for speed, and found nothing that loses data or gives a client a wrong
answer. Two pairs of files in `bench` that depended on each other were untangled, and the tree lost a
second way to scan. One fault was found, and mended: `gridlog bench merge` dropped the comparison of
digests if part 0 could not survey the nodes and was not the first file named.

Another reader went through `execution`, `executor` and `storage`, with their tests, after the work on
speed, and found no fault. A file writer and a dependency that nothing used went; a pack's header, which
was written in one file and parsed in another, got a file of its own, as did the merging of a round's
parts. The documents had fallen behind: they said that a result of 48 bytes needs no allocation (it is
16), and the architecture's account of checkpoints left out packs, pacing and spares.

## The promises

A reviewer who had written none of the code listed what the documents promise, recorded clients while
nodes failed under load, and judged the record. [The list and the runs](outside-check.md) have their
own page. At `8f93987`, every promise that was checked held:

- Writes are durable, in one order and at most once; reads are linearizable; replicas agree; a definite
  error has no effect; a node with a bad disk catches up first; a grid tolerates what it should.
- Renames are atomic, quotas exact, leases never short, and tokens fence. The feed has no gap or
  repeat, a backup is one moment, and changes of membership and moves do not show.
- Full disks and overload cost only time, and the commands and their JSON are as documented.

| Where | Faults | Calls | Writes acknowledged |
| --- | --- | --- | --- |
| One machine at `56cf63b`, six layouts | 388, among them 10 kills in the middle of overwriting an image | 945,590 | 430,448 |
| Three servers at `56cf63b` | 11 power cuts (9 of all at once, 5 during a compaction), 2 partitions, stepped clocks, packet loss, a destroyed server | 289,953 | 144,152 |
| One machine again, at `3211221` after some tidying | 284 | 534,773 | 260,088 |
| One machine at `0c95020` | 344 | 1,571,527 | 653,062 |
| Three servers at `0c95020`, 20,000 a second | 7 power cuts (4 of all at once), 2 partitions, stepped clocks, packet loss, an emptied disk | 187,916 | 93,745 |
| Three servers at `0c95020`, 150,000 a second: **failed** | 3 power cuts of all, an emptied disk | 77,396 | 38,113 |
| One machine at `8f93987`, six layouts | 346, among them 13 kills in the middle of overwriting an image | 1,486,797 | 610,894 |
| One machine at `8f93987`, three shards with TLS, 150,000 a second | 33 | 182,165 | 74,679 |
| One server at `8f93987`, clients apart, 20,000 a second | 7 power cuts of all nodes, emptied disks, a stepped clock, and 2 partitions and packet loss towards the clients | 372,823 | 169,554 |
| The same, 150,000 a second | 3 power cuts of all nodes (2 during a compaction), emptied disks | 117,305 | 54,705 |
| Three servers at `8f93987`, 20,000 a second | 7 power cuts (4 of all at once), 2 partitions, stepped clocks, packet loss, an emptied disk | 233,403 | 110,314 |
| The same, 150,000 a second | 3 power cuts of all (the last just after the load; 2 during a compaction), an emptied disk | 60,300 | 29,804 |
| The same, 20,000 a second, with the servers' clocks up to 40 minutes apart | 2 power cuts of one server, and 1 of two | 41,845 | 20,431 |

Another reviewer made the three runs at `0c95020`, once each. In the one that failed, the check's watcher of `/`
read at a third of the pace of the writes, fell two million changes behind, and was told `trimmed`. The
documents allow that, and the check does not. It found no lost write or wrong answer.
[The evidence](outside-check.md#a-fourth-reviewer). The check's watcher was the slow part, and has been replaced.

Two more made the runs at `8f93987`, once each: one [on one machine and on one server](outside-check.md#a-sixth-reviewer-at-8f93987), and the other
[on three servers](outside-check.md#a-seventh-reviewer-on-three-servers), with power loss on only some nodes, and skewed clocks and lost packets between nodes.

The check itself had gaps, which were closed first. [Some promises](outside-check.md#not-covered) are
beyond it, and rest on the project's own tests.

## A million seeds, three times

`gridlog-sim --from 10000000 --seeds 1000000` had one failure at `9a7cc37`, [in which two disks of a shard
were bad at once](bugs-found-by-simulation.md). After the fix and the change to the budget of faults, the
same million passed at `0c95020`. A fresh million, from 20000000, passed at `8f93987` on the first try
([the report](results/million-seeds.txt)).

That fix made one rare path, a copy that must start again, rarer: 663 seeds against 841, probably because fewer
peers now lend. The test of 2,000 seeds then missed it, as it would have one time in five anyway. Our first
replacement tried further seeds until every path was reached, and a review refused that as less strict. The two
rarest paths then got named seeds. A second review accepted this, noting that it cannot see a path grow rarer.
Any change to the protocol led those seeds astray, so each path now has a script in the simulator, which takes it
with any seed.

## The soak

`scripts/soak.sh` first ran for an hour at `9a7cc37`, on a machine that the other checks overloaded. No answer was wrong,
but a replica grew from 214 MiB at 10 minutes to 250 at 60, and **the script failed**. The load generator
[was leaving files behind](memory.md) whenever a request was refused, which we estimate, from the growth of the disks, was over half of that. The rest we take
for memory that stalls left, some of which replicas now give back.

With both mended, and the same limits, rate and workload, it passed at `8f93987` ([its output](results/soak.txt)).
It had 8 cores to itself, and shared the disk with the other checks. So it met fewer stalls: 807 requests were refused,
against 8.5 million.

| Minute | 1 | 10 | 20 | 30 | 45 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| A replica's memory, MiB | 192 | 206 | 210 | 212 | 212 | 212 |
| Its disk, MiB | 319 | 778 | 778 | 779 | 779 | 779 |

The other roles stayed under 40 MiB of memory, and an acceptor's disk at 119. None of 540 million answers was wrong, and the digests agreed.

## The rest, at `8f93987`

All 36 [planted bugs](planted-bugs.md) were caught. `gridlog drill failover` had no gap over 468 ms in its 48 cases, in one
run on the Xeon. The fuzzers and the model checker's long cases were not run again.

[The figures](figures-on-one-machine.md) were taken again, alternating with the baseline: 1.5 times its number. Ten minutes at 2.4 million,
which had failed twice on a disturbed host, held. Memory under churn did not level off, and is reported as missed.
