//! Votes, commit points and aborts.

use gridlog_execution::{Output, Snapshot, Submission};
use gridlog_machine::{MAX_LATER_VOTES, MAX_VOTE_BYTES};
use gridlog_protocol::log_format::TRANSACTION_TIMEOUT_MS;
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::{Body, Value};
use gridlog_protocol::{NodeId, ShardId, Slot};

use crate::harness::{Cluster, SESSION_TTL_MS, Write, lanes, one, stamp, two};
use crate::scripted::{Quirk, Script, Scripted, locked, many};

const AGAIN: Option<Refusal> = Some(Refusal::Again);

#[test]
fn every_participant_commits_at_the_last_vote_and_none_before() {
    let mut cluster = Cluster::<Scripted>::new(3, 2);
    let client = cluster.open();
    let tag = cluster.write(&Script::on(5).write(client, 1, many([4, 2, 3, 1, 5])));
    let (own, last) = (cluster.lanes[0].global().last_position(), cluster.votes.remove(2));
    cluster.trip(10);
    assert_eq!((cluster.runs_of([1, 2, 3, 4, 5]), cluster.replies.get(&tag)), ([0; 5], None));

    cluster.votes.push(last);
    cluster.trip(20);
    let (at, commit) = (cluster.moment(tag), cluster.lanes[0].global().last_position());
    assert_eq!((at.position, at.commit, at.log_ms), (own, commit, 30));
    for state in [1, 2, 3, 4, 5].map(|partition| cluster.state(partition)) {
        assert_eq!((state.runs, state.last_commit, state.voters), (1, commit, vec![4, 2, 3, 1, 5]));
    }
    assert!(cluster.holds_nothing(1..=5));
}

#[test]
fn later_votes_come_in_turns_and_repeats_of_any_turn_are_ignored() {
    let mut cluster = Cluster::<Scripted>::new(2, 2);
    let (client, script) =
        (cluster.open(), Script { later_voters: vec![2, 2, 1], ..Script::on(5) });
    let (tag, mut earlier) = (cluster.write(&script.write(client, 1, two(1, 2))), Vec::new());
    for expected in [2, 1, 1, 1] {
        let new = std::mem::replace(&mut cluster.votes, earlier.clone());
        cluster.trip(0);
        assert_eq!(
            (new.len(), cluster.votes.len(), cluster.replies.get(&tag)),
            (expected, 0, None)
        );
        earlier.extend(new.clone());
        cluster.votes = new;
        cluster.trip(0);
    }
    cluster.votes = earlier;
    cluster.settle();
    assert_eq!((cluster.seen(tag).runs, cluster.runs_of([1, 2])), (1, [1, 1]));
    assert_eq!(cluster.state(2).voters, [1, 2, 2, 2, 1]);
}

#[test]
fn an_aborted_transaction_changes_nothing_releases_everything_and_may_be_sent_again() {
    let asking = |later_voters| Script { later_voters, ..Script::on(5) };
    let large = |script: Script, id| script.with(id, Quirk::Casts(MAX_VOTE_BYTES));
    let scripts = [
        Script::on(5).with(1, Quirk::Aborts),
        Script::on(5).with(3, Quirk::Aborts),
        Script::on(5).with(1, Quirk::Answers),
        Script::on(5).with(2, Quirk::Casts(MAX_VOTE_BYTES + 1)),
        asking(vec![2]).with(2, Quirk::AbortsLater),
        asking(vec![9]),
        asking(vec![2; MAX_LATER_VOTES + 1]),
        [1, 2, 3].into_iter().fold(asking(vec![1, 2]), large),
    ];
    for script in scripts {
        let mut cluster = Cluster::<Scripted>::new(2, 2);
        let client = cluster.open();
        let tag = cluster.write(&script.write(client, 1, many([1, 2, 3])));
        cluster.settle();
        assert_eq!(
            (cluster.refusal(tag), cluster.runs_of([1, 2, 3])),
            (AGAIN, [0; 3]),
            "{script:?}"
        );
        assert!(cluster.holds_nothing(1..=3), "{script:?}");

        let most = asking(vec![2; MAX_LATER_VOTES]);
        let retry = cluster.write(&most.write(client, 1, many([1, 2, 3])));
        cluster.settle();
        assert_eq!((cluster.seen(retry).runs, cluster.runs_of([1, 2, 3])), (1, [1; 3]));
    }
}

#[test]
fn a_timeout_aborts_only_if_it_is_logged_before_the_last_vote() {
    for is_abort_first in [true, false] {
        let (mut cluster, _, tag) = locked();
        let last = cluster.votes.pop().unwrap();
        cluster.trip(TRANSACTION_TIMEOUT_MS - 1);
        assert_eq!(cluster.late(), std::slice::from_ref(&last));
        cluster.tick(1);
        cluster.votes = cluster.late();
        assert_eq!((cluster.votes.len(), cluster.replies.get(&tag)), (2, None));

        cluster.votes.insert(if is_abort_first { 1 } else { 0 }, last);
        cluster.settle();
        assert_eq!(cluster.runs_of([1, 2]), [u64::from(!is_abort_first); 2]);
        assert_eq!(cluster.refusal(tag), AGAIN.filter(|_| is_abort_first));
        assert!(cluster.holds_nothing([1, 2]));
    }
}

#[test]
fn a_vote_or_abort_is_remembered_until_it_is_logged() {
    for script in [Script::on(5), Script::on(5).with(2, Quirk::Aborts)] {
        let mut cluster = Cluster::<Scripted>::new(2, 2);
        let client = cluster.open();
        cluster.write(&script.write(client, 1, two(1, 2)));
        assert_eq!((cluster.late(), cluster.votes.len()), (cluster.votes.clone(), 2));

        let (mut out, before) = (Output::default(), cluster.slot().previous());
        cluster
            .lanes
            .iter()
            .for_each(|lane| lane.repeat_submissions(before, Default::default(), &mut out));
        assert!(
            out.take_submissions().is_empty() && out.take_has_unsettled(),
            "it is not late yet"
        );
        cluster.settle();
        assert!(cluster.holds_nothing([1, 2]));
    }
}

#[test]
fn a_vote_is_not_kept_once_another_participant_has_aborted() {
    let mut cluster = Cluster::<Scripted>::new(2, 2);
    let client = cluster.open();
    cluster.write(&Script::on(5).with(2, Quirk::Aborts).write(client, 1, two(1, 2)));
    cluster.votes.remove(0);
    cluster.settle();
    assert!(cluster.holds_nothing([1, 2]));
}

#[test]
fn only_the_replica_that_was_named_submits_a_vote_and_its_peer_can_repeat_it() {
    let mut cluster = Cluster::<Scripted>::new(1, 1);
    let mut two_replicas = cluster.membership.clone();
    two_replicas.nodes.insert(NodeId(1), two_replicas.nodes[&NodeId(0)].clone());
    let genesis = gridlog_execution::GlobalState::genesis(&two_replicas);
    cluster.lanes = lanes(ShardId(0), 1, &genesis);
    let client = cluster.open();
    for (seq, responder, submitted) in [(1, 1, 0), (2, 0, 2), (3, 1, 0)] {
        cluster.add(&Script::on(5).write(client, seq, two(1, 2)));
        let body = Body::Batches(vec![cluster.batch.seal(|_| NodeId(responder))]);
        cluster.apply(Value { stamp: stamp(1, None), body });
        assert_eq!((cluster.votes.len(), cluster.late().len()), (submitted, 2));
        cluster.votes = cluster.late();
        cluster.settle();
    }
}

#[test]
fn a_vote_that_was_addressed_under_an_old_epoch_counts_nowhere() {
    let (mut cluster, _, tag) = locked();
    std::mem::take(&mut cluster.votes).iter().for_each(|vote| cluster.add_vote(vote));
    // The batch is logged after the new membership.
    cluster.set_session_ttl(SESSION_TTL_MS);
    assert_eq!(cluster.runs_of([1, 2]), [0, 0]);
    cluster.votes = cluster.late();
    cluster.settle();
    assert_eq!((cluster.seen(tag).runs, cluster.runs_of([1, 2])), (1, [1, 1]));
}

#[test]
fn a_repeated_command_runs_once_on_each_participant() {
    let (mut cluster, client, first) = locked();
    let repeat = Script::on(5).write(client, 1, two(1, 2));
    let during = cluster.write(&repeat);
    cluster.settle();
    let after = cluster.write(&repeat);
    cluster.settle();
    assert_eq!((cluster.refusal(during), cluster.seen(after)), (AGAIN, cluster.seen(first)));
    assert_eq!(cluster.runs_of([1, 2]), [1, 1]);
    assert!(cluster.holds_nothing([1, 2]));
}

#[test]
fn the_number_of_an_undecided_command_cannot_be_used_for_other_keys() {
    let (mut cluster, client, first) = locked();
    let waiting = cluster.write(&Script::on(5).write(client, 2, one(1)));
    let reuses = [(1, one(1)), (1, two(1, 3)), (2, one(1)), (2, two(1, 3))]
        .map(|(seq, route)| Script::on(9).write(client, seq, route));
    let tags = reuses.each_ref().map(|reuse| cluster.write(reuse));
    cluster.settle();
    assert_eq!(
        (tags.map(|tag| cluster.refusal(tag)), cluster.runs_of([1, 3])),
        ([AGAIN; 4], [2, 0])
    );

    let tags = reuses.each_ref().map(|reuse| cluster.write(reuse));
    let stored = [first, first, waiting, waiting].map(|tag| cluster.seen(tag));
    assert_eq!(tags.map(|tag| cluster.seen(tag)), stored);
}

#[test]
fn a_result_that_is_not_stored_leaves_its_number_free() {
    for route in [one(1), many([1]), two(1, 2)] {
        let mut cluster = Cluster::<Scripted>::new(2, 1);
        let client = cluster.open();
        let runs = [true, true, false, false].map(|is_not_stored| {
            let script = Script { is_not_stored, ..Script::on(5) };
            let tag = cluster.write(&script.write(client, 1, route.clone()));
            cluster.settle();
            cluster.seen(tag).runs
        });
        assert_eq!(runs, [1, 2, 3, 3]);
    }
}

#[test]
fn a_sole_participant_may_answer_without_a_vote_once_it_has_its_locks() {
    let (mut cluster, client, _) = locked();
    let asking = Script::on(5).with(1, Quirk::Answers).write(client, 2, many([1]));
    let tag = cluster.write(&asking);
    assert_eq!(cluster.settle(), 1);
    cluster.write(&Script::on(5).write(client, 3, one(1)));
    let repeat = cluster.write(&asking);
    assert_eq!([tag, repeat].map(|tag| cluster.seen(tag).runs), [1, 1]);
    assert!(cluster.holds_nothing([1]));
}

#[test]
fn a_transaction_that_falls_below_the_floor_while_it_waits_never_runs() {
    let (mut cluster, client, _) = locked();
    let abandoned = cluster.write(&Write { floor: 1, ..Script::on(5).write(client, 2, two(1, 3)) });
    cluster.write(&Write { floor: 3, ..Script::on(9).write(client, 3, one(1)) });
    cluster.settle();
    assert_eq!(cluster.refusal(abandoned), Some(Refusal::SessionExpired));
    assert_eq!(cluster.runs_of([1, 3]), [2, 0]);
    assert!(cluster.holds_nothing([1, 3]));
}

#[test]
fn a_waiting_command_with_no_floor_runs_however_many_later_writes_overtake_it() {
    let (mut cluster, client, _) = locked();
    let waiting = [(2, one(1)), (3, two(1, 3))]
        .map(|(seq, route)| cluster.write(&Script::on(5).write(client, seq, route)));
    (4..3000).for_each(|seq| _ = cluster.add(&Script::on(9).write(client, seq, one(1))));
    cluster.tick(0);
    cluster.settle();
    assert_eq!(waiting.map(|tag| cluster.seen(tag).runs), [2998, 2999]);
}

#[test]
fn a_command_that_names_one_partition_twice_is_invalid() {
    let (mut cluster, client, _) = locked();
    let tag = cluster.write(&Script::on(5).write(client, 2, two(5, 5)));
    assert_eq!((cluster.refusal(tag), cluster.runs_of([5])), (Some(Refusal::Invalid), [0]));
}

#[test]
fn a_read_never_waits_and_sees_a_transaction_on_every_participant_or_on_none() {
    let (mut cluster, _, _) = locked();
    for runs in [0, 0, 1] {
        assert_eq!(cluster.runs_of([1, 2]), [runs; 2]);
        cluster.votes.pop().inspect(|vote| cluster.add_vote(vote));
        cluster.tick(0);
    }
}

#[test]
fn a_message_reaches_its_recipients_at_one_position_and_can_wake_a_transaction() {
    let mut cluster = Cluster::<Scripted>::new(2, 2);
    let client = cluster.open();
    let tag = cluster.write(&Script::on(5).with(1, Quirk::Asks(4)).write(client, 1, many([1])));
    for _ in 0..2 {
        assert_eq!((cluster.late(), cluster.votes.len()), (cluster.votes.clone(), 1));
        cluster.trip(0);
    }
    assert_eq!((cluster.settle(), cluster.seen(tag).runs), (1, 1));
    let messages = cluster.state(1).messages;
    assert_eq!(messages.iter().map(|&(_, from)| from).collect::<Vec<_>>(), [1, 4]);
    assert_eq!(cluster.state(4).messages, messages);
    assert!(cluster.holds_nothing([1]));
}

#[test]
fn a_restore_aborts_what_is_undecided_and_still_sends_messages() {
    let (mut cluster, client, _) = locked();
    cluster.votes.pop();
    cluster.add(&Script::on(5).write(client, 2, one(1)));
    cluster.add(&Script::on(5).write(client, 3, two(2, 1)));
    cluster.add(&Script::on(6).with(1, Quirk::Asks(4)).write(client, 4, two(1, 2)));
    cluster.trip(0);
    for lane in &mut cluster.lanes {
        for id in lane.changed_since(Slot(0)) {
            let mut snapshot = lane.snapshot(id).unwrap();
            snapshot.abort_undecided();
            lane.install(snapshot);
        }
    }
    cluster.votes = cluster.late();
    assert_eq!((cluster.votes.len(), cluster.settle()), (1, 2));
    assert_eq!((cluster.runs_of([1, 2]), cluster.state(1).messages.len()), ([0, 0], 2));
    assert!(cluster.holds_nothing([1, 2]));
}

#[test]
fn a_wide_transaction_takes_one_record_of_votes_or_one_abort() {
    let refusing = (1..=300).fold(Script::on(5), |script, id| script.with(id, Quirk::Aborts));
    for (script, runs) in [(Script::on(5), 1), (refusing, 0)] {
        let mut cluster = Cluster::<Scripted>::new(3, 2);
        let client = cluster.open();
        cluster.write(&script.write(client, 1, many(1..=400)));
        let (votes, aborts): (Vec<_>, Vec<_>) = Submission::combine(cluster.votes.drain(..))
            .into_iter()
            .partition(|it| matches!(it.record(), Addressed::FirstVotes { .. }));
        assert_eq!((votes.len(), aborts.len()), (1, 1 - runs as usize));
        cluster.votes = [votes, aborts].concat();
        cluster.trip(0);
        assert_eq!(cluster.runs_of([1, 200, 400]), [runs; 3]);
        assert!(cluster.holds_nothing(1..=400));
        // After a commit, one abort tells the shards that its memory is free.
        assert!(
            cluster.votes.len() == runs as usize && cluster.votes.iter().all(|it| it.is_abort())
        );
        assert_eq!(cluster.settle(), runs as u32);
        cluster.tick(TRANSACTION_TIMEOUT_MS);
        assert!(cluster.holds_nothing(1..=400));
    }
}

#[test]
fn combined_votes_may_overlap_and_reach_participants_that_no_longer_share_their_votes() {
    let mut cluster = Cluster::<Scripted>::new(1, 2);
    let (client, script) = (cluster.open(), Script { later_voters: vec![7], ..Script::on(5) });
    let tag = cluster.write(&script.write(client, 1, many(1..=20)));
    let first = std::mem::take(&mut cluster.votes);
    for (voters, missing) in [(0..8, 12), (2..6, 12), (5..19, 1)] {
        cluster.votes = Submission::combine(first[voters].iter().rev().cloned());
        cluster.trip(0);
        assert_eq!((cluster.late().len(), cluster.votes.len()), (missing, 0));
        let (lane, mut stream) = (&mut cluster.lanes[0], Vec::new());
        let id = lane.changed_since(Slot(0))[missing % 5];
        lane.snapshot(id).unwrap().write_to(&mut stream).unwrap();
        lane.install(Snapshot::read_from(&mut &stream[..]).unwrap());
    }
    cluster.votes = Submission::combine(first);
    (0..2).for_each(|_| cluster.trip(0));
    assert_eq!(cluster.seen(tag).runs, 1);
    let voters = Vec::from_iter((1..=20).chain([7]));
    assert!((1..=20).all(|id| cluster.state(id).voters == voters) && cluster.holds_nothing(1..=20));
    assert_eq!((cluster.settle(), cluster.seen(tag).runs), (1, 1));
    assert!((1..=20).all(|id| cluster.state(id).voters == voters) && cluster.holds_nothing(1..=20));
}
