# Addressed records and logged reads

A command for two partitions and its two votes used to be broadcast records, which every lane of every
shard decoded. One tree needs about 58,000 transactions a second, some with hundreds of participants,
and pages that several partitions answer at one position. So such records must go only to the shards
that they concern.

## Where a record goes

| Option | Why not |
| --- | --- |
| Stay among the broadcast records | Every shard receives and journals every transaction, so adding shards adds no capacity for them |
| A third list in each batch | It changes the encoding of a batch, which the journals of release 0.1 have, and a lane must merge two lists to find their order |
| One ordinary record for each participant | A 256 KiB command with 1,024 participants takes 256 MiB |
| **One copy among each shard's commands** | |

A command begins with its partition, as a variable-length number. An addressed record has 65,536 there,
which no old journal can contain, and the same three byte strings after it. The first lists the recipients on that
shard, so a lane passes over a record without decoding it. Every copy has the same offset.

## The votes of a large transaction

With `n` participants there are `n` votes, each for `n` recipients. Listing those in every vote takes 2 MB for
1,000 participants.

- **Name only the transaction**, and let each lane look up its participants. That fails during a migration: a
  pending partition's transactions are in a snapshot that has not arrived, so the lane cannot know whose backlog
  the vote belongs in.
- **Leave out a list that repeats the one before,** as a command's sender already is. A lane casts its votes for
  one transaction together, so the list is carried once for each lane. This was built. In a test, 1,000 votes to
  two shards take under 70 KB.

The saving is lost if each participant votes in a batch of its own, as when their locks are granted one by one.
Delivering the votes is quadratic in any case, so the batcher charges the tenant for the square.

## All recipients or none

The batcher used to drop a shard's records if it knew no replica of that shard. That was harmless for commands,
but a shard that only follows a partition is such a shard. The builder now has no way to leave one out. A shard's
limit on bulk commands passes over addressed records, since the shards would disagree.

I first assumed that one copy for each shard always fits in a batch. A message takes 16 MiB, so a command of 256 KiB for
64 shards does not, and its batch would have been sent again for ever with other clients' writes in it. The batcher now
refuses a request whose copies take more than half of a message.

## Logged reads

An ordinary read that is over its tenant's budget is deferred. A logged read could be deferred only by keeping a
copy-on-write clone of each partition, which makes every write meanwhile copy pages. It is refused instead, and the
client sends it again. The budget is checked once for all of a lane's parts, because a read that costs more than
one round's budget would otherwise never be answered. A fixed cap bounds how far that overshoots.

A batch can be logged twice, so two parts with the same tag may be of different positions. Each part therefore
carries its position, and the client keeps the parts of the latest four. Keeping only the latest would starve a read
whose slowest shard is always one attempt behind.
