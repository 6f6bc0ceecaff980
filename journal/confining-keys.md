# What a node's key, a local process and a tenant may do

An independent review showed four things on running clusters. The key of a removed sidecar deleted files, changed
settings and took a backup. A local process that listened under 30 sidecars' names kept sessions from opening. A relay
with no key read a client's requests. A tenant lifted its own quota and filled the shard. [security.md](../docs/security.md) has
the rules that came of this.

## A node's key

The key opened two ways in. As a client's certificate it was an administrator's, and now its rights are looked up in the membership
for each frame. As a link's certificate it could send any message, under any ID that the receiver did not know. One such
message is a membership, which is everything.

| Option for links | |
| --- | --- |
| A table of messages for each of the six roles | It would confine nobody. A node that shows a later epoch stops elections, so it must also be able to pass on the membership. If it alone knew of a change, nobody would otherwise ever elect a leader again |
| A kind of certificate for sidecars | The keys that are already on frontends' hosts would stay as they are, and so would those of removed servers |
| The names of former members in the membership | It changes the format of logs and backups. A node that is behind still could not judge a name that was added since |
| Memberships signed by an administrator | It would confine servers too, but every change and every restore would need a signature. Not built |
| **Believe only the servers of one's own membership, and give sidecars a list of messages** | Chosen |

The price is that a node cannot learn of a change from a node that has joined since. It asks the servers that it
knows, two at a time, and needs an operator if all of them have gone. The rule holds without TLS too, so the simulator runs it.

**We first ignored an unknown node's epoch altogether, and that was wrong.** The claim of a later epoch is also what keeps rolled-back
acceptors from [reviving a past grid](reviving-a-grid.md). The project's tests passed, but in 2 of 4,000 seeds (2889 and 2933) the simulator saw a
past grid revive although a node had had such a message. Heeding the claim for ever would let a removed key stop every election and every read.
So a node now heeds unconfirmed claims for 5 s in each epoch, while it asks the servers. That is a new constant, since
the existing lapse of one second begins again with each message. The simulator's check is as strict as before.

At first that time was 50 times `patience_ms`. In 2 of 16,000 seeds (8618 and 10818), only newly added nodes knew of a change, and with a
long timeout the others waited for about 30 s. It is now 5 s whatever the timeout. Such a cluster stalls for about 6 s, and then finds the change by an
election. Before, the new nodes told it at once. In the next 20,000 seeds no past grid revived and no cluster stayed stalled.

A sidecar's batches are not checked again. Only the batcher sees a client's certificate, so a second check would need clients to sign
their requests. A member sidecar's key is therefore still all of the data.

## Processes that pose as a sidecar

A session ranked every name that had a listener above every server, and forgave a failure after 30 s. With enough names, it
never reached a server. Now two failed sidecars count against all of them, which keeps the move from a host's first sidecar to its second.
Each later attempt to return tries the next name. In the client's simulated time, with 40 such listeners, no request waits for 500 ms.

Checking that a sidecar's address belongs to this host was the other option. It needs name lookups, and fails behind address translation.

## Relays

The client reported the listener's user and its own user namespace. Every machine's first user namespace has the same
number, so a relay on another host passed if it ran under the number of the sidecar's user.

| Option | |
| --- | --- |
| Always encrypt | The simplest. But TLS runs on the sidecar's one batching thread, which limits its rate. We did not measure it |
| Add the boot ID and the network namespace | A process that held the name before the sidecar started could still relay the connections that it took |
| **Name the listening process: boot ID, PID and user, with their namespaces** | Chosen. It adds 28 bytes to a handshake and nothing to a request. Containers with their own PID namespace now keep encrypting |

## A volume's limits

The batcher's gate refuses `quota_set` on a volume unless the client is an administrator, and a gateway does the same for its callers.
A check in the state machine would have needed the caller's rights in the log, and old journals replay unchanged this way.

A tenant could also empty its volume, delete it and make it again without limits. The gate cannot know whether a volume has
limits, so deleting any volume now takes an administrator. Clients with all volumes now pass through the gate too, which
decodes each of their requests once more, as it always did for tenants.
