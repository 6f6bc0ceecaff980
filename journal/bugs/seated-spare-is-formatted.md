# seated-spare-is-formatted

**Who found it.** An independent test of healing.

**How it showed.** The healer gave a seat to a spare whose syncs took 20 ms. The spare voted, and its disk was then replaced and formatted by mistake. `gridlog format` accepted that,
and the blank disk counted as whole. When a second disk of the column was emptied, the cluster served without an acknowledged write, where it should have stopped.

**Cause.** Acceptors [remember each other's disks](../formatting-twice.md) through elections, on the ground that none votes before an election has admitted it. An acceptor that a change seats does.
It entered the history only if it answered the new epoch's first probe within 5 ms, and that answer waits for a sync.

**Fix.** The membership already records who was seated, and for which copy of the votes. A formatted disk that finds itself there without that copy counts as lost. This needs no peer's memory,
since no acceptor takes part in an epoch without its membership. `gridlog format` refuses such an acceptor too. Memberships of 0.2.0 have the same record, so the fix needs no format and covers spares that were seated before it.

**Not done.** Peers could have entered every seated acceptor in their histories as used. But a true heir that loses power before it has synced its new membership still has its format ID,
and would then count as lost. That [has stopped a cluster before](../formatting-twice.md#a-new-seats-disk-was-counted-as-lost).

**Tests.** The model's case `replace-reformatted-2x1q2`, which loses a write without `BlankHeirIsLost`. The script `a_spare_that_is_formatted_after_it_took_a_seat_is_lost_though_no_election_has_seen_it`, and the fault case of this name.

**Cost.** None.
