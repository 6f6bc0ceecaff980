# bad-journal-spoils-a-segment

**Found by** an independent test of the archive's fixes.

**How it showed.** One command was altered in the journal of the replica that the archiver read next, under a valid checksum. `latest` then failed its hash, while `health`, `verify` and `archive status` passed.

**Cause.** A segment is read from one replica, and only a replay can compare it with an agreed hash.

**Open.** The case of this name shows it. A restore gives no wrong state. No fix has been built, and these were considered:

- Reading every page from two replicas doubles the archiver's traffic, and a slow replica then holds the check back.
- A question that asks a replica for the digest of some slots would cost next to no traffic. It needs a new log format.
