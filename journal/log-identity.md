# Giving the log an identity

## The problem

An independent review wiped all three acceptors, formatted two and left the third empty. That is an
election quorum in which nobody remembers anything, so the log began again. One replica had kept its
disk. It served beside the new ones, and successive listings of `/` gave `[w]`, `[v]`, `[w]`, `[w]`.
`verify` called it "behind". The data was lost beyond what we promise to survive, but the wrong answers
were avoidable: the replica held the evidence.

[We had considered this](formatting-twice.md#what-remains) and judged it a change to the path of every
request. That was wrong. It is one comparison for each slot and each batch of reads.

## Options

These were compared on paper. Only the last was built.

**Let a candidate draw the ID, and acceptors store it with their promises.** A probe is not a promise.
A candidate with an old probe could put a second ID on one acceptor under a higher ballot, and the next
leader could not tell which one the replicas have. A false mismatch stops every replica at once, so the
ID needs real agreement.

**Use the set of format IDs.** It only grows from one winning ballot to the next, but it does not pass
to a wholly new grid, and it has no fixed size.

**Put the ID in the membership.** That is agreed, but every new cluster would begin with a change of epoch.

**Put the ID in every stamp.** Each value then proves itself, but the format of the log changes, and a
leader must still learn the ID from somewhere once the log is trimmed.

**Take it from the first slot.** Paxos already agrees on that slot, and its stamp holds the random
incarnation of the leader that gave it out. A replica notes it when it applies its first slot. A restored
state has none, so a restored cluster gets a new one, and backups of 0.1.0 need nothing. The leader
announces it beside the committed slot, so an acceptor that has trimmed the first slot has the ID on
disk. If no acceptor has it, Phase 1 starts from the first slot, and finds it there. It costs 9 bytes in
each message that carries it, and 16 bytes of memory for each untrimmed vote.

## Details that mattered

- A read carries the ID from the acceptors that gave its watermark. Otherwise a replica that stayed up,
  and heard only from batchers, would answer it.
- A replica's reports to the leader carry its ID. Otherwise its old checkpoint would let the new log be
  trimmed, and its first question would make the leader fill the new log with no-ops up to the old one's end.
- Until it has heard from its own log, a replica that has just started sends no votes on transactions, and
  gives nothing to a backup or to another shard.
- A proxy that is told to recover a slot which it knows to be committed says so, with the ID. At first it
  only said "chosen", and a deposed leader then announced the ID of a first value that had lost. That
  [stopped every healthy replica](bugs-found-by-review.md).
- The simulator checks every ID that an acceptor stores or a replica loads against the true first slot.
  A leader that renames the log when it recovers that slot fails 241 seeds of 2,000. The simulator never
  begins a log again, so the refusal itself is covered by scripts (`log_identity.rs`).

## Progress belongs to one log

A later review left a proxy up while the log began again. It merged the old log's `Progress` with the new leader's, so
the new acceptors trimmed to slot 232, and an acceptor acknowledges a vote below its trim point without storing it.
Scripts then showed the same trim point arriving in two more ways: with a vote that a proxy was still repeating, and from
a former leader that won an election in the new log.

Comparing IDs is not enough, because a new log has none until its first slot is committed. A leader that names no log
may be beginning a new one, or may only be behind. Ballots do not tell which, since they begin again too. The rules are:

- `Progress::advance` and a survey of acceptors ignore what names another log. An acceptor ignores such a vote too.
- A proxy forgets its progress and its open slots when an order names another log or none. A leader forgets its slots
  when the acceptors that it probed do. Neither keeps anything on disk, so a needless loss is as safe as a restart.
- A repeated vote carries the ID and no slots, since it may be of any age. An acceptor does not learn the ID from one,
  nor from any proxy before it is admitted.
- An acceptor that knows no ID does not let a repeated vote raise its promise. The first attempt lacked this rule. Nothing
  was trimmed, but the script's next write was refused. An acceptor that only missed the ID learns it from the next new slot.

Having only the proxy forget, as the review proposed, does nothing about votes repeated before the new leader's first order.
Replicas needed no change, since they already ignore slots that name another log or none.

## What remained

These rules went message by message, and left a way to lose acknowledged writes.
[One rule in the envelope](keeping-logs-apart.md) has since replaced them. Only the source of the ID is still as described here.
