# zone-edited-before-an-upgrade-is-ignored

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** A zone had been corrected in `cluster.toml` under release 0.2, which ignored that. After the upgrade, `health` said that all was well, and called a zone with two acceptors of three safe to stop.

**Cause.** A node finds an edit by comparing the file with the copy from its last start, and release 0.2 had already saved the edited file there. Nothing compared the file's zones with the log's.

**Fix.** In a cluster that began before format 5, `health` compares them. A node that is still on its first host, and has two zones, is `zone_unclear` until the operator gives
`member move --zone` or corrects the file. `--may-stop` counts it in both zones.

Logging the file's zone unasked was rejected. A `member move --zone` under release 0.2 leaves exactly the same file, folder and log, and undoing that would be the same bug
the other way round. So trimming and healing go by the log until the operator has said which is right.

**Test.** `a_zone_that_only_the_file_gives_is_in_doubt_in_a_cluster_from_before_format_5`, and the fault case of this name.

**Cost.** In such a cluster, a first member's new zone must be put in the file too, or the warning stays.
