# restarted-source-is-called-damaged

**How it showed.** In one simulated seed of 10,000, a replica whose disk had never been harmed reported damage, counted nothing as
durable for a while, and wrote its whole checkpoint again.

**Cause.** It had restarted with another chunk size while a peer was copying from it. The peer went on asking at the old offsets, joined
chunks that overlapped, found that the copy failed its hash, and told the source that its file was damaged. Nothing wrong was installed.

**Fix.** A chunk must have the size that the offer implied. Otherwise the peer gives up that transfer, and begins another.

**Test.** Replica's `a_source_that_comes_back_with_another_chunk_size_is_not_told_that_its_files_are_damaged`.

**Cost.** None.
