//! Turns the lanes' samples into the load on each partition, and keeps the latest for operators.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_execution::SAMPLE_PERIOD;
use gridlog_protocol::wire::load::{Load, Loads, Sample, SampleKind};
use gridlog_protocol::{Context, Note, PartitionId, Time};

const INTERVAL: Duration = Duration::from_secs(1);
/// How many partitions are reported by name.
const BUSIEST: usize = 128;
/// How many of a partition's samples are kept. A thread that is always busy gives about as many.
const MAX_SAMPLES_OF_EACH: usize = 2048;
/// How many bytes of requests are kept of an interval, for each lane. Later samples are only counted.
const SAMPLE_BYTES_PER_LANE: usize = 1 << 20;

pub(crate) struct LoadMeter {
    /// When the present interval began, and what has been seen in it.
    since: Time,
    present: BTreeMap<PartitionId, Seen>,
    present_bytes: usize,
    /// The last whole interval.
    last: BTreeMap<PartitionId, Seen>,
    /// How long each lane had worked when the present interval began, and has by now.
    earlier_times: Vec<Duration>,
    lane_times: Vec<Duration>,
    pub loads: Loads,
}

#[derive(Default)]
struct Seen {
    writes: u32,
    reads: u32,
    samples: Vec<Sample>,
}

impl LoadMeter {
    pub fn new(now: Time) -> LoadMeter {
        let (present, last, earlier_times, lane_times, loads) = Default::default();
        LoadMeter { since: now, present, present_bytes: 0, last, earlier_times, lane_times, loads }
    }

    pub fn on_round(&mut self, samples: Vec<Sample>, lane_times: Vec<Duration>, cx: &mut Context) {
        self.poll(cx);
        self.lane_times = lane_times;
        let most_bytes = SAMPLE_BYTES_PER_LANE * self.loads.lanes.max(1) as usize;
        for sample in samples {
            let seen = self.present.entry(sample.partition).or_default();
            match sample.kind {
                SampleKind::Write => seen.writes += 1,
                SampleKind::Read => seen.reads += 1,
            }
            if seen.samples.len() < MAX_SAMPLES_OF_EACH && self.present_bytes < most_bytes {
                self.present_bytes += sample.request.len();
                seen.samples.push(sample);
            }
        }
    }

    /// Ends the interval if it is over. It needs no timer, since an interval may be of any length.
    pub fn poll(&mut self, cx: &mut Context) {
        let elapsed = cx.now.since(self.since);
        if elapsed < INTERVAL {
            return;
        }
        (self.since, self.last) = (cx.now, std::mem::take(&mut self.present));
        self.present_bytes = 0;
        let earlier = std::mem::replace(&mut self.earlier_times, self.lane_times.clone());
        let worked = self.lane_times.iter().zip(earlier).map(|(now, then)| *now - then).max();
        cx.note_many(Note::BusiestLaneMicroseconds, worked.unwrap_or_default().as_micros() as u64);
        let share = |count| SAMPLE_PERIOD.div_duration_f32(elapsed) * count as f32;
        let load = |seen: &Seen| Load { writes: share(seen.writes), reads: share(seen.reads) };
        let mut busiest: Vec<_> = self.last.iter().map(|(&id, seen)| (id, load(seen))).collect();
        let total = busiest.iter().map(|&(_, load)| load).sum();
        busiest.sort_by(|(_, a), (_, b)| b.sum().total_cmp(&a.sum()));
        busiest.truncate(BUSIEST);
        self.loads = Loads { serial: self.loads.serial + 1, total, busiest, ..self.loads };
    }

    pub fn samples_of(&self, partition: PartitionId) -> Vec<Sample> {
        self.last.get(&partition).map(|seen| seen.samples.clone()).unwrap_or_default()
    }
}
