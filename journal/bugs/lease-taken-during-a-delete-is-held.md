# A lease that was taken during a delete was called held

**How it showed.** An independent test of the Go and Python clients acquired a lease on one thread while another deleted its directory. All 300 such
leases were held, on files that were gone.

**Cause.** A lease was registered after its answer, and a delete looked for leases only before it was sent.

**Fix.** A lease is registered before it is asked for, and joins the deletes and renames that are in flight. If one of those deletes has succeeded by
the time of the grant, the lease is renewed before it is handed out. See
[lease-keeps-a-path-that-it-has-left](lease-keeps-a-path-that-it-has-left.md).

**Test.** Two cases in `clients/cases/calls.json`, one for each order.

**Cost.** One renewal after such an overlap.
