# bad-journal-spoils-a-days-archive

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** One wrong command in one replica's journal, under a valid checksum, got into a base. `latest` could not be restored, while `health`, `verify` and `archive status` passed.

**Cause.** A base was believed on one replica's word, and always came from the same one. The replica's state was right, so no hash showed anything.

**Fix.** Each base comes from the next replica. Its journal is then compared with another replica's, and with a third if they differ. A base that none confirms is followed by one from the next replica, and is deleted if two agree against it. A restore [refuses a wrong base, and tries the one before](../one-judge-of-an-archive.md).

**Test.** `a_base_whose_journal_no_other_replica_confirms_is_followed_by_another`. The planted bug `archive-believes-one-journal` takes the fix out.

**Cost.** The journal in each base is read twice.

**What remains.** A segment is read from one replica. A wrong command in one fails the restore's hash, so it gives no wrong state, but nothing notices it before then. Reading every page twice would double the archiver's traffic. A question that asks a replica for a digest would not, but needs a new log format.
