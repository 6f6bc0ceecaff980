# kv-errors-have-no-names

**Found by** an independent test of the commands.

**How it showed.** `kv get` of a missing key lacked `[not_found]`.

**Cause.** Only failures of the cluster had been given names, and not the store's own answers.

**Fix.** They end with `[not_found]`, `[no_space]` and `[invalid]`.

**Test.** The case of this name.
