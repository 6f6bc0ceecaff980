# The outside check of mailboxes, packed slots and deposits

An independent review listed what the manual promises of the last changes before release 0.4.0, and extended [the outside check](outside-check.md) to them.
They are D115 to D119 in [the list](../tools/outside-check/promises.md). `bulk.py` has the new clients and faults.

## What is promised, and how it is judged

| Promise | How | The sign that it was tried | Not tried |
| --- | --- | --- | --- |
| [Packed slots](fewer-bytes-in-the-log.md) change no byte | Two clients keep up to 96 requests in flight. Each file's data follows from its name and a count, and has 0 to 4,096 bytes of noise or repetition | Zstandard frames in an acceptor's files | Those files are not read from restores. The other clients' are |
| Mailboxes change no answer | The same requests lie on both sides of a mailbox's size, so one connection mixes socket and memory. Sidecars and their other clients stall and die | Those clients' paths in the sidecar's shared pages | A client that corrupts its page |
| Imports that ask for escrow keep quotas exact | Twelve imports race into a split volume whose quota is too small, amid a fault. Then it is made exactly large enough, and all must finish | None: no counter shows a request for escrow | Hundreds at once |
| Deposits keep the core promises | Proxies stall, and then one of them or the leader dies, sleeps or is cut off | `payloads_deposited` | How long the other writes wait |
| A split directory is listed on a full log | The acceptors' disks are filled. Apart from that, sidecars are cut off from the proxies while the log goes on | The list itself, for the full log. None for the cut | Over 16 partitions |

`bulk-servers` has three servers, two sidecars and an archive. `bulk` has separate nodes, two shards and TLS. `upgrade-sidecars` mixes nodes and clients of 0.3.0 with this release's, and raises the format halfway.
The rolling upgrades now have the clients of the trash and of transactions too, since a new short way to delete into a trash also runs in format 5.

## What went wrong with the check

- **A false alarm of B7.** In `archive`, 688 calls were answered while one acceptor had lost its votes and a second should have been frozen. But `gridlog health` had an answer from that second one.
  The shell that had started the check ended at that moment. A trial showed that this wakes the stopped processes of its background jobs. With the freeze confirmed, 14 repeats of the fault on new acceptors were all silent.
  Every later run had a session of its own, from `setsid`.
- **Requests took no mailbox at first.** A sidecar polls them only while over 128 clients keep it busy, so a light check tries only the answers' direction. The load now has 600 connections.
  In an upgrade that load is of 0.3.0 and may have ended, so the check ends with clients of this release.
- The first judge of data left out `full`, got no data, and called that damage. One record was deleted by mistake before it was judged. Neither run is below.

## Runs

The machine's load was about 100, on 32 cores. Each row is one run. "Load" is what `gridlog bench` offered beside the record, and what was answered on average, outages included.

On earlier builds, with three cores, or eight for the last row:

| Layout | Load offered | Calls | Faults | Result |
| --- | --- | --- | --- | --- |
| `resuming` | 1,000 | 53,272 | 11 | Every promise held |
| `upgrade-servers` | 2,000 | 58,027 | 32 | Every promise held |
| `bulk-servers` | 500 | 80,638 | 12 | **D24 missed once:** service took 3 s to return after two servers were killed. Mailboxes untried |
| `upgrade-sidecars` | 3,000 | 100,933 | 48 | No breach. Mailboxes untried |
| `archive` | 2,000 | 67,646 | 34 | The false alarm above |
| `bulk` | 2,000 | 170,042 | 23 | **D24 missed once:** one volume's reads took over 2 s to return after eight nodes were killed |
| `upgrade-sidecars` | 2,000 | 139,754 | 41 | No breach. Mailboxes untried |
| `archive` | 2,000 | 82,671 | 39 | Every promise held |
| `bulk-servers` | 20,000 | 185,735 | 24 | Every promise held |
| `bulk-servers` | 120,000 | 198,508 | 35 | Every promise held |

Both misses came while other trials shared the three cores. They fit the known issue `promised-times-are-missed`, and were not traced further.

On `18473885`, with eight cores. Without faults or a record, those cores had answered all of 500,000 operations a second on three servers, and of 400,000 on separate nodes. No higher rate was tried, and no rate kept a p99 of 20 ms.
The last five rows ran two at a time.

| Layout | Load offered | Answered | Calls | Acknowledged writes | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `bulk-servers` | 300,000 | 266,000 | 179,161 | 82,942 | 26 | Every promise held |
| `bulk` | 250,000 | 203,000 | 151,599 | 70,500 | 29 | Every promise held |
| `upgrade-sidecars` | 200,000 | 158,000 | 203,454 | 94,598 | 55 | No breach. **Failed as untried:** no request was found in a mailbox |
| `upgrade-sidecars`, with the clients at its end | 200,000 | 126,000 | 134,684 | 62,103 | 51 | Every promise held |
| `servers` | 300,000 | 125,000 | 135,003 | 64,986 | 40 | Every promise held |
| `resuming`, with the gateway | 10,000 | 5,200 | 79,523 | 37,501 | 12 | Every promise held |
| `aimed-tls` | 5,000 | 3,900 | 108,286 | 52,021 | 24 | Every promise held |
| `imports` | 5,000 | 4,900 | 83,283 | 38,758 | 25 | Every promise held |

The servers were on the beat in both of their runs, which no earlier check had reached. In those two, 8 restores and 44 rollbacks were right. Another 15 rollbacks said that files had gone for good. All were in the volume whose floor is sometimes only 2 or 3 s.
