# Simulating lasting faults

## The problem

The simulator's faults ended within seconds, its disks were quick, and its links treated all messages alike. It had at most three proxy
leaders. So it found none of the bugs in which a slow disk or a bad link stopped the cluster for as long as the fault lasted.

## What `--lasting` runs

Eleven seeds of each 16 leave one fault in place, on nodes with the default timeouts. Each of three hosts has one disk for an acceptor and a replica.
In half of these seeds the leader is also killed, so that an election happens under the fault.

| Fault | Variants |
| --- | --- |
| Slow disks | Syncs of 40 ms, 400 ms or 2.5 s, on one host or all. One host then loses its power |
| A stalled disk | No sync ends on one host |
| A full disk | Another program takes all the room on one host |
| The log fills the disks | Two replicas are down for 15 s, and the state grows with the log. The disks never grow. Half of the seeds end the outage with a power cut |
| Thin links | 10 or 30 kB/s, to or from the busiest proxy leader, acceptor, replica or batcher |
| Large writes | Four of 250 KB, while every link from a proxy leader carries 200 kB/s or 1 MB/s |
| A rebuild | A replica loses its files and 3 MB of state, and the links to it carry 400 kB/s or 1 MB/s |
| Large messages are lost | A message of over 1,400 bytes blocks its connection until that is reset, to or from one node |
| A leader is cut off | From the acceptors, batchers, proxy leaders or replicas, and perhaps from its standby too |
| A leader is stranded | It reaches only one proxy leader and the acceptors |
| One good proxy leader | Of four to seven. The others are cut from one role, wholly or for large messages |

After a grace period, and while the fault is still there, 90% of each client's reads and of its writes must be answered within 500 ms. If all disks are
slow, eight syncs are added to that. At most one more election may be won, the log must be trimmed, and every node that the fault spares must be doing its
job. The grace is 8 s, 20 to 25 s where data must first cross a thin link or disks must fill, and 8 s plus 40 syncs on slow disks.

The other five seeds are ordinary storms, with any layout and every other fault, on disks and links that are bad at random. They need not leave a working path,
so they require service only in the calm. Every oracle of safety runs in both kinds.

## What it finds

Seeds 0 to 639 pass. With smaller disks it found [small-disks-keep-refilling](bugs/small-disks-keep-refilling.md). `--small-disks` runs those.

Each of these fixes was taken out in turn, as in `tools/mutants/bugs/`. The last two were missed at first, because the state took a few kilobytes, so that a
checkpoint fitted anywhere and crossed any link. Large writes now stay in the state. The first seven were counted before that.

| Planted bug | The bug that it brings back | Seeds that fail, of 0 to 95 |
| --- | --- | --: |
| `links-never-lag` | batches-keep-going-to-a-deaf-proxy, sick-proxy-keeps-its-work | 8 |
| `large-messages-pile-up` | one-large-batch-stops-the-log | 2 |
| `batchers-keep-their-proxies` | batchers-never-find-the-good-proxy | 1 |
| `standby-pings-not-relayed` | stranded-leader-keeps-its-office | 4 |
| `reports-not-compared` | leader-cut-from-replicas-fills-the-disks | 0, but 6 of the first 30 that cut a leader off |
| `rejoin-outruns-its-promise` | slow-disk-never-rejoins | 1 |
| `campaign-leaves-slow-disks` | restart-beside-a-slow-acceptor | 2 |
| `log-leaves-no-room` | shared-disk-deadlock | 6 |
| `rebuild-repeats-questions` | slow-link | 6 |

## What it lacks

- The judged worlds have one shard, and no move or backup. Only the storms have those.
- Each thin link has its own rate, and pings never wait behind data. Clients' connections stay sound.
- A slow disk does its work at once and reports it late, so a power cut never loses a write merely because its sync was slow.
