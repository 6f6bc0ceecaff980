# A restarted acceptor rejoins through an election

## The problem

An acceptor whose disk was restored from an image looks healthy from inside, and has forgotten both
votes and promises. Nothing that it can read tells it so. Every start must therefore be treated as
a possible loss of memory, and that includes the start of all acceptors after a power cut, when
nobody is left to vouch for anybody.

Three things can go wrong, and a scheme has to stop all of them:

1. A vote that made a value chosen is gone.
2. An acknowledgement from the old run is still on its way. The new run copies from peers that have
   not voted yet, one of them then votes, and the proxy counts two: the value is "chosen" on one disk.
3. A promise is gone. With `Q = R` a promise may be on a single disk of its column, so no amount of
   copying brings it back.

## Options

These were compared on paper, by looking for counterexamples. Only the last was built.

**Admit each run through the log.** Runs become members that never forget, and the usual argument for
reconfiguration applies. But after a power cut no admitted run is left to choose the entry, so a
second protocol is needed for that case, and it is the harder one. Every restart would also pause the
log twice.

**Crash vectors within a column** (Michael et al.). They settle 1 and 2 with no leader. They recover a
promise only if `Q` others are asked, which does not exist when `Q = R`.

**A view number for each column, changed unanimously.** If the restarted acceptor dies again half way,
the two healthy ones are left sealed. One failure stops the column.

**Write the ballot to a write quorum first, then run Phase 1.** That makes a promise as durable as a
value. But the write has problem 2 itself: with three columns and two rolled-back disks we found two
leaders that both finish.

**Make every election the roll call.** The second protocol of the first option turned out to need
nothing from the log, so it could serve for every restart, and then for every election:

- Phase 1 asks for a write quorum as well as a read quorum, so a completed ballot is on `Q` disks.
- The leader first probes, and each acceptor promises only if its run and its promise are still those
  that it reported. All who promise were therefore alive at one instant, and two elections cannot
  interleave across a restart. This is what closes the last counterexample.
- A restarted acceptor's promise counts only when its whole column is present. It votes after it has
  copied from the others in its column that promised the same ballot.

The admitting ballot outranks every ballot in which an earlier run was counted, which settles 3. It
fences the peers before they are copied from, which settles 2, and the copy settles 1.

## Why this one

There is one recovery path instead of three, and it runs all the time: a new leader, a hole and a
restart are the same code. The probe is also the pre-vote that keeps a cut-off node from deposing a
leader. Membership never mentions runs, except to name the one that copied data for a new seat.

## What it costs

- An election needs `Q` alive in some column. A leader without that could not write anyway.
- Each restart of an acceptor costs one change of ballot: four round trips in which no slot is given out.
- With two of three restarted, the column waits for the third. `gridlog vouch` or `trust_disks`
  gives that up for classic Paxos's availability.
