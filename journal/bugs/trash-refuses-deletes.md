# trash-refuses-deletes

**Who found it.** An independent test of the namespace.

**How it showed.** A split volume kept a trash, and directories of over 16 KiB were deleted from it. After 32,767 such deletes within the term, every further one gave `overloaded` on an idle cluster.

**Cause.** Such a directory goes to the trash as a split directory, and the trash was held to a volume's limits on its routing table. Those refusals rely on the planner to merge, and the planner cannot name a trash.

**Fix.** From format 5 on, a trash has no limit on split directories or ranges. Its rows count as memory of its volume. The limit on holders stays, since all of them must fit in one transaction.

**Tests.** `a_trash_takes_more_split_directories_than_a_volume_from_format_5_on` fills a trash in format 4, sees the refusal there, and goes on in format 5. The upgrade cases are too small for that.
Also `a_trash_is_limited_only_in_its_holders`, and the fault case of this name.

**Cost.** Emptying a trash removes all its rows in one command, and there may now be more of them. That time was not measured.
