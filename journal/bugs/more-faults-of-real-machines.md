# More faults of real machines

About 35 more cases were tried as a new user would meet them, of the kinds that had been mended before: limits on memory, listening, certificates, supervisors, typed
files and buckets. These went wrong. None lost an acknowledged write.

| What happened | Fix | Test |
| --- | --- | --- |
| A node whose standard error was a pipe that nobody read stopped for good, as it would behind a stalled collector of logs | The logger polls first, drops the line if there is no room, and later says how many it dropped | `a_node_serves_while_nobody_reads_its_log` |
| `--log warning`, or an empty `GRIDLOG_LOG`, logged nothing | A bare word must be a level. Empty means `info` | `a_mistyped_log_level_or_a_file_in_place_of_the_folder_is_named` |
| A file in place of the data folder gave "File exists" | The message says that it is no folder | The same |
| The S3 library gave up on a store after ten tries in about 2 s, whatever `--timeout` said | Once a store has answered, refused connections and statuses 429 and 502 to 504 are retried for as long as a stall is | `a_backup_waits_for_a_store_that_is_busy_for_some_seconds` |
| A space in a bucket's name gave "Invalid URI; check the network" | The place is refused | The same |
| `certs renew`, run by root in a node's folder, left files that the node's user could not read | A replaced file keeps its owner and mode, as `ca.pem` already did | `a_renewed_key_can_be_read_by_whoever_could_read_the_old_one` |
| `revoked: shop # stolen` and `Revoked: shop` revoked nothing | Each name on such a line counts | `typed_grants_and_revocations_mean_what_they_seem_to_or_are_refused` |
| `certs client --volume acme,shop` granted one volume of that name | It takes names as a volumes file does | The same |
| Two seeds in one string, or `Node-0` under `[addresses]`, had no effect | Every command warns | `seeds_and_addresses_that_can_have_no_effect_are_named` |
| `gridlog host` did not find `DB1` under the name `db1` | Hosts are compared as `init` compares them | `a_host_is_found_however_its_name_is_capitalized` |
| By reading: replicas on 127.0.1.1 to 127.0.1.3 each allowed themselves 70% of the one machine | Loopback addresses share its memory | `replicas_on_different_loopback_addresses_share_the_memory` |
| By reading: `feed_mib = 256` under a limit of 64 MiB would leave files no room | The feed gets at most half | `the_feed_gets_a_part_of_a_limit_that_the_node_chose_itself` |

**Options.** A thread with a queue is the usual remedy for a blocked log, but it loses the last lines before a crash, which matter most. Retrying every failure for the whole timeout would make a mistyped
endpoint take a minute to fail. Refusing a bad seed was simpler than a warning, but backups hold a copy of the configuration, and an old one must still restore.

**Left as they are.** An empty `GRIDLOG_AS`, `GRIDLOG_CONFIG`, `GRIDLOG_INSECURE` or `GRIDLOG_INTERFACE` is an error. For the first, "unset" would mean the administrator's key. SIGHUP ends `gridlog up`,
which belongs to a terminal. `certs renew` replaces a certificate that is a symbolic link by a file, since root should not write through a link that another user may have made.
By reading: a gateway whose `--listen` is a name with several addresses listens on only the first that works, which its `ready` line shows.

**Found sound.** Nodes started under `ulimit -n 32`, `-v 1000000` and `-f 100`, and with `/dev/shm` read-only. A read-only folder, a folder given as the configuration, and `S3://`, `s3a://`, `file://`, `~/b` and `$DIR/x` as places were refused by name.
