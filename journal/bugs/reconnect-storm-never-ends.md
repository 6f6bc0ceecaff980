# A crowd of sessions that dialled at once never got connected

**How it showed.** One process had 8,000 sessions over TLS. The batchers and unbatchers were killed, and were back after a second.
Half a minute later, 0 to 57% of the requests were being answered.

**Cause.** Only a session that still had a pair needed a permit to dial. Those that had lost theirs all dialled together. Their
handshakes shared one thread, so most timed out half done and began again.

**Fix.** Every dial takes a permit (`core/dials.rs`).

- A session with requests and no pair may dial while fewer than 128 others do, and any other while fewer than 32 do.
- A dial's timeout grows with the number of dials beside it.
- While permits are scarce, sessions avoid a node that has let a dial time out. Otherwise a frozen node would hold every permit.
- A permit lapses with its dial's timeout, since a `Pipeline` may be left undriven.
- A session that is denied a permit backs off. If it only wanted a quicker node, it gives up at the second denial. When that
  many sessions are slow the cause is their own process, and their frequent pings kept it slow.

With only that, a process that was short of CPU sometimes stayed slow after all its sessions had connected. Every session found its answers late, and so
pinged its nodes ten times as often. The sessions of a process now share a budget of 2,000 pings a second. Beyond it, a session
pings every 10 s, or when an answer is late and it has heard nothing for a second.

The gateway's sessions share one set of permits. The Go and Python clients have one connection for each gateway, and give a dial
gRPC's own 20 s.

**How it was checked.** The case passed ten times in a row on an otherwise quiet machine, with every request answered. It passed 7 of 9 runs on a machine whose load average was about ten times its number of cores. In the other two, 62% and
73% of the requests were answered, where the case demands 80%. Without the fix a run on that machine answered none. It is not known whether those two
were only short of CPU.

**Tests.** `crates/log/client/tests/session/crowds.rs`, and the case of this name.

**Cost.** In a process with over 128 busy sessions, some wait for a permit before they move, by 25 to 500 ms at a time. Far from the
cluster, at most 128 sessions connect in each three round trips. With thousands of busy sessions, some notice a frozen node up to a second later, and a slow one later still.
