//! Switches between write paths by the wall clock, so that one run compares them.
//!
//! The file `/tmp/gridlog-paths` holds a period in milliseconds, and the paths that take turns.

use std::cell::RefCell;

pub const RELAYED: u64 = 0;
pub const SHORT: u64 = 1;
/// Acceptors announce every sync's votes at once.
pub const UNPACED: u64 = 2;
/// The leader assigns the slot at the acceptors, but the votes go back through the proxy.
pub const ASSIGN_ONLY: u64 = 3;
/// The short path, and batchers and proxies do not pause for a round trip.
pub const NO_PAUSE: u64 = 4;

thread_local!(static SCHEDULE: RefCell<(u64, Vec<u64>)> = RefCell::default());

pub fn path(wall_ms: u64) -> u64 {
    SCHEDULE.with_borrow_mut(|(read_at, schedule)| {
        if wall_ms / 1000 > *read_at {
            let text = std::fs::read_to_string("/tmp/gridlog-paths").unwrap_or_default();
            *schedule = text.split_whitespace().flat_map(str::parse).collect();
            *read_at = wall_ms / 1000;
        }
        match &schedule[..] {
            [period, paths @ ..] if !paths.is_empty() => {
                paths[(wall_ms / period) as usize % paths.len()]
            }
            _ => SHORT,
        }
    })
}
