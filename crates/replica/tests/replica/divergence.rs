//! Replicas that differ.

use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::{Op, Store};
use gridlog_protocol::wire::message::ToReplica;
use gridlog_protocol::{Epoch, Membership, NodeId, Note, Slot};
use gridlog_replica::{Inline, Job, Tuning};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::state_hash;

use crate::log::{Log, setup};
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

    shard.repliers.clear();
    shard.assert_catches_up(1);
    shard.assert_catches_up(2);
    // The writes name the first as their responder, and the last gives second answers for it.
    assert_eq!(shard.repliers, [NodeId(2)].into());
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
    assert_eq!(shard.count(2, Note::ChunksCopied) + shard.count(2, Note::SlotsFromPeers), 0);
    shard.start(1);
    shard.assert_catches_up(2);
}

/// The session TTL stands in for anything outside the log that changes a result.
#[test]
fn a_replica_whose_replay_gives_another_state_than_it_had_refuses_to_start() {
    let mut shard = Shard::new(1);
    shard.nodes[0].checkpoints = false;
    shard.churn(50);
    shard.run_for(Duration::from_secs(1));
    let (fs, mut edited) = (shard.nodes[0].fs.clone(), Membership::clone(&shard.first));
    let load = |first: &Membership| {
        let setup = setup(NodeId(0), &Arc::new(first.clone()), Tuning::tiny());
        Inline::<Store, _>::new(fs.clone(), setup).run(Job::Load).map(drop)
    };
    load(&edited).unwrap();
    edited.settings.session_ttl_ms = 1;
    let complaint = load(&edited).unwrap_err().to_string();
    assert!(complaint.contains("gave another state"), "{complaint}");

    fs.remove(state_hash::NAME).unwrap();
    load(&edited).unwrap();
}

/// A replica whose journal has a gap, with a state hash on record from before the gap.
fn lapsed_shard(seed: u64) -> Shard {
    let mut shard = Shard::new(1);
    shard.reseed(seed);
    shard.nodes[0].checkpoints = false;
    shard.churn(50);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[0].saves = false;
    shard.churn(400);
    shard.nodes[0].saves = true;
    shard.churn(20);
    shard.run_for(Duration::from_secs(1));
    assert_eq!(shard.count(0, Note::JournalLapses), 1);
    assert!(shard.replica(0).durable < shard.replica(0).applied);
    shard
}

#[test]
fn the_replay_of_a_lapsed_journal_is_checked_before_its_gap() {
    let shard = lapsed_shard(0);
    let mut first = Membership::clone(&shard.first);
    let load = |first: &Membership| {
        let setup = setup(NodeId(0), &Arc::new(first.clone()), Tuning::tiny());
        Inline::<Store, _>::new(shard.nodes[0].fs.clone(), setup).run(Job::Load).map(drop)
    };
    load(&first).unwrap();
    first.settings.session_ttl_ms = 1;
    let complaint = load(&first).unwrap_err().to_string();
    assert!(complaint.contains("gave another state"), "{complaint}");
}

#[test]
fn a_power_cut_while_a_checkpoint_covers_a_lapse_never_fails_the_replay_check() {
    for steps in 0.. {
        let mut shard = lapsed_shard(steps);
        let gap_end = shard.log.end();
        shard.nodes[0].checkpoints = true;
        shard.nodes[0].fs.fail_after(Some(steps));
        while shard.is_up(0) {
            shard.trimmed = shard.replica(0).durable;
            shard.churn(1);
        }
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0, "after {steps} steps");
        if shard.trimmed >= gap_end {
            return assert!(steps > 10, "the steps must span the checkpoint");
        }
    }
}
