# A step of an import ran after the session that numbered it was closed

**How it showed.** An independent review attacked the second fix of [import-outlives-its-session](import-outlives-its-session.md), which was never released. A later step of a numbered import waited for a lock or a vote.
The library's own session, which had numbered the step, was then closed, as `Client::close` does. The close succeeded, and the step ran afterwards. That breaks promise D51.

**Cause.** A vote names one session, and becomes an abort once that has ended. The fix put the caller's session in place of the one that numbered the command.

**Fix.** A vote names the command's own session again. If the command acts for another, the record `Broadcast::OnBehalf` precedes the vote in its batch and names that one. The vote counts only if both are open.
A new field of the vote could not serve, since older backups hold votes. Only replicas may log the record.

**Test.** `a_waiting_write_that_acts_for_another_session_runs_only_if_both_stay_open` in `execution`, with the planted bug `step-outlives-its-own-session`.

**Cost.** Every shard gets one small record with each vote on a later step of a numbered import. Other commands have none.
