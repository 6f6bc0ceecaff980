# Which test carries out each remedy

`gridlog health` names a remedy for each trouble. A test in this table brings the trouble about with real processes, does what the remedy says, and sees the cluster serve.
Names with underscores are in `crates/cli/tests`, and those with hyphens are cases of the fault suite.

| Trouble | Test |
| --- | --- |
| `no_answer`, `no_quorum`, `no_leader`, `role_down` | `starting_what_is_down_mends_each_outage` |
| `log_began_again` | `replicas_that_have_stopped_as_of_another_log_give_a_backup_of_theirs`, for the way out by a backup |
| `replica_diverged` | `remedy-for-divergence-loses-votes`, `dispute-cannot-be-ended` |
| `acceptor_disk_full` | `full-acceptors-never-recover` |
| `shard_down`, `requests_refused` | `a_shard_loses_its_redundancy_then_refuses_requests_and_recovers`, `replicas_that_are_cut_from_any_roles_that_they_need_are_an_outage_until_that_heals` |
| `shard_full`, `shard_nearly_full` | `a_full_shard_is_critical_until_files_are_deleted`, `a_full_shard_is_mended_by_a_higher_limit`, `a_full_shard_is_mended_by_adding_a_shard_and_rebalancing` |
| `generation_ended`, `generation_ending` | `writes_stop_at_the_end_of_a_generation_and_go_on_after_a_restore` |
| `node_down`, `redundancy_lost` | `a_lost_machine_is_mended_by_adding_a_member_and_replacing_its_own` |
| `zone_down` | `a_zone_may_stop_and_is_then_one_trouble_during_which_no_other_acceptor_may` |
| `disk_in_doubt` | `vouching_lets_a_column_go_on_without_its_third_acceptor` |
| `disk_stalled` | `every-hung-disk-is-named`, `hung-disk-cannot-be-replaced` |
| `link_cut` | `a_link_that_is_cut_one_way_is_named_until_it_heals` |
| `node_waiting`, `replica_lagging` | `a_rolling_restart_that_waits_only_for_health_loses_no_request`, for a node that needs only time |
| `move_unfinished` | `an_abandoned_move_needs_attention_until_it_is_cancelled_or_finished` |
| `certificate_expiring` | `certificates_that_are_about_to_expire_need_attention_until_they_are_renewed` |
| `revocation_missing` | `a_revocation_is_missing_until_the_nodes_have_the_operators_list` |
| `key_unrevoked` | `a_removal_revokes_its_key_and_health_names_a_key_that_still_works` |
| `stray_seed` | `health_warns_of_a_seed_that_is_no_server_and_a_local_cluster_keeps_none` |
| `copies_in_one_place` | `putting_a_write_quorum_in_one_zone_needs_force_and_is_a_trouble_until_it_is_undone` |
| `log_stalled` | `stalled-log-is-named`, with hung disks and with links that lose large packets |
| `planner_failing` | `a_planner_that_keeps_failing_is_mended_by_mending_the_shard_that_is_full` |
| `requests_refused` and `replica_lagging`, from too much load | `more_replicas_end_an_overload_of_reads_and_more_shards_one_of_writes` |

A link that is cut altogether never gave `log_stalled`, since the leader then steps down and `no_leader` applies.
The test of an overload uses a state machine that sleeps for each request, so that its outcome does not depend on the computer. It adds replicas and shards.
No test overloads a batcher or a proxy leader and then adds another, since only the processor limits those.
