//! Replicas that differ.

use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::{Op, Store};
use gridlog_protocol::wire::message::ToReplica;
use gridlog_protocol::wire::value::{Stamp, Value};
use gridlog_protocol::{Ballot, Epoch, Membership, NodeId, Note, Slot};
use gridlog_replica::{Inline, Job, Tuning};
use gridlog_storage::checkpoint::{Verdict, state_hash};
use gridlog_storage::{File, Fs};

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
fn a_successor_does_not_outvote_the_replica_that_it_replaces() {
    let mut shard = Shard::new(3);
    shard.churn(20);
    for index in 0..3 {
        shard
            .change_membership(index, |it| it.healing.successors = [(NodeId(0), NodeId(2))].into());
    }
    mislead(&mut shard);
    for index in 0..3 {
        assert!(shard.status(index).waiting[0].contains("no majority tells which is right"));
    }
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

/// A no-op that fills a hole has no clock reading, so log time is shifted from then on. One of a
/// higher ballot stops log time for good.
#[test]
fn a_replica_whose_log_time_differs_from_its_peers_is_found_out() {
    for round in [0, 9] {
        let mut shard = Shard::new(3);
        shard.log.has_time_of_day = true;
        shard.churn(20);
        shard.log.write(Op::Put { key: b"key", value: b"right" });
        let stamp = Stamp { ballot: Ballot { round, ..Ballot::default() }, ..Stamp::default() };
        let (slot, value) = (shard.log.end(), Value::no_op(stamp));
        shard.tell(0, ToReplica::Chosen { epoch: Epoch(0), slot, value, committed: slot });
        shard.churn(15);
        shard.run_for(Duration::from_secs(1));
        assert!(shard.replica(0).diverged, "round {round}");
        assert!(shard.replica(1).serving && shard.replica(2).serving);
    }
}

#[test]
fn a_verdict_outlasts_a_power_cut_though_no_peer_is_left_to_repeat_it() {
    for replicas in [2, 3] {
        let mut shard = Shard::new(replicas);
        shard.churn(20);
        shard.run_for(Duration::from_secs(1));
        mislead(&mut shard);
        (0..replicas as usize).for_each(|index| shard.crash(index));
        shard.start(0);
        for _ in 0..200 {
            shard.churn(1);
            assert!(shard.replica(0).diverged && !shard.replica(0).serving);
        }
        assert_eq!(shard.replica(0).applied, shard.log.end(), "it still follows the log");
        assert_eq!(shard.nodes[0].reported, Slot(0));
    }
}

#[test]
fn a_verdict_is_recorded_on_a_full_disk() {
    let mut shard = Shard::new(3);
    shard.churn(20);
    shard.nodes[0].fs.set_capacity(Some(0));
    mislead(&mut shard);
    shard.crash(0);
    assert!(matches!(Verdict::read(&shard.nodes[0].fs), Ok(Verdict::Outvoted(_))));
}

#[test]
fn a_dispute_that_a_majority_has_decided_stays_decided() {
    let mut shard = Shard::new(3);
    shard.churn(20);
    shard.crash(2);
    mislead(&mut shard);
    shard.restart(1);
    shard.start(2);
    shard.churn(20);
    shard.assert_catches_up(1);
    shard.crash(0);
    shard.crash(2);
    shard.restart(1);
    shard.assert_catches_up(1);
}

#[test]
fn a_remembered_dispute_is_ended_by_the_opponents_removal_and_by_no_other_change() {
    let mut shard = Shard::new(2);
    shard.churn(20);
    mislead(&mut shard);
    shard.crash(0);
    shard.restart(1);
    shard.run_for(Duration::from_secs(2));
    let dispute = shard.nodes[1].dispute.expect("the leader is told of it");
    assert_eq!((dispute.opponent, dispute.durable), (NodeId(0), shard.log.end()));
    assert_eq!(shard.nodes[1].reported, Slot(0));

    shard.change_membership(1, |next| next.next_id.0 += 1);
    assert!(shard.replica(1).diverged);
    shard.change_membership(1, |next| _ = next.nodes.remove(&NodeId(0)));
    assert!(!shard.replica(1).diverged);
    assert_eq!(Verdict::read(&shard.nodes[1].fs).unwrap(), Verdict::Sound);
}

#[test]
fn the_replica_that_loses_a_dispute_by_its_removal_keeps_its_verdict() {
    let mut shard = Shard::new(2);
    shard.churn(20);
    mislead(&mut shard);
    shard.change_membership(0, |next| _ = next.nodes.remove(&NodeId(0)));
    assert!(matches!(Verdict::read(&shard.nodes[0].fs), Ok(Verdict::Disputed(..))));
}

#[test]
fn a_dispute_is_not_judged_under_a_membership_from_before_the_opponent_joined() {
    let mut shard = Shard::new(1);
    shard.churn(20);
    Verdict::Disputed(Slot(5), shard.first.next_id).write(&shard.nodes[0].fs).unwrap();
    shard.restart(0);
    shard.churn(50);
    assert!(shard.replica(0).diverged);
}

/// The majority can be wrong, so the odd one out may hold the only right copy.
#[test]
fn the_files_of_an_outvoted_replica_are_never_replaced() {
    for is_damaged in [false, true] {
        let mut shard = Shard::new(3);
        shard.churn(100);
        mislead(&mut shard);
        shard.crash(0);
        let fs = shard.nodes[0].fs.clone();
        if is_damaged {
            fs.open("base").unwrap().write_at(40, &[0xff; 8]).unwrap();
        } else {
            shard.churn(3000);
            shard.trimmed = shard.replica(1).durable;
        }
        let manifest = fs.read_file("base").unwrap();
        shard.nodes[0].checkpoints = false;
        shard.start(0);
        shard.churn(500);
        assert!(shard.replica(0).diverged);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), u64::from(is_damaged));
        assert_eq!(shard.count(0, Note::ChunksCopied), 0);
        assert!(manifest.is_some() && fs.read_file("base").unwrap() == manifest);

        // As an operator who moves the folder aside.
        shard.crash(0);
        fs.wipe();
        shard.start(0);
        shard.assert_catches_up(0);
    }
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
