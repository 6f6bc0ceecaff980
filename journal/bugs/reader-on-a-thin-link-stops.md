# reader-on-a-thin-link-stops

**Found by** an independent test of streams.

**How it showed.** At 2 Mbit/s, `stream read` failed after its first page as `unavailable`. A follower carried 7 MB for a stream of 3.

**Cause.** A session sent a read again after 0.2 s, while its answer was arriving. It also left its nodes, whose pongs waited behind that answer.

**Fix.** Once a frame has been arriving for 50 ms, the session repeats nothing until the frame ends or no byte of it has come for a second.
A request that a later one has overtaken is still repeated, or a link that is always full would hide a loss. Both readers then took 13 s at most, and carried 3.2 MB.

The first version also kept the session at its nodes meanwhile, which caused [session-stays-at-a-thin-node](session-stays-at-a-thin-node.md). It now stays only after it has tried others.

A follower read six pages ahead. On a stream of 10 MB most of those timed out and still filled the link, so it got 3,109 records of 10,000 in a minute.
It now asks only for as many pages as should arrive in a second. `LONG=1` in the fault case shows that.

**Tests.** `requests_are_not_sent_again_while_their_answers_wait_for_a_thin_link`, and `a_lost_request_is_sent_again_though_later_answers_keep_a_thin_link_full`.

**Cost.** A request whose answer has not begun within 0.2 s is still repeated, and each copy takes its time on the link. With a dozen clusters on five cores, 2 runs of 20 of the first version failed, probably for that reason.
An answer must still arrive within its request's timeout, so a page of 1 MiB needs about 1 Mbit/s by default.
