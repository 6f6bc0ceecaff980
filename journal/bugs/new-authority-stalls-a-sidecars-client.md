# new-authority-stalls-a-sidecars-client

**Who found it.** An independent test of the fixes.

**How it showed.** The last step of replacing the authority reached the servers before a frontend's host. A client there waited 3 to 5 s, and then left its sidecar. No call failed.

**Cause.** Its open connection still had the old certificate, whose [introduction](../introducing-a-sidecars-clients.md) the servers no longer took. That is right, since the old key may have been stolen.

**Fix.** The manual gives the order: sidecars' hosts first. The test's control took that order, and no call was slow. Having every client connect again at each renewal would not have helped those of release 0.2.0.
