# proven-base-becomes-unproven

**Found by** an independent test of the archive's fixes, before any release had the bug.

**How it showed.** A replica's peer returned for a few seconds, and went down again. `status` had offered the moments in between, and `prune` had kept only their base. They were then refused as unproven.

**Cause.** The search for an agreed hash reads only some segments, and the last. Once the last had no hash any more, the proof was out of sight.

**Fix.** Each segment repeats the last agreed hash until there is a later one, also after a restart of the archiver. The search reads the last four.

**Test.** `the_last_agreed_hash_stays_at_the_journals_end_while_a_peer_is_away`.
