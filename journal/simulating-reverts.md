# Simulating a reverted machine

## The problem

A virtual machine that is put back to a snapshot of its memory forgets votes that it cast and slots that it gave out. Three defences
[narrow that](bugs/running-machine-is-resumed.md): pulses, the check of late proposals, and unchecked votes. A review of 0.3.0's tests found that only scripts, one played
peer and a model of one slot covered them. The simulator had its own driver, which sent no pulses, and it could not revert anything. The one expected failure of the
limit reverted nothing and demanded an alarm, so it could never have passed. A runtime with several members in one process is planned, and its prototype lost a write
after a revert. So the simulator needed this first.

## How to copy a process

| Option | Why not, or why |
| --- | --- |
| Derive `Clone` for the host and all its roles | The executor holds open files and boxed lanes. Every later field would have to be cloneable for a test's sake |
| Record a process's inputs, and replay them into a new one | That is a second driver, which has to repeat the disks' random choices too |
| Run the same seed again, up to the snapshot, and take the node from that world | **Chosen.** It needs nothing from the product, and works for any runtime that repeats its seed. A run pays for one or two more simulated seconds |

The price is one revert in a run, since the second world would have to repeat each earlier one.

## Pulses in every world

`Pulses` moved from the node's crate to the protocol's. Every simulated process now sends and reads them, and an alarm in a process that was never reverted fails the seed.
So all the storms, clones and replaced machines also test that there are no false alarms.

A pulse rides in the packet of the message before it, as it does on a socket. A packet of its own would have drawn from the seed, and changed what every recorded seed
stands for. Seeds 1 to 4 have the same fingerprints as before.

## Staying within the defence

No protocol survives every revert, so the world must keep to what is promised. The reverted nodes talk only to each other. Then each reads the opening of a peer that
*can tell*, or the machine is rebooted. The oracle decides who can tell from the messages that it saw, and never from the pulses, or a broken pulse would excuse itself.

The first version failed 14 of 200 seeds, in two ways. Neither was a new bug.

- In 11, a proxy that had restarted carried the reverted leader's proposal to an acceptor that had been cut off since the snapshot. That acceptor knows of no later
  commit, so the proposal is not late to it, and it stores a second value. This is the stated limit, by a path that we had not written down: the peer that cannot
  tell may be two hops away. A restarted proxy now reaches the reverted leader only in runs with no cut.
- In 3, a restarted proxy counted the vote of the reverted acceptor, which the oracle had not been shown. That too is a peer that cannot tell.

## What it catches

600 seeds pass. In 147 of them the reverted acceptor stored a second value for a slot, and 274 ended with a reboot.

| Planted bug | Seeds of 120 that fail |
| --- | --: |
| `echo-never-ends-a-process` | 104 |
| `echo-of-another-process-counts` | 116 |
| `late-proposal-gets-a-vote` | 11 |
| `rebooted-acceptor-checks-no-vote` | 1 |

The last is thin, since a wrong vote must be left on a rebooted disk and then be read. The scripts in `reverting.rs` aim at it.

What a node does on an alarm, which is to clear its resume record and set its votes aside, is the driver's work, and the simulator has its own copy of that. The fault
case `reverted-acceptor-stays-a-voter` tests the real one.
