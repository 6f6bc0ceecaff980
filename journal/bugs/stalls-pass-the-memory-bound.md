# stalls-pass-the-memory-bound

**How it showed.** Under 45,000 writes a second, five stalled peers took a proxy leader to 163 MiB, and a stalled disk took an acceptor to 164 MiB.
The bound is 128.

**Cause.** Each link could queue 32 MiB, and nothing bounded their sum. An acceptor held 64 MiB of unsynced votes, which the vote log copied all at once
when the disk resumed.

**Fix.** All links of a node share one budget, as clients' buffers do: a link takes no more once it holds three times what is free. One that is nearly empty
always takes a message, so the largest still passes. A link that has failed takes only 1 MiB until it is up again. A link's buffer shrinks as it drains. An acceptor holds 16 MiB of unsynced votes and as much of payloads
that have no slot, and a proxy leader queues 32 MiB of batches.

**Test.** The transport's `stalled_links_share_one_budget_and_leave_room_for_the_largest_message`, the script
`an_acceptor_whose_disk_has_stalled_holds_a_small_part_of_its_memory_in_votes`, and the fault suite's case, in which the proxy leader now peaks at 87 to 99 MiB, and the acceptor at 85 to 111.

**Cost.** One link of a node without a replica can queue 24 MiB, where it was 32. So a peer that stalls misses slots sooner, and must fetch them. An acceptor
whose disk stalls stops voting sooner.
