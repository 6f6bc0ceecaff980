# node-listens-on-loopback

**How it showed.** Debian and Ubuntu map a machine's own name to 127.0.1.1. Every node listened there alone, the cluster never served, and nothing said why.

**Cause.** A node bound the first address of the name by which others call it.

**Fix.** A node binds every address of its name that the machine has. If one is loopback, it looks its peers up, and binds the wildcard only if some peer is elsewhere. That still needs TLS or `--insecure`.
A node that stays on loopback under an ordinary name, or with remote peers, warns. So does a gateway. `--interface` chooses an address and keeps the ports.

**Options.** Always binding the wildcard is simplest, but it exposes the HTTP port of a cluster that was meant for loopback, and several hosts on one machine could no longer share port numbers.
At first a peer that could not be looked up always counted as remote. That would have exposed a loopback cluster with one stale name, so it now counts only if no other host is on loopback.
An address that the machine lacks is still an error, since it usually means the wrong machine, or a node that has been moved.

**What remains.** The choice is made at the start. A cluster on one Debian machine stays on loopback until it is restarted with a remote member or with `--interface`.

**Test.** The fault case of this name, the tests in `node/src/listening.rs`, and `cli/tests/commands/hosts.rs`.

**Cost.** A node whose name is loopback waits for one round of lookups before it listens.

## Gateways

A gateway still bound only the first address of a name. It now binds each, on one port. It takes the wildcard as a node would, but only with TLS, since `--insecure` may come from an environment
that was meant for the nodes. The test is the variant `GATEWAY=1`, in which the earlier build answered at one address of four.

The first form of that fix widened `localhost:0` too, because it found the host with a parser that refuses port 0. Trying it as a new user would showed that.
