# What a quiet tenant waits for

The delayed receipts, a flood's short bursts and a newcomer's allowance were replaced by [One design for flow control](one-flow-control.md).

## The problem

Ten attacks of `gridlog drill hostile-tenant` [still made](heavy-or-flooding.md#what-is-left) a quiet tenant's p99 more than three
times longer, and for most we did not know why. So a temporary build logged each event loop's rounds of over 0.8 ms, split
into reading, polling and writing, beside the times of the quiet tenant's slow requests.

## Four causes

The figures in this section and the next are single runs of the development profile on 18 cores of a shared machine, with the disks in memory.
Most had the shorter turns that were later dropped.

| Cause | Evidence | Change |
| --- | --- | --- |
| Huge pages. A flood makes buffers grow, and the event loop stops while each new page is supplied | Unbatchers' rounds of 17 to 42 ms, spent in queueing answers. With the other changes made, `unread-answers` gave 13.9 with huge pages and 2.8 without, and `long-lists` 7.0 and 2.8 | Nodes without a replica do without them |
| Answers that nobody reads. A receipt confirmed them on arrival, and the kernel took megabytes for each connection | Both unbatchers were busy for 1.8 of the 2 s, in rounds of 2 ms. 13.1 without the change, and 3.0 to 3.8 with it | The kernel takes 128 KiB of unsent bytes, and receipts are 20 ms late while a tenant's unread answers grow |
| Long turns of refusals. Going on with requests that were already read was not charged for the write | Batchers' rounds of 3 to 5 ms, with 250 writes and hardly a read. `unread-answers` gave 6.6 with bursts of 1 ms, and 3.0 with 250 µs | That write is charged, and a flood's bursts are 250 µs |
| A newcomer's allowance was served all at once | Slow requests beside `writes` in the first 100 ms. 3.6 without the change, and 1.6 to 2.4 with it | The part that was not earned is served at one core. Savings are not paced |

Receipts are delayed and not withheld, because one frozen client would otherwise stop all reads of its tenant.

## What failed

- **Lowering the rate of a tenant whose reads are deferred** to a sixteenth left `unread-answers` at 15, with as many pages
  served. With a quarter of the window, an earlier limit and other changes besides, it was still 6.6.
- **Turns a quarter as long for tenants that are not limited** gained little, and six scripts failed. With rounds of 1 ms, such a turn is no
  more than the allowance's refill, so a flood was never recognised.
- **A fixed burst of 250 µs** stopped a limited tenant's rate from recovering beyond a quarter of its full speed, which a script
  found. The burst now grows with the work that is admitted.
- **Fewer handshakes in a round** made no clear difference, and would slow clients that move after a failure. We had suspected
  handshakes for `unread-answers`, wrongly.

## Figures

Release builds on a quiet 32-core virtual machine, in three alternating runs. "Before" is `a6e641b`, and "after" is that with the
four changes. The table says how many times longer the p99 became with `--seconds 2`. When calm it is about 3 ms for writes and 1.4 ms for reads.
"All at once" ran on a fresh cluster here, and not after the other attacks as in the earlier entry. The other attacks were not run again.

| Attack | Before | After | Cause of what remains |
| --- | --- | --- | --- |
| hello | 5.4, 3.0, 4.1 | 2.8, 1.9, 2.9 | |
| denied-reads | 2.9, 4.4, 3.7 | 1.9, 2.0, 2.7 | |
| short-lists | 7.4, 3.5, 2.5 | 3.4, 4.0, 4.0 | Not isolated |
| long-lists | 6.9, 5.2, 5.7 | 4.9, 4.7, 4.9 | Unbatchers' rounds of about 1 ms, each with two or three pages of 270 KB |
| unread-answers | 18.8, 15.0, 10.9 | 4.1, 4.7, 4.0 | Unbatchers' rounds of 1 to 4 ms, mostly in the first 300 ms, while buffers grow |
| writes | 3.3, 4.1, 5.5 | 3.8, 3.7, 3.1 | Not isolated |
| deep-writes | 4.9, 3.4, 4.7 | 4.0, 3.2, 3.2 | Not isolated |
| feed-pages | 4.9, 5.1, 5.5 | 5.6, 6.5, 4.6 | Unbatchers' rounds of up to 7 ms in the first 100 ms, while queueing answers. Batchers' reads of 1 to 2 ms, probably those that complete a frame of 1 MiB |
| fill | 6.1, 4.5, 4.9 | 4.4, 4.5, 4.1 | Proxy leaders' rounds of about 1 ms that send 0.8 to 1.6 MB. Lanes were not timed |
| all at once | 2.8, 4.7, 6.3 | 2.9, 3.5, 2.8 | Not isolated |

The last column is from the shared machine, where one run of the first nine gave 1.7 to 3.0 after the changes. We do not know why the
quiet machine is worse. Its cluster had real disks and a release build.

An honest load: `larchmont` at 1.8 million a second for 4 s, with TLS, a second tenant active and the exemption for all volumes
switched off, in the layout of the earlier entry. No batcher limited the tenant in any run.

| | Refused | p99 of writes/reads, ms | Server µs an operation |
| --- | --- | --- | --- |
| Before | 0, 0, 0 | 43/33, 32/24, 12/9 | 10.4, 10.9, 11.2 |
| After | 1,680, 0, 0 | 78/60, 13/10, 11/9 | 10.9, 11.6, 11.7 |

The machine's host was short of cores in the first two runs of "before" and the first of "after". The cost of an operation was 4 to 6%
higher in each pair, though the ranges overlap. That may be the price of doing without huge pages, and was not isolated.
At 500,000 a second on the shared machine it was 20.5 to 20.7 before, and 20.5 to 21.0 after.

## What is left

[A later entry](charging-for-votes.md) takes these up.

**The aim of three times is still not met.** Seven attacks missed it in every run, and all at once did in one. `short-lists` and
`feed-pages` did not improve. The longest p99 fell from 27 ms to 10 ms.

- A client's outbox is one vector, which is copied whenever it doubles. A list of shared buffers would avoid both copies of an answer.
- A frame that is not served at once is copied whole. It could be moved.
