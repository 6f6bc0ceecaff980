# An import went on after its session had been closed

The client library [no longer sends an import in steps](widest-import-goes-in-steps.md). Replicas keep this fix for older logs. The test with real processes is now `no_part_of_a_numbered_import_runs_after_its_session_is_closed`.

**How it showed.** An independent review of [split-import-is-seen-half-done](split-import-is-seen-half-done.md) found it by reading. A numbered import into a split volume had
created four of its six entries when its session was closed. The close succeeded, a listing showed four entries, and the other two were then created.
That breaks promise D51. Closing the session is how a caller makes sure that a write in doubt can no longer run.

**Cause.** Only the first step had the caller's identity. The others ran under the session of the library or the gateway, which the close did not touch.

**Fix.** The later steps keep the library's own numbers, and each also names the caller's session. The new method `StateMachine::on_behalf_of` reads that name from a command.
A replica refuses the command unless that session is open and belongs to the same tenant. If the command must wait for a lock or a vote, its votes name that session [as well as its own](step-outlives-its-own-session.md), and so become an abort once either has ended.
The session table is the same in every shard, so all participants agree. The import then fails as `session_expired`.

Nothing that existed could serve, since the log knew of only one session for each command. Four other designs lost.

- **Giving every step the caller's number** was the first fix, and [caused two bugs](steps-under-one-number.md).
- **Asking before each step whether the session lives** leaves the step that is in flight.
- **A new number of the caller's session for each step** would collide with the caller's own numbers, or raise the floor above them.
- **A session that ends with its parent** needs a new format of the session table, and three more trips through the log for each import.

**Tests.** `no_step_of_a_numbered_import_runs_after_its_session_is_closed` with real processes, `no_write_runs_after_the_session_that_it_acts_for_has_ended` and
`no_write_acts_for_the_session_of_another_tenant` in `execution`, and the planted bug `import-outlives-its-session`.

**Cost.** `Op::Import` may be followed by a session's ID, and `StateMachine` has one more method, with a default. Old commands and stored results decode as before.
Only the first step renews the caller's session. An import that takes longer than the session TTL, which is 90 s by default, therefore stops unless the session has other writes meanwhile.
A gateway gives a call at most 10 s.
