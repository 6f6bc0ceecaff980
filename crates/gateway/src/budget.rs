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
    pub fn reserve(&self, bytes: usize) -> Result<Reservation, Failure> {
        let bytes = u32::try_from(bytes).map_err(|_| Failure::Overloaded)?;
        self.0.clone().try_acquire_many_owned(bytes).map_err(|_| Failure::Overloaded)
    }
}
