# Health said that there was no write quorum while writes succeeded

**How it showed.** An independent review of `hung-disk-looks-healthy` made every sync take 2.5 s. About every other `gridlog health` then gave the critical `no_quorum`, although writes were answered.

**Cause.** A write waits for the sync before it and then for its own, which passed the 3 s after which an acceptor counted for no write quorum.

**Fix.** Up to 6 s, such acceptors give the warnings `disk_stalled` and `redundancy_lost`. If no slot is chosen for 3 s, `log_stalled` is critical as before.

**Test.** `acceptors_whose_syncs_all_take_seconds_are_no_outage`.

**Cost.** When a quorum's disks hang, `no_quorum` comes 3 s later.
