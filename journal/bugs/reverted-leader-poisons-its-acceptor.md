# A reverted leader leaves wrong votes on its own machine

**Open.** It is what the fix of [`running-machine-is-resumed`](running-machine-is-resumed.md) missed.

**How it showed.** An independent test of the votes reverted an emulated machine that had the leader, a proxy and an acceptor, and kept its network down
for 2 s. All three nodes then found out, and started again. A replica that had been stopped caught up from that acceptor, and served about 100
acknowledged files with other IDs. The replicas then found that they differed. It showed in 3 runs of 3 with `patience_ms = 500`, in 1 of 6 at the default, and not with a pause in place of the revert.
[The script](tests/reverted-leader-poisons-its-acceptor.py) needs QEMU, so it is not in the fault suite.

**Cause, from reading the code.** Before any peer's echo arrives, the three nodes talk over connections that were reverted with them. The leader gives out
the same slots again in the same ballot, with other values, and the acceptor stores those votes. We had taken such a disk for merely old. But catching up
skips a slot that has a vote of the same ballot, and downloads and elections take equal ballots for equal values.

**To try.** An acceptor that finds that it was reverted should durably set its untrimmed votes aside, and count as lost. Marking it lost is not enough,
since it would keep the votes. The nodes of one machine also find out seconds apart, so a reverted leader may reach sound acceptors through a proxy that has
restarted. That has not been shown.
