# sick-proxy-keeps-its-work

**How it showed.** One proxy leader's link was policed to 100 kB/s, and the other proxy was healthy. All clients were stalled for 94% of the
next 20 s, through 32 elections. A wrong MTU did nearly the same.

**Cause.** Beside the cause of [batches-keep-going-to-a-deaf-proxy](batches-keep-going-to-a-deaf-proxy.md), the proxy reported the acceptors' pings as
its voting delay. So the leader kept giving it slots. After each election it queued the same batches again, and they became the next hole.

**Fix.** The proxy's links to the acceptors and the replicas lag by the same rule as any other. Its reported delay includes that, so the leader gives it no
slots and makes another proxy active. When a ballot ends while it has work in voting and every write quorum lags, it drops its queue: the senders still
hold those batches. A proxy that lags may be the only one that the batchers reach. So it gets slots after all, once no other has asked for a second.

**Test.** The scripts `a_proxy_whose_large_messages_do_not_reach_the_acceptors_gets_no_more_slots` and
`a_proxy_with_a_thin_link_is_used_if_the_batchers_reach_no_other`, and the fault suite's case with both faults.

**Cost.** A policer lets a short trial through. Such a proxy therefore gets work once more after about a second, and again about every 30 s, and each time
can stall the log for about half a second.
