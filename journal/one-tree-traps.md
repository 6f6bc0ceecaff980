# Nineteen traps in spreading one tree

Before [the design](one-tree.md) was built, we listed nineteen ways in which it could go wrong. Each now has a
defence, a test, and a [planted bug](planted-bugs.md) that takes the defence out.

We planted all 27 bugs below, one at a time, with `tools/mutants/run.py --seeds 0 --tree-seeds 300 NAME`. The test
in the table failed each time. The number after a bug says how many of the 300 seeds of
[the simulator with a tree](simulating-one-tree.md) failed too.

| | Trap | Defence | Test | Planted bug, and seeds that fail |
| ---: | --- | --- | --- | --- |
| 1 | A vote that was addressed under an old placement reaches only some participants | Every record names its epoch, and all recipients ignore one of another | `a_vote_that_was_addressed_under_an_old_epoch_counts_nowhere` | `vote-of-an-old-epoch`: 8 |
| 2 | Two transactions each wait for room that the other has reserved | A vote never waits for a reservation. It says "busy", and the client tries again | `renames_that_need_each_others_room_do_not_wait_for_each_other` | `vote-waits-for-reserved-room`: 0 |
| 3 | A file is created in a range while the range is being transferred, and is left behind | A transfer locks the whole range of names, whether or not they exist | `a_transfer_locks_the_names_of_its_range_that_do_not_exist_yet` | `transfer-locks-no-range`: 49 |
| 4 | A watcher passes a transaction's command before it commits, and never sees it | The feed places a change at its commit point | `a_watch_that_begins_before_the_commit_point_sees_the_transaction` | `feed-at-the-commands-position`: 87 |
| 5 | A write is refused for quota by a count that is older than its locks | Only a count that began later may refuse it | `a_write_is_not_refused_by_a_count_that_began_before_its_locks` | `refusal-from-an-old-count`: 2 |
| 6 | A limit is lowered, and holders go on spending escrow beyond it | Lowering it below the granted total takes back all escrow, in one transaction | `lowering_a_limit_takes_back_the_escrow_that_would_exceed_it` | `limit-lowered-under-escrow`: 124 |
| 7 | A delete in a directory that is over its limit makes room for a create | While a directory is over its limit, every share of it is zero | `room_freed_in_a_directory_that_is_over_its_limit_is_not_used_again` | `freed-room-reused-over-limit`: 27 |
| 8 | A resent write runs again at the new owner of its path | A redirect is stored as the result of the write's number. A write that its caller numbered always includes the home partition | `a_redirect_does_not_use_up_the_number_of_an_anchored_write`<br>`a_numbered_write_keeps_its_number_and_its_home_through_every_step` | `redirect-not-stored`: 5<br>`numbered-write-leaves-home`: 56 |
| 9 | A client uses the number of an undecided write for another path | The number is locked too | `the_number_of_an_undecided_command_cannot_be_used_for_other_keys` | `number-is-not-locked`: 131 |
| 10 | A partition that always has locks never frees old results | Results are swept client by client | `results_are_swept_from_a_partition_that_always_has_locks` | `busy-partition-is-never-swept`: 0 |
| 11 | What was true when a command arrived is false when it gets its locks | Facts are stated, and the session is checked again, once the locks are held | `transactions_wait_in_log_order_and_only_for_those_that_they_overlap`<br>`a_transaction_that_falls_below_the_floor_while_it_waits_never_runs` | `vote-on-arrival`: 207<br>`floor-is-checked-only-on-arrival`: 0 |
| 12 | A reader sees a lease end, and a transaction that voted earlier still honours it | Leases are judged at the commit point | `a_lease_that_a_reader_saw_end_does_not_come_back_at_the_commit_point` | `lease-judged-at-vote`: 28 |
| 13 | One partition renames or deletes a directory with locks, or other partitions, below it | Such a write waits for its whole subtree, and is redirected if the directory is split | `renaming_or_deleting_a_directory_waits_for_the_locks_below_it`<br>`the_owner_of_its_entry_does_not_rename_or_delete_a_split_directory_alone` | `write-locks-only-its-entry`: 98<br>`split-directory-treated-as-local`: 121 |
| 14 | A directory changes while it is being split, so its home partition starts with a wrong usage | Directories are split one at a time from the top, and each split locks the subtree | `a_split_locks_all_that_counts_towards_the_usage_that_it_states` | `split-locks-only-its-entry`: 22 |
| 15 | A count or a directory-wide transaction misses a new holder, or escrow is returned twice or never | The home partition checks the recipients against its table. A holder that leaves gives up its share, and the next count finds the room | `a_count_that_misses_a_new_holder_is_started_again`<br>`a_transaction_that_misses_a_holder_does_nothing`<br>`a_holder_that_leaves_and_comes_back_has_no_escrow_that_was_given_to_others` | `count-misses-a-holder`: 11<br>`directory-wide-misses-a-holder`: 43<br>`escrow-kept-after-leaving`: 66 |
| 16 | A burst of writes that lack escrow takes all of the home partition's room | Only the first of them asks for more than it needs | `a_burst_of_writes_that_lack_escrow_leaves_quota_set_local` | `burst-drains-the-home`: 0 |
| 17 | A rename frees or needs room in the directories above both its ends | There the share moves with the entry, and nothing is reserved | `a_rename_within_a_full_directory_frees_no_room`<br>`a_file_larger_than_the_room_reserved_in_advance_takes_a_second_vote` | `rename-frees-common-room`: 43<br>`rename-spends-common-room`: 16 |
| 18 | A page is joined from different positions, or says that more follows when only empty ranges do | Parts are kept by position, and only an entry beyond the limit means more | `parts_of_different_positions_are_never_joined`<br>`empty_later_ranges_do_not_make_a_full_page_say_that_there_is_more` | `parts-of-two-positions`: 0<br>`full-page-says-more`: 40 |
| 19 | A partition that has been restored or moved decides otherwise than its peers | Reservations and counts are in its snapshot, and timeouts are records in the log | `room_that_a_rename_has_reserved_is_not_given_to_another_write`<br>`a_count_that_misses_a_new_holder_is_started_again` | `reservations-not-checkpointed`: 13<br>`counts-not-checkpointed`: 6 |

## Traps that changed with the design

- **8.** The first design let any batcher route a resend, so partitions needed a history of former owners, and
  the trap was three ways of getting that history wrong. Clients route now, and there is no history. The two bugs in
  the table are the ways in which the new scheme could still run a write twice.
- **14.** One split was to take several directories at once, and had to lock the topmost. A split now takes one
  directory, whose parent is split already.
- **15.** Escrow was to come back exactly once. The granted total is now only an upper bound, which every count
  computes afresh, so escrow may be lost and reports may be repeated. What remains is that a holder must not keep
  escrow that no count would find.

## What the simulator cannot see

It misses five of the 27. Three change no answer: a deadlock ends with the transactions' timeout after a second
(2), results that are never swept only take memory (10), and a drained home partition only makes `quota_set` slower
(16). One needs a write to be abandoned while it waits for a lock (11). One needs the parts of two sendings of one
page to arrive interleaved, with a change between them (18). The named tests are the only check of those five.

Traps 2 and 14, and half each of 8, 11, 17 and 19, had a test but no planted bug of their own, so nothing had shown
that those tests could fail. All of them did. The planted bug that was listed for trap 2 made a busy write fail, which is
another fault than making it wait.
