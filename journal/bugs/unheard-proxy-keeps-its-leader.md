# unheard-proxy-keeps-its-leader

**How it showed.** [Random cuts](standby-has-no-path-to-its-leader.md) found it, in 3 scripts of 5,000. It takes three faults. The leader cannot use the second proxy leader, the standby cannot use the first, and nothing that the first
sends reaches a batcher, although it hears them. No write was answered, though the standby and the second proxy leader could serve. No data was lost.
The same happened if the batchers heard the first proxy leader, but their large messages did not reach it.

**Cause.** A proxy leader told the leaders that it had a batcher if one pinged it. So the two leader nodes looked equally good, and the leader stayed.

**Fix.** A batcher's ping says whether it is in touch with that proxy leader: it has had an answer, and does not count it as down. A link that lags is out of touch too,
but only once the batcher has had nothing logged for a second. Only a ping that is in touch counts.
The order in which leaders hand over is unchanged, so they still cannot do so in a circle.

**Test.** In `crates/log/protocol/tests/scripts/cut_links.rs`, these fail without the fix:

- `a_leader_gives_way_if_no_batcher_hears_its_only_proxy`
- `a_batcher_that_has_only_just_turned_to_a_proxy_does_not_say_that_it_hears_it`
- `a_leader_gives_way_if_no_large_batch_reaches_its_only_proxy`

We first counted every link that lags as out of touch. Under an overload of thin links, two leaders then took turns, because the idle link always looked better.
`leaders_do_not_take_turns_because_the_links_to_their_proxies_are_full` guards against that.

**Cost.** The ping has one more byte, in wire version 7.
