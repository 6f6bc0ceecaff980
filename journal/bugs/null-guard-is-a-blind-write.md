# null-guard-is-a-blind-write

**How it showed.** A script read a version with `jq`, which gives `null` after a failed read. `pipe` took that for no guard, and deleted a file that another client had just made.

**Fix.** `pipe` refuses a null guard, token, `id`, `client` or `seq`, in the steps of a transaction too. A search for the same trap found two more.
`gridlog txn "$CHECK" 'rm /a'` dropped an empty argument, and now refuses it. Go's `AcquireIf` and `SetQuotaIf` took the ID 0 for no guard, and now send it.
One workload of the outside check had the trap as well: it sent a null version after a write that had failed.

**Left as they are.** The commands' flags already refused an empty value, and the gateway takes a guard of 0 for a guard.
Python's `None` and a zero field of Go's `If` are the documented ways to leave a guard out. Neither library answers a failed read with such a value and no error,
so refusing them would break sound programs for little gain.

**Tests.** `a_guard_that_is_null_or_empty_is_refused_by_pipe`, and its twin for the commands.
