//! Finds changes that bad memory has made to the global state, which no state hash covers.
//!
//! The session table keeps its own checksum. The lane keeps one of the placement, and one of the
//! counters and settings. It renews the second after each run of slots, and checks it before the next.

use gridlog_protocol::{StateMachine, alteration, codec};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::Lane;
use crate::GlobalState;

pub(crate) struct Checksums {
    counters: u64,
    placement: u64,
}

impl Checksums {
    pub fn of(global: &GlobalState) -> Checksums {
        let buffer = &mut Vec::new();
        Checksums { counters: counters(global, buffer), placement: sum(&global.placement, buffer) }
    }
}

fn sum(value: &impl Serialize, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    codec::append(value, buffer);
    xxh3_64(buffer)
}

fn counters(it: &GlobalState, buffer: &mut Vec<u8>) -> u64 {
    let membership = (it.log, it.epoch, it.settings, it.placed_at, it.gained_at, it.lost_at);
    sum(&(membership, it.slot, it.next_position, it.clock, it.wall_ms, it.log_digest), buffer)
}

impl<S: StateMachine> Lane<S> {
    /// A clone of the global state, for saving or sending. If the counters or the placement have been
    /// altered, this [reports](alteration) that. [`GlobalState::audit`] checks the rest.
    pub fn checked_global(&mut self) -> GlobalState {
        let global = self.global.clone();
        let Checksums { counters, placement } = Checksums::of(&global);
        if (counters, placement) != (self.checksums.counters, self.checksums.placement) {
            alteration::report("the global state does not match its checksum");
        }
        global
    }

    /// [Reports](alteration) if the session table has been altered. The table decides which commands
    /// run and which results are kept, so no snapshot is sound unless it passes afterwards.
    pub fn check_sessions(&self) {
        if !self.global.sessions.match_checksum() {
            alteration::report("the session table does not match its checksum");
        }
    }

    pub(super) fn check_counters(&mut self) {
        if counters(&self.global, &mut self.scratch) != self.checksums.counters {
            alteration::report("the global state's counters do not match their checksum");
        }
    }

    pub(super) fn sum_counters(&mut self) {
        self.checksums.counters = counters(&self.global, &mut self.scratch);
    }

    pub(super) fn sum_placement(&mut self) {
        self.checksums.placement = sum(&self.global.placement, &mut self.scratch);
    }
}

impl GlobalState {
    /// Checks the session table, and that `encoded` loads as this state. It visits every session, so
    /// call it on a clone.
    pub fn audit(&self, encoded: &[u8]) -> Result<(), &'static str> {
        if !self.sessions.is_intact() {
            return Err("the session table does not match its checksum");
        }
        let loads = codec::decode::<GlobalState>(encoded).is_ok_and(|loaded| loaded == *self);
        if loads { Ok(()) } else { Err("the global state could not be loaded") }
    }
}

#[cfg(test)]
mod tests {
    use gridlog_kv::Store;
    use gridlog_protocol::wire::value::{Body, Stamp, Value};
    use gridlog_protocol::{NodeId, Placement, ShardId, Slot};

    use super::*;
    use crate::{LaneConfig, Output};

    fn lane() -> Lane<Store> {
        let first = gridlog_cluster::Layout::default().membership().unwrap();
        let config = LaneConfig { me: NodeId(0), shard: ShardId(0), index: 0, count: 1 };
        Lane::new(config, GlobalState::genesis(&first))
    }

    fn apply(lane: &mut Lane<Store>, slot: u64) {
        let value = Value { stamp: Stamp::default(), body: Body::Batches(Default::default()) };
        lane.apply(&[(Slot(slot), value)], &mut Output::default());
    }

    #[test]
    fn an_altered_counter_or_setting_is_reported_by_the_next_slot_and_by_a_checkpoint() {
        let alterations: [fn(&mut GlobalState); 3] = [
            |it| it.next_position.0 ^= 4,
            |it| it.log_digest ^= 4,
            |it| it.settings.session_ttl_ms ^= 4,
        ];
        for alter in alterations {
            let mut lane = lane();
            apply(&mut lane, 1);
            lane.checked_global();
            assert_eq!(alteration::take(), None);
            alter(&mut lane.global);
            lane.checked_global();
            assert!(alteration::take().is_some());
            apply(&mut lane, 2);
            assert!(alteration::take().is_some());
        }
    }

    #[test]
    fn an_altered_placement_is_reported_by_a_checkpoint() {
        let mut lane = lane();
        lane.global.placement = Placement::even(7);
        lane.checked_global();
        assert!(alteration::take().is_some());
    }
}
