# salvage-leaves-a-shard-readable

**Who found it.** An independent test of the operator's tools.

**How it showed.** While `backup --from-replicas` replayed a shard, any user of the machine could read every tenant's entries in `$TMPDIR`.

**Cause.** `tempfile::tempdir` leaves the mode to the umask, and the replay wrote straight into that folder.

**Fix.** One function makes the folder, with mode 700, for this command and for `restore --check`.

**Test.** `no_other_user_can_enter_the_folder_in_which_a_shard_is_replayed`.

**Cost.** None.
