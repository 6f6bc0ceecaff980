//! Finds changes that bad memory has made to the global state, which no state hash covers.
//!
//! The session table, the watches and the limiters keep their own checksums. The lane keeps one of the
//! placement, and one of the counters and settings. It renews the second after each run of slots, and
//! checks it before the next. The placement can be too large for that. So each use checks whether the shard
//! has the partition in question, and the rest of it is checked with each state hash.

use gridlog_protocol::{
    PartitionId, PartitionSet, Placement, ShardId, StateMachine, alteration, codec,
};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::Lane;
use crate::GlobalState;

const KEYS_FAULT: &str = "a lane's partitions do not match its list of them";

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

/// The partitions that a shard has, as bitmaps. Asking the placement would search a tree each time.
pub(crate) struct ShardPartitions {
    held: PartitionSet,
    /// Those that it holds or follows.
    seen: PartitionSet,
    /// Those that it only follows. It is redundant, so that any one altered bit shows.
    followed: PartitionSet,
}

impl ShardPartitions {
    pub fn new(placement: &Placement, shard: ShardId) -> ShardPartitions {
        let (held, seen) = (placement.map.held_by(shard), placement.seen_by(shard));
        ShardPartitions { followed: seen.without(&held), held, seen }
    }

    #[inline]
    pub fn holds(&self, partition: PartitionId) -> bool {
        self.sees(partition) && self.held.contains(partition)
    }

    #[inline]
    pub fn sees(&self, partition: PartitionId) -> bool {
        let is_seen = self.seen.contains(partition);
        if is_seen != (self.held.contains(partition) ^ self.followed.contains(partition)) {
            alteration::report("the lists of the shard's partitions disagree");
        }
        is_seen
    }
}

/// Confirms that a partition which the lane could not find has never been used.
pub(super) fn check_is_unused(used: &PartitionSet, partition: PartitionId) {
    if used.contains(partition) {
        alteration::report(KEYS_FAULT);
    }
}

fn sum(value: &impl Serialize, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    codec::append(value, buffer);
    xxh3_64(buffer)
}

fn counters(it: &GlobalState, buffer: &mut Vec<u8>) -> u64 {
    let membership = (it.log, it.epoch, it.settings, it.placed_at, it.gained_at, it.lost_at);
    let progress = (it.slot, it.next_position, it.clock, it.wall_ms, it.log_digest);
    sum(&(membership, progress, it.era.counters(), it.submitter), buffer)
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

    /// [Reports](alteration) if the session table, the watches or the limiters have been altered. They
    /// decide which commands run and what is kept of them, so no snapshot is sound unless they pass
    /// afterwards.
    pub fn check_sessions(&self) {
        if !self.global.sessions.match_checksum() {
            alteration::report("the session table does not match its checksum");
        }
        self.global.audit_watches_and_limiters().unwrap_or_else(alteration::report);
    }

    /// Checks what no command checks as it uses it: the placement, the watches and the limiters.
    pub(super) fn check_rules(&mut self) {
        if sum(&self.global.placement, &mut self.scratch) != self.checksums.placement {
            alteration::report("the placement does not match its checksum");
        }
        self.global.audit_watches_and_limiters().unwrap_or_else(alteration::report);
    }

    /// A checkpoint or a move would leave out a partition whose key had been altered.
    pub(super) fn check_keys(&self) {
        let mut keys = PartitionSet::default();
        self.partitions.keys().chain(self.vacancies.keys()).for_each(|&id| keys.set(id, true));
        if keys != self.used {
            alteration::report(KEYS_FAULT);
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
    /// Checks the parts that keep their own checksums, and that `encoded` loads as this state. It visits
    /// every session, so call it on a clone.
    pub fn audit(&self, encoded: &[u8]) -> Result<(), &'static str> {
        if !self.sessions.is_intact() {
            return Err("the session table does not match its checksum");
        }
        self.audit_watches_and_limiters()?;
        let loads = codec::decode::<GlobalState>(encoded).is_ok_and(|loaded| loaded == *self);
        if loads { Ok(()) } else { Err("the global state could not be loaded") }
    }

    fn audit_watches_and_limiters(&self) -> Result<(), &'static str> {
        let are_intact = self.watches.are_intact() && self.has_intact_limiters();
        if are_intact { Ok(()) } else { Err("a watch or a limiter does not match its checksum") }
    }
}

#[cfg(test)]
mod tests {
    use gridlog_kv::Store;
    use gridlog_protocol::wire::feed::Scope;
    use gridlog_protocol::wire::value::{Body, Stamp, Value};
    use gridlog_protocol::{NodeId, Placement, Position, ShardId, Slot};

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

    #[test]
    fn an_altered_bit_of_the_shards_partitions_is_reported_when_it_is_used() {
        let sets: [fn(&mut ShardPartitions) -> &mut PartitionSet; 3] =
            [|it| &mut it.held, |it| &mut it.seen, |it| &mut it.followed];
        for (set, id) in sets.into_iter().flat_map(|it| [0, 1].map(|id| (it, PartitionId(id)))) {
            let mut partitions = ShardPartitions::new(&Placement::even(2), ShardId(0));
            assert!(partitions.holds(id) == (id.0 == 0) && alteration::take().is_none());
            let set = set(&mut partitions);
            set.set(id, !set.contains(id));
            partitions.holds(id);
            assert!(alteration::take().is_some());
        }
    }

    #[test]
    fn an_altered_placement_or_limiter_is_reported_with_the_next_state_hash() {
        let alterations: [fn(&mut GlobalState); 3] =
            [|_| {}, |it| it.placement = Placement::even(7), |it| it.moving_bulk.spoil()];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut lane = lane();
            alter(&mut lane.global);
            let stamp = Stamp { wall_ms: 500, ..Stamp::default() };
            let value = Value { stamp, body: Body::Batches(Default::default()) };
            lane.apply(&[(Slot(1), value)], &mut Output::default());
            assert_eq!(alteration::take().is_some(), index > 0, "alteration {index}");
        }
    }

    #[test]
    fn an_altered_watch_or_limiter_stops_a_checkpoints_files_and_its_manifest() {
        let alterations: [fn(&mut GlobalState); 4] = [
            |it| it.watches.spoil(),
            |it| it.bulk.spoil(),
            |it| it.moving_bulk.spoil(),
            |it| it.memory.spoil().clear(),
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut lane = lane();
            lane.global.watches.renew(Scope::All, Position(0), 0);
            let findings = |lane: &Lane<Store>| {
                lane.check_sessions();
                [
                    alteration::take().is_some(),
                    lane.global.audit(&codec::encode(&lane.global)).is_err(),
                ]
            };
            assert_eq!(findings(&lane), [false; 2]);
            alter(&mut lane.global);
            apply(&mut lane, 1);
            assert_eq!(findings(&lane), [true; 2], "alteration {index}");
        }
    }

    #[test]
    fn a_partition_whose_key_is_altered_is_not_taken_for_an_unused_one() {
        const ID: PartitionId = PartitionId(4);
        let uses: [fn(&mut Lane<Store>); 4] = [
            |it| _ = it.absent_machine(ID),
            |it| _ = it.occupy(ID),
            |it| _ = it.snapshot(ID),
            |it| _ = it.changed_since(Slot(0)),
        ];
        for (index, use_it) in uses.into_iter().enumerate() {
            let mut lane = lane();
            use_it(&mut lane);
            lane.occupy(ID);
            assert_eq!(alteration::take(), None);
            let partition = lane.partitions.swap_remove(&ID).unwrap();
            lane.partitions.insert(PartitionId(5), partition);
            use_it(&mut lane);
            assert!(alteration::take().is_some(), "use {index}");
        }
    }
}
