# A past grid can come back to life

[The guarantees](../../docs/guarantees.md#where-it-stops) give three conditions under which a grid that has been replaced elects a leader again. This page shows that no protocol can rule that out, and narrows the third condition.

## Why no fix is possible

Assume only that a cluster must recover by itself after a power cut, and that a node's behaviour depends on its disk, its clock and the messages that it gets.

Take any history in which a change of grid is asked for at time `t`, and let `S` be the members at that time. Consider two continuations.

1. The power fails at `t`, before anybody has acted on the request. It comes back a week later. All of `S` start on their own disks. Nothing is bad, so they must elect a leader and accept writes.
2. An image of every disk is taken at `t`. The change is made, the members of `S` are replaced one by one, and their successors acknowledge writes. A week later the machines of `S` are started from the images, where they cannot
   reach their successors.

In both, each node of `S` has the same disk and the same clock, and gets messages only from `S`. By induction on those messages it does the same in both. So in the second history the past grid elects a leader.

This leaves no room for a cleverer protocol. Asking replicas, or all members, only adds to `S`. Erasing a disk on retirement does not reach its image. A lease that runs out would also run out in the first history. Revoked keys are listed in
a file on the image. Only memory outside `S` helps, such as an operator's word after each power cut, or a counter in hardware, and the first gives up recovering unaided.

The conditions in the guarantees are wider than this history: the acceptors of the past grid, a leader and a proxy are enough, since the same argument applies to a power cut after which the other nodes are slow to come back. To wait for those
too would turn every dead replica into an outage after a power cut, and would still not close the case above.

An independent review checked this argument. It needs no timing assumption, and it holds for randomised nodes too, since both histories give them the same choices. The script
`a_past_grid_that_has_forgotten_the_change_and_hears_from_nobody_comes_back_to_life` plays the second history, which is [a limit of the fault model](../limits-of-the-fault-model.md).

What a protocol can do is use any evidence that does reach the past grid. There are two kinds. A vote for the change [ends the grid again](retired-grid-refills-a-chosen-slot.md). A message from a later epoch keeps its receiver out of elections.

## Word from a stranger counted for only 5 s

**How it showed.** By reading. A past grid is most likely to hear from nodes that joined after its time. Their word counted for 5 s, and the grid then came back to life although it was still being told that it had ended.

**The cause.** A node cannot tell a new member from the holder of a removed node's key, or trust a sidecar. Word that counted for ever would let a stolen key stop every election. It would also stop an honest cluster for good if the power failed just as a
change was chosen, and only new members had heard of it. The old members take no membership from those, and must find the change in an election.

**The fix.** Such word now counts for as long as it keeps coming, but after the 5 s only against the elections that could revive a grid. Acceptors report whether they have had it in the last second, and whether they have an undecided vote for a change.
A candidate does not campaign if all of these hold:

- It, or an acceptor that answered, has had such word.
- Some column lacks `R - Q + 1` voters, so the election would believe restarted disks. Voters have forgotten nothing, so an election among them finds any change.
- No acceptor that answered has an undecided vote for the very change that the stranger is in. In the honest case above one has, and the election goes ahead and finds it.

The rule only ever withholds an election, so it cannot make one unsafe.

**A vote for a change that lost.** At first any undecided change would do. But an old disk may have a vote for one that in fact lost its slot, and the past grid then went ahead after 5 s, and made that change. So once a second, each node
now shows the acceptors and leaders that it talks to a *fingerprint* of its membership. That is a hash of the entry, with its slot and roster and without its addresses. It goes first in its frame, and is the only thing besides the epoch that is
decoded from a stranger. The election goes ahead only if a vote has that fingerprint.

It needs no signature. Each epoch has one membership, so an honest stranger can show only the change that was chosen. A forged fingerprint can withhold an election, or allow one that silence would have allowed too.

**What is left** is the history of the proof, and those that differ from it only in messages that no acceptor or leader of the past grid has lately had. Remembering such a message for longer would not change that. It would let one
forged message stop every recovery from a power cut, even after its key had been revoked.

**The tests.** The script `a_past_grid_stays_dead_for_as_long_as_it_hears_from_a_member_that_it_does_not_know` fails with the planted bug `strangers-word-lapses`, and
`a_past_grid_with_a_vote_for_a_change_that_lost_stays_dead_while_a_new_member_disputes_it` with `any-change-answers-a-stranger`. `a_change_that_only_a_new_member_knows_of_is_found_after_a_power_cut` and its twin for a sidecar have the honest case.
`crates/cli/tests/data/power_cuts.rs` plays both on real processes with TLS, beside a removed node that starts again.

**The cost.** The holder of a sidecar's key, who could already stop the service, can keep a column that has lost its voters from recovering. So can the holder of a node's key that was issued and never added.
`gridlog status` says so, and revoking the key or `gridlog vouch` ends it. A removed node's key [cannot](removed-key-stalls-recovery.md). Reports have three more fields, and the fingerprint is a new message.

## A running client followed the past grid

**Who found it.** A review of this page, by reading.

**Cause.** A running client is memory outside the cluster, and it went unused. A client took a node's epoch only as a hint that there might be a later membership.

**Fix, in part.** A session closes a connection whose welcome is of its own log and of an earlier epoch than its membership's, and takes no further answer from it. That only withholds requests, and changes no rule of voting and no message.
Gateways use the same library. The test is `nothing_is_sent_to_a_past_grid_that_has_come_back`.

**Cost.** Just after a change, a session may leave a batcher that has yet to hear of it, and send its requests again elsewhere.

**What is left.** A client that starts after the revival is not protected. Nor is any once the past grid has made as many changes as the true one.
