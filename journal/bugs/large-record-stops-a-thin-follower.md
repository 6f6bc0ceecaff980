# large-record-stops-a-thin-follower

**Found by** an independent test of the clients' fixes. Over a link of 480 kbit/s, a Go or Python follower never got past a record of 260,000 bytes.

**Cause.** A slow attempt makes the next ask for a smaller page, but a page always has its first record. This one needs 4.3 s, and within the default timeout no attempt lasted over 4 s.

**Fix.** Once a slow attempt has brought the page to its smallest size, the next gets up to a minute of the time that is left. gRPC does not show a message's progress, so an attempt cannot be timed by that.

**Test.** `gateway-reader-on-a-thin-link-stops LARGE=1`.

**Cost.** A gateway that freezes during that attempt, just after it has passed a health check, holds the read up for that long. A record that needs more than the timeout still needs a longer one.
