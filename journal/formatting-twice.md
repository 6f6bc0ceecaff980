# Telling a second format from a late first start

## The problem

An independent review wiped one host of a serving cluster and ran `gridlog host --format` on it. It
was accepted without a word. A formatted disk claims that its acceptor has never voted, so this is a
disk rolled back to the beginning. One such disk in a column is survivable by default. Two of three
are not: where two empty disks stop the log, two formatted ones elect a leader that has forgotten
their votes. With `trust_disks`, one is enough.

It was missed because the rule was given to the operator, in bold, and every check obeyed it. The
simulator wipes disks and rolls them back, but only within what the design tolerates.

The difficulty is that a host may be started for the first time while the others already serve, and
from inside that looks exactly like a wiped host.

## Options

These were compared on paper. Only the last was built.

**Refuse once the log has moved.** It needs no memory, and a late acceptor can catch up from an empty
folder anyway. But the instruction "run `host --format` on every host" would then fail on whichever
host is slowest, and a late acceptor would count as a lost disk until it had caught up.

**Remember who has promised, as a set of nodes.** The candidate knows who answered its probe, and
sends that with its Phase 1a messages. If the power fails when only one acceptor has promised, the
other two are remembered and still have blank disks. They look reformatted, and a new cluster never
starts. `a_power_cut_during_the_first_election_costs_no_acceptor_its_format` is that case.

**Let an acceptor remember those who copy from it.** This is exact, but it stays within a column, so
it misses a whole column that was formatted again.

**Give each format a random ID, and remember the first ID of each acceptor.** The power cut is now
harmless, because the blank disks have the IDs that are remembered. The memory travels in Phase 1, so
it is on a whole election quorum before the acceptor's first vote. It costs about 10 bytes an
acceptor in two messages of each election, and nothing on the path of a request.

## Details that mattered

- An acceptor keeps reporting its format ID until catching up is *durable*. If it stopped sooner and
  then crashed, it would come back with an ID that its peers had seen it give up.
- A candidate records disks when it sends Phase 1a, and not when it probes. Otherwise an operator who
  first started a new cluster without `--format`, and then corrected that host by host, would be
  refused by a leader's memory of an election that never began.
- The acceptor stores the history that contradicts it. So it still counts as empty when the peer that
  knew has gone.
- A refusal is not enough against a supervisor, which retries every second until no peer is up to
  object. So a refused folder is claimed as an empty disk, and the service file cannot format at all.

## In the simulator

The fault `Reformat` wipes and formats a seated acceptor. The guide promises to catch that if the first
election hears somebody who remembers the old disk. So the fault strikes only when all of the acceptor's
peers have that on disk, and until it has caught up no other disk is harmed and no seat changes. The
operator may vouch for it. It strikes in about a quarter of the seeds. One such disk does harm only where
disks are trusted or vouched for, which is why few seeds catch the first three of these planted bugs:

| Planted bug | Seeds that fail, of 2,000 |
| --- | --- |
| `second-format-trusted` | 8 |
| `second-format-not-judged` | 6 |
| `histories-not-gathered` | 4 |
| `late-format-distrusted` | 497 |

A whole write quorum of reformatted disks stops the log by design, so that is left to the scripts.

## A disk that had caught up was counted as lost

Seed 5126735 stopped for good at commit `949bdb3`, with two lost disks in a column of three, although only one had been harmed.
The other had been formatted a second time much earlier, and had then copied the votes of a new seat. Only an acceptor that
knew it was lost dropped its format ID on taking a seat, and this one had not been in an election to be told. It voted
until its next restart, and then found that the history contradicted its format. Every acceptor that copies a seat's votes now drops the ID.

## A new seat's disk was counted as lost

Seed 2006460 stopped for good, with one wiped disk in a column of two. The other belonged to a spare that had just taken its seat. It dropped
its format ID in memory, told a candidate so, and lost power before the write was synced. It came back with the ID, which its peers
had seen it give up, and so it counted as a second format. A power cut is not a bad disk, so this was within the promises.

Taking a seat had broken the first rule under [the details](#details-that-mattered). The acceptor's report now waits for that write. This only
delays a message, so it needs no new argument for safety. Marking the disk as whole before the change is chosen would be wrong, since the
change may fail.

## A stopped acceptor was remembered

The test of hosts that first start unformatted failed 2 times in 315 under stress: a format was refused, because a peer remembered
the acceptor. A probe stays open for three timeouts and keeps every answer. So the answer of an unformatted acceptor that had since been
stopped made a quorum with that of another which had since been formatted, and the election recorded both. We first blamed
`trust_disks`, but a script shows the same without it. Nothing was lost, and the acceptor could still start empty and catch up.

| Option | Why not |
| --- | --- |
| Let answers expire | It only shortens the race |
| Record an empty disk only once it has promised | Its promise would count before any quorum remembered it, which needs a new argument for safety |
| **Probe once more before an empty disk is first recorded** | Built. It costs one round trip in such an election, and changes no quorum |

An acceptor that answers the second probe was running while there was a quorum, so the cluster has rightly begun with it.

## What remains

If every acceptor is formatted again while all else is down, nobody remembers. Replicas would still
hold the old log's state, and could notice if each log had an ID of its own that every slot carried.
That is a change to the path of every request for a case in which a backup is needed anyway, and it
was not made at first. A review then showed wrong answers, and [it has been made](log-identity.md).
docs/operating.md lists the cases that cannot be known.
