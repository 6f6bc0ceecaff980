# idle-shard-looks-down

**How it showed.** An independent review cut the links from the proxy leaders to the replicas of an idle cluster. `gridlog health` exited 2 with `shard_down`, although a write and a read then succeeded.
Under load the same cut gave exit status 1.

**Cause.** A replica that has got no slot for 3 s while the log goes on did not count. But one that hears no proxy leader fetches slots when a request needs them, and only then.

**Fix.** Such a replica counts if it is cut from every running proxy leader, and is linked to a leader and to a read quorum of acceptors. The cut and the lag are still warnings.

**Test.** `an_idle_shard_that_hears_no_proxy_leader_is_not_down_while_it_can_fetch_slots` in `client/tests/health.rs`.

**Cost.** None. A cut link shows only after 5 s, so for about two seconds before that the shard may still be called down.
