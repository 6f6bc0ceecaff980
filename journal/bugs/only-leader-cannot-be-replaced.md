# only-leader-cannot-be-replaced

**How it showed.** An independent review followed the procedures of the guide and the remedies of `gridlog health` word for word, with TLS, `gridlog host` and a network namespace for each machine.
When the lost machine had the only leader or the only proxy leader, both named `member replace`, which failed with "no leader is active".

**Cause.** A change of membership is a slot of the log, and the log needs both roles. The procedure for new addresses does not, but nothing pointed to it.

**Fix.** The remedy for `node_down` and the guide now do. The same review mended four more instructions:

- The remedy for `redundancy_lost` named `member add`, which gives an acceptor no seat. It now names `member replace` for an acceptor.
- The remedy for `no_quorum` had nothing for disks that are lost for good. It now names the backup from replicas.
- After new addresses, `gridlog host` found no node on its machine, because the guide left the old name after `--host`.
- The rolling upgrade did not restart the nodes that were added later.

**Test.** The case of this name in the fault suite. No test runs systemd, so the last two were changed only in the guide.

**Cost.** None.
