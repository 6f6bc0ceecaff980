# salvage-misses-replicas-that-were-added

**Who found it.** An independent test of the operator's tools.

**How it showed.** Every first replica had been replaced, one of them while it was dead, and the acceptors were lost. `backup --from-replicas` found no node. With the old folder started too, it advised `--without` for that
replica's former peers, and then copied the old folder alone. Three replicas with later writes were running.

**Cause.** The command knew only the addresses in `cluster.toml`, and took the membership of the first node that answered.

**Fix.** `admin::memberships_around` asks every seed, and every server that any answer names. `--replicas` gives it further addresses, each of which must answer. Without acceptors nothing can prove that a membership is
the last, so the command demands `--replicas` unless more than half of that membership's replicas answer. The errors that led the operator astray now name the flag first.

**Options.** `seeds` could carry the addresses, but a list that was written years ago says nothing of what runs now. Demanding the addresses for every `--without` would also have broken the common case of one lost machine.

**What remains.** If most replicas of an old membership were each replaced while down, and all those folders are started, and no node that knows better can be found, only `--replicas` finds the successors. The manual and the error say so.

**Test.** `an_old_folder_is_not_taken_for_the_replicas_that_have_replaced_it`. The first script now stops at the refusal.

**Cost.** One more flag, which a salvage from half of the replicas or fewer must give.
