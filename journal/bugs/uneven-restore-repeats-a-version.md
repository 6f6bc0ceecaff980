# uneven-restore-repeats-a-version

**Found by** a reading of the code, and then a script on real processes.

**How it showed.** Two directories of a disputed volume both had version 1, so a write to one passed with the other's `if_version`.

**Cause.** A directory whose own entry was lost got a fixed version.

**Fix.** It takes an unused position, as in [late-generation-repeats-a-copys-id](late-generation-repeats-a-copys-id.md).

**Test.** `directories_whose_own_entries_were_lost_have_versions_of_their_own`. The random test now compares directories' versions too.
