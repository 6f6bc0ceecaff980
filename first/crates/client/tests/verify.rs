//! What a comparison of digests concludes.

use gridlog_client::admin::{Error, NodeReport, Survey, Verdict};
use gridlog_cluster::Layout;
use gridlog_protocol::Slot;
use gridlog_protocol::status::{Mark, ReplicaStatus, Status};

/// Each replica is down, or has a state digest at each of some slots.
fn verdict(replicas: [Option<&[(u64, u64)]>; 3]) -> Verdict {
    let membership = Layout::default().membership().unwrap();
    let status = |marks: &[(u64, u64)]| {
        let marks = marks.iter().map(|&(slot, state)| Mark { slot: Slot(slot), log: slot, state });
        let replica = ReplicaStatus { marks: marks.collect(), ..ReplicaStatus::default() };
        Status { replica: Some(replica), ..Status::default() }
    };
    let members = membership.nodes.iter().filter(|(_, member)| member.shard.is_some());
    let nodes = members.zip(replicas).map(|((&id, member), marks)| {
        (
            id,
            NodeReport { member: member.clone(), status: marks.map(status).ok_or(Error::TimedOut) },
        )
    });
    Verdict::of(&Survey { nodes: nodes.collect(), membership: membership.into() }, Slot(20))
}

#[test]
fn replicas_are_compared_at_the_latest_slot_that_all_have() {
    let verdict = verdict([Some(&[(10, 1), (20, 2)]), Some(&[(10, 1), (20, 2), (30, 3)]), None]);
    assert!(verdict.agrees() && verdict.is_current());
    assert_eq!(verdict.shards[0].slot(), Some(Slot(20)));
}

#[test]
fn a_difference_is_found_even_past_the_slot_that_all_have() {
    let verdict = verdict([Some(&[(10, 1), (20, 2)]), Some(&[(10, 1), (20, 9)]), Some(&[(10, 1)])]);
    assert!(verdict.differs() && !verdict.agrees());
}

#[test]
fn nothing_to_compare_is_not_agreement() {
    let lone: &[_] = &[(20, 2)];
    for replicas in [[None; 3], [Some(lone), None, None], [Some(lone), Some(&[(30, 3)]), Some(&[])]]
    {
        let verdict = verdict(replicas);
        assert!(!verdict.agrees() && !verdict.differs());
    }
}

#[test]
fn agreement_on_old_slots_is_not_current() {
    let verdict = verdict([Some(&[(10, 1)]); 3]);
    assert!(verdict.agrees() && !verdict.is_current());
}
