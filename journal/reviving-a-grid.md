# Reviving a past grid: a fault budget that hid a bug

A grid that has been replaced can elect a leader again if its acceptors forget the change.
[The guarantees](../docs/guarantees.md#where-it-stops) say that this takes three things at once: a
write quorum has forgotten the change, the whole column runs without knowing of it, and neither they
nor a leader of that time hear from any node that knows better.

## The problem

An independent review noticed that the simulator's fault budget refused every disk fault that would
bring about the *first* condition. So no seed ever came to the other two, and the defence (an acceptor
that has heard of a later epoch stays out of elections) had only one scripted test.

## Where to draw the line

| Option | Why or why not |
| --- | --- |
| Narrow the budget to the first two conditions | A budget decides when a disk is harmed. Who will hear from whom is not known then, so the third condition, the only one with a defence, would stay untested |
| Allow the faults, and forgive any violation in a run that had them | It would forgive a broken defence too |
| **Allow the faults, and judge each election in an ended epoch** | Chosen |

The oracle (`oracle/revival.rs`) records each promise in an ended epoch: whether the acceptor holds
the change, whether its disk looks whole, and whether it or the leader had lately had a message from a
later epoch. If the first two conditions hold and nobody had heard, the run ends there and is counted
as beyond the guarantees. If somebody had heard, the seed fails. Every other run goes on under all the
usual checks.

Chance seldom comes near, so 15% of the seeds steer: they move the grid to new acceptors, roll the old
ones and a leader back, and let none, one or several of them go on hearing greetings from the present.

## The bug

Holding the code against the third condition, we suspected that the defence was narrower than the
promise in two ways. Five of the first 2,000 seeds then failed, all with a leader that had heard.

- **The leader never abstained.** It could hear from the present all along, miss only the message with
  the new membership, and still win an election among rolled-back acceptors.
- **A voter never abstained.** Take a column of three in which two chose the change and were rolled
  back, while the third missed it and never restarted. The third gave its promise whatever it had
  heard, and the election needs exactly that promise. Steering now leaves an acceptor behind at times,
  so as to come here.

`a_past_grid_stays_dead_if_its_leader_or_any_one_acceptor_hears_from_a_later_epoch` failed for both.

| Remedy | Cost |
| --- | --- |
| Weaken the guarantee to "no *restarted* acceptor hears" | None, but it gives up safety that is there to be had |
| Pass the doubt to the leader in each report, and abstain only if the election needs restarted disks | A new field on the wire, and a rule in two places |
| **Every node that has heard of a later epoch neither asks for promises nor gives them** | If all who know a new membership die just after it is chosen, the election that finds it again waits up to a second, even among voters |

We chose the last, because it is one sentence and the same sentence as the guarantee. The second is
`ABSTENTION_PATIENCES`. It has to lapse, or that cluster would never recover. The guarantee had not
said for how long hearing counts, or that a restart forgets it, and now does.

## Does the check bite?

Over seeds 0 to 1999, 119 got as far as rolling a grid back, 43 had a promise in an ended epoch, and 10
met all three conditions. That is thin: at one commit no seed caught the voter's bug. So a test also
runs the same steering 150 times with no other fault, which takes about two seconds.

| Defence taken out | Of 2,000 seeds | Of the 150 |
| --- | --- | --- |
| Every acceptor's | 8 | 81 |
| A voter's | 2 | 57 |
| The leader's | 5 | 7 |

At first the last figure was zero. A leader that heard the present also heard its successor's
heartbeats, and never campaigned. Now it usually hears nothing but greetings.

The simulator never vouches for an old disk, nor rolls one back under `trust_disks`, so the variant of
the second condition with those is not reached. A false word already voids the guarantees.

## A change that two columns chose

Seed 1156 later failed with "node 5 votes, but has lost slot 8". The votes for a change of membership had
been slow, so the proxy leader had tried a second column, and both had chosen it. The simulator then rolled
every disk of the past grid back to a moment between the two. One column had forgotten the change, under
all three conditions of [the guarantees](../docs/guarantees.md#where-it-stops), and the other had not.

The election found the change, so the oracle rightly saw no revival. But it went on requiring the forgetful
column to hold its votes for the change, which no disk of that column had. The fault was in the oracle.

It now looks at each column that chose the change. If one has forgotten it, the oracle requires the same as
before: that a disk was rolled back, and that nobody had heard of a later epoch. If another promiser holds
the change, the run goes on with every check, except that this column need not hold that one slot. Ending
the run, as after a real revival, would have been simpler and would have checked less.
