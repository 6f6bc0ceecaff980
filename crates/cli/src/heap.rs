//! Decides when free memory goes back to the system.
//!
//! The allocator would give it back every second. A busy process then takes it again at once, a
//! huge page at a time, and in a virtual machine each of those can stop a thread for 10 ms. So it
//! is given back when the process is quiet or has grown, and otherwise only now and then.

use std::ffi::c_long;
use std::time::Duration;
use std::{fs, io, thread};

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: mi_option_t = 15;
const LONGEST_KEPT_MS: c_long = 120_000;
const TICK: Duration = Duration::from_secs(1);
/// A process is quiet if it uses less CPU than this in a tick.
const QUIET: Duration = Duration::from_millis(30);
/// A process has grown if it has gained this many bytes, and this fraction of its size.
const GROWTH_BYTES: u64 = 64 << 20;
const GROWTH_DIVISOR: u64 = 32;

/// For a process whose latency matters. Call it before starting any thread.
#[allow(unsafe_code)]
pub fn keep_while_busy() -> io::Result<()> {
    // SAFETY: it writes one word, which only threads that free memory read. None has started yet.
    unsafe { mi_option_set_default(PURGE_DELAY, LONGEST_KEPT_MS) };
    let tend = || {
        let mut settled_bytes = resident_bytes();
        loop {
            let before = cpu_time();
            thread::sleep(TICK);
            if is_due(cpu_time() - before, resident_bytes(), settled_bytes) {
                // SAFETY: any thread may call it at any time, and it touches only free memory.
                unsafe { mi_collect(true) };
                settled_bytes = resident_bytes();
            }
        }
    };
    thread::Builder::new().name("heap".into()).spawn(tend).map(drop)
}

/// `settled_bytes` is what was resident after memory was last given back.
fn is_due(worked: Duration, resident_bytes: u64, settled_bytes: u64) -> bool {
    let growth = resident_bytes.saturating_sub(settled_bytes);
    worked < QUIET || growth > GROWTH_BYTES.max(settled_bytes / GROWTH_DIVISOR)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn resident_bytes() -> u64 {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok());
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_process_keeps_its_memory_until_it_has_grown() {
        const MIB: u64 = 1 << 20;
        assert!(is_due(Duration::ZERO, 100 * MIB, 100 * MIB));
        assert!(!is_due(TICK, 150 * MIB, 100 * MIB));
        assert!(is_due(TICK, 170 * MIB, 100 * MIB));
        assert!(!is_due(TICK, 10_200 * MIB, 10_000 * MIB));
        assert!(is_due(TICK, 10_400 * MIB, 10_000 * MIB));
    }

    /// A new version of the allocator might number its options differently.
    #[test]
    #[allow(unsafe_code)]
    fn the_option_is_the_one_whose_default_is_a_second() {
        // SAFETY: it reads one word, which no test writes.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, 1000);
    }
}
