# A gateway that keeps the promises

A gateway stands between the caller and everything that the promises were built on: the certificate,
the session, and the knowledge of which attempts were sent. These choices were made by reasoning.
Only the last of each list was built, and the gateway's throughput has not been measured.

## Whose session is it?

Replicas tie a session to the certificate that opened it. Behind a gateway, that is one certificate.

- A table of owners in the gateway is state, and another gateway would not have it.
- Signed session IDs need a secret shared by all gateways, and its rotation. All callers would still
  be one client to the batchers, so a noisy one would use up the others' share.
- **The gateway says whom a connection acts for**, and nodes believe only a gateway's certificate.
  It cost one request type. Replicas check ownership as before, and a session works with or without
  a gateway. The price is two connections for each name at each gateway.

Volumes are checked in the gateway, for each connection, since two certificates of one name may
grant different ones.

## Did it happen?

A gRPC code cannot say: libraries report a broken connection as `UNAVAILABLE`. So the verdict is a
trailer, and a failure without it is unknown. That alone would put every write to a dead gateway in
doubt. The clients therefore ask for a health check after any failure, before they send a write.

## A write that others overtake

A session remembers 1,024 writes. If one is stuck while 1,024 others finish, its retry gets
`session_expired`. Making the others wait would let one dead shard stall all volumes, so the clients
open a new session and leave the stuck write in the old one.

## What the tests found

- **A stopping gateway left some callers hanging.** A connection accepted just as SIGTERM came stayed
  in the queue to the server, which had stopped reading that queue but still held it. The planned-stop
  test failed 20 runs of 60. The queue is now dropped when the stop begins, and it failed 0 of 120.
- `gridlog up`, when itself started with a lifeline, passed the variable to `gridlog format`, which
  saw an empty standard input and killed itself. The clients' test fixtures were the first to do that.

## Random requests and a judged history

One test sends every handler random and damaged messages, with odd paths, numbers and deadlines, and a
real cluster behind it. Each must get an answer, a named error or the decoder's complaint, and never
`unknown`. It is not guided by coverage. 400,000 calls found nothing in the gateway. A first run of that
length did get `unknown`. The test had used one identity for two kinds of write, whose repeat gets an
answer that it cannot read; with each identity used once, the same number of calls got none.

Another records six callers through two gateways, while each node and gateway is killed in turn, and
gives the history to the [judge](judging-histories.md). Half of the callers send every write through
both gateways under one identity. One run had 2,800 answered writes, 842 reads and 1,204 attempts of
unknown outcome, and was linearizable.
