# A repeat with another anchor ran twice

**How it showed.** An independent review found it by reading. A caller created a file in a split volume, followed the gateway's advice
on the anchor, and repeated the write with the same client ID and sequence number. The write ran again. No release had the bug.
The Go and Python clients kept the anchor of each write, and `pipe` never gave one. Rust's `with_anchor` had the same hole as the gateway.

**Cause.** Only a write's anchor stores its result, and the anchor was a field beside the identity. The manual said that a repeat must
keep it, and nothing checked that.

**Fix.** The field is gone, and the anchor is a function of the identity. One bit of the client ID marks a session as anchored, and the low
17 bits of each of its sequence numbers name the anchor. `Operation::new` reads them, so every interface agrees. Other sessions may still use
any number, and are anchored at the home partition. The log's format and the replicas are unchanged.

| Other option | Why not |
| --- | --- |
| The anchor in the client ID | A session's ID takes 53 of the 64 bits, and a partition 16 |
| A session for each anchor | A client would need hundreds of sessions, and a name may hold only so many |
| Bits of the number in every session | Existing programs may use any number, such as a time, and their stored results are at the home |
| Removing the bits before the log | Two identities that differ only in those bits could then get each other's answer |
| The home records each anchor | That is the transaction which anchors exist to avoid |

**Test.** `a_repeat_runs_once_whatever_advice_its_caller_has_taken_since`, and the planted bug `anchor-follows-the-routes`.

**Cost.** A sequence number and a floor each take about two more bytes in the log. While a tenant is over its budget of results, only the
oldest write of an anchored session renews it.
