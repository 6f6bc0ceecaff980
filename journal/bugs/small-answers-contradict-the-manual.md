# small-answers-contradict-the-manual

**Found by** an independent test of the clients.

**How it showed.** Four answers differed from the manual, and none changed anything.

| Request | Now |
| --- | --- |
| An exchange of a volume with itself succeeded | It gives `cross_volume` from format 7 |
| A `check` with `absent` below a file gave `not_a_directory` | The manual says so |
| A `txn` without steps blamed a path | The message names the cause |
| An exchange of a file with itself succeeds with a dead token | It gives `lease_lost` from format 7 |

**Cause** of the last. The judge of an exchange returns for equal paths before it checks the tokens, as that of a plain rename is documented to do.

**Fix.** From format 7 it checks the tokens first.

**Test.** The fault case of this name.
