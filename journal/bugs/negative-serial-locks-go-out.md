# negative-serial-locks-go-out

**Found by** an independent test of the clients.

**How it showed.** `init` accepted an authority with a negative serial number, and Go then called `ca.pem` damaged.

**Cause.** Go's parser refuses such numbers, and the client dropped its reason.

**Fix.** Go parses a copy of each authority that has only what the nodes go by: its name, key and constraints. What it still cannot use, it names by line and reason. Refusing the authority in `gridlog certs` would have left a cluster that has one unable to renew.

**Test.** The fault case `certificates-work-in-every-client`.

**Cost.** None.
