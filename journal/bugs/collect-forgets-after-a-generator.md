# `collect` forgot a page that a generator had not erased

**How it showed.** An independent test of the fixes to the clients gave `collect` an `erase` with a `yield`, whose body never ran.

**Cause.** It looked only for a coroutine.

**Fix.** It raises `TypeError` for either kind of generator too.

**Test.** `test_a_page_of_dead_files_is_forgotten_only_after_a_coroutine_has_erased_it`.

**Cost.** None.
