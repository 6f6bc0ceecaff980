# slow-backup-lapses-its-source

**Found by** an independent test under heavy load.

**How it showed.** Under steady load, a backup that needed 75 s began again and again. With one server of three down, each round also stopped all writes for 5 s. With four times the disk it ended.

**Cause.** While a backup holds the snapshots, `JournalWriter::need` begins no checkpoint until the point at which the journal lapses. `Copier::step` does not ask for retained files, so it then loses its copy.

**Open.** No fix has been tried. The next step is to begin the checkpoint as early under a hold as without one, and retain files for backups.

**Test.** The fault case of this name is expected to fail.
