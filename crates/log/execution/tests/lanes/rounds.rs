//! However slots and reads are cut into rounds, the answers are the same.

use gridlog_execution::{GlobalState, Output};
use gridlog_metadata::Namespace;
use gridlog_protocol::{ShardId, Slot, StateMachine};

use crate::harness::{Cluster, Write, lanes, one, replies};
use crate::probe::Probe;
use crate::workload::play;

/// Gives the log again in rounds of each length, to lanes that must then answer as the first did.
fn assert_rounds_do_not_show<S: StateMachine>(cluster: &Cluster<S>) {
    let log: Vec<_> = (1..).map(Slot).zip(cluster.log.clone()).collect();
    let answers = |length| {
        let (genesis, mut out) = (GlobalState::genesis(&cluster.membership), Output::default());
        let mut digests = Vec::new();
        for mut lane in lanes::<S>(ShardId(0), cluster.lanes.len(), &genesis) {
            log.chunks(length).for_each(|round| lane.apply(round, &mut out));
            digests.extend(lane.digests());
        }
        assert_eq!(cluster.digests(), digests.into_iter().collect());
        replies(&mut out)
    };
    let one_by_one = answers(1);
    assert!(one_by_one.len() > log.len());
    [2, 7, log.len()].into_iter().for_each(|length| assert_eq!(answers(length), one_by_one));
}

#[test]
fn slots_may_be_given_many_at_a_time() {
    let mut cluster = Cluster::<Namespace>::new(1, 3);
    play(&mut cluster, 0, |_| {});
    assert_rounds_do_not_show(&cluster);
}

#[test]
fn a_shards_records_may_end_anywhere_in_a_group_that_is_fetched_together() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let (client, mut seqs) = (cluster.open(), 1..);
    for length in 0..140 {
        for seq in seqs.by_ref().take(length) {
            cluster.add(&Write { floor: seq, ..Write::new(client, seq, one(1)) });
        }
        cluster.tick(1);
    }
    assert_eq!(cluster.runs(1), (0..140).sum());
    assert_rounds_do_not_show(&cluster);
}
