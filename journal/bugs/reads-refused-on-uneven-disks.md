# reads-refused-on-uneven-disks

**How it showed.** One acceptor's syncs took 2.5 s, which cost nothing. Then a second acceptor died. Writes went on, in about 4 s each, but reads were
refused for as long as that lasted: one client had no answer in 120 s.

**Cause.** A read waits at a replica for its watermark, which is the highest vote of a read quorum. The quick acceptor votes at once, and the slow one
completes the write quorum one or two syncs later. The replica gave the read up after a second, and each retry fetched a new watermark that was as far ahead.
Where all disks are equally slow, votes and decisions come together, so that case had hidden it.

**Fix.** A replica keeps a read for three times the voting delay that the proxy leaders report, if that is longer than a second. The delay counts up to 5 s, and not at all
while the acceptors are full or down. Which reads may be answered has not changed.

**Test.** Replica's `a_read_waits_for_as_long_as_slow_disks_need_to_choose_its_watermark_but_not_for_ever`, which has been seen to fail with the planted bug `read-wait-ignores-slow-disks`.
With real processes and 1,000 requests a second, all reads were then answered, in under 4 s on average.

**Cost.** If a disk that every write quorum needs hangs, a replica refuses the waiting reads after up to 15 s in place of one. A client's own timeout still holds.
