# one-tenants-streams-stop-all

**Found by** an independent test of streams.

**How it showed.** Under a limit of 64 MiB, one tenant got 96 MiB in 491 streams. Another tenant, with 6 bytes, then got `no_space`.

**Cause.** A shard stops its largest accounts first, and each partition of the stream service was an account. So one tenant passed for hundreds of
small ones.

**Fix.** From format 5, a stream's account is its volume. That also shares the rate of large appends by volume. Accounts decide results, so the log
must know from which format they hold. `Costs::ACCOUNTS_SINCE` says that. Passing the format to `account_of` would have broken every machine that
implements it.

**Test.** `from_format_5_all_the_streams_of_a_volume_are_one_account`.

**Cost.** 16 bytes for each volume in a partition, and one more hash of a name for each write. One large stream now stops the other streams of its
volume on that shard.
