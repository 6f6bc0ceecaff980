//! The allocations of pages, and a few spare ones of each size for each thread.
//!
//! A page changes size every few writes. The allocator would hand out memory that no cache has
//! seen for long, while what the last such page gave up has only just been read.

use std::cell::RefCell;

use triomphe::Arc;

/// What is added to a page before it is rounded up: the reference count, and the 8 bytes that
/// mimalloc keeps in hand to align a request of over 1 KiB.
const ALLOCATION_BYTES: usize = size_of::<usize>() + 8;
/// The sizes up to 8 KiB. With these bounds a thread keeps at most about 400 KiB.
const CLASSES: usize = 32;
const SPARES_OF_EACH: usize = 8;

thread_local! {
    static SPARES: RefCell<[Vec<Arc<[u8]>>; CLASSES]> = RefCell::default();
}

/// Allocators round up to one of four sizes between powers of two. Asking for those sizes turns
/// what would be lost into room to grow.
#[inline]
pub fn capacity_for(needed: usize) -> usize {
    let whole = needed + ALLOCATION_BYTES;
    let step = step_for(whole);
    ((whole + step - 1) & !(step - 1)) - ALLOCATION_BYTES
}

/// An unshared allocation, which may hold anything.
pub fn take(needed: usize) -> Arc<[u8]> {
    let capacity = capacity_for(needed);
    let spare = SPARES.with_borrow_mut(|spares| spares.get_mut(class_of(capacity))?.pop());
    spare.unwrap_or_else(|| std::iter::repeat_n(0, capacity).collect())
}

pub fn give_back(page: Arc<[u8]>) {
    SPARES.with_borrow_mut(|spares| {
        if let Some(spares) = spares.get_mut(class_of(page.len()))
            && spares.len() < SPARES_OF_EACH
            && page.is_unique()
        {
            spares.push(page);
        }
    });
}

/// Numbers the capacities from zero.
#[inline]
fn class_of(capacity: usize) -> usize {
    let whole = capacity + ALLOCATION_BYTES;
    let doublings = step_for(whole).ilog2();
    4 * (doublings as usize - 4) + (whole >> doublings) - 1
}

#[inline]
fn step_for(whole: usize) -> usize {
    (whole.next_power_of_two() / 8).max(16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_is_given_out_only_unshared_and_for_its_own_size() {
        let mut shared = Vec::new();
        for needed in (0..20_000).chain((0..20_000).rev()) {
            let page = take(needed);
            assert!(page.is_unique() && page.len() == capacity_for(needed));
            shared.extend((needed % 100 == 0).then(|| page.clone()));
            give_back(page);
        }
    }
}
