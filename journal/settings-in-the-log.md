# Nothing outside the log may change a result

## The problem

An independent review lost acknowledged writes by editing a file. It let a client idle for 25 s, created files,
stopped the cluster cleanly, changed `session_ttl_s` from 90 to 20, and started it again. Every replica replayed its
journal with the new value, found the session expired, and refused writes that it had once acknowledged. They all did
the same, so `gridlog verify` said that they agreed. Raising the value ran a write that had been refused.

**Why our checks missed it.** We knew that the value had to be the same on every replica, and a comment said so. We had
not thought of a replay as one more replica, at another time. The simulator gave all nodes one set of settings for
a whole run. The outside check did edit this very line, but looked only at sessions opened afterwards. And the file's own
header said that `[settings]` may be edited.

## The audit

| What | Can it change a logged result? | What was done |
| --- | --- | --- |
| `session_ttl_s` | Yes | Moved into the log. The file's value is ignored, with a warning |
| The first nodes' IDs, names, roles and shards; `grid`, `plain` | Yes: quorums of the first epoch, and whose reports count | In the genesis hash |
| `shards`, `[[pin]]` | Yes: a replay from slot 1 refuses commands that it takes for misrouted | In the genesis hash |
| `[restored] slot`, `[first_settings]` | Yes: where the log begins, and with what | In the genesis hash |
| `cluster`, `machine` | Yes | Already on every disk and connection |
| Addresses, zones, `seeds`, `[tls]`; `--listen`, `--http-listen`, `--insecure`, logging | No. A certificate decides the principal, but the batcher writes that into the command | Free to edit |
| `memory_limit_mib`, and its default from the machine's memory | Only through the log: replicas log their memory reports and session capacity, and commands obey those | Varied in the simulator |
| `lanes`, and its default from the cores | No. Every limit is per partition or per cluster. The session capacity that follows from it is logged | Varied already |
| `feed_mib`, the feed's page cost | No. They decide how far back a watcher can read, and it is told `trimmed` | Varied |
| `patience_ms`, `messages_per_second`, `shared_queue_delay_us`, `trim_slack_s`, answer windows | No. They decide what is logged and when | Varied |
| `journal_floor_kib`; the executor's segment, page, chunk, backlog and read limits | No. A backlog that overflows is fetched again as a newer snapshot, and a read may be refused | Varied, each by itself |
| `trust_disks`, `--trust-disk` | No, if the promise that it makes is true | Varied |
| The checkpoint's write rate, the wait for other lanes' replies | No | Not varied: the simulated executor has no clock |
| Limits on the session table, its shares and its expiry; on stored results, lock queues and open transactions; the life of a memory report and of a watch; the leap at a restore; the hash from a key to its partition; the settings' initial values | Yes | Pinned to the format version by the test in `protocol/src/log_format.rs`, which holds the constants |
| The namespace's name, path and number limits and default modes; the key-value store's entry size and partition count | Yes | Pinned by a test to each state machine's version |
| Limits on commands' size, admission, batches and queues | No. They refuse a request before it is logged | Nothing |
| A page's 1,000 entries, waiting reads | No. Reads are not logged | Nothing |
| How often results are swept and state hashes are taken | No. A sweep drops only what no command can ask for | Nothing |
| The leader's clocks | Only through the log, in each slot's stamp | Nothing |
| The `cluster.toml` inside a backup | Yes, when its journal is replayed | Nodes refuse a `backup` command whose file has another genesis hash |

## Where a logged setting lives

| Option | For | Against |
| --- | --- | --- |
| A constant | No code | Operators have a real need to change it |
| A record of its own | No election | Only replicas read the log. Batchers, status and backups would each need a new way to learn the value, and the record would need its own protection against being logged twice or late |
| **In the membership** | Every role already learns it, a change is a compare-and-swap on the epoch, and only operators may make one | A change costs an election |

We measured that cost with one client writing in a loop, on a debug build and a busy machine. Over 20 changes, the
slowest write during a change took 8 to 17 ms, with a median of 11. In 20 windows of 120 ms without a change it took
5 to 25 ms, with a median of 6.

**The first value is a constant of the format, and not a line in the file.** Our first plan was to read
`session_ttl_s` at formatting. But a node with an empty disk would then need the first value from a peer before it could
replay. With a constant there is nothing to disagree on. Only a restored cluster starts with other values, in
`[first_settings]`.

**A session keeps the TTL that it was opened with.** A client paces its renewals by the TTL, and the gateway tells it to
callers. If lowering the setting applied to open sessions, it would end those of live clients. We considered a grace
period of one old TTL, but a caller of the gateway is told the value only once. So the answer that opens a session
carries its TTL, and a renewal lasts for the greater of that and the present setting. Batchers can then space renewals
by the present setting. With mixed TTLs the queue of sessions to check for expiry had to become ordered, or one long
session at its front would have kept expired ones in the table.

## The starting state

The first membership is in no log entry. We weighed three ways to pin it.

| Option | Why not |
| --- | --- |
| Take it from the disk or a peer, and ignore the file | An edit would silently do nothing, and a node with an empty disk could not start alone |
| Derive the cluster's ID from it | No new field, but the error would be "belongs to another cluster" |
| **A hash on every disk and in every handshake** | Chosen |

Clients that read the file send the hash too. Until the first change of membership, an operator's command derives its
proposal from that file. An empty folder records the hash only after asking the peers, so that a refused file leaves no
trace in it. If no peer answers, it records the hash of its own file, and the handshake then keeps it apart.

## Noticing the next fault of this kind

Replicas compare state hashes, which finds nothing if all are wrong alike. So each now writes its latest hash beside its
journal, twice a second, in place and without a sync. A replay computes those hashes anyway. If it reaches that slot with
another, the replica refuses to start. This does not cover the last half second before a stop, a replica with an empty
disk, or a restore.

The simulator now draws all of a node's settings afresh at each start, in 60% of its seeds, and its operator changes the
logged ones. The structs are written out in full there, so a new setting does not compile until it is varied. With the
old bug planted (`session-ttl-from-the-node`), 291 of 2,000 seeds failed. Without it, 8,000 passed, of which 1,021
changed the TTL. Mixed settings found no other fault.

One guess was wrong. We expected the simulator also to catch a checkpoint that omits the settings, but none of 2,000
seeds did: the state hash leaves out sessions, and few idle for long enough. The execution tests catch it.
