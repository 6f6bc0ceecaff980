# reader-on-a-thin-link-stops

**Found by** an independent test of streams.

**How it showed.** At 2 Mbit/s, `stream read` failed after its first page as `unavailable`. A follower carried 7 MB for a stream of 3.

**Cause.** A session sent a read again after 0.2 s, while its answer was arriving. It also left its nodes, whose pongs waited behind that answer.

**Fix.** Once a frame has been arriving for 50 ms, the session repeats nothing and stays with its nodes, until the frame ends or no byte of it has come for a second.
A request that a later one has overtaken is still repeated, or a link that is always full would hide a loss. Both readers then took 13 s at most, and carried 3.2 MB.

**Tests.** `requests_are_not_sent_again_while_their_answers_wait_for_a_thin_link`, and `a_lost_request_is_sent_again_though_later_answers_keep_a_thin_link_full`.

**Cost.** A node that freezes within such a frame is left after a second, and not 0.3 s. An answer must still arrive within its request's timeout, so a page of 1 MiB needs about 1 Mbit/s by default.
