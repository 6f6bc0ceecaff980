# one-down-one-rebooted

This stays open. [The earlier page](one-down-one-restarted.md#what-cannot-be-fixed) shows that it cannot be fixed for a crash.

**The try.** A review proposed that an acceptor which stops cleanly write its resume record into its folder, and be believed on that after a reboot. It would do so only after a fresh
[echo](running-machine-is-resumed.md) from each partner, so that a reverted machine could not.

**Why it was not built.** A partner that has heard nothing from the machine since its snapshot echoes nothing amiss. The reverted machine is then rebooted, and is believed on the record of the snapshot's time.
That is the model's `Revert` without `RevertClearsRecord`, and it loses a write: A and C choose a value, A is reverted, and A and its partner B, which took no part meanwhile, elect a leader without the value.
Today's rule voids the record at the reboot, and keeps that write.

    cargo run --release -p gridlog-model -- RevertClearsRecord
