# The change feed of a spread volume

A watch used to name a partition, and a volume was one partition. Once a volume is spread, its changes happen in a
set of partitions that changes under the watcher, and that it shares with other tenants.

## What is recorded

| Option | Why not |
| --- | --- |
| Watch each partition that holds a range | A partition that joins records nothing until the watcher hears of it. It would also record its other volumes |
| Record everything while any spread volume is watched | One tenant's watch would cost all the others memory and time |
| Send every change to the home partition | A message for each write, and one thread for the whole volume |
| **Watch a topic, which a partition derives from the command** | |

The topic is the volume's home partition, so the log's watch record did not change. While nothing is watched, a write
pays nothing. While anything is, every write is decoded once more and its volume's name is hashed.

A partition keeps each topic's changes apart. With one list, a question would be charged for scanning other
tenants' changes, and where its pages ended would show their positions. The reserved memory is shared by topic,
or a volume on 200 partitions would have 200 shares.

Only one participant records a transaction for each topic. A tenant may name 1,024 participants, and each would
otherwise keep a copy.

A pending partition's backlog is run later, without the watches of its time. It records every topic, and the next
trim drops those that nobody watches.

## Whom a watcher asks

Asking only the volume's holders would be cheapest. But the watcher needs the holders over an interval of the past,
which takes a history of the routing table, and recorded changes stay where they happened. A large volume is on most
lanes anyway. So there are two cases only: the home alone, or every lane. The price is that a watcher of a spread
volume waits while any shard is down, and that each lane's page carries an 8 KiB map of its partitions.

Asking every lane is always right. The home checks every question that comes to it alone, against the last position
at which the volume was spread. So the watcher's choice is only a guess, and a wrong one costs one question.

That position cannot be kept with the volume, since a watcher may resume from before the volume was deleted. One
position for each home would tell a tenant when another volume with the same hash was merged. So a home keeps the
last eight volumes' positions, and one for all earlier ones.

"Spread" first meant that the volume's root was split. But a large rename splits the root of a volume that stays
wholly at home, whose watchers would then have asked every lane until it was merged. It now means that another
partition owns a range.
