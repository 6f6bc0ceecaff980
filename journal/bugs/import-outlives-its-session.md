# An import went on after its session had been closed

**How it showed.** An independent review of [split-import-is-seen-half-done](split-import-is-seen-half-done.md) found it by reading. A numbered import into a split volume had
created four of its six entries when its session was closed. The close succeeded, a listing showed four entries, and the other two were then created.
That breaks promise D51. Closing the session is how a caller makes sure that a write in doubt can no longer run.

**Cause.** Only the first step had the caller's identity. The others ran under the session of the library or the gateway, which the close did not touch.

**Fix.** Every step has the caller's identity, and says how many steps came before it. So the replicas refuse a step, or drop one that waits for a lock or a vote,
exactly as they do any write of a session that has ended.

One number has one stored result in each partition, and a partition may get many steps. So the new method `StateMachine::continues` says whether a command is a
later step of the write whose result is stored. Such a command runs, and its result takes the place of the earlier one. The namespace stores it as `Reply::LaterStep`, with the call and the count.

Each step still runs at most once. The library sends a step only when the one before has been answered or has certainly had no effect. A copy of a step goes to the same first partition,
where it finds that step's result or a later one, and does not run. Other calls with the identity send only a first step, which continues nothing.

Three other designs lost.

- **Asking before each step whether the session lives** leaves the step that is in flight.
- **A new number for each step** would collide with the caller's own numbers, or raise the floor above them.
- **A session that ends with its parent** needs a new format of the session table, and three more trips through the log for each import.

`is_stored` could not serve, since a step whose result is not stored would run again when it is resent.

**Tests.** `no_step_of_a_numbered_import_runs_after_its_session_is_closed` with real processes, `each_step_under_one_number_runs_once_and_none_after_a_later_one` in `execution`,
and the planted bug `step-of-an-import-runs-twice`. The simulator and the model test of split trees repeat and reorder the steps of numbered imports.

**Cost.** `Op::Import` may be followed by a count, `Reply` has a new last variant, and `StateMachine` has one more method, with a default. Old commands and stored results decode as before.
The steps now share the limits of the caller's session:

- An import stops with `session_expired` if its caller raises the floor above it, or lets 1,024 higher numbers overtake it.
- Each partition that it reaches keeps one result for it, until the floor passes.
- While a tenant is over its share of stored results, a session's oldest write may store a result in only one partition. A numbered import that is that write, and needs several, then stops, and ends as `unknown`. One that is not waits, as before.
