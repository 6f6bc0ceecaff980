# gateway-reader-on-a-thin-link-stops

**Found by** an independent test of the clients, as a variant of [reader-on-a-thin-link-stops](reader-on-a-thin-link-stops.md).

**How it showed.** Over 2 Mbit/s a page of 1 MiB takes 4.3 s. Go's and Python's followers got only `unavailable`.

**Cause.** A call's attempts get 1, 2, 4 and 3 s, and each drops an answer that is arriving. gRPC shows no progress within a message.

**Open.** The case of this name shows it. Longer attempts would slow the move from a frozen gateway. A limit on bytes in `ReadRequest`, which a follower halves after a timeout, has not been tried.
