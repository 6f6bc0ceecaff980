//! Periodically measures the size and load of the partitions, for planning their placement.

use gridlog_protocol::wire::status::Weights;
use gridlog_protocol::{Context, Time, timeouts};

use super::Task;
use crate::job::Job;
use crate::role::JobContext;

#[derive(Default)]
pub(crate) struct PartitionStatistics {
    pub weights: Weights,
    last_weighed: Option<Time>,
    /// When to measure next, or `None` while a measurement is running.
    next: Option<Time>,
}

impl PartitionStatistics {
    pub fn new(cx: &Context) -> PartitionStatistics {
        PartitionStatistics { next: Some(cx.now), ..PartitionStatistics::default() }
    }

    pub fn poll(&mut self, cx: &mut JobContext) {
        if self.next.take_if(|next| cx.due(*next)).is_some() {
            cx.assign(Job::Migration(Task::Weigh));
        }
    }

    /// Stores a measurement, converting its operation counts to rates per second.
    pub fn on_weighed(&mut self, mut weights: Weights, cx: &Context) {
        let elapsed = self.last_weighed.replace(cx.now).map(|last| cx.now.since(last));
        let elapsed_ms = elapsed.map_or(0, |elapsed| elapsed.as_millis() as u64);
        let Weights { heaviest, rest, .. } = &mut weights;
        for weight in heaviest.iter_mut().map(|(_, weight)| weight).chain([rest]) {
            weight.ops = (weight.ops * 1000).checked_div(elapsed_ms).unwrap_or(0);
        }
        self.weights = Weights { serial: self.weights.serial + 1, ..weights };
        self.next = Some(cx.now + timeouts::weighing_period(cx));
    }
}
