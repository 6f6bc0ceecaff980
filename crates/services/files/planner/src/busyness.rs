//! Corrects the replicas' estimates of load by how busy their lanes really are.
//!
//! A replica estimates a partition's load from the prices of its requests. That divides the load well, but
//! knows nothing of a slow processor or of work that is dearer than its price. So a lane could be full, with
//! its requests refused at the batchers, and seem nearly idle.

use std::collections::BTreeMap;

use gridlog_protocol::wire::load::Loads;
use gridlog_protocol::{NodeId, ShardId};

use crate::Statistics;
use crate::view::View;

/// The estimated load that fills a thread on a usual machine. Prices leave out sessions, transactions
/// and most cache misses.
const FULL_THREAD: f32 = 0.5;
/// A partition with this load has little time to spare. Flow control may then keep its queue at the
/// batchers, where the replica's backlog does not show it.
pub const SATURATED_LOAD: f32 = 0.9 * FULL_THREAD;
/// A lane that is busier still is doing something else than requests, and no cut would relieve it.
const MOST_SLOWNESS: f32 = 8.0;

#[derive(Default)]
pub struct Busyness {
    readings: BTreeMap<NodeId, Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    /// See [`Loads::serial`].
    serial: u64,
    worked_us: u64,
    /// The share of its time that the busiest lane has worked since the reading before.
    busy: f32,
}

impl Busyness {
    /// A shard goes by its quickest replica, since a slow host is no reason to move entries.
    pub fn correct(&mut self, view: &mut View, statistics: &Statistics) {
        let earlier = std::mem::take(&mut self.readings);
        let mut quickest = BTreeMap::<ShardId, f32>::new();
        for (id, replica) in &statistics.replicas {
            let worked_us = statistics.busiest_lanes_us.get(id).copied().unwrap_or(0);
            let reading = Reading::after(earlier.get(id), replica.loads.serial, worked_us);
            self.readings.insert(*id, reading);
            let shard = statistics.membership.nodes.get(id).and_then(|it| it.shard);
            if let Some(shard) = shard.filter(|_| replica.serving) {
                let least = quickest.entry(shard).or_insert(MOST_SLOWNESS);
                *least = least.min(slowness(reading.busy, &replica.loads));
            }
        }
        view.slow_down(&quickest);
    }
}

impl Reading {
    /// An interval lasts a second on a replica that has any load.
    fn after(earlier: Option<&Reading>, serial: u64, worked_us: u64) -> Reading {
        let busy = match earlier {
            Some(it) if it.serial == serial => it.busy,
            Some(it) if it.serial < serial => {
                worked_us.saturating_sub(it.worked_us) as f32 / 1e6 / (serial - it.serial) as f32
            }
            _ => 0.0,
        };
        Reading { serial, worked_us, busy: busy.min(1.0) }
    }
}

/// How many times as long as usual a replica takes over its requests. It is never below one.
fn slowness(busy: f32, loads: &Loads) -> f32 {
    let hottest = loads.busiest.first().map_or(0.0, |(_, load)| load.sum());
    let estimate = hottest.max(loads.total.sum() / loads.lanes.max(1) as f32);
    if estimate > 0.0 { (busy * FULL_THREAD / estimate).max(1.0) } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::wire::load::Load;
    use gridlog_protocol::wire::status::ReplicaStatus;
    use gridlog_protocol::{Membership, PartitionId, testing};

    use super::*;

    const HOT: PartitionId = PartitionId(1);

    /// The load of a partition that is estimated at 0.14, on two replicas whose lanes are so busy.
    fn load_with(busy: [f32; 2]) -> f32 {
        let mut membership = Membership::clone(&testing::two_proxies().membership);
        membership.nodes.values_mut().for_each(|it| it.shard = Some(ShardId(0)));
        let mut busyness = Busyness::default();
        let [_, view] = [1, 2].map(|serial| {
            let total = Load { writes: 0.14, reads: 0.0 };
            let loads = Loads { serial, lanes: 4, cores: 4.0, total, busiest: vec![(HOT, total)] };
            let status = ReplicaStatus { serving: true, loads, ..Default::default() };
            let worked = |id: NodeId| (id, serial * (busy[id.0 as usize - 1] * 1e6) as u64);
            let statistics = Statistics {
                membership: membership.clone().into(),
                replicas: [NodeId(1), NodeId(2)].map(|id| (id, status.clone())).into(),
                busiest_lanes_us: [NodeId(1), NodeId(2)].map(worked).into(),
            };
            let mut view = View::of(&statistics);
            busyness.correct(&mut view, &statistics);
            view
        });
        assert!((view.rate_of(HOT) - 0.14).abs() < 1e-3);
        view.load_of(HOT)
    }

    #[test]
    fn a_full_lane_counts_as_full_unless_another_replica_does_the_same_work_with_ease() {
        for (busy, expected) in [([1.0, 1.0], FULL_THREAD), ([1.0, 0.2], 0.14), ([0.0; 2], 0.14)] {
            assert!((load_with(busy) - expected).abs() < 1e-3, "{busy:?}");
        }
    }
}
