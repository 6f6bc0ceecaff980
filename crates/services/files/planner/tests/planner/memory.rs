//! Tables that are too large for the planner to keep.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use gridlog_planner::{Limits, run, run_within};
use gridlog_protocol::AutoSplit;
use tokio::time::timeout;

use crate::SECOND;
use crate::world::World;

thread_local! {
    /// What this thread has allocated and not freed, and the most that this has been.
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes every call on unchanged, and its counters allocate nothing.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        PEAK_BYTES.set(PEAK_BYTES.get().max(LIVE_BYTES.get()));
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The most that the planner adds to the heap in this many seconds.
async fn peak_mib(world: &World, seconds: u32) -> isize {
    let before = LIVE_BYTES.get();
    PEAK_BYTES.set(before);
    _ = timeout(seconds * SECOND, run(world)).await;
    (PEAK_BYTES.get() - before) >> 20
}

fn long_path(top: &str) -> String {
    top.to_owned() + &format!("/{}", "n".repeat(255)).repeat(15)
}

/// Gives a volume this many split directories, whose paths are nearly as long as any may be.
fn add_long_rows(world: &World, volume: &str, rows: usize) {
    let parent = long_path(volume);
    world.mkdirs(&parent);
    assert!(world.split_path(&parent));
    for path in (0..rows).map(|row| format!("{parent}/{row}")) {
        world.mkdir_and_split(&path);
    }
}

/// Nests split directories in `/v`, until their paths are many times as long as any can be.
fn nest_beyond_reach(world: &World) {
    let mut source = "/v/top0".to_owned();
    let chain = source.clone() + &"/d".repeat(1000);
    world.mkdirs(&chain);
    assert!(world.split_path(&chain));
    for top in (1..=40).map(|number| format!("/v/top{number}")) {
        world.mkdirs(&long_path(&top));
        assert!(world.publish(&source, &(long_path(&top) + "/x")));
        source = top;
    }
}

#[tokio::test(start_paused = true)]
async fn directories_beyond_reach_take_no_memory_and_hold_up_no_other_merge() {
    let world = World::with_shards(0, 2);
    nest_beyond_reach(&world);
    for path in ["/v/a/b", "/v/z/y"] {
        world.mkdirs(path);
        assert!(world.split_path(path));
    }
    let peak = peak_mib(&world, 60).await;
    assert!(peak <= 8, "the planner took {peak} MiB");
    assert!(world.routes("/v").keys().all(|path| path == "/v" || path.starts_with("/v/top40")));
    let last_tried = world.last_tried.borrow().clone();
    _ = timeout(60 * SECOND, run(&world)).await;
    assert_eq!(*world.last_tried.borrow(), last_tried, "the planner does not come to rest");
}

#[tokio::test(start_paused = true)]
async fn the_tables_of_all_volumes_together_fit_the_budget_and_each_is_read_in_turn() {
    let world = World::with_shards(0, 2);
    (0..6).for_each(|number| add_long_rows(&world, &format!("/v{number}"), 4000));
    add_long_rows(&world, "/z", 1);
    world.set(AutoSplit::Paused);
    let peak = peak_mib(&world, 20).await;
    assert!(peak <= 48, "the planner took {peak} MiB");
    assert_eq!(world.status.borrow().split_volumes, 7);
}

#[tokio::test(start_paused = true)]
async fn tables_that_are_read_in_windows_are_merged_to_the_end() {
    let world = World::with_shards(0, 2);
    let volumes = ["/u", "/v", "/w"];
    for (number, volume) in volumes.into_iter().enumerate() {
        add_long_rows(&world, volume, 200);
        for job in 0..20 {
            let from = format!("/staging{number}/{job}");
            world.fill(&from, 3);
            assert!(world.publish(&from, &format!("{}/{job}/out", long_path(volume))));
        }
    }
    let digest = world.checked_digest();
    let limits = Limits { window_bytes: 1 << 20, tables_bytes: 2 << 20, ..Limits::USUAL };
    _ = timeout(120 * SECOND, run_within(&world, limits)).await;
    assert_eq!(volumes.map(|volume| world.routes(volume).len()), [0; 3]);
    assert_eq!(world.checked_digest(), digest);
}
