//! How much has lately got through some stage.

use std::time::Duration;

use crate::Time;

/// A sum of bytes that fades, so that it comes to about what passes in one `span`.
#[derive(Default)]
pub(crate) struct Throughput {
    bytes: f32,
    updated: Time,
}

impl Throughput {
    pub fn add(&mut self, bytes: usize, span: Duration, now: Time) {
        let kept = span.div_duration_f32(span + now.since(self.updated));
        (self.bytes, self.updated) = ((self.bytes + bytes as f32) * kept, now);
    }

    /// As of the last that passed.
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }
}
