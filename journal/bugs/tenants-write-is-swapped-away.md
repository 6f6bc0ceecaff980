# tenants-write-is-swapped-away

**Who found it.** An independent test of rollbacks.

**How it showed.** A tenant wrote a file in a directory that it had made again. The rollback exchanged that directory for the old one all the same, so the path gave yesterday's file, and a second run trashed the tenant's.

**Cause.** A directory's version says nothing of its entries, so the exchange's guard did not cover them.

**Fix.** A newer directory is never moved. Old entries replace its entries one by one, each under its guard. The old directory takes over the name only once the newer one is empty, which the service checks. See [the planner's rules](../rollback-rules.md).

**Test.** `a_write_in_a_directory_that_was_made_again_keeps_its_path`, `no_write_that_comes_between_two_requests_is_lost`, and the fault case of this name.

**Cost.** Two moves for each name that both directories have, during which that name is missing for a moment. With 100,000 such files a rollback took 4.1 to 4.7 s, against 1.9 to 2.2.
