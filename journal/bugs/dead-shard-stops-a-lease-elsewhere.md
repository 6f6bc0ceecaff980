# dead-shard-stops-a-lease-elsewhere

**Found by** an independent test of the commands.

**How it showed.** Two leased files had left a volume, one of them for a shard that then died. The other's holder could not renew from the old path.

**Cause.** The search asked the volumes one at a time, and waited for each.

**Fix.** Each search is first sent tentatively, as other requests that may not need a dead shard are. One that is handed back goes last, and the holders of its volume are asked one by one before it.
Such an answer counts only if it has the file. `lease_lost` still needs the whole answer of every volume.

**Test.** crates/client/tests/routing/leases.rs, and the case of this name.

**Cost.** While a holder's shard is down, a search sends one more read to each holder.
