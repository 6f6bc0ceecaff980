# slow-link

**How it showed.** Over links that lost nothing, a move of 17 MB had not ended after 60 s at 3 MB/s, though the links had carried 660 MB.
An empty replica never copied 9 MB at 1 MB/s, from a checkpoint or from a journal.

**Cause.** Requests were repeated every 200 ms, and each repeat was answered in full. The duplicates filled the link and did not count as
progress, so after 1.5 or 3 s the copy was given up with all that had arrived. The same limits failed on slow disks. Backups had them in
other forms: 10 s for a whole answer, a hold that lapsed while the answer waited for the disk, and a file that began again after any error.

**Fix.** No timer repeats a request for a large answer, and only a long time without a new byte ends a copy.

- *Moves* (`migration/fetch.rs`). A repeated order is answered with an empty piece, and keeps the chunk at its source. A piece is asked for
  again only once a mark behind the request has passed. A broken link does not drop a chunk that has begun to arrive.
- *Rebuilds* (`catch_up/asker.rs`). The replica renews its hold with a question that carries no data, also for a minute while it waits for its
  own disk. The peer answers in order, so the answer to a renewal shows which questions were lost. A mark could not, since it overtakes the
  answers that wait for the peer's disk. After a broken link the same peer is asked again, and the unfinished file is kept while its version is.
- *Backups.* The limit is on a wait without any byte. The hold lasts while an answer waits for the disk, and for as long as it would take at
  32 KiB/s. An unfinished file is resumed from the same replica. A shard that is done holds its journal until the others are, or two slow
  shards could raise the goal in turn.
- *Slow disks.* While peers ask, the next save of the journal is put off by a quarter of the time that the last took. A file that is being
  received is synced every 4 MiB, and no longer every 512 KiB.

**Test.** `crates/log/replica/tests/replica/slow_copies.rs`, the last two tests in `crates/log/backup/src/shard/tests.rs`, and the fault suite's
`slow-link-move`, `slow-link-rebuild` and `copies-on-slow-disks`.

**Cost.** One more question and answer on the wire, and one more round trip for each chunk of a move. A peer that falls silent without breaking
its link costs a rebuild 4.5 or 10 s, where it cost 3, and a source that dies in the middle of a chunk costs a move 4.5 s. A backup that is killed
leaves a hold of up to 35 s. An acceptor beside a replica that is being rebuilt may wait behind a larger sync.
