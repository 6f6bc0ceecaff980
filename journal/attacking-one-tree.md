# An independent review of one tree on many partitions

A reviewer who had written none of [the design](one-tree.md) read all of it as built, and tried to break it. A
finding counted only once a test showed it. None was in the commit protocol or in escrow. All four were where the
design meets an older promise or a limit.

## A write could take effect after its session was closed

The client library promises that no write of a closed session runs afterwards. In release 0.1 a queued command took
effect at its own position, and reads waited for it, so that was true. Now it takes effect at a later vote, and reads
do not wait. A client could close a session, read that a file was absent, and then see it appear. A test of the
queue had recorded this as intended, and nobody had set it beside the promise.

| Option | Why not |
| --- | --- |
| Abort a session's queued commands at the record that closes it | Each close would visit every partition, and a pending partition's queue is in a snapshot that has not arrived |
| Look the session up from the queued command, at each vote | The same: a backlog is run later, without the sessions of its time |
| **Name the session in each vote** | |

A vote whose session has ended counts as an abort. All shards have the same sessions, so all participants agree. It
covers expiry too, and costs about 9 bytes in each vote.

## A valid `list` could answer `invalid`

Each owner of a range sends up to a whole page, since it cannot know how much the others have. A client that meets
empty ranges asks four times as many owners each time. With 70 owners that each had an empty range and then a full one,
the parts passed the limit of a logged read, and every attempt was refused. A directory that is used as a queue
has that shape.

Asking fewer new owners at a time does not help, because the owners of the empty ranges must be asked, and it is they
who have the full ones too. So a client that needs more than 16 owners first asks them only to count. It then fetches
the ranges before the name at which two pages have been counted. The second page is slack for entries that are
deleted in between. The page itself still comes from one position, and pages of fewer owners cost what they did.

## An uneven backup could stop every replica of the restored cluster

The shards of an [uneven backup](../docs/backup.md) may end on either side of a transfer. The documents said that a
split volume might then disagree with itself. In fact it was worse, in three ways.

- A range had two owners, and a transaction of both broke an assertion. That is deterministic, so it would stop every
  replica of those shards at each restart, with all their other volumes.
- A home partition that had lost a grant let 130 names into a quota of 100.
- A count waited for a holder that had never heard of it, and so did every later `quota_get`.

| Option | Why not |
| --- | --- |
| Refuse the restore | It is the last resort already, and would lose every other volume |
| Move the entries to where the home partition expects them | Half-done renames and merges of split directories have no one right repair, and a restore holds one shard at a time |
| Make every split volume read-only | Layouts seldom change, so nearly all would have been sound |
| **Compare the layouts, and fence only the volumes that differ** | It replays the backup twice |

The home adds a hash of each row that it expects a partition to have, and the partition subtracts a hash of each row
that it has. A volume whose sum is not zero refuses transactions. Every split volume drops its escrow and counts.

One risk remains. A directory whose rename was half done may exist twice with one ID, and the layout is keyed by ID.
If both copies are later split and meet in one partition, an assertion can still fail. [Since mended](mending-open-findings.md).

## Some renames were told to try again for ever

A large directory cannot be renamed between partitions below a depth of 128, or to another volume with more than 4,096
split directories or 480 holders. Those were refused as `overloaded`, or as `unknown` under a caller's own number, and
a careful caller repeats both. They now answer `cross_volume`, which is definite, and stands for the `EXDEV` on
which `mv` copies. The limits have [since been lifted](mending-open-findings.md#limits-that-showed-in-an-answer).

## What held

- **A backup of release 0.1.0.** That release ran 43,000 random operations, of which 779 were renames that it refused
  as `cross_volume`. Its backup restored with the same 1,027 entries, IDs, versions, leases and quotas.
- **The feed and backups, together.** Twelve clients ran for 40 s on three shards, while the planner split and merged with its
  smallest limits and volumes moved between shards. Replaying the 12,973 changes gave the final tree, and each volume's
  watcher saw exactly its own. Each of seven backups restored to a state that the feed had passed through, and its
  quota then admitted exactly the names that were left. Repeats of numbered writes got their first answers.
- **By reading only:** shares of zero across renames, transfers and lowered limits; late and repeated counts; a client
  that stops between the steps of a large rename; what a tenant can do with routes and options; and the planner's
  handling of tenants' paths.

## Seen and left

- A rename within a volume can answer `no_space` when its target's partition is out of memory. That is
  [documented](../docs/namespace.md#space), and allowing it would let a tenant overfill a shard.
- A dead shard can stop more than its own names. A page may ask an owner that it turns out not to need, and a client
  whose stale route points at a dead shard gets no redirect. [Since mended](mending-open-findings.md).
