# The limits of the fault model

Release 0.3.0 listed ten bugs that lose data or give a wrong answer. A study saw each in its test, and argued that five cannot be fixed, since a harmless run and a harmful one look the same to every node that must act.
It found no claim by etcd, ZooKeeper, TigerBeetle or FoundationDB to survive a reverted running machine. It proposed five conditions in place of the five bugs.

An independent review checked each argument against the code, by reading and with scripts. **None of the five kinds can be closed, but three arguments cover less than their bugs did,** and the first wording of the conditions was wrong.
[The guarantees](../docs/guarantees.md#the-conditions) have the result. Below, A, B and C are one column.

## A reverted machine

C is cut off. Either A is paused and B dies, or A chooses a write with B, and is reverted as B dies. Then C returns.

**The proof holds,** if every other node that saw the write dies with B. One host can have them all. The first run has one pause, one cut and one death, and leaves a quorum, so it must be served (B5, D4).
`a_paused_acceptor_serves_with_one_that_was_cut_off` and `a_revert_that_no_survivor_saw_loses_no_write`, which is expected to fail, play the two runs.

It does not cover two parts of the bug:

- **A reverted leader's machine that is rebooted with its column.** Here the disks hold two values for one slot and ballot, which no harmless run has. We had thought that nothing shows which is right. But the wrong one is on the machine of the ballot's leader.
  That part was fixed, as [power-cut-keeps-a-second-value](bugs/power-cut-keeps-a-second-value.md).
  It needs a holder of the true value to answer. If none does, a lone vote on the leader's machine looks the same with and without a revert, and without one it may be the last copy of a chosen value.
- **A survivor that saw the lost future, and does not echo it.** It has restarted since, or has completed fewer than two round trips. Pulses on disk would catch some of those runs, at the price of writes on the path of every vote.
  That is more detection of a fault that stays undetectable, so we left it. The same goes for a hypervisor's count of restores, which not all offer.
  Both now count as open bugs: [witness-forgets-a-revert](bugs/witness-forgets-a-revert.md), which is narrowed, and [hypervisor-is-not-asked](bugs/hypervisor-is-not-asked.md).

## A past grid

Either the power fails just before a change, or images of that moment are started later, out of reach of their successors.

**The proof holds, and covers the whole bug.** The first run has only restarts, and must recover unaided (D8). The clock does not help, since a power cut may last as long as the images were kept.
The second run takes `Q` bad disks in one column, which B1 never promised to survive. `a_past_grid_that_has_forgotten_the_change_and_hears_from_nobody_comes_back_to_life` ends with a leader elected in the past grid.
With one old disk, or one message from the present, the tests beside it show that the grid stays dead.

## A word for a clone

After a power cut B is lost, and A and C get a word. Either nothing ran meanwhile, or an exact clone of A served with B.

**The proof holds,** if the replicas and leaders that saw the clone are lost too. Only the manual demands that the first run be served, since `vouch` exists for it. Without `vouch` it would need a salvage, which loses unsaved writes.

**The step "the word is false" did not hold.** The guarantees and the rule at the top of the page on operating give a word two halves. But the summary of `gridlog vouch`, the help of `--trust-disk`, the row of `trust_disks` and the steps after a power cut
asked only whether the disk was rolled back, and A's was not. They now have both halves.
`a_false_word_for_a_machine_whose_exact_clone_has_served_loses_the_clones_write` shows the loss. Its twin gives the same words for a copy that can tell that it is one, and loses nothing.

## A removed key

A is paused. Either C dies and B is honest, or B is removed, and a thief with its key plays the same part.

**The proof holds,** for clients as for nodes. The first run must be served (D4), and the thief can send every byte that B would. Signed memberships would not help, since the thief need forge none: it can vote as B in the old one.
The core promises do not speak of theft. What can be shortened is the time until every host has the revocation. `removed-key-returns-through-a-stale-node` tests both sides.

## Errors of memory

A bit flips after the last check, in the answer or in the code that checks.

**That holds for the kind, and not for each case.** The pointer, index or buffer that the bug named could each get a checksum, and a later bit would still get through. So where the checks end is a choice of cost: the first ones took 13% more of the replicas' processor time.
The panic has no such proof at all. But it is a crash, which the promises already survive, and catching it would not stop a wild pointer.
`a_pointer_to_the_wrong_sound_chunk_gives_no_wrong_answer` and `no_altered_index_makes_a_write_panic` show both. Every check that exists stays.

## What was wrong with the first wording

| It said | The trouble | It now says |
| --- | --- | --- |
| No running *machine* is put back | A snapshot whose nodes were stopped is only an old disk, which B7 covers. And a running clone is not put back | No running *node* is put back, or copied |
| The disks of any past grid whose acceptors are started again count as bad | That excludes a plain restart, which B1 and B6 cover | Only an older disk counts |
| Nothing of old processes | `Q` of them in a column can lose a write, with no bad disk | An old process counts as a bad disk |
| Nobody else has a server's key until every host has its revocation | It left out a member that lies, and could be read to leave out the clients' hosts | Both are named |
| What an operator states with four flags is true | It did not say what they state, and left out `format` | It says each |

Beyond the conditions, gridlog still does what the guarantees describe. With too many empty disks, for one, it stops and gives no wrong answer (D7).
