//! The threads, locks, channels and clock that the executor uses.
//!
//! They are the usual ones, except in this crate's unit tests. There they are the `shuttle`
//! crate's, which lets the tests in `schedules` choose which thread runs next. So the code that is
//! checked is the code that ships, and other builds pay nothing. Import them only from here.

#[cfg(not(test))]
pub(crate) use {
    parking_lot::{
        MappedRwLockWriteGuard, Mutex, RwLock, RwLockUpgradableReadGuard, RwLockWriteGuard,
    },
    std::sync::{Barrier, atomic, mpsc},
    std::thread,
    std::time::Instant,
};

#[cfg(test)]
pub(crate) use {
    crate::runtime::schedules::time::{Instant, mpsc, thread},
    shuttle::sync::{Barrier, atomic},
    shuttle_parking_lot::{
        MappedRwLockWriteGuard, Mutex, RwLock, RwLockUpgradableReadGuard, RwLockWriteGuard,
    },
};
