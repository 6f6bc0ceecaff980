# guard-misses-a-hosts-outage

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Trigger:** in three zones, `member add` and `member remove` put all three leader nodes on one host, without `--force`. That host's loss then stops the cluster.
- **Control:** each is replaced on its own host.
- **Cause:** `Weakening::between` compares NoRole, NoQuorum and NoTrimming only for single nodes. For hosts and zones it compares only copies of data.
- **Seen:** 2 of 2, and the control passed.
