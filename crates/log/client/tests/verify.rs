//! What a comparison of digests concludes.

use std::time::Duration;

use gridlog_cluster::Layout;
use gridlog_log_client::admin::{Comparison, Error, NodeReport, Survey, Verdict};
use gridlog_protocol::wire::frontend::Audit;
use gridlog_protocol::wire::status::{ReplicaStatus, StateHash, Status};
use gridlog_protocol::{Role, Slot};

/// Each replica is down, or has a state digest at each of some slots.
fn verdict(replicas: [Option<&[(u64, u64)]>; 3]) -> Verdict {
    verdict_if_serving(replicas, false)
}

fn verdict_if_serving(replicas: [Option<&[(u64, u64)]>; 3], serving: bool) -> Verdict {
    Verdict::of(&survey(replicas, serving), Slot(20))
}

fn survey(replicas: [Option<&[(u64, u64)]>; 3], serving: bool) -> Survey {
    let membership = Layout::default().membership().unwrap();
    let status = |state_hashes: &[(u64, u64)]| {
        let state_hashes = state_hashes.iter().map(|&(slot, state)| StateHash {
            slot: Slot(slot),
            log: slot,
            state,
        });
        let replica = ReplicaStatus {
            serving,
            state_hashes: state_hashes.collect(),
            ..ReplicaStatus::default()
        };
        Status { replica: Some(replica), ..Status::default() }
    };
    let members = membership.nodes.iter().filter(|(_, member)| member.shard.is_some());
    let nodes = members.zip(replicas).map(|((&id, member), state_hashes)| {
        (
            id,
            NodeReport {
                member: member.clone(),
                status: state_hashes.map(status).ok_or(Error::TimedOut),
            },
        )
    });
    Survey {
        nodes: nodes.collect(),
        membership: membership.into(),
        revoked: Default::default(),
        unrevoked: Vec::new(),
        stray_seeds: Vec::new(),
        first: None,
    }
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

#[test]
fn a_replica_that_serves_must_be_compared_at_a_slot_that_covers_what_was_applied() {
    let current: &[_] = &[(10, 1), (20, 2)];
    for odd in [&[][..], &[(10, 1)], &[(10, 1), (21, 2)]] {
        let verdict = verdict_if_serving([Some(current), Some(current), Some(odd)], true);
        assert!(!verdict.agrees() && !verdict.differs(), "{verdict:?}");
    }
    assert!(verdict_if_serving([Some(current), Some(current), None], true).agrees());
}

#[test]
fn a_replica_that_serves_the_batchers_is_not_taken_for_down_though_it_cannot_be_asked() {
    let current: &[_] = &[(20, 2)];
    let mut survey = survey([Some(current), Some(current), None], true);
    let hidden = *survey.nodes.keys().last().unwrap();
    let batcher = survey.membership.with_role(Role::Batcher).next().unwrap();
    let status = Ok(Status { lateness: vec![(hidden, Duration::ZERO)], ..Status::default() });
    let member = survey.membership.nodes[&batcher].clone();
    survey.nodes.insert(batcher, NodeReport { member, status });
    let verdict = Verdict::of(&survey, Slot(20));
    assert!(!verdict.agrees() && !verdict.is_current(), "{verdict:?}");
}

#[test]
fn digests_that_agree_count_only_if_every_replica_that_serves_has_passed_an_audit() {
    let survey = survey([Some(&[(20, 2)]); 3], true);
    let with_last = |last: Option<Audit>| {
        let audits = [Audit::Passed, Audit::Passed].into_iter().chain(last);
        let audits = survey.nodes.keys().copied().zip(audits).collect();
        let verdict = Verdict::of(&survey, Slot(20)).with_audits(&survey, &audits);
        (verdict.agrees(), verdict.differs())
    };
    assert_eq!(with_last(Some(Audit::Passed)), (true, false));
    assert_eq!(with_last(Some(Audit::Failed("a bad bit".into()))), (false, true));
    assert_eq!(with_last(Some(Audit::Unable)), (false, false));
    assert_eq!(with_last(None), (false, false));
}

#[test]
fn a_replica_that_lags_is_compared_with_what_its_peers_reported_earlier() {
    for (state, agrees) in [(2, true), (9, false)] {
        let mut comparison = Comparison::new(Slot(20));
        let mut first = survey([Some(&[(20, 2)]), Some(&[(10, 1)]), None], false);
        assert!(!comparison.judge(&mut first).is_final(&first));
        let mut later = survey([Some(&[(30, 3)]), Some(&[(20, state)]), None], false);
        let verdict = comparison.judge(&mut later);
        assert!(verdict.is_final(&later));
        assert_eq!((verdict.agrees(), verdict.differs()), (agrees, !agrees));
    }
}

#[test]
fn a_shard_stays_compared_unless_it_differs_or_another_replica_begins_to_serve() {
    let (mut comparison, same): (_, &[_]) = (Comparison::new(Slot(20)), &[(20, 2)]);
    let mut first = survey([Some(same), Some(same), None], true);
    first.up().for_each(|(id, ..)| comparison.on_audit(id, Audit::Passed));
    assert!(comparison.judge(&mut first).agrees());
    assert!(comparison.judge(&mut survey([Some(same), None, None], true)).agrees());
    assert!(!comparison.judge(&mut survey([Some(same); 3], true)).agrees());
    assert!(
        comparison.judge(&mut survey([Some(&[(30, 3)]), Some(&[(30, 4)]), None], true)).differs()
    );
}

#[test]
fn replicas_that_miss_one_survey_are_waited_for_if_their_shard_needs_them() {
    let same: &[_] = &[(20, 2)];
    for (second, is_final) in [(None, false), (Some(same), true)] {
        let survey = survey([Some(same), second, None], false);
        assert_eq!(Verdict::of(&survey, Slot(20)).is_final(&survey), is_final);
    }
}

#[test]
fn a_failed_audit_counts_although_the_replica_has_stopped_serving_to_load_its_disk() {
    let (mut comparison, mut survey) =
        (Comparison::new(Slot(20)), survey([Some(&[(20, 2)]); 3], false));
    comparison.on_audit(survey.up().next().unwrap().0, Audit::Failed("partition 1".into()));
    assert!(comparison.judge(&mut survey).differs());
}
