# random-mix-passes-the-memory-bound

**Found by** the gate, on a crowded machine.

**How it showed.** The fault case of this name peaked at 430 MiB against a bound of 428, with `--seed 347826559`.

**Likely cause.** With that seed on four cores, the highest peak was 390 MiB, during a load that had [several copies of the session table](sessions-overrun-a-restart.md).
Since that was fixed the seed has peaked at 359 MiB, and four others at 364 to 374.

**Closed without proof.** The peak of 430 was never seen again. While the bug was listed, its case passed on either verdict, and so checked nothing. It must now pass, with the same limit.
