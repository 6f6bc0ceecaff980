//! The usual value of a delay.

use std::time::Duration;

/// About how many samples count. Busy peers are pinged that often in two seconds.
const MEMORY: u32 = 80;

/// A moving mean, which is a plain mean until it has enough samples.
///
/// A machine whose cores are taken away now and then is as quick as any other at the median. Its
/// stalls do show in the mean.
#[derive(Clone, Copy, Default)]
pub(super) struct Average {
    mean: Duration,
    samples: u32,
}

impl Average {
    pub fn add(&mut self, sample: Duration) {
        self.samples = MEMORY.min(self.samples + 1);
        self.mean = (self.mean * (self.samples - 1) + sample) / self.samples;
    }

    /// `None` while there are too few samples to judge by.
    pub fn get(self) -> Option<Duration> {
        (self.samples >= MEMORY / 4).then_some(self.mean)
    }
}
