# Planted bugs

A check that has never failed proves little. `tools/mutants/run.py` plants each bug of
`tools/mutants/bugs/` in a scratch copy, and runs the changed crate's tests and the simulator's first
2,000 seeds. The bugs are search-and-replace pairs that ignore white space: flags would have put them
in the program, and patches would break whenever a nearby line changed. `.ci/run` checks with `--dry-run`
that each can still be planted, which takes a second. Five more, races between threads, are in
[thread-schedules.md](thread-schedules.md).

A named test catches all 36. The simulator misses 10. Both were still so at `8f93987`; the table is older.

| Bug | Seeds that fail, of 2,000 | Tests that fail |
| --- | ---: | --- |
| An acceptor votes in a ballot below its promise | 495 | `an_old_leaders_proposal_that_arrives_after_the_takeover_is_refused` and 2 more |
| A promise is forgotten in a restart | 1,953 | `a_promise_outlives_a_restart` and 1 more |
| A vote is acknowledged before it is synced | 2,000 | `a_vote_is_acknowledged_only_once_it_is_synced` and 1 more |
| A promise is given before it is synced | 1,950 | `a_promise_is_given_only_once_it_is_synced` |
| A proxy adds up votes from different columns | 301 | `acceptors_that_missed_phase_one_take_old_votes_in_two_columns_and_nothing_comes_of_it` |
| A proxy counts a vote from another ballot | 2 | `a_proxy_counts_each_acceptor_once_and_only_in_the_ballot_at_hand` |
| A repeated grant is filled again | 37 | `a_repeated_grant_does_not_put_a_second_batch_in_the_slot` |
| A restarted leader may take the same ballot | 0 | `a_restarted_leader_never_takes_the_same_ballot_twice` |
| An acceptor promises though it has changed since the probe | 0 | `an_acceptor_that_has_changed_since_the_probe_makes_no_promise` |
| A new leader ignores the votes that it finds | 1,543 | `a_value_whose_proxy_dies_after_the_vote_is_proposed_again_byte_for_byte` and 8 more |
| A survey keeps the lowest vote for a slot | 17 | `a_replica_with_a_gap_takes_the_highest_vote_of_a_read_quorum_and_not_the_first_it_sees` and 1 more |
| An overdue slot gets a no-op in the ballot that gave it out | 1,085 | `the_slot_of_a_proxy_that_dies_before_the_vote_gets_a_no_op_in_a_higher_ballot` and 4 more |
| A leader waits for ever for a dead proxy's slot | 198 | `the_slot_of_a_proxy_that_dies_before_the_vote_gets_a_no_op_in_a_higher_ballot` and 2 more |
| A replica never fetches a slot that it missed | 1,382 | `a_replica_that_the_proxy_never_told_finds_the_slot_though_no_write_follows` and 9 more |
| A standby that alone misses the leader deposes it | 0 | `a_standby_that_is_alone_in_missing_the_leader_does_not_depose_it` |
| A replica answers before it has applied the watermark | 534 | `a_read_waits_until_its_replica_has_applied_the_watermark` and 6 more |
| A read joins a round that is under way | 1 | `a_read_never_joins_a_round_that_is_under_way` |
| A watermark is taken from too few columns | 34 | `a_watermark_needs_an_answer_from_every_column` and 1 more |
| A replica takes a watermark from a retired grid | 0 | `a_read_with_a_watermark_from_a_retired_grid_is_sent_back` |
| An acceptor gives watermarks before it has caught up | 429 | `an_acceptor_gives_no_watermark_until_it_has_caught_up` |
| A watermark leaves out votes that were trimmed | 12 | `a_watermark_covers_votes_from_before_a_restart_and_votes_that_were_trimmed` |
| A leader does not fill the log up to a waiting read | 0 | `the_leader_fills_up_to_a_watermark_that_only_a_dead_leaders_vote_explains` |
| An acceptor votes with an empty disk | 611 | `an_empty_disk_makes_no_majority_with_an_acceptor_that_missed_a_write` and 4 more |
| A restarted acceptor's disk is believed | 22 | `an_old_disk_makes_no_majority_with_an_acceptor_that_missed_a_write` and 2 more |
| A restarted acceptor votes without copying | 513 | `a_restarted_acceptor_copies_its_columns_votes_before_it_casts_any` |
| The log is trimmed once one replica has it on disk | 4 | `the_log_is_trimmed_only_below_what_enough_replicas_of_every_shard_have_on_disk` |
| The log is trimmed once one shard has it on disk | 77 | `the_log_is_trimmed_only_below_what_enough_replicas_of_every_shard_have_on_disk` |
| A new leader fills slots that were trimmed | 5 | `a_new_leader_never_fills_a_slot_that_was_trimmed_while_it_campaigned` |
| A new grid takes over without the old one's votes | 5 | `a_new_grid_takes_over_only_once_it_holds_the_old_ones_votes` |
| A run that the entry does not name votes in the new epoch | 0 | `an_acceptor_that_the_entry_does_not_name_enters_the_epoch_as_a_witness` |
| A repeated command runs again | 1,296 | `repeats_in_any_order_get_their_first_results` and 2 more |
| A batch joins a slot that was stamped before it was sent | 6 | `a_batch_is_never_given_a_stamp_from_before_it_was_sent` |
| Log time runs on past a recovered old vote | 0 | `a_recovered_old_vote_stops_time_until_a_ballot_opens` |
| Each payload is also sent to the leader | 0 | `the_leaders_traffic_for_a_slot_does_not_grow_with_acceptors_replicas_or_payload` and 2 more |
| The leader hears of each vote | 0 | `the_leaders_traffic_for_a_slot_does_not_grow_with_acceptors_replicas_or_payload` |
| Quiet clients are refused along with noisy ones | 0 | `under_pressure_a_noisy_client_is_refused_and_a_quiet_one_is_not` and 4 more |

## What it showed

Some of the simulator's misses are bugs of cost or fairness, which it does not judge. The others break
safety, but only after several faults in one narrow order, and 2,000 seeds did not find that order. A
few more were caught by only a handful of seeds. So a clean run of that size says little about those
defences, and each has a script that goes straight there.

The first run never finished. With votes planted to go missing, the simulator hung, and the cause was
a real bug: the spinning replica in [fuzzing](fuzzing.md), which a fuzzer hit in the same few minutes.
