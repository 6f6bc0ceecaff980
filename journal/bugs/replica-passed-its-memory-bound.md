# A replica passed its memory bound on a loaded machine

**How it showed.** Two tests that fill a shard while one replica is down each failed once, on overloaded machines. A replica was resident in 409 MiB
against 384, and in 205 against 192. Both are about 90 MiB over the usual peak. Stalling threads at random did not bring it back in 18 runs.

**Cause.** The memory was taken by a *source* of the replica that caught up. While the source's journal thread stood still, the peer repeated its 16
open questions every 200 ms, and the source accepted 64. Each answer is a page of up to a megabyte and one slot. All of them could wait for the
event loop, and then be copied into the link's queue. No line of the budget covered that.

Stopping just those threads took a source from about 115 MiB to 160 to 183. With the threads that give free memory back stopped too, as a
starved machine may do, it took 196 to 239 MiB in 10 runs of 10. The two original failures left no trace, so they cannot be shown to have had this cause.

**Fix.** A peer [no longer repeats a question](slow-link.md) while its answer may be on the way. And a source gives its disk only 16 questions for data at a
time, however many peers and backups ask. The others wait in order, and take no memory to speak of. Under a limit of 1 GiB, the allocator
also returns free memory after 10 ms by itself, where it relied on a thread that could be starved. In eight runs of the case each, a source took 112 to 141 MiB
without that, and 96 to 113 with it.

**Tests.** `a_source_holds_only_a_few_answers_at_a_time_and_gives_all_in_order`, and the case `stalled-peer-passes-its-memory-bound`.

**Cost.** None for one peer, whose window is 16. Several that catch up at once share that. The shorter delay may cost page faults, which were not measured.
