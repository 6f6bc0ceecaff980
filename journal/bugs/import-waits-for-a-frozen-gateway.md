# An import waited for a frozen gateway

**How it showed.** An independent test froze a gateway while it had an import. The call ended as `Unknown` after 10 s, and never tried the second
gateway.

**Cause.** An import may rightly wait for seconds, so its attempt has all the time that is left.

**Fix.** The client probes the gateway each second meanwhile, and leaves if it is silent while another serves. Silence alone is not enough, since the
import itself may be filling a thin link.

**Test.** "an import leaves a gateway that freezes while it waits" in `clients/cases/calls.json`.

**Cost.** A health check for each second of a slow import.
