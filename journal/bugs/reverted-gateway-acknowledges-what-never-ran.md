# reverted-gateway-acknowledges-what-never-ran

**Found by** an independent test of the core, with real snapshots of a virtual machine.

**How it showed.** A machine that ran only a gateway was reverted. The next `create` got `OK` with the ID of a file that had been made after the snapshot, and never ran. That happened at 9 reverts of 9.

**Cause.** A client numbered its writes 1, 2, 3, and a partition answers a known number with its stored result. A reverted process, or each clone of one snapshot, gave the same numbers out again.
The Rust, Go and Python clients all did so.

**Fix.** A number is now a count followed by 24 bits of *salt*. The log has always allowed gaps, so nothing changes at a node, and the fix holds in format 6 too.

- The Rust client, and so the gateway, hashes the command with the clock's nanoseconds. Two different commands get different numbers whatever the clock does.
- Go and Python mix the clock with the kernel's random bytes. The gateway raises the floor of a caller that counts 1, 2, 3, so it must know of the salt: `OpenSession` offers `salt_bits`, and each identity says `salted`.
- A write whose count the cluster has already passed gets `session_expired`, as before, and the client opens a new session. So two clones soon part.

## The designs

| Design | Two different writes | The same write twice, as when clones each ask for one lease | Cost |
| --- | --- | --- | --- |
| A new session after a lost connection | Not if the write is numbered before the loss shows, or goes through a gateway on the same machine | The same | None |
| A digest of the command beside each stored result | Caught, from format 7 on, for old clients too | **Not caught:** each clone gets the lease and its token | A hash at every replica, and a new layout of snapshots |
| A nonce in a field of its own | Caught | Caught | That layout, and a new request and record |
| Salt in the number (chosen) | Both run | Both run | Some bytes in each request and record |

We began with the digest. But a repeat is often not the same bytes: its options change with its route, a write that follows a lease changes its path, and a lost lease or a withdrawn import is replaced by another command under the same number.
Each state machine would have had to say which commands are the same, and a mistake would refuse a true repeat. Salt is drawn once, and stays with the number.

## What no design can catch

- **A write that is under way in the snapshot.** Its caller, or the bytes of its call, are in each copy. If it has its number, all copies get one answer. If not, it runs once for each copy, and nothing tells it from a new call that is alike.
- **A lease that is held in the snapshot.** Each copy has the token.
- **Clones that do the same thing at the same reading of every clock,** with the same random bytes. To the cluster that is one client that retries.

The salt leaves a chance of 2^-24 for each count that is given out twice while its result is stored. It does not help a caller that chooses its own identities, or a client of 0.4.0. A digest would have helped those for different writes only.

**Tests.** `a_reverted_or_cloned_process_gives_no_number_out_again`, and the planted bug `number-has-no-salt`. The Go and Python tests put a client's session back against a real cluster, and repeat a `create`.

**Cost.** Each number, and each floor that a record carries, is three or four bytes longer. A stored result takes as much memory as before. A Go or Python client opens a new session after 8 million writes, and a Rust one after 4 billion.
While a tenant is over its share of results, only the oldest of a Rust session's refused writes renews that session, as has always been so for Go and Python.

We ran 150,000 operations a second for 6 s over 32 sessions, with one node of each role on four cores, in the `quick` profile. The builds before and after took turns, three times each, on a busy machine.

| Workload | All network bytes, MB | Client's CPU, s | Replica's CPU, s |
| --- | --- | --- | --- |
| `larchmont`, before | 530 to 531 | 1.78 to 1.98 | 2.30 to 2.53 |
| After | 536 | 1.82 to 1.85 | 2.37 to 2.60 |
| `kv`, before | 165 | 1.08 to 1.19 | 1.88 to 2.12 |
| After | 180 to 182 | 1.17 to 1.18 | 1.92 to 2.09 |

So the file service sends 1% more, and the key-value store's small writes 10% more. The times differ by less than their noise. The peak rate, and Go and Python, were not measured.
