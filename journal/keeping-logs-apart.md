# One rule to keep logs apart

## The problem

[The log's ID](log-identity.md) was added to message after message, one review at a time, and each role compared
it in its own way. A missing ID matched any. One way to lose acknowledged writes was known from reading:
a leader that stayed in office while every acceptor was wiped and formatted could reach the new voters
before they knew their log's ID.

A script confirmed it. The new acceptors trimmed to slot 232 of a log that had no slots, and an acceptor
acknowledges a vote below its trim point without storing it. In a second script, an old replica gave
its membership to nodes of the new log.

It was missed for so long because the simulator never began a log again. Only the cases that somebody
had thought of were tested.

## Options

These were compared on paper. Only the last was built.

**Add the ID to the remaining messages.** That had been done three times. The fault was not a missing
field but the wildcard: a node that knows no ID must believe somebody.

**Bind format IDs into ballots.** That protects votes. It does nothing for reads, memberships, state
transfer or backups, which have no ballot.

**Put the ID in the envelope, and let a node keep the first that it hears.** This is the least code. But an
old replica's hello would claim new nodes for the dead log, so the outcome would be a race, and an empty
replica might copy the old state.

**Put the ID in the envelope, and let only acceptors say which log runs.** It costs 9 bytes and one
comparison a message. Several messages on a request's path had those bytes already. It also
costs a node without votes one round trip to an acceptor when it starts. The effect on throughput was not measured.

## The rule

A node is in one log or in none, and its roles see only messages that name the same. "None" is a world of
its own, in which nodes can only elect a leader and choose a first slot. That slot is a no-op, so no client's
data is ever voted without an ID. The proxy that gets it chosen names the log, which leaves the leader with no
logic about IDs at all. `host/log_identity.rs` says how a node joins and leaves.

## Details that mattered

- Being in a log is not holding it. A wiped acceptor must join on another's word, or it could not catch
  up. It writes the ID down only if it helped to begin that log, or has copied votes from it. An election
  in a log needs one acceptor that holds it. Otherwise blank disks would give out the old log's slots
  again under the old ID, and nobody could notice.
- A proposal for the first slot names no log. So an acceptor that is in none votes only in the very ballot
  that it has promised, and a promise is tied to its incarnation.
- A node that was down while every acceptor was replaced has nobody to ask. So a node that is in no log takes a
  later membership from anybody, and with it the log. A survivor can thus draw formatted acceptors into the
  old log. The new log then does not begin, which is the better outcome.
- A replica may share its node with a formatted acceptor. It speaks and listens in the log of its state.

## Wrong guesses

- Dropping every message until a node had joined seemed harmless, since all are repeated. But a restarted
  batcher's first batch would have waited 400 ms. A node now keeps the last 32 messages while it asks, and a batcher
  submits again when it joins.
- A batcher's queued writes seemed to belong to clients, and not to a log. Three seeds in 8,000 ran one in
  the new log, under a session ID of the earlier one. A batcher that leaves a log now drops its batches.
  The first fix forgot its clients too, and 18 seeds of 2,000 hung, since a client never attaches twice on one connection.
- A node that started with its acceptor already in the new log never told its replica, which did no harm but
  did not report that it had stopped. Six seeds in 2,000 found that.

## In the simulator

One seed in four also runs a world whose log begins again (`beginning_again.rs`), with an oracle for each log.
Of the first 500 such worlds, the survivors prevented the new log in 115.

| Planted bug | Seeds that fail, of 1,000 | Scripts in `log_identity.rs` that fail |
| --- | --- | --- |
| `another-log-heard` | 47 | 5 |
| `no-log-matches-any` | 99 | 4 |
| `another-log-followed` | 113 | 2 |
| `another-log-counted` | 1 | 0 |
| `blank-disks-continue-a-log` | 28 | 1 |
| `late-first-slot` | 2 | 1 |
| `proxy-outlives-its-log` | 37 | 3 |
| `leader-outlives-its-log` | 16 | 1 |
| `log-renamed` | 272 | 0 |

## Saving the earlier log

`gridlog backup --from-replicas` reads running replicas through the ordinary backup's copier. Reading their
folders directly would need no process, but the shards' folders are on different machines.

## What an independent review found

**One old disk could depose the leader.** Nodes left their log on the word of a read quorum. Where every acceptor
of a column must vote, that is one acceptor, and its disk may be older than the log or of an earlier one. Other nodes then left
the log and joined it again as fast as messages went, until that acceptor had joined. Two seeds had hinted at it. Once the simulator
required that nobody leaves the only log, 15 of 800 failed. Nodes now follow only an election quorum, which already allows
for old disks. Counting only voters was considered and is wrong: formatted acceptors vote only after an election, and leaders that
had survived would never come to hold one.

**Sessions.** A session's ID was its position, so a new log gave the IDs of clients that were still up to other clients. When
the simulator kept its clients, 31 seeds of 800 failed. There were three options:

- A client ends its session when a node names another log. That misses callers who keep an ID from `open_session`.
- Positions start from the wall clock, or at random. That covers tokens too, but every stored ID and token would take up to 8 bytes
  from the first file on, and the clock would decide a promise.
- Only session IDs are offset, by a hash of the log's ID, modulo 2^53. This was built. It needs nothing from clients, and a
  replay gives the same IDs. An ID now takes 8 bytes in a request, where it took 1 to 5; the effect on throughput was not measured.
  The guarantee is one of chance: with 30,000 sessions in each log, about one in ten million that any two meet.

**A proxy could wait for many seconds after the acceptors were back.** It had reckoned its wait while they seemed to be down, and
their answers to its one prompt repeat were lost. One seed of 3,000 failed this way, at a new log's first slot, but any slot could. The wait is
now reckoned again when an acceptor returns.

**Replicas with no slot in common could not be saved.** A checkpoint cannot be wound back, and a shard's journal has only its own
commands, so no consistent state exists then. `--uneven` copies each shard to its own end and says what that breaks. A move that
was under way needs no such thing, since its source holds the partitions until it ends.

## What remains

- File IDs, fencing tokens and feed positions start again in a new log. The guide says what to stop.
- In the simulator the earlier log changes only its settings, so both logs have the same nodes, and no backup
  is taken there. A test with real processes covers backups.
- A replica whose checkpoint is damaged cannot know its log, and is rebuilt as usual.

## Two more found by fresh seeds

Among 108,000 fresh seeds, four failed after the log had begun again, in two ways that the rule had missed.

- **A logged read joined parts of two logs.** The client matched parts by position, and a new log uses the same
  positions again. Clients are outside the rule, since they see no envelopes. A part now names its log. The client
  also kept the *highest* positions, which would have been the earlier log's for ever, and now keeps the newest.
- **A batcher stopped reading for good.** A replica of the new log ran on a node that had joined the earlier one,
  and so sent the new log's ID with the earlier log's epoch. The batcher waited for that epoch. Such a replica now
  claims no epoch, and word of a later epoch lapses for reads after a second, as it did for elections.

## Snapshots name their log

Seed 5107424 gave a replica a wrong state at commit `949bdb3`. The replica had copied some snapshots from a peer, but not yet
the manifest, when every acceptor was wiped and the log began again. Only the manifest and the journal named a log. So the
replica restarted as if it were empty, joined the new log, and ran its commands on the earlier log's snapshots.

Each snapshot's header now names its log, for 9 bytes. Headers of the previous version are still read, so backups still restore.
The question was what to do with snapshots on a disk that has no manifest and no journal. A load runs before the node knows
which log it will join.

- **Discard them at every load.** A restart would then lose a first copy that may have taken many minutes, in the common case
  that the log is the same.
- **Treat their log as the replica's own.** The replica would stop and wait for an operator, to protect files that are no
  copy of anything.
- **Keep them until the replica learns its log, and discard them if it is another.** This was built. No slot runs before that.

Files of two logs on one disk count as damage. A restore writes snapshots that name no log, because the new log has no ID yet.
If a restored replica has later snapshots and no journal, the snapshots' log is its own: discarding them would lose the
restored data with them.

The longer headers change the course of that seed, so it now passes even without the fix. A throwaway build that kept the
headers' size failed it with the discarding turned off, and passed with it on. The replica's own tests now cover the case.
