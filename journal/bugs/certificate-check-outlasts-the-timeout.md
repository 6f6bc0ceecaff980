# A Python call could outlast its timeout while a name was revoked

**How it showed.** An independent review found it by reading. With a resolver that hung, a call with a timeout of one second took as long as the resolver did.

**Cause.** While any name is revoked, the client looks at a gateway's certificate over a connection of its own. `socket.create_connection` does not bound the lookup, and gives each address the whole timeout.

**Fix.** The lookup runs on a thread, for which a call waits only until its deadline. Later calls wait for the same thread. The addresses share the time that is left.

**Test.** `test_a_resolver_that_hangs_holds_up_no_call_beyond_its_timeout`.

**Cost.** A short-lived thread for each check of a certificate.
