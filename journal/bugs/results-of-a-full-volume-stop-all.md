# results-of-a-full-volume-stop-all

**Found by** an independent test of tenants.

**How it showed.** A tenant's volume was full, and its scripts went on with numbered writes. Each refusal was stored. After 2 million, every other
tenant's creates failed with `no_space`. A watch on a full volume did the same, through the changes that its overwrites recorded.

**Cause.** A lone volume stops with a seventeenth of the limit free. Its tenant could then still add an eighth in results and a sixteenth in the feed,
since neither share looked at what was free.

**Fix.** The pool for results is at most half of the memory that the rest of the state leaves. While the shard stops any account, the feed keeps its
size, or grows only to 1/64 of the limit. Reserving the feed's whole share instead would have cut a lone volume from 94% of the limit to 88%, watched
or not. Neither changes a result, so no format is needed. Sessions and undecided transactions still have fixed shares.

**Test.** `the_results_of_a_full_volume_leave_room_for_a_small_one` and `on_a_full_shard_the_feed_keeps_its_size_and_grows_only_to_a_small_share`.

**Cost.** On a shard that is over half full, a caller that gives no floor gets `overloaded` sooner. A watch that begins on a full shard has a quarter
of the usual history.
