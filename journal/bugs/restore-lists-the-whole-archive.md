# restore-lists-the-whole-archive

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** For 12 shards and 48 hours, `--at latest` took 2,074 requests and 709 MiB before it read anything.

**Cause.** Only `slot:N` chose its bases before it listed the journal.

**Fix.** `latest` lists from each shard's last two bases, and a time from the two that were stored before it. The same script then read none of the old pages, and took 42 MiB. The whole is listed only if that does not serve. An old time still lists all that came after it.

**Test.** `a_restore_lists_two_bases_of_a_shard_and_only_the_journal_since`, in the backup crate.
