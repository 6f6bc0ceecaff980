# new-version-reruns-old-commands

**Who found it.** The manual was tried as a new user would.

**How it showed.** A ledger had 25, and had refused to take 30. Version 2 let such a withdrawal take what is there. After a restore into version 2 the balance was 0.

**Cause.** A restore replays the journal with the new `apply`, and skipped the state hash for just that case.

**Fix.** Another version may replay commands only if the backup's hash covers the last of them, and the replay ends with that state. A backup of a user's machine first waits for such a hash, so one that is taken after the writers
have stopped always has it. A version with other effects gets a backup without commands: the old program restores, and that idle cluster is backed up. The manual has the steps.

**Options.** A method by which the machine says that its effects are the same would only be its word again. Telling `apply` the version would keep old rules in every machine for ever. A backup of checkpoints alone would save the second
restore, but is a new feature.

**Test.** `a_custom_machine_is_backed_up_and_restored_only_as_itself` follows both procedures, and `replay_check.rs` tests the rule.

**Cost.** A backup of a user's machine waits for the next hash, which comes twice a second. A backup under load cannot pass to a new version without `--ignore-state-hash`. A change of effects or of `digest` takes two generations.
