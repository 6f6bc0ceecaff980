# Releasing a Python lease a second time reported success, and did nothing

**How it showed.** By reading. If `Lease.release` failed with an error that says to try again, the next call returned at
once as if it had succeeded. The file stayed leased until the term ran out.

**Cause.** One flag meant both "stop renewing" and "has been released", and was set before the request was sent.

**Fix.** The lease counts as ended only once the cluster has said so, by success or by `LeaseLost`. Until then each call
sends the request. That is safe, because it names the lease's token, and so cannot end a later lease.

**Test.** `test_a_release_that_has_failed_is_made_again_by_the_next_call`.

**Cost.** None.
