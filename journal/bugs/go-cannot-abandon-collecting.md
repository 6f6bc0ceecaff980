# go-cannot-abandon-collecting

**Who found it.** An independent test of the clients.

**How it showed.** Every call of Go's `AbandonCollecting` gave `invalid`.

**Cause.** It left out `on`, which [another fix](none-empties-the-trash.md) had made required at the same time. No test called it.

**Fix.** It sends the field.

**Test.** "a zero that is meant reaches the service" in `clients/cases/calls.json`.
