//! The memory that calls may hold at once, under each name and in the whole gateway.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_client::Failure;
use parking_lot::Mutex;

const BYTES_PER_NAME: usize = 512 << 20;
/// A name may hold no more of this than is still free, which always leaves some for a newcomer.
const BYTES_OF_ALL_NAMES: usize = 2 << 30;
/// On a small machine the pool is a quarter of the memory, but it keeps room for one large import.
const LEAST_BYTES_OF_ALL_NAMES: usize = 128 << 20;

/// What all the names of a gateway hold. Clones share it.
#[derive(Clone)]
pub struct Pool {
    held_bytes: Arc<Mutex<usize>>,
    limit_bytes: usize,
}

/// One name's budget. Clones share it.
///
/// Invariant: `held_bytes` changes only while the pool is locked, and the pool has the sum of them all.
#[derive(Clone)]
pub struct Budget {
    held_bytes: Arc<AtomicUsize>,
    pool: Pool,
}

/// Bytes taken from a [`Budget`]. They go back when this is dropped.
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

impl Default for Pool {
    fn default() -> Pool {
        Pool::within(gridlog_cluster::memory_in_force())
    }
}

impl Pool {
    fn within(memory_bytes: u64) -> Pool {
        let fitting = usize::try_from(memory_bytes / 4).unwrap_or(usize::MAX);
        let limit_bytes = fitting.clamp(LEAST_BYTES_OF_ALL_NAMES, BYTES_OF_ALL_NAMES);
        Pool { held_bytes: Arc::default(), limit_bytes }
    }

    pub fn budget_for_a_name(&self) -> Budget {
        Budget { held_bytes: Arc::default(), pool: self.clone() }
    }
}

impl Budget {
    /// For memory that a call can do without. It leaves half of the budget to those that cannot.
    pub fn reserve_spare(&self, bytes: usize) -> Option<Reservation> {
        self.has_spare(bytes).then(|| self.reserve(bytes).ok()).flatten()
    }

    /// Whether half of the budget, and of the pool, would still be free without this much.
    pub fn has_spare(&self, bytes: usize) -> bool {
        self.held_bytes.load(Relaxed) + bytes <= BYTES_PER_NAME.min(self.pool.limit_bytes / 2) / 2
            && *self.pool.held_bytes.lock() + bytes <= self.pool.limit_bytes / 2
    }

    pub fn reserve(&self, bytes: usize) -> Result<Reservation, Failure> {
        let mut all_bytes = self.pool.held_bytes.lock();
        let held_bytes = self.held_bytes.load(Relaxed) + bytes;
        if held_bytes > BYTES_PER_NAME || held_bytes + *all_bytes + bytes > self.pool.limit_bytes {
            return Err(Failure::Overloaded);
        }
        *all_bytes += bytes;
        self.held_bytes.store(held_bytes, Relaxed);
        Ok(Reservation { budget: self.clone(), bytes })
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Moves some of its bytes to a reservation of their own.
    pub fn split_off(&mut self, bytes: usize) -> Reservation {
        self.bytes = self.bytes.checked_sub(bytes).expect("they were reserved");
        Reservation { budget: self.budget.clone(), bytes }
    }

    pub fn grow(&mut self, bytes: usize) -> Result<(), Failure> {
        self.bytes += std::mem::take(&mut self.budget.reserve(bytes)?.bytes);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut all_bytes = self.budget.pool.held_bytes.lock();
        *all_bytes -= self.bytes;
        self.budget.held_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn all_that_it_can_take(budget: &Budget) -> Reservation {
        let mut taken = budget.reserve(0).unwrap();
        while taken.grow(MIB / 16).is_ok() {}
        taken
    }

    #[test]
    fn a_name_takes_less_in_a_small_container() {
        let most = |mib: u64| all_that_it_can_take(&Pool::within(mib << 20).budget_for_a_name());
        assert_eq!([128, 1024, 65_536].map(|mib| most(mib).bytes() / MIB), [64, 128, 512]);
    }

    #[test]
    fn greedy_names_together_stay_within_the_pool_and_leave_room_for_a_newcomer() {
        let pool = Pool::within(u64::MAX);
        let greedy =
            Vec::from_iter((0..12).map(|_| all_that_it_can_take(&pool.budget_for_a_name())));
        assert_eq!(greedy[0].bytes(), BYTES_PER_NAME);
        assert!(greedy.iter().map(Reservation::bytes).sum::<usize>() < BYTES_OF_ALL_NAMES);
        let newcomer = pool.budget_for_a_name();
        assert!(newcomer.reserve(MIB / 4).is_ok() && newcomer.reserve_spare(1).is_none());

        drop(greedy);
        assert_eq!(all_that_it_can_take(&newcomer).bytes(), BYTES_PER_NAME);
        assert_eq!(*pool.held_bytes.lock(), 0);
    }
}
