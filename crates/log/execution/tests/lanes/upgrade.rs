//! The seam: the slot at which the log's format rises.

use gridlog_execution::GlobalState;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{LogFormat, ShardId, codec};

use crate::harness::{Cluster, lanes, membership, one};
use crate::scripted::{Script, Scripted, many};

fn in_format_3() -> Cluster<Scripted> {
    let mut cluster = Cluster::new(2, 2);
    cluster.membership.format = LogFormat::V3;
    let genesis = GlobalState::genesis(&cluster.membership);
    cluster.lanes = (0..2).flat_map(|shard| lanes(ShardId(shard), 2, &genesis)).collect();
    cluster
}

fn raise_format(cluster: &mut Cluster<Scripted>) {
    cluster.membership.epoch.0 += 1;
    cluster.membership.format = LogFormat::V4;
    cluster.apply(Value::reconfigure(cluster.membership.clone().into()));
}

#[test]
fn a_command_is_told_the_format_of_its_slot_and_sessions_go_on() {
    let mut cluster = in_format_3();
    let client = cluster.open();
    let old = cluster.write(&Script::on(5).write(client, 1, one(1)));
    raise_format(&mut cluster);
    let new = cluster.write(&Script::on(5).write(client, 2, one(1)));
    let repeat = cluster.write(&Script::on(5).write(client, 1, one(1)));
    let formats = [old, new, repeat].map(|tag| cluster.moment(tag).format);
    assert_eq!(formats, [LogFormat::V3, LogFormat::V4, LogFormat::V3]);
    assert_eq!(cluster.runs_of([1]), [2]);

    let global = cluster.lanes[0].global();
    assert_eq!(codec::decode::<GlobalState>(&codec::encode(global)).as_ref(), Ok(global));
}

#[test]
fn a_global_state_of_a_later_format_does_not_decode() {
    let mut first = membership(1);
    first.format.0 += 1;
    assert!(codec::decode::<GlobalState>(&codec::encode(&GlobalState::genesis(&first))).is_err());
}

#[test]
fn a_transaction_and_the_write_behind_it_are_aborted_at_the_seam_and_may_be_sent_again() {
    let mut cluster = in_format_3();
    let client = cluster.open();
    let writes = [many([1, 2]), one(1)].into_iter().zip(1..);
    let writes = Vec::from_iter(writes.map(|(route, seq)| Script::on(5).write(client, seq, route)));
    let tags = Vec::from_iter(writes.iter().map(|write| cluster.write(write)));
    // One of the two votes is logged in time.
    let late = cluster.votes.pop().unwrap();
    cluster.trip(0);
    raise_format(&mut cluster);
    cluster.votes.push(late);
    cluster.settle();
    assert!(tags.iter().all(|&tag| cluster.refusal(tag) == Some(Refusal::Again)));
    assert_eq!(cluster.runs_of([1, 2]), [0, 0]);
    assert!(cluster.holds_nothing([1, 2]));

    let tags = Vec::from_iter(writes.iter().map(|write| cluster.write(write)));
    cluster.settle();
    assert!(tags.iter().all(|&tag| cluster.moment(tag).format == LogFormat::V4));
    assert_eq!(cluster.runs_of([1, 2]), [2, 1]);
}
