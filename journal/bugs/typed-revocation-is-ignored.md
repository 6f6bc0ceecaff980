# Go and Python ignored a revocation that was typed

**How it showed.** An independent test of the Go and Python clients added `revoked: gateway  # stolen on Monday` to `ca.pem`. Nodes read that as a
revocation, and both clients went on trusting the gateway.

**Cause.** Three languages had three readers, and only Rust's had learned of comments, commas, quotes, capitals and UTF-16.

**Fix.** Go and Python follow the same rules. All three also take CR alone for a line's end.

**Test.** `clients/cases/revocations.json`, which all three run in each encoding and with each line ending.

**Cost.** The Go client uses `golang.org/x/text`, which gRPC already needed.
