//! Replicas that differ.

use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::message::ToReplica;
use gridlog_protocol::{Epoch, Note, Slot};

use crate::log::Log;
use crate::shard::Shard;

/// Gives the first replica another value for the next slot than the others get.
fn mislead(shard: &mut Shard) {
    let mut other = Log::new(&shard.first);
    other.churn(shard.log.end().0 - 1);
    other.write(Op::Put { key: b"key", value: b"wrong" });
    shard.log.write(Op::Put { key: b"key", value: b"right" });
    let slot = other.end();
    shard.tell(
        0,
        ToReplica::Chosen { epoch: Epoch(0), slot, value: other.value(slot), committed: slot },
    );
    shard.churn(10);
    shard.run_for(Duration::from_secs(1));
}

#[test]
fn the_odd_one_out_stops_answering_and_no_longer_counts_as_a_copy() {
    let mut shard = Shard::new(3);
    shard.churn(20);
    mislead(&mut shard);
    assert!(shard.replica(0).diverged && !shard.replica(0).serving);
    assert!(shard.status(0).waiting[0].contains("DIVERGED"));
    assert_eq!(shard.nodes[0].reported, Slot(0));

    shard.outbox.clear();
    shard.assert_catches_up(1);
    shard.assert_catches_up(2);
    assert_eq!(shard.replies(), []);
}

#[test]
fn with_no_majority_both_stop_until_one_comes_to_decide() {
    let mut shard = Shard::new(3);
    shard.churn(20);
    shard.crash(2);
    mislead(&mut shard);
    assert!(shard.replica(0).diverged && shard.replica(1).diverged);
    shard.start(2);
    shard.assert_catches_up(1);
    assert!(shard.replica(0).diverged);
}

#[test]
fn nobody_is_rebuilt_from_a_replica_that_has_diverged() {
    let mut shard = Shard::new(3);
    shard.churn(100);
    mislead(&mut shard);
    shard.trimmed = shard.replica(1).durable;
    shard.crash(1);
    shard.crash(2);
    shard.nodes[2].fs.wipe();
    shard.start(2);
    shard.run_for(Duration::from_secs(10));
    assert_eq!(shard.count(2, Note::ChunksCopied) + shard.count(2, Note::SlotsRecited), 0);
    shard.start(1);
    shard.assert_catches_up(2);
}
