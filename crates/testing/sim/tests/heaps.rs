//! No queue or table of any role keeps growing under a steady load.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use gridlog_sim::{Size, measure_heaps};

thread_local! {
    /// What this thread has allocated and not freed.
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes every call on unchanged, and its counter allocates nothing.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Queues differ by this much from one moment to the next.
const SLACK_BYTES: isize = 128 << 10;

fn assert_heaps_are_level(fan_out: usize, used_shards: u16) {
    let size = Size {
        sidecars: 1,
        shards: 8,
        proxies: 2,
        columns: 1,
        rate: 300,
        fan_out,
        frontends: 200,
        zones: 1,
        cores: None,
        messages_per_second: 20_000,
        message_micros: 10,
        log_message_micros: None,
        warm_up_ms: 0,
        count_ms: 1,
    };
    // A relay's table of votes takes 45 s to reach its limit.
    let [early, late] = [50, 100].map(|seconds| {
        measure_heaps(size, used_shards, Duration::from_secs(seconds), || LIVE_BYTES.get())
            .expect("no promise is broken")
    });
    for (role, bytes) in &late {
        assert!(*bytes < early[role] + SLACK_BYTES, "a {role} grew: {early:?} became {late:?}");
    }
}

#[test]
fn no_role_of_a_large_cluster_grows_while_most_shards_are_unused() {
    assert_heaps_are_level(0, 1);
}

#[test]
fn no_role_of_a_large_cluster_grows_while_all_shards_are_used() {
    assert_heaps_are_level(0, 8);
}

#[test]
fn no_role_of_a_small_cluster_grows_while_most_shards_are_unused() {
    assert_heaps_are_level(64, 1);
}
