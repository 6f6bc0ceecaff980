# A host started on a restore that had been cut short

Since a restore syncs its checkpoints in the background, we wanted a test of a power cut and of a failed sync. A real file system would have
hidden a missing sync, because ext4 commits every name together. So `restore-is-cut-short` keeps a model of what was synced, and works out what each
crash could leave. We expected any fault to be in the background syncs. Those were right, and the case found three others.

**`host` started after an interrupted `restore --data`.** The nodes' folders are made last, and together. After a crash then, some replicas had
their checkpoints and others had none. No answer was wrong, since a replica without data waits for a peer. But a host could serve some shards and
wait for ever on the rest, and nothing named the cause. `restore --dir` was safe, because it writes `cluster.toml` last.
A restore now keeps a file in its work folder until every node's folder is durable, and `host` refuses to start while that is there.
The work folder itself could not be the sign: earlier releases left one behind on hosts that have served since.

**The audit record of a restore could be lost.** Its bytes were synced, and its name was not.

**A failed sync of the generation's record was taken for a race.** The restore found its own record, blamed a rival, and tried the next
generation without a word. A disk that kept failing in that way could have used up all 31. The restore now reports the error.
It also reports a failure to record an acceptor, which `restore --dir` had ignored.
