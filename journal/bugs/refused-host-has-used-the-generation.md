# refused-host-has-used-the-generation

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** `restore --data` refused a moment that was older than a floor, and said that no generation was used. A new `init --restore` with that number was then refused.

**Cause.** `init --restore` records the generation, and replays nothing. The message was written for `restore --dir`.

**Fix.** The message says to repeat the same command with `--assume-contents`, which keeps the generation, or to begin again. The manual says to run `--check` before `init --restore`, which names the same volumes.

**Test.** None, since only words changed.
