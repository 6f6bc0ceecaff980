# unbounded-window-panics

**Found by** an independent test of the Rust client.

**How it showed.** With `Options::window` at `usize::MAX`, the second request in flight panicked the client.

**Cause.** `Window::new` rounded the capacity up to a power of two, which overflowed.

**Fix.** The part of a tag that names a place has at most 32 bits.

**Test.** `the_largest_window_keeps_its_requests_apart`.
