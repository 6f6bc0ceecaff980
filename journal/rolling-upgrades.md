# Rolling upgrades

## The problem

[One format number](one-format-number.md) gave the log a seam, greetings a range of formats, and the operator `upgrade finish`. No two real builds had been rolled. Whatever the *older* release of a pair needs must
ship now, and reading the code with a format 5 in mind found five gaps.

| Gap | Now |
| --- | --- |
| A membership of a later format did not decode, for clients too. Every old client and gateway would have lost the cluster's membership at the seam | The answer to `Request::Membership` decodes with any number. Later releases must keep its layout |
| An old node that missed the seam would have logged "malformed bytes" for ever | It reads the format's number from a server's membership, and exits with that cause |
| A program marked each folder with its newest format at its start, so nobody could go back | It marks the folder just before the first vote, journal entry or membership of the new format |
| A backup's manifest did the same, so the old release could not restore a backup from before the seam | The manifest has the log's format |
| The old program's `upgrade finish` would have said "the log is in format 4", and succeeded | It asks for the newer program, as old orders and backups do after the seam |

## Options

| Question | Not chosen | Why not |
| --- | --- | --- |
| How do old clients read the membership? | The new release calls it format 4 in its answer | An old node with an empty folder asks as a client does. It would cache the present epoch under the wrong format, and nobody would correct it |
| How does an old node learn that it must exit? | New nodes greet with format 5 alone | One node that had been upgraded too far would greet in the same way, and end all its peers |
| When is a folder marked? | `finish` first tells every node to | A node that comes back with an old disk still needs the check at the first store, so that check alone is simpler. It blocks the event loop for the mark's syncs, once |
| How is the second build made? | A Cargo feature | It would put a format that nobody uses into about ten files of the product. Twenty text edits keep it in one, at the price of aiming one again now and then |
| How is it compiled? | With no optimization | That took 7.7 minutes of processor time where level 1 takes 17.5, both on a busy machine. But on two cores three of five cases then failed, with handshakes and surveys timing out, and the roll took 248 s |

That failed trial also showed that one late answer made `upgrade finish` refuse. It now asks again for 3 s.

## Checks

| Check | Result |
| --- | --- |
| `rolling-upgrade-fails-requests`: forward, back, forward, and finish with the leader killed, under old clients, an old gateway and the outside check | 20 runs of 20 |
| The same, with a second build that turns one of its four changes on too early | Failed for each. The message broke links, the record made replicas diverge, the result stopped a journal's replay, and the case found the snapshot on disk |
| `interrupted-upgrade-loses-writes`, cut short at four steps | 80 runs of 80 |
| Scripts that lose each of five messages of the seam, and restart four sets of nodes | Exactly one seam in all 20 |
| The simulator, with a range of formats for each node and an operator who finishes too early | 1,000 seeds passed, of which the tests run 100. At first about one seed in 300 failed, because the model let a leader go back that had already stored its own proposal |

## What it costs

`scripts/figures.sh roll RATE 35` restarts a third of the nodes at a time, and then finishes. It ran on 32 cores, with 20 million files on two shards of three replicas, at 60% of the highest rate that had just held for 2 s.

| Rate | The upgrade took | Service lost | Refused | Longest gap | Writes' p99 over the 35 s |
| --- | --- | --- | --- | --- | --- |
| 1,122,000 | 12 s | 0.005 s | 0 | 53 ms | 32 ms |
| 1,224,000 | 9 s | 0.003 s | 0 | 57 ms | 34 ms |
| 1,122,000 | 9 s | 0.002 s | 0 | 30 ms | 30 ms |

## What is not shown

The stand-in has the same source apart from its edits, so it cannot catch a later change that forgets the format. Once this release is tagged, that tag must become the old build of these cases.
Sidecars and spares got a case later, `upgrade-forgets-spares-and-sidecars`. A leader that went back after `finish` [could at first hold up the cluster](bugs/old-leader-holds-up-an-upgrade.md).
