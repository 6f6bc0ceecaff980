# placeholder-is-taken-for-a-zone

**Found by** an independent review of the files that operators type or generate.

**How it showed.** A script wrote `null` for a machine without a zone. `init` said that any zone might be lost, and the loss of that machine's real zone stopped writes.

**Cause.** Only an empty zone counted as missing.

**Fix.** Wherever a zone is given, the usual words for a missing value are refused, in any case and with any punctuation, and so is punctuation alone. `health` names the nodes that already have such a zone.
Reading them as "no zone" was rejected, since that would change the fault sets of existing memberships between releases.

**Test.** `a_placeholder_is_not_taken_for_a_zone`.

**Cost.** A zone that is really called `NA` needs another name.
