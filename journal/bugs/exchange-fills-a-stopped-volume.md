# exchange-fills-a-stopped-volume

**Found by** an independent test of full shards.

**How it showed.** An exchange from a stopped volume to another brought a whole directory into the stopped one. About 500 of them took a shard from 7.6 to 22 MiB under a limit of 8, and a small neighbour got `no_space`.

**Cause.** The log tells a command whether it may grow by one account, which was that of the target's volume. An exchange adds to both.

**Fix.** `Costs::second_account_of` names the source's volume. From format 5 on, a command may not grow while either account is stopped. `account_of` could not serve, since it names one account and is not told which are stopped.

**Test.** `from_format_5_on_a_command_may_not_grow_while_its_second_account_is_stopped`.

**Cost.** A command gets one answer for both accounts. So on one shard, a large file cannot be exchanged out of a stopped volume for a small one. A rename still takes it out.
