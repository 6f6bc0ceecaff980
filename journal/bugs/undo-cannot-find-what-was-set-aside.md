# undo-cannot-find-what-was-set-aside

**Who found it.** An independent test of rollbacks.

**How it showed.** An unfinished rollback had set the tenant's directory aside. The undo did not find it, made an empty directory, and called today's files gone.

**Cause.** The temporary names had the ID that the path had at the moment, and a run read only those of its own moment.

**Fix.** Staged names are at the volume's top, and every run reads them all. It also reads all that release 0.4.0 may have left beside the path. An undo is now exact, since whatever was in the trash or dead at its moment may go there again.

**Test.** `a_rollback_of_any_path_finds_what_an_interrupted_one_has_staged`, `what_release_0_4_left_half_done_is_finished_or_undone`, `an_undo_gives_the_tree_back_even_after_an_interruption`, and the fault case of this name.

**Cost.** The IDs in the volume's trash at the moment are held in memory.
