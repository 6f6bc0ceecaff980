# stored-results-overrun-a-restart

An independent test of suspected bugs found it. Under a limit of 64 MiB the replica stayed at 51, and its restart reached 214. It now reaches 58.
The cause and the fix are those of [old-changes-overrun-a-restart](old-changes-overrun-a-restart.md).

**Test.** The fault case of this name, and `a_partition_whose_results_were_swept_while_it_ran_or_loaded_is_saved_again`.
