# mode-with-a-plus-replaces-all-bits

**Found by** an independent test of the commands, as a lead.

**How it showed.** `--mode +111` set the mode to 0111, where chmod adds those bits.

**Cause.** Rust's parser of numbers accepts a leading plus.

**Fix.** The command refuses it.

**Test.** crates/cli/tests/commands/bad_input.rs.
