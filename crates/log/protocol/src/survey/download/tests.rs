use std::sync::Arc;

use super::*;
use crate::testing::two_proxies;
use crate::wire::value::{Stamp, Value};
use crate::{Ballot, Effect, Grid};

const HOLDER: NodeId = NodeId(11);
const OTHER: NodeId = NodeId(12);

fn vote(slot: u64, round: u64) -> Vote {
    let ballot = Ballot { round, ..Ballot::default() };
    Vote { slot: Slot(slot), ballot, value: Value::no_op(Stamp { ballot, ..Stamp::default() }) }
}

/// Wants slots 1 and 2, which [`HOLDER`] has listed in round 5.
fn want(download: &mut Download) {
    download.extend([1, 2].map(|slot| Sighting {
        vote: vote(slot, 5).header(),
        holder: HOLDER,
        others: Default::default(),
        is_doubted: false,
    }));
}

fn begin() -> (Download, Context) {
    let (mut download, mut cx) = (Download::new(Role::Replica, Some(ShardId(0))), two_proxies());
    let columns = vec![vec![HOLDER, OTHER], vec![NodeId(13), NodeId(14)]];
    Arc::make_mut(&mut cx.membership).grid = Grid::new(columns, 2);
    want(&mut download);
    (download, cx)
}

/// Polls for this long, and returns the fetches that were sent. No mark gets a receipt.
fn run(download: &mut Download, ms: u64, cx: &mut Context) -> Vec<(NodeId, Ticket)> {
    for _ in 0..ms {
        cx.now = cx.now + Duration::from_millis(1);
        download.poll(ReadAhead::ONE_FETCH, cx);
    }
    let fetches = cx.effects.drain(..).filter_map(|effect| match effect {
        Effect::Send(to, sent) => match sent.message {
            Message::Acceptor(ToAcceptor::Fetch { ticket, .. }) => Some((to, ticket)),
            _ => None,
        },
        _ => None,
    });
    fetches.collect()
}

#[test]
fn a_late_fetch_goes_once_to_each_of_the_column_while_their_answers_may_be_on_the_link() {
    let (mut download, mut cx) = begin();
    let sent = run(&mut download, 9000, &mut cx);
    let ticket = sent[0].1;
    assert_eq!(sent, [(HOLDER, ticket), (OTHER, ticket)]);
    assert_eq!(download.on_votes(OTHER, ticket, vec![vote(1, 5)], |_| true, &cx), [vote(1, 5)]);
    assert!(matches!(run(&mut download, 1, &mut cx)[..], [(OTHER, _)]));
    assert!(!download.has_failed());
}

#[test]
fn only_the_holder_may_answer_with_another_ballot_and_only_with_a_higher_one() {
    let (mut download, mut cx) = begin();
    let ticket = run(&mut download, 100, &mut cx)[0].1;
    let votes = vec![vote(1, 4), vote(2, 6)];
    assert_eq!(download.on_votes(OTHER, ticket, votes.clone(), |_| true, &cx), []);
    assert_eq!(download.on_votes(HOLDER, ticket, votes, |_| true, &cx), [vote(2, 6)]);
    assert!(download.wants(Slot(1)));
}

#[test]
fn a_holder_that_now_has_a_lower_vote_than_it_listed_fails_a_download_at_once() {
    let (mut download, mut cx) = begin();
    let ticket = run(&mut download, 100, &mut cx)[0].1;
    let votes = vec![vote(1, 4), vote(2, 5)];
    assert_eq!(download.on_votes(OTHER, ticket, votes[..1].to_vec(), |_| true, &cx), []);
    assert!(!download.has_failed());
    assert_eq!(download.on_votes(HOLDER, ticket, votes, |_| true, &cx), [vote(2, 5)]);
    assert!(download.has_failed() && !download.is_complete());
}

#[test]
fn only_the_holders_empty_answer_fails_a_download() {
    let (mut download, mut cx) = begin();
    let ticket = run(&mut download, 100, &mut cx)[0].1;
    download.on_votes(OTHER, ticket, Vec::new(), |_| true, &cx);
    assert!(!download.has_failed());
    download.on_votes(HOLDER, ticket, Vec::new(), |_| true, &cx);
    assert!(download.has_failed());
}

#[test]
fn a_second_answer_takes_none_of_the_room_for_copies() {
    let (mut download, mut cx) = begin();
    let ticket = run(&mut download, 100, &mut cx)[0].1;
    assert_eq!(download.on_votes(HOLDER, ticket, vec![vote(1, 5)], |_| false, &cx), []);
    assert_eq!(download.on_votes(HOLDER, ticket, vec![vote(1, 5)], |_| true, &cx), [vote(1, 5)]);
    download.on_votes(OTHER, ticket, vec![vote(1, 5)], |_| panic!("it was charged"), &cx);
}

#[test]
fn each_download_that_nobody_answers_doubles_the_wait_of_the_next() {
    let (mut download, mut cx) = begin();
    for limit_ms in [10_000, 20_000] {
        run(&mut download, limit_ms - 1, &mut cx);
        assert!(!download.has_failed());
        run(&mut download, 300, &mut cx);
        assert!(download.has_failed());
        download.clear();
        want(&mut download);
    }
}
