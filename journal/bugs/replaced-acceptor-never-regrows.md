# replaced-acceptor-never-regrows

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** healing.md: the grid grows when it has a spare "where the acceptor that left was"; CHANGELOG: "A grid in one zone or two grows again".
- **Trigger:** two zones, healing on. An acceptor of the larger zone dies, and the grid shrinks. `member replace` puts a new one on the same host, and exits 0. The grid stays 2 x 1 (watched for 20 absences), beside that idle spare.
- **Control:** the old acceptor is started again.
- **Cause:** `healing.unseated` keeps the removed ID (`pass_seat` returns early, and `edit::retire` ignores it). A former member is in no fault set, so `may_replace` never finds `loses_one`.
- **Seen:** 2 of 2, and the control passed.
