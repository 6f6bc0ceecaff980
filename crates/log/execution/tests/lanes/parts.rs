//! A machine gets all that its optional parts promise, and a part that it lacks is refused.

use std::io;

use gridlog_execution::{GlobalState, Submission};
use gridlog_machine::parts::{Parts, Transactions};
use gridlog_machine::{Actions, MAX_VOTE_BYTES, Transaction};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::{Body, Value};
use gridlog_protocol::{LogFormat, Moment, NodeId, PartitionId, ShardId, StateMachine};

use crate::harness::{Cluster, Reply, Write, lanes, stamp, two};

const SHARDS: u16 = 10;

/// Each commit sends the largest message to every shard. A partition keeps the position at which it got one.
#[derive(Clone)]
struct Herald<const IS_NAMED: bool>(u64);

impl<const IS_NAMED: bool> StateMachine for Herald<IS_NAMED> {
    const NAME: &'static str = "herald";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = if IS_NAMED { Parts::NONE.with_transactions() } else { Parts::NONE };

    fn new(_: PartitionId) -> Self {
        Herald(0)
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {}

    fn read(&self, _: u64, _: &[u8], result: &mut Vec<u8>) {
        result.extend(self.0.to_le_bytes());
    }

    fn digest(&self) -> u64 {
        self.0
    }

    fn size_bytes(&self) -> u64 {
        8
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&self.0.to_le_bytes())
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        let mut position = [0; 8];
        from.read_exact(&mut position)?;
        Ok(Herald(u64::from_le_bytes(position)))
    }
}

impl<const IS_NAMED: bool> Transactions for Herald<IS_NAMED> {
    fn commit(&mut self, _: Moment, _: &Transaction<'_>, _: &mut Vec<u8>, actions: &mut Actions) {
        actions.send(&Vec::from_iter((0..SHARDS).map(PartitionId)), vec![7; MAX_VOTE_BYTES]);
    }

    fn on_message(
        &mut self,
        at: Moment,
        _: PartitionId,
        _: &[PartitionId],
        message: &[u8],
        _: &mut Actions,
    ) {
        assert_eq!(message.len(), MAX_VOTE_BYTES);
        self.0 = at.commit.0;
    }
}

fn in_format_4<S: StateMachine>() -> Cluster<S> {
    let mut cluster = Cluster::new(SHARDS, 2);
    cluster.membership.format = LogFormat::V4;
    let genesis = GlobalState::genesis(&cluster.membership);
    cluster.lanes = (0..SHARDS).flat_map(|shard| lanes(ShardId(shard), 2, &genesis)).collect();
    cluster
}

fn raise_format<S: StateMachine>(cluster: &mut Cluster<S>) {
    cluster.membership.epoch.0 += 1;
    cluster.membership.format = LogFormat::V5;
    cluster.apply(Value::reconfigure(cluster.membership.clone().into()));
}

#[test]
fn a_message_that_is_too_large_to_copy_for_each_shard_arrives_from_format_5_on() {
    let mut cluster = in_format_4::<Herald<true>>();
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.trip(0);
    let resend = |it: &Cluster<_>| Submission::into_batches(it.late(), &it.membership, NodeId(0));
    assert!(resend(&cluster).is_empty(), "a replica of format 4 would skip the record");

    raise_format(&mut cluster);
    let batches = resend(&cluster);
    assert_eq!(batches.len(), 2);
    for batch in batches {
        let value = Value { stamp: stamp(1, Some(0)), body: Body::Batches(vec![batch]) };
        assert!(value.size_bytes() < 2 * MAX_VOTE_BYTES);
        cluster.apply(value);
    }
    assert!(cluster.late().is_empty());
    let last = cluster.lanes[0].global().last_position();
    for partition in 0..SHARDS {
        let tag = cluster.read(partition);
        assert_eq!(cluster.replies[&tag], Reply::Result(last.0.to_le_bytes().into()));
    }
}

#[test]
fn a_transaction_is_refused_from_format_5_on_if_the_machine_does_not_name_the_part() {
    let mut cluster = in_format_4::<Herald<false>>();
    let client = cluster.open();
    let old = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.settle();
    assert_eq!(cluster.replies[&old], Reply::Result(Vec::new()));

    raise_format(&mut cluster);
    let new = cluster.write(&Write::new(client, 2, two(1, 2)));
    assert_eq!(cluster.replies[&new], Reply::Refused(Refusal::Invalid));
    assert!(cluster.votes.is_empty() && cluster.late().is_empty());
}
