# unheard-proxy-keeps-its-leader (open)

**How it shows.** [Random cuts](standby-has-no-path-to-its-leader.md) found it, in 3 scripts of 5,000. It takes three faults. The leader cannot use the second proxy leader, the standby cannot use the first, and nothing that the first
sends reaches a batcher, although it hears them. No write is answered, though the standby and the second proxy leader could serve. No data is lost.

**Cause.** A proxy leader tells the leaders that it has a batcher if one pings it. So the two leader nodes look equally good, and the leader stays. With the standby linked to both proxy leaders, it does take over.

**The fix that is left to try.** A batcher's ping could say whether it hears that proxy leader's answers. That adds a field to the message.

**Test.** The script `a_leader_gives_way_if_no_batcher_hears_its_only_proxy`, which is expected to fail.
