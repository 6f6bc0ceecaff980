# restart-beside-a-slow-acceptor

**How it showed.** One acceptor's syncs took 2.5 s, which cost nothing. Another was restarted, and all service stopped for as long as the first stayed slow.

**Cause.** The election that admits the restarted acceptor needs the slow one's promise. A campaign was abandoned after at most 2.2 s, and the next ballot needed a new sync.

**Fix.** A campaign that has heard nothing for one timeout probes the acceptors again, and a report says whether a promise is waiting for the disk. After a second timeout, which is when it used to give up:

- If those promises would not win it, it gives up as before.
- If the acceptors that answer make a quorum without those disks, it begins again with them. They may have come back, or may answer too late for an ordinary probe. Before this fix, a hung disk
  beside a distant acceptor could keep every campaign from winning.
- Otherwise it goes on, answers its standbys, and says in `gridlog status` what it waits for. After 10 s without a new promise it invites a standby, which may reach other acceptors.

**Why it is safe.** The second probe decides only how long to wait. Its reports never join the campaign, whose acceptors are fixed before the first `Prepare`. When it starts another campaign, it does so as any probe does.
The [fence](replaced-host-wakes.md) sets no limit on how long a campaign lasts.

**Test.** The scripts `an_acceptor_rejoins_beside_one_whose_disk_is_slow`, `slow_disks_recover_from_a_power_cut`, and the three about campaigns in `slow_disks.rs`. The fault suite's case of this name, unchanged.

**Cost.** Writes wait for the slow disk until the restarted acceptor votes again. A standby that could win without that disk waits up to 10 s. Reports have one more flag.
