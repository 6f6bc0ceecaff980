# restore-skips-other-shards

**Found by** a reading of the manual's history.

**How it showed.** With one part of a backup altered, the hosts that did not need its shard were restored, and only the others named it. The manual said that the restore names it and leaves nothing behind.

**Cause.** Since release 0.4.0 a host reads only its own shards, and `init --restore` reads none.

**Open.** The case of this name shows it. No wrong state results, and the failed hosts can be restored once the part is mended. The only fix is for one machine to read the whole backup first, which
every recovery would wait for. `restore --check` does that for those who choose it, and the manual now says which command reads what.
