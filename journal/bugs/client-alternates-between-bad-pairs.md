# client-alternates-between-bad-pairs

**How it shows.** In [the check of the promises](../checking-the-promises.md), one host dropped large packets. It had `batcher-1` and `unbatcher-0`. Most clients were served again after 1.5 s,
but a few got no answer for the 10 s that the fault went on. Nothing was lost. That breaks D5, D20 and D23.

Further trials watched the connections of new clients. They went back and forth between `batcher-0` with `unbatcher-0` and `batcher-1` with `unbatcher-1`, and each of those pairs had one bad node.
The batchers reported the distances rightly: about a second for both pairs, and 10 to 70 ms for the good one. The machine was overloaded, which made those last figures so high.

**Cause.** A session prefers the unbatcher that goes with its batcher. When no results come, it blames both nodes, and so takes the other batcher and the other unbatcher. It tries one half of a pair only if the other pair does not answer its pings.

The batchers' reports of distance usually lead it to the good halves first, within 430 ms in the scripts. They do not if no batcher reports the fault. Nor do they if even the good nodes are over 25 ms away.
The session then counts the good batcher as distant too. It has also been finding no nearer pair all along, and so looks for one only every few seconds. In both cases the scripts' read timed out after 10 s, for all 20 seeds.

**What was tried.** None of these changes alone kept the promised two seconds.

| Change | The longest read in the scripts |
| --- | --- |
| Count a batcher as distant only if it explains half of the pair's distance | Still over 2 s in both cases |
| When no results come, blame only the unbatcher if the batcher reports that as much further | 2.4 s where the fault is reported, and no answer where it is not |
| Blame only the unbatcher at every second move | 2.8 s in one case and 5.3 s in the other |

**Fix.** Once a starved session has been to every batcher, it changes only its unbatcher. With two of each, that is the last change above. It was slow because each wait was twice the last.
Only the first wait has to outlast a failover, so the next two are now half as long, and the doubling begins after those. All four pairs are tried within 1.6 s.

**Tests.** In `client/tests/session/failover.rs`, `it_finds_the_good_halves_of_two_pairs_in_a_cluster_whose_links_all_take_40_ms` and `it_finds_the_good_halves_of_two_pairs_though_no_batcher_reports_the_fault`
demand the two seconds. `it_finds_the_only_sound_pair_of_a_larger_cluster` has other sizes, with no limit of time.

**Cost.** While a whole cluster with separate unbatchers stalls, a session moves three times in the first 1.6 s, where it moved once or twice. Sessions at sidecars are as before.
