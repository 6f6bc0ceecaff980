# Porting the upgrade cases to format 6

This release serves formats 5 and 6, so it can no longer run beside 0.2.0. A study of the old formats' cost had found 204 lines in 78 live files that chose by format, and
proposed to end the service of format 4 but keep every rule of replay. Fifteen fault cases used 0.2.0 as their old program. None has left the gate.

A case went one of two ways. If it is about two releases side by side, its old program is now the real 0.3.0. If it is about data that 0.2.0 left behind, it keeps 0.2.0,
and the upgrade is a stopped one.

| Case | Old program | What else changed |
| --- | --- | --- |
| `rolling-upgrade-fails-requests`, `interrupted-upgrade-loses-writes`, `upgrade-forgets-spares-and-sidecars`, `full-disk-blocks-a-start`, `forced-writes-fail-in-an-upgrade` | 0.3.0 | Nothing |
| `finish-strands-a-sidecars-clients` | 0.3.0 | The old administrator must now stay with the sidecar too |
| `fix-forgets-its-format` | 0.3.0 | Nothing. It no longer runs the rules of format 4, so `stopped-upgrade-loses-writes` replays those |
| `restore-locks-old-clients-out` | 0.3.0 | Nothing. The bug is still open: each release refuses a configuration that begins in a later format |
| `old-trash-brings-back-a-lease`, `upgraded-delete-needs-a-dead-shard` | 0.2.0, stopped | A client of 0.2.0 does the old part, since a new one cannot reach those nodes |
| `zone-edited-before-an-upgrade-is-ignored`, `failed-sync-shortens-a-segment OLD=1` | 0.2.0, stopped | Nothing. They always stopped every node |
| `full-shard-fails-its-upgrade` | 0.2.0, stopped | The full shard is now served in format 5, so quota comes before space, and turning collection off needs `force`. The mixed shard has a replica of 0.3.0, and must agree on `stream forget`, which format 4 refused |
| `partial-import-cannot-be-repeated` | Format 3, stopped | It waits for format 5. The bug is still open |
| `upgrade-misses-old-nodes-that-were-added` | Format 3 | A new variant runs 0.2.0 |

Two cases are new.

- `new-node-raises-format-4` tries a rolling upgrade from 0.2.0, and from 0.3.0 in format 4. Each node must refuse, and no request may fail.
- `stopped-upgrade-loses-writes` kills a real cluster of format 3 or 4 under load, empties one replica, and starts this release. The cluster of format 4 has first run every
  request whose effect changed in format 5, so its journals replay by the old rules, against the state hashes that 0.2.0 stored.

**What is no longer tested,** since it no longer exists: a client's stand-ins for writes that format 4 could not decode, and the answers that this release gave while it served format 4.

We had expected three open bugs to end with the support of old releases. None did. Two belong to every change of format or to folders that still open, and Go and Python clients
of 0.2.0 still reach a new gateway.
