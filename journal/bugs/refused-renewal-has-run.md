# refused-renewal-has-run

**Found by** an independent test of the gateway.

**How it showed.** A renewal shortened its lease, and the gateway answered `overloaded`, which says that it never ran.

**Cause.** The gateway pays for a large response when it exists, and refuses the call if it cannot. That assumed that only reads have large responses, but a renewal's has the file's path, of up to 32 KiB.

**Fix.** A renewal whose response cannot be paid for is answered without the path, alone or on a shared stream. The path is a hint, which a repeat already left out.
Reserving for the longest path would have taken 128 KiB for each renewal in flight.

No other write's response reaches 4 KiB: the largest is a `txn`'s, with 64 results of a few numbers. By a reading of their retries, the Rust, Go and Python clients turn any refusal into `unknown` once an attempt is in doubt.

**Test.** The fault case of this name.
