# gateway-reader-on-a-thin-link-stops

**Found by** an independent test of the clients, as a variant of [reader-on-a-thin-link-stops](reader-on-a-thin-link-stops.md).

**How it showed.** Over 2 Mbit/s a page of 1 MiB takes 4.3 s. Go's and Python's followers got only `unavailable`.

**Cause.** A call's attempts get 1, 2, 4 and 3 s, and each drops an answer that is arriving. gRPC shows no progress within a message.

**Fix.** `ReadRequest` has a limit on bytes. After a slow attempt, a client asks for an eighth as much, down to 16 KiB. An iterator keeps its limit, and doubles it after each page that comes within half a second.
Longer attempts were rejected, since they would slow the move from a frozen gateway.

**Tests.** The fault case of this name, and `test_a_smaller_page_has_at_least_one_record`.

**Cost.** After an outage, up to six pages are smaller than they need be. The gateway still reads a full page from the cluster for each small one. A gateway of 0.2.0 skips the limit.
