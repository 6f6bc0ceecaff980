//! Samples the requests that a thread executes, to tell which partitions are busy and with what.
//!
//! Each request has an estimated cost, and one is kept each time the costs add up to about
//! [`SAMPLE_PERIOD`]. So a partition's number of samples measures its load, every sample stands for
//! the same share of it, and a thread keeps the same few however many partitions it runs. A request
//! that is not kept costs a subtraction. Costs are estimated rather than timed, so that a thread
//! that waits for a processor does not seem busy.

use std::time::Duration;

use bytes::Bytes;
use gridlog_protocol::PartitionId;
use gridlog_protocol::wire::load::{Sample, SampleKind};

use crate::budget::Cost;

/// The estimated work that one sample stands for.
pub const SAMPLE_PERIOD: Duration = Duration::from_micros(500);
const PERIOD_NS: i64 = SAMPLE_PERIOD.as_nanos() as i64;
/// A longer request is cut short. This is enough for a path of 4 KiB.
const MAX_SAMPLE_BYTES: usize = 4200;
/// A replay never takes its samples, so their number is bounded.
const MAX_UNTAKEN_SAMPLES: usize = 1024;
/// A typical write of 170 bytes takes a busy lane about 3 µs, with its session and its reply.
const WRITE_NS: i64 = 2000;
const WRITE_BYTE_NS: i64 = 6;
/// What one unit of the read budget takes.
const READ_COST_NS: i64 = 2;

#[derive(Debug, Default)]
pub(crate) struct Sampler {
    /// How much more work passes before the next sample.
    countdown_ns: i64,
    /// Varies the periods, so that they do not fall in step with a pattern in the requests.
    jitter: u32,
    pub samples: Vec<Sample>,
}

impl Sampler {
    #[inline]
    pub fn on_command(&mut self, partition: PartitionId, command: &[u8]) {
        let cost_ns = WRITE_NS + WRITE_BYTE_NS * command.len() as i64;
        self.count(partition, SampleKind::Write, command, cost_ns);
    }

    /// `cost` is what the read budget charges, with the answer's bytes.
    #[inline]
    pub fn on_query(&mut self, partition: PartitionId, query: &[u8], cost: Cost) {
        self.count(partition, SampleKind::Read, query, READ_COST_NS * cost as i64);
    }

    #[inline]
    fn count(&mut self, partition: PartitionId, kind: SampleKind, request: &[u8], cost_ns: i64) {
        self.countdown_ns -= cost_ns;
        if self.countdown_ns < 0 {
            self.keep(partition, kind, request);
        }
    }

    #[cold]
    fn keep(&mut self, partition: PartitionId, kind: SampleKind, request: &[u8]) {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        let request = Bytes::copy_from_slice(&request[..request.len().min(MAX_SAMPLE_BYTES)]);
        while self.countdown_ns < 0 {
            self.jitter = self.jitter.wrapping_add(GOLDEN_RATIO);
            self.countdown_ns += PERIOD_NS / 2 + ((i64::from(self.jitter) * PERIOD_NS) >> 32);
            if self.samples.len() < MAX_UNTAKEN_SAMPLES {
                self.samples.push(Sample { partition, kind, request: request.clone() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_tell_apart_requests_that_differ_only_after_a_long_prefix() {
        let [first, second] = [b'a', b'b'].map(|last| {
            let mut sampler = Sampler::default();
            sampler.on_command(PartitionId(1), &[&[0; 4096][..], &[last]].concat());
            sampler.samples.remove(0)
        });
        assert_ne!(first, second);
    }

    #[test]
    fn samples_are_in_proportion_to_the_work_even_if_requests_take_turns() {
        let mut sampler = Sampler::default();
        for _ in 0..100_000 {
            sampler.on_command(PartitionId(1), &[]);
            sampler.on_query(PartitionId(2), &[], 250);
        }
        let count = |id| sampler.samples.iter().filter(|it| it.partition.0 == id).count();
        assert!((380..420).contains(&count(1)) && (85..115).contains(&count(2)));
    }
}
