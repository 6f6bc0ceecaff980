# import-needs-the-first-shard

**Who found it.** An independent test of the clients.

**How it showed.** An import into a volume on a live shard failed while the shard of `/` was down.

**Cause.** It always tried to make the volume, which is a transaction with partition 0.

**Fix.** It looks the volume up first.

**Test.** The case of this name.

**Cost.** One more read for each volume.
