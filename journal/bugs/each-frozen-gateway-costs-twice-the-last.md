# Each frozen gateway cost twice the last

**How it showed.** An independent test of the Go and Python clients froze the first four of six gateways. Leaving them took 1, 2, 4 and 8 s, so a call
failed and a lease of 15 s was lost.

**Cause.** A call doubled its patience after each attempt that used it up, even a first health check at another gateway.

**Fix.** A check's timeout belongs to its gateway, and doubles only after that gateway's own silence. On leaving a silent gateway, a client probes all
the others at once, and skips to the first in turn that serves. Taking the quickest instead could keep it among gateways that pass a check and fail
every call. A probe changes nothing else, so it cannot bind the client to another cluster.

**Test.** "a call gets past any number of silent gateways" in `clients/cases/calls.json`.

**Cost.** After a silence, a client connects to every gateway in its list.
