# another-shards-files-are-served

**How it showed.** A replica's `replica/` folder was replaced with that of another shard. It loaded, and said `not_found` of an acknowledged
file. If the replay check stopped it, the message blamed the program and offered to delete `state-hash`.

**Cause.** Nothing in a checkpoint named its shard or its cluster.

**Fix.** The manifest, each snapshot, each bundle and each journal segment has a header with its cluster and shard. A load reads every header
before it changes anything. If one is another's, the node exits and names the file. That is not treated as damage, because the file may be
its owner's only copy. A header also has the name that its file was written under, so a file under a wrong name is damage. A `state-hash` of
another shard or log is ignored. A restore, and a vacant shard that starts from another's global state, write the new owner.

**Test.** Replica's `each_file_of_another_shard_or_cluster_is_refused_by_name_and_nothing_is_changed`, which tries each kind of file alone, and
storage's `a_segment_of_another_shard_or_cluster_is_refused_and_left_alone`. The planted bug `another-shards-file-loaded` takes the fix out.

**Cost.** One small read of each file at a start. The formats change as in [stale-snapshot](stale-snapshot.md).
