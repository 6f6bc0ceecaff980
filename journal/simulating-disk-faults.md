# Simulating the faults of real disks

The simulated disk used to be kinder than Linux and real drives. It kept the writes of a failed sync pending, it never harmed a byte that
was not being written, and it could always be read. Several ways to lose data hid behind that.

## What a sound disk may do

These need no fault budget, and may strike every node at once.

- Files have pages, of 64 bytes so that records share and span them. A sync writes whole dirty pages.
- A failed sync leaves its pages clean and readable. Some reach the medium, and the others later go back, or turn out garbled or
  unreadable. The process often restarts without a power cut.
- A power cut may garble, zero or make unreadable any dirty page, also during a recovery.
- A write to a part of an unreadable page fails, as it does on Linux. A few reads of the vote log fail at each start, and then work.

## What a bad disk may do

Within the budget, a stretch of pages is ruined, one file goes back to an earlier version, or a file or a whole folder comes from another
node, which may be of another shard. When a node refuses such a folder, it must have changed nothing, and the operator moves it aside.
When the log begins again, some surviving replicas are damaged, or have only their journals left.

A replica that was never harmed must never report damage, or load less than it has reported as durable. A survivor must not wipe what
is left of the earlier log, or copy over it, for the sake of the new one.

## What it finds

Each fix was taken out in turn, and seeds 0 to 399 were run.

| Planted bug | Seeds that fail |
| --- | --- |
| `votes-trust-the-cache` | 5 |
| `votes-ignore-their-marks` | 1 |
| `commits-share-a-page` | 4 |
| `read-errors-are-fatal` | 101 |
| `votes-of-anybody` | 10 |
| `last-save-not-copied` | 2 |
| `floors-not-checked` | 1 |
| `another-shards-file-loaded` | 1 |
| `damaged-disk-names-no-log` | 4 |

So a few hundred seeds are too few for most of these, and the tests run 2,000. Storage's own random histories find the vote log's bugs far sooner.
