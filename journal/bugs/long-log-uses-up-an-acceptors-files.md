# long-log-uses-up-an-acceptors-files

**Who found it.** An independent stress test.

**How it showed.** With trimming stopped and a hard limit of 64 open files, acceptors exited with "Too many open files" after 1.3 GB of log. A limit of 1,024 would have lasted for 31 GiB.

**Cause.** The vote log held every segment and every spare open, and so did its recovery.

**Fix.** Only a segment that takes records, and a spare whose sync is deferred, stay open. Any other file is opened for as long as it is used. A segment that has gone missing under a running acceptor counts as damage.

**Test.** The fault case of this name.

**Cost.** A load opens each older segment that it reads.
