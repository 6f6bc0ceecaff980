//! The two requests that a replica makes of its allocator.
//!
//! Each thread owns the pages that it allocates from. Memory that another thread frees there can
//! be used again only after the owner has collected it, and an idle owner never does.

/// Hands the calling thread's empty pages back to the pool that all threads share.
pub(crate) fn collect_own_pages() {
    collect(false);
}

/// Does the same, and returns the whole pool to the operating system, which takes longer.
pub(crate) fn return_free_memory() {
    collect(true);
}

#[allow(unsafe_code)]
fn collect(force: bool) {
    // SAFETY: it takes no pointer, may be called from any thread at any time, and touches only
    // memory that is already free.
    unsafe { libmimalloc_sys::mi_collect(force) }
}
