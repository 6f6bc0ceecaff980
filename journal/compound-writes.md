# Transactions, the trash, and leases that follow renames

**The problems.** Tried as a new user would, a frozen writer committed its job's directory after another had taken the lock. Deleting 5,422 entries took 40 s, and a delete could not be undone.
A holder lost its lease when a directory above was renamed, and 722 of 857 events needed a further `stat`.

## One mechanism for all compound writes

A transaction, an exchange, a recursive delete and a move to the trash all need what a rename between partitions has: owners' votes, carried directories and directory-wide moves.
So each step has *legs*, and each leg goes through the ordinary transaction's code. One partition alone does the same with a vote that it never logs.
That keeps one copy of the rules, and costs time: a check and a `set_attr` took 5.0 to 5.5 µs together, where a create took 0.7 µs.

| Question | Options | Outcome |
| --- | --- | --- |
| Quotas | Each step reserves its own room | Rejected: a full volume could not swap two files |
| | Each holder spends its escrow, and the home grants the rest | Rejected: 64 owners would need more than the 8 later votes |
| | All keep the escrow that they had, and the home grants the net growth | Chosen. With over 8 owners of limited directories, the client splits those |
| Versions | The commit point, as for one write | Rejected: the entries would share it |
| | Positions that the command owns | Chosen. A transaction that a write has overtaken is sent again |
| The feed | An event for each step | Rejected: positions would not rise, and a watcher could resume in the middle |
| | One event with steps | Chosen |

## Deleting

A recursive delete renames each holder's part to a hidden name, and a chain of logged messages frees it.

| Where the trash is | Outcome |
| --- | --- |
| A hidden directory in the volume | Not built. Every list and every count would have to know of it |
| In each partition | Not built. Listing needs every partition that ever held the volume, and merges must move it |
| A hidden volume with the same home | Chosen. A delete is a rename between volumes, so quotas stay exact. The home holds all the trash and does all its work |

## Dead contents

The first design had a table of dead blobs in each partition, with tickets for uploads. It was not built. The trash already has all that is deleted or replaced, and an upload can be a leased file.
So the example store claims an entry by undeleting it. That takes two writes an entry and room in the quota, and has not been measured at a high rate.
A native table would need back pressure, or one recursive delete would send a whole volume's rows to its home.
That choice leaked, and [was replaced](collecting-dead-files.md).

## Leases

A trail of recent renames could overflow, so the store indexes its leased files. A holder whose path is stale asks all the volume's holders in one logged read.
The search stops at the volume. A forwarding address would tell a tenant the name of another volume, which the feed is careful not to do.

## What went wrong

- An entry first arrived in the trash under the name that an exchange sets aside. Every partition claims that name, so a delete had two owners once the trash held a split directory. The comparison with the model found it.
- A replaced empty directory was not carried once the vote's allowance was spent, and no client split it, so the rename never ended. The same comparison found that.
- The first step took the command's own position. Old entries below a moved directory may show that one too.
- An uneven restore first dropped a disputed volume's trash. An independent review called that a loss of data.
- A short `mkdir` with parents could add a hundred times its bytes, unpaced.

## Figures

One partition with 40,000 files, built with the `quick` profile, on a machine that other work kept busy. Each figure is the best of 400 rounds of 1,000 operations, in nanoseconds. The ranges are of three runs, old and new in turn.

| | Create | `stat` | Delete | Acquire | Release |
| --- | --: | --: | --: | --: | --: |
| Before | 669 to 728 | 160 to 172 | 480 to 536 | 707 to 776 | 668 to 707 |
| The index in a directory's kind of tree | 709 to 781 | 175 to 179 | 541 to 569 | 1,293 to 1,454 | 1,136 to 1,214 |
| Before, measured again | 609 to 627 | 149 to 153 | 467 to 489 | 665 to 688 | 614 to 663 |
| The index in sorted chunks | 624 to 673 | 152 to 160 | 497 to 525 | 778 to 827 | 726 to 783 |

A create, a `stat` and a delete together take about 400 more instructions, nearly all in `memcpy`. We guessed at copies of the operation, but moving the new paths out of line changed nothing. The cause is not known.
The mix has not been measured on a cluster.

Deleting 10.5 million entries took 89 µs. The reaper's 2,565 steps then took 2.2 s, without their trips through the log. The median step took 0.35 ms and the longest 41 ms.
We did not find out whether compaction or the busy machine made the long ones.

## Leases between volumes

The search later went on to other volumes, since a holder lost its lease when another client moved a directory above its file there.

| Option | Outcome |
| --- | --- |
| Search every volume that the holder may use | Rejected: that may be all of them |
| A forwarding row for each lease | Rejected: a directory's rename would cost as much as it has leases |
| A note of the target volume in the source's owner | Rejected: the owner may stop being a holder, and nobody would ask it |
| The same note in the source's home, for every rename of a directory | Rejected: a volume that hands directories to thousands of others would overflow its notes |
| The same, only if a lease may be leaving | Chosen |

The question names the volumes that its answer may mention, and a node checks those against the certificate. So no tenant learns another's volume.
A gateway may use every volume itself, so it must pass its caller's volumes down. Otherwise a tenant's write would have followed its lease into a volume that it was never given.

## Several leases in one transaction

A token was the commit point, so two leases would have shared one. Each now takes its step's position. That could be lower than the token of a lease that came and went while the transaction waited, and a released
lease leaves no trace to compare with. So a transaction with several leases is sent again if any participant had to wait. One with a single lease keeps the commit point, and is never sent again for this.
