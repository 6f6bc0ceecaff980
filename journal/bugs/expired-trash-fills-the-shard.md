# expired-trash-fills-the-shard

**Found by** an independent test of the namespace.

**How it showed.** 32 clients made and deleted directories of 20 KiB in a split volume whose trash had a term of 1 s. The shard grew until it refused creates and deletes.

**Cause.** Such a directory goes to the trash as a split one. The reaper expired one of those for each trip through the log, and deletes, which run side by side, expired none.
The fix of [trash-refuses-deletes](trash-refuses-deletes.md) removed the limit that had bounded the backlog.

**Fix.** From format 5 on, each delete of a split directory expires up to two entries of any kind, as other deletes do with small entries. So expiry keeps pace with any number of clients.
A step of the reaper counts a split directory by its holders and rows, and so takes up to 16.

**Tests.** `split_directories_expire_as_fast_as_they_are_deleted_however_many_share_a_trip` and `a_step_of_the_reaper_takes_several_split_directories_from_format_5_on`.

**Cost.** Such a delete logs up to two messages that the reaper would have logged later.
