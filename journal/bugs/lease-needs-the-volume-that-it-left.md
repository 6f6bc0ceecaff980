# lease-needs-the-volume-that-it-left

**Found by** an independent test of the clients.

**How it showed.** A leased file was moved to another volume, and the first was then taken from the tenant. The lease was lost.

**Cause.** A renewal does not say where it found the file, so the client asks at the first path for ever.

**Fix.** The gateway's search already finds the path, and `LeaseRenewResponse` now passes it on. The Go and Python clients take it as the file's likely path, unless a rename of their own has touched the file meanwhile.
Nothing changes in the log.

**Where it stops.** One renewal must come between the move and the loss of the first volume, since only that volume knows where the file went. A gateway of 0.2.0 gives no path.

**Test.** The fault case of this name.
