//! One replica of a cluster that has one shard.

use gridlog_execution::{GlobalState, Lane, LaneConfig};
use gridlog_protocol::*;

pub const ME: NodeId = NodeId(1);
pub const SHARD: ShardId = ShardId(0);

pub fn lane<S: StateMachine>(index: usize, count: usize) -> Lane<S> {
    let member = Member {
        name: "replica".into(),
        address: String::new(),
        http: String::new(),
        zone: String::new(),
        roles: [Role::Replica].into(),
        shard: Some(SHARD),
    };
    let membership = Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Epoch(0),
        since: Slot(0),
        nodes: [(ME, member)].into(),
        next_id: NodeId(2),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(1),
        placement: Placement::even(1),
        plain: false,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    };
    let config = LaneConfig { me: ME, shard: SHARD, index, count };
    Lane::new(config, GlobalState::genesis(&membership))
}
