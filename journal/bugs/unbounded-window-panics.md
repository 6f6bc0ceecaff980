# The largest window panicked the Rust client

**How it showed.** An independent test of the Rust client set `window: usize::MAX`, to mean no limit. The client's task panicked.

**Cause.** The window's capacity is rounded up to a power of two, which overflowed.

**Fix.** The window is capped at about four million, which leaves a tag 41 bits for its attempts.

**Test.** `a_write_that_is_dropped_leaves_the_window_at_once` uses that window.

**Cost.** None.
