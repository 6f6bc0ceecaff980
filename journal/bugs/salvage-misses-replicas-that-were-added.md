# salvage-misses-replicas-that-were-added

**Who found it.** An independent test of the operator's tools.

**How it showed.** Every first replica had been replaced, one of them while it was dead, and the acceptors were lost. `backup --from-replicas` found no node. With the old folder started too, it advised `--without` for that
replica's former peers, and then copied the old folder alone. Three replicas with later writes were running.

**Cause.** The command knew only the addresses in `cluster.toml`, and took the membership of the first node that answered.

**Fix.** `admin::memberships_around` asks every seed, and every server that any answer names. `--replicas` gives it further addresses, each of which must answer. Without acceptors nothing can prove that a membership is
the last, so the command demands `--replicas` unless more than half of that membership's replicas answer. The errors that led the operator astray now name the flag first.

**Options.** `seeds` could carry the addresses, but a list that was written years ago says nothing of what runs now. Demanding the addresses for every `--without` would also have broken the common case of one lost machine.

**The second fix.** The rule of halves failed when most replicas of an old membership had each been replaced while down. Their folders look exactly like a cluster that died before the replacement, so no
rule can tell. Every salvage now needs `--replicas`, and the rule is deleted. The command prints the wall clock of each shard's last slot, which it reads from a replica's journal. Reading it from the finished backup would
need the right to read the bucket, which a backup's credentials may lack.

**What remains.** An operator who lists only the old folders gets a copy of them. The printed time shows it, and a salvage destroys nothing.

**Tests.** `an_old_folder_is_not_taken_for_the_replicas_that_have_replaced_it`, `the_old_folders_of_a_whole_shard_are_not_taken_for_their_successors` and `a_salvage_says_when_its_last_slot_was_written`.

**Cost.** One flag.
