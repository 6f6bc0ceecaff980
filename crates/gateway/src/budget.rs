//! The memory that all the calls under one name may hold at once.

use std::sync::Arc;

use gridlog_client::Failure;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BYTES_PER_NAME: usize = 512 << 20;

/// One name's budget. Clones share it.
#[derive(Clone)]
pub struct Budget(Arc<Semaphore>);

/// Bytes taken from a [`Budget`]. They go back when this is dropped.
pub type Reservation = OwnedSemaphorePermit;

impl Default for Budget {
    fn default() -> Budget {
        Budget(Arc::new(Semaphore::new(BYTES_PER_NAME)))
    }
}

impl Budget {
    /// For memory that a call can do without. It leaves half of the budget to those that cannot.
    pub fn reserve_spare(&self, bytes: usize) -> Option<Reservation> {
        self.has_spare(bytes).then(|| self.reserve(bytes).ok()).flatten()
    }

    /// Whether half of the budget would still be free without this much.
    pub fn has_spare(&self, bytes: usize) -> bool {
        self.0.available_permits() >= BYTES_PER_NAME / 2 + bytes
    }

    pub fn reserve(&self, bytes: usize) -> Result<Reservation, Failure> {
        let bytes = u32::try_from(bytes).map_err(|_| Failure::Overloaded)?;
        self.0.clone().try_acquire_many_owned(bytes).map_err(|_| Failure::Overloaded)
    }
}
