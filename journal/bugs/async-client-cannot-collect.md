# `AsyncClient` had no `collect`

**How it showed.** An independent test of the Go and Python clients called it, and got `AttributeError`. With `timeout=math.inf`, every write raised
`OverflowError`.

**Cause.** It was written only for `Client`. A lock was given all the time that was left.

**Fix.** `AsyncClient.collect` awaits `erase` if that is a coroutine. `Client.collect` refuses one, since it would forget a page that nothing had
erased. Waits are capped.

**Test.** `test_a_page_of_dead_files_is_forgotten_only_after_a_coroutine_has_erased_it`, and the fault case of this name.

**Cost.** None.
