//! Real lanes of several shards, with two replicas each.
//!
//! One replica answers, and is often restarted from encoded snapshots. Its twin only replays the log
//! and never restarts, so the two diverge if a snapshot leaves anything out.

use gridlog_execution::budget::Budget;
use gridlog_execution::{GlobalState, Lane, LaneConfig, Output, Snapshot, lane_of};
use gridlog_metadata::Namespace;
use gridlog_protocol::wire::value::{Query, ReplyTo, Value};
use gridlog_protocol::*;

use crate::spy::{self, INSPECT, Spy};

pub const TENANT: Principal = Principal(7);
/// No session expires during a run.
const SESSION_TTL_MS: u64 = 3_600_000;

pub struct Shards {
    pub membership: Membership,
    pub slot: Slot,
    shards: Vec<Shard>,
}

struct Shard {
    id: ShardId,
    lanes: Vec<Lane<Spy>>,
    twin: Lane<Spy>,
}

pub fn replica_of(shard: ShardId) -> NodeId {
    NodeId(shard.0.into())
}

fn membership(shards: u16) -> Membership {
    let replica = |shard| Member {
        name: format!("replica-{shard}"),
        address: String::new(),
        http: String::new(),
        zone: String::new(),
        roles: [Role::Replica].into(),
        shard: Some(ShardId(shard)),
    };
    Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Epoch(0),
        since: Slot(0),
        nodes: (0..shards).map(|shard| (replica_of(ShardId(shard)), replica(shard))).collect(),
        next_id: NodeId(shards.into()),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(shards),
        placement: Placement::even(shards),
        plain: false,
        settings: ClusterSettings { session_ttl_ms: SESSION_TTL_MS, ..ClusterSettings::default() },
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    }
}

fn lane(shard: ShardId, index: usize, count: usize, global: &GlobalState) -> Lane<Spy> {
    Lane::new(LaneConfig { me: replica_of(shard), shard, index, count }, global.clone())
}

fn snapshots(lane: &Lane<Spy>) -> Vec<Snapshot<Spy>> {
    lane.changed_since(Slot(0)).into_iter().filter_map(|id| lane.snapshot(id)).collect()
}

impl Shards {
    pub fn new(count: u16) -> Shards {
        let membership = membership(count);
        let genesis = &GlobalState::genesis(&membership);
        let shard =
            |id| Shard { id, lanes: vec![lane(id, 0, 1, genesis)], twin: lane(id, 0, 1, genesis) };
        let shards = (0..count).map(ShardId).map(shard).collect();
        Shards { membership, slot: Slot(0), shards }
    }

    pub fn count(&self) -> usize {
        self.shards.len()
    }

    pub fn log_ms(&self) -> u64 {
        self.shards[0].twin.global().log_ms()
    }

    /// Returns what the answering replicas' partitions reported.
    pub fn apply(&mut self, value: Value, out: &mut Output) -> spy::Reports {
        self.slot = self.slot.next();
        let slots = [(self.slot, value)];
        self.shards.iter_mut().for_each(|it| it.twin.replay(&slots, &mut Output::default()));
        spy::take_reports();
        for shard in &mut self.shards {
            for lane in &mut shard.lanes {
                lane.begin_round(&Budget::default(), out);
                lane.apply(&slots, out);
                lane.read_deferred(out);
            }
            let digest = shard.lanes.iter().map(Lane::digest).fold(0, u64::wrapping_add);
            assert_eq!(digest, shard.twin.digest(), "the replicas of {:?} diverged", shard.id);
        }
        spy::take_reports()
    }

    pub fn read(
        &mut self,
        partition: PartitionId,
        reply_to: ReplyTo,
        bytes: &[u8],
        out: &mut Output,
    ) {
        let query = codec::encode(&Query { partition, principal: TENANT, reply_to, bytes });
        let shard = self.membership.placement.shard_of(partition);
        let lanes = &mut self.shards[usize::from(shard.0)].lanes;
        let index = lane_of(partition, lanes.len());
        lanes[index].read(&[(self.slot, query.into())], out);
    }

    pub fn repeat_submissions(&self, through: Slot, out: &mut Output) {
        let lanes = self.shards.iter().flat_map(|shard| &shard.lanes);
        lanes.for_each(|lane| lane.repeat_submissions(through, Default::default(), out));
    }

    /// Whether any partition is waiting for a record to appear in the log.
    pub fn is_unsettled(&self) -> bool {
        let mut out = Output::default();
        self.repeat_submissions(self.slot, &mut out);
        out.take_has_unsettled()
    }

    /// A copy of every partition that has been used.
    pub fn copies(&mut self) -> Vec<Namespace> {
        let lanes = self.shards.iter().flat_map(|shard| &shard.lanes);
        let used: Vec<_> = lanes.flat_map(|lane| lane.changed_since(Slot(0))).collect();
        let nobody = ReplyTo { unbatcher: NodeId(0), conn: ConnId(0), tag: Tag(0) };
        for &partition in &used {
            self.read(partition, nobody, INSPECT, &mut Output::default());
        }
        let copies = spy::take_reports().copies;
        assert_eq!(copies.len(), used.len());
        copies
    }

    /// Restarts a shard's answering replica from its snapshots, with `count` lanes.
    pub fn restart(&mut self, shard: usize, count: usize) {
        let Shard { id, lanes, .. } = &mut self.shards[shard];
        let global = codec::decode(&codec::encode(lanes[0].global())).unwrap();
        let new_lanes = (0..count).map(|index| lane(*id, index, count, &global)).collect();
        for snapshot in std::mem::replace(lanes, new_lanes).iter().flat_map(snapshots) {
            let mut bytes = Vec::new();
            snapshot.write_to(&mut bytes).unwrap();
            let restored = Snapshot::read_from(&mut &bytes[..]).unwrap();
            lanes[lane_of(restored.partition(), count)].install(restored);
        }
    }

    /// Aborts every undecided transaction, as restoring a backup of this slot does.
    pub fn restore_backup(&mut self) {
        for shard in &mut self.shards {
            for lane in shard.lanes.iter_mut().chain([&mut shard.twin]) {
                for mut snapshot in snapshots(lane) {
                    snapshot.abort_undecided();
                    lane.install(snapshot);
                }
            }
        }
        assert!(spy::take_reports().executions.is_empty(), "a restore ran a command");
    }
}
