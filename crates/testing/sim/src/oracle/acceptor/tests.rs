//! When a copy of a peer's vote counts towards choosing a value.

use gridlog_protocol::wire::value::{Stamp, Value};
use gridlog_protocol::{Grid, Membership, testing};

use super::*;

const VOTER: NodeId = NodeId(1);
const COPIER: NodeId = NodeId(2);
const SLOT: Slot = Slot(1);

/// How the oracle learns that a copy has reached the disk.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Saving {
    Sync,
    Restart,
    Both,
}

const SAVINGS: [Saving; 3] = [Saving::Sync, Saving::Restart, Saving::Both];

/// One of two acceptors has voted in the first epoch. The other has the same vote on its disk, and
/// was sent it as a copy if `copied_in` gives an epoch.
fn after_second_vote(copied_in: Option<Epoch>, saving: Saving) -> (AcceptorAudit, Log) {
    let grid = Grid::new(vec![vec![VOTER, COPIER]], 2);
    let first = Membership { grid, ..Membership::clone(&testing::two_proxies().membership) };
    let (mut log, mut audit) = (Log::new(first.into(), Slot(0)), AcceptorAudit::new(COPIER));
    let (ticket, value) = (Ticket::default(), Value::no_op(Stamp::default()));
    let vote = Vote { slot: SLOT, ballot: Ballot::default(), value };
    log.on_proposed(&vote).unwrap();
    log.on_voted(VOTER, SLOT, vote.ballot).unwrap();

    if let Some(epoch) = copied_in {
        let copy = Found::Votes { ticket, votes: vec![vote.clone()] };
        audit.on_received(&Message::Found(Role::Acceptor, copy), epoch);
    }
    audit.on_write(ticket, &[Record::Whole, Record::Vote(vote.clone())], &mut log).unwrap();
    if saving != Saving::Restart {
        audit.on_synced(ticket, &mut log).unwrap();
    }
    if saving != Saving::Sync {
        let found = Recovered { whole: true, votes: vec![vote.header()], ..Recovered::default() };
        audit.on_start(&found, false, false, &mut log).unwrap();
    }
    (audit, log)
}

#[test]
fn only_a_copy_from_an_epoch_that_the_acceptor_has_left_chooses_nothing() {
    for saving in SAVINGS {
        let end = |copied_in| after_second_vote(copied_in, saving).1.end();
        let ends = [None, Some(Epoch(0)), Some(Epoch(1))].map(end);
        assert_eq!(ends, [SLOT, SLOT, Slot(0)], "{saving:?}");
    }
}

#[test]
fn such_a_copy_counts_once_it_is_acknowledged() {
    for saving in SAVINGS {
        let (mut audit, mut log) = after_second_vote(Some(Epoch(1)), saving);
        let message = Message::Proxy(ToProxy::Accepted { ballot: Ballot::default(), slot: SLOT });
        audit.on_send(&Envelope { log: None, epoch: Epoch(1), message }, &mut log).unwrap();
        assert_eq!(log.end(), SLOT, "{saving:?}");
    }
}

#[test]
fn such_a_copy_counts_once_the_acceptor_is_a_voter_in_its_ballot() {
    for saving in SAVINGS {
        let (mut audit, mut log) = after_second_vote(Some(Epoch(1)), saving);
        audit.on_voter_in(Some(Ballot::default()), &mut log).unwrap();
        assert_eq!(log.end(), SLOT, "{saving:?}");
    }
}

#[test]
fn a_run_may_take_back_its_own_vote_only_while_it_has_lost_its_seat() {
    let seat = Some(Ballot::default());
    for (seats, may) in [
        (&[None][..], false),
        (&[seat], false),
        (&[seat, None], true),
        (&[seat, None, seat], false),
    ] {
        let (mut audit, mut log) = after_second_vote(None, Saving::Sync);
        seats.iter().for_each(|&it| audit.on_voter_in(it, &mut log).unwrap());
        let verdict = audit.on_write(Ticket::default(), &[Record::Retract(SLOT)], &mut log);
        assert_eq!(verdict.is_ok(), may, "{seats:?}");
    }
}
