# random-mix-passes-the-memory-bound

**Found by** the gate, on a crowded machine.

**How it showed.** The fault case of this name peaked at 430 MiB against a bound of 428, with `--seed 347826559`.

**Open.** The cause is not traced. The case keeps its limit, and its variant for streams must still pass.
