//! Which commands may grow while a shard has stopped some of its accounts.

use gridlog_execution::GlobalState;
use gridlog_machine::Growth::{Allowed, Stopped};
use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{LogFormat, PartitionId, ShardId, codec};

use crate::harness::{Cluster, Write, lanes, one, replica_of};
use crate::probe::{Probe, SECOND_ACCOUNT};

#[test]
fn from_format_5_on_a_command_may_not_grow_while_its_second_account_is_stopped() {
    for (format, expected) in
        [(LogFormat::V4, [Allowed, Allowed]), (LogFormat::V5, [Stopped, Allowed])]
    {
        let (mut cluster, shard) = (Cluster::<Probe>::new(1, 1), ShardId(0));
        cluster.membership.format = format;
        cluster.lanes = lanes(shard, 1, &GlobalState::genesis(&cluster.membership));
        let mut restriction = Restriction::Largest(Default::default());
        if let Restriction::Largest(stopped) = &mut restriction {
            stopped.set(PartitionId(7), true);
        }
        let (replica, limit_bytes) = (replica_of(shard), 16 << 20);
        let report = MemoryReport { shard, replica, measured_ms: 0, limit_bytes, restriction };
        cluster.add_broadcast(Broadcast::Memory(&codec::encode(&report)));
        let client = cluster.open();
        let growth = [7, 8].map(|account: u8| {
            let bytes = [SECOND_ACCOUNT, &[account]].concat();
            let tag = cluster.write(&Write { bytes, ..Write::new(client, account.into(), one(1)) });
            cluster.seen(tag).at.unwrap().growth
        });
        assert_eq!(growth, expected);
    }
}
