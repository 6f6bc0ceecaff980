# The Go client waited for a TXT record

**How it showed.** An independent test of what the clients assume silenced the name server. A Go client of `localhost` then failed after 10 s.

**Cause.** gRPC looks for a service configuration in DNS before it reports any address.

**Fix.** The client turns that off.

**Test.** The fault case of this name.

**Cost.** None.
