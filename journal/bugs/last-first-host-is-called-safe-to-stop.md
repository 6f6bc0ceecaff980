# last-first-host-is-called-safe-to-stop

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three machines had been replaced, and `cluster.toml` had no `seeds`. `health --may-stop` called the third safe to stop. While it was down, a new client found no node.

**Cause.** The verdict went only by the membership.

**Fix.** The command exits 2 unless some address in its own file belongs to a server that stays up. An address that no member has counts if it answers.

**Test.** The case of this name.

**Limits.** The command sees only its own copy of the file. A seed that is another name for the very machine to be stopped still counts.
