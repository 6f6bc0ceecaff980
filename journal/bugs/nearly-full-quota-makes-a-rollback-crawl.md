# nearly-full-quota-makes-a-rollback-crawl

**Who found it.** An independent test of rollbacks.

**How it showed.** With 20,000 replaced files and room for 10, a rollback had sent 4.2 million writes after a minute, and 2,230 files were back.

**Cause.** A replaced file needs room for both versions. Each pass sent every refused undelete again, though its deletes had made room for only 10.

**Fix.** A replacement frees its room at once. A round begins at most twice as many files as the last one had successes, and a refusal is final if its round had none. There are at most three passes for room.

**Test.** `under_any_quota_the_writes_grow_in_proportion_to_the_files`.

**Cost.** With room for one file, they return one at a time. With none, the replacements are refused and named, as before.
