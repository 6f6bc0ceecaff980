# Bugs found by an independent review

Somebody who had written none of the protocol read all of it against the promises, looking for a
lost write, a stale read, two values in a slot, a shortened lease, a wedge, an unbounded queue or a
panic. Each suspicion was written as a script in `crates/protocol/tests/scripts` and had to fail
before anything was changed.

The reading found no way to a wrong answer, and eight ways to stop serving. The simulator had passed
thousands of seeds with all of them in place.

| What happened | Why | What changed | Test |
| --- | --- | --- | --- |
| **Adding a spare stopped the cluster** while one acceptor of three was dead, which is exactly when a spare is added. | The entry named the runs that had answered the *last election's* probe. A healthy voter that had been 5 ms late then entered the new epoch as a witness, leaving one voter. | A change makes a probe of its own. | `a_change_does_not_unseat_a_voter_that_merely_missed_the_last_election` |
| **Any change stopped a grid** with two of three dead in one column, though the other column was taking writes. | An epoch begins with an election, and nothing asked whether one could be won. | The change is refused, and names the absent. | `a_change_is_refused_if_the_next_epoch_could_elect_no_leader` |
| **One client could make a batch that no link carries**, and the batcher would have sent it again for ever. | Only writes sealed a full batch. Renewals and new sessions could grow one to 32 MiB. | They seal it too, and go through admission. | `a_flood_of_renewals_makes_no_batch_too_large_to_send_and_starves_nobody` |
| **One frame could fill the table of sessions**, and lock out every new client for 90 s. | Opening a session takes two bytes, and nothing limited it. | A connection may open 512 at once, and 16,384 in a session's lifetime. | `one_connection_cannot_fill_the_table_of_sessions` |
| **A client of large requests got everybody refused.** | Admission counted requests and not bytes, and a buffer went from no pressure to full. | A kilobyte counts as a request, and the second half of each buffer is for clients that have had little. | `a_client_of_huge_writes_cannot_take_all_the_room_for_writes`, and the same for reads |
| **Full disks were never trimmed in an idle cluster.** | A full acceptor ignored pings, so the leader took itself for deaf and stopped ticking, and trimming rides on ticks. Two sound fixes had met. | A full acceptor answers, with a very long backlog. | `full_disks_are_trimmed_though_nobody_is_writing` |
| **A failover could take two elections.** | A standby kept an ask that had been sent to all leaders, and granted it on taking office. The proxy had long since spent it, so the slot was a hole. | A leader forgets asks when it takes office, and proxies ask again when it says so. | `a_new_leader_makes_no_hole_by_granting_an_ask_that_the_old_one_answered` |
| **A removed node could panic at each start**, where it should exit. | It held both an acceptor and a replica, and its vote log knew of the removal before its cached membership did. | It starts no replica. | `a_node_that_finds_its_own_removal_in_its_vote_log_starts_and_says_so` |

A ninth was suspected by the author of the model, and is the only one that could have lost data. An
acceptor marked its disk whole after any copy for a seat, even one that a deposed leader had asked
for. After another restart a wiped disk then passed for a merely restarted one, which `trust_disks`
and `gridlog vouch` believe. Marking it only on hearing of the seat would strand a new grid whose
power failed just before that. So the disk records which run copied, and is whole if the entry names
that run (`an_empty_disk_is_not_made_whole_by_copying_for_a_change_that_does_not_name_that_run`).

One script was wrong at first. To show that the vote of a dead run completes no quorum, it required
that the proxy announce nothing at all. The proxy rightly got the batch chosen in a later slot. It
now requires that the proxy not announce that slot in that ballot.

## Seen and left

- A proxy looks through its whole queue to tell whether a batch is a repeat. That is quadratic during
  an outage, until batchers start refusing after a second. It was not measured.
- A partition keeps each half until it is seen in the log, with no fixed bound. They pile up only
  while no replica of the shard can reach any proxy and commands for two partitions still arrive.
  None can be dropped, because the other side is waiting for it.
- Many connections together can still fill the table of sessions. There is no quota for a principal.
