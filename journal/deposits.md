# Deposits: a slot only once a write quorum has the payload

## The problem

[The second run at full size](where-the-time-goes.md#after-the-speed-work) refused 31% of the writes. Its slots had 670 kB, and 82% were relayed, since the short path took only 256 KiB.
Reads waited 70 ms at their replicas for slots that were still on their way. The raw records added three things:

- **The ballots were for holes.** The leader found 0.25 slots a second overdue, and gave way only about twice in 240 s. So the handover was not the fault.
- **Each proxy leader's thread was 60 to 74% busy** at 200 to 300 MB/s. Six cannot carry 280 bytes a write, whatever the protocol.
- **Packets cost as much as bytes.** A later run had an idle replica's tunnel 38 to 48% busy with 7,000 announcements a second.

The first has the same cause as the reads' wait. A slot was given out *before* its payload had crossed the proxy's link, on both paths. From then on every later write waited for that link and that host, and so did every read whose watermark was higher.

## The design

The proxy sends its payload to the replicas and to a column, and does not ask. Each acceptor tells the leader that it has the payload, and the leader assigns a slot once a write quorum has. The rest is the short path.
Scalog and Narwhal also order only what is already stored. Here nothing is stored until the vote, so the count is only advice, and Phase 2 is unchanged.

| Option | Verdict |
| --- | --- |
| Raise the short path's limit | Votes overtake the payload, and the log waits for the link as before |
| The proxy asks once marks show that the payload has arrived | No new message, but two more crossings, and one is through the busy proxy |
| **The acceptors ask** | Chosen. One more crossing, which the quicker two of three make |
| Deposit every payload | A calm cluster would pay that crossing for nothing. So a proxy deposits only while it sees stalls, or has over three quanta in flight |
| A watermark below the first slot that a read quorum has no vote for | It helps only while a slot waits for its payload, which deposits end. A column whose write quorum has stalled also stalls the read quorum |
| One replica passes each part on to its two peers | The proxy would send four copies and not six. But each slot would wait for the worst of ten more hosts. More proxies, on the replicas' machines, spread the bytes with no new hop |

**The window must not follow a deposit's wait.** It allows for the wait for a grant, but a deposit also waits for its own bytes, and that would feed itself up to the limit of 15 MB. Only a light deposit can raise the mean.
Our first pause between deposits got into the window all the same, by way of the pace. Nine of 200 seeds of `--service`, all with thin links, then lost up to two fifths of their capacity.

**A slot that was deposited is given three times as long** before it counts as a hole. Its votes come whatever its proxy does, and a new ballot would need the same acceptors.

## Measured

`gridlog-sim fleet` has the run's 66 machines. Each sends through one thread that costs 12 µs a message at both ends and carries 800 MB/s in and out, and its host withholds 2 to 55% in stalls of up to 100 ms.
One request stands for a hundred. It has no transactions and no dear lanes, so it is a likeness of the log alone. Each cell has two seeds of 3 s at the peak, and no request failed in any.

| Six proxies beside the acceptors, 110 bytes a write | Median write, ms | Median read, ms | p99 on the calmer hosts, ms |
| --- | --- | --- | --- |
| Before | 86, 88 | 79, 81 | 156, 214 |
| With all of this page | 19, 18 | 10, 9 | 57, 61 |

| 30 proxies beside the replicas, 280 bytes a write. Each row adds to the last | Median write | Median read | p99 on the calmer hosts | Messages a second, thousands |
| --- | --- | --- | --- | --- |
| Before | 32, 27 | 28, 22 | 114, 94 | 741, 723 |
| Deposits | 20, 26 | 12, 14 | 65, 235 | 702, 680 |
| Announcements pause for as long as a payload waits for its slot | 19, 18 | 11, 11 | 66, 86 | 685, 682 |
| Fewer pings and confirmations | 21, 18 | 13, 12 | 67, 59 | 565, 576 |
| The same with 15 proxies | 20, 20 | 10, 10 | 63, 64 | 442, 462 |

The fourth row is three changes, which we did not measure apart:

- A pool pinged *all* its peers again when one was late. Among 30 on such hosts one always is. A pool of over eight now repeats only to those that have not answered.
- Batchers whose windows filled pinged each replica every 2 ms. Over 16 batchers now share a quarter of a replica's messages, as they did a proxy's.
- Any pause of the log of 20 ms made every replica ask every proxy to confirm its slots for a second. A proxy now goes on only if it has chosen the slot that the replica lacks.

## Tries and wrong guesses

- **We expected several deposits at once to be the gain.** More slots mean more packets, and those cost more. In a first form of the model, a pause of a quarter, a half and the whole of a deposit's wait gave median writes of 41, 27 and 24 ms.
  So a proxy pauses for the whole wait, and has several open only while whole slots are waiting or something has stalled.
- **Where six links are simply too thin, deposits carry less.** At about 360 bytes a write, reads took 33 to 38 ms against 68 to 109, but 31 to 46% of the writes failed against 14 to 35%. A relayed slot needs no announcements.
  The pause between announcements came after that run.
- Twice that pause saved another 5% of the messages, and cost up to 1 ms.
- With 25 µs a message at both ends, every variant collapsed, and two fifths of the messages were pings. Real tunnels get cheaper for each packet as they fill, which the model lacks.

An independent review found that deposits which never got a slot stayed at their proxy until 64 had gathered, which could be 256 MiB. They are now bounded by bytes too.

## What stands in the way

- A stalled leader, or two stalled acceptors of one column, still stop everything. The calm hosts' p99 of about 60 ms is mostly their own stalls and those, we think, and we did not trace it.
- Ticks and recovered values still pass through one proxy.
- When this was written, deposits had run on real processes in the drill, and not on real machines.
