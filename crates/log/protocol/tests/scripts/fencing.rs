//! Old ballots, and those who do not know that theirs is over.

use gridlog_protocol::wire::message::{Message, ToAcceptor, ToLeader, ToProxy};
use gridlog_protocol::{Ballot, Note};

use crate::harness::{Cluster, GRID, MAJORITY, Shape};

#[test]
fn a_restarted_leader_never_takes_the_same_ballot_twice() {
    let mut c = Cluster::new(Shape { leaders: 1, ..MAJORITY });
    c.lose("l1 > a Prepare");
    let ballots = [(); 2].map(|()| {
        c.start("l1");
        c.next("l1 > a Prepare");
        c.ballot("l1")
    });
    assert_eq!(ballots[0].round, ballots[1].round);
    assert_ne!(ballots[0], ballots[1]);
}

#[test]
fn an_old_leaders_proposal_that_arrives_after_the_takeover_is_refused() {
    let mut c = Cluster::new(MAJORITY);
    c.hold("p > a Accept");
    let (proxy, late) = c.propose("x");
    c.heal();
    c.isolate(&format!("l1,b1,{proxy},r2"));
    assert!(c.value_at("r1", late.slot).batches().is_empty());

    c.heal();
    c.forget_sent();
    c.release("p > a Accept");
    assert!(c.sent("a > p Accepted").is_empty());
    assert!(!c.leads("l1"));
    assert!(c.value_at("r2", late.slot).batches().is_empty());
}

#[test]
fn a_promise_outlives_a_restart() {
    let mut c = Cluster::new(MAJORITY);
    c.hold("p > a1 Accept");
    c.propose("x");
    c.heal();
    // From here on a1 casts no vote, so only the promise itself can tell it of the new ballot.
    c.lose("p > a1");
    c.crash("l1");
    assert_eq!(c.leader(), "l2");
    let promised = c.ballot("l2");
    c.isolate("a1");
    c.start("a1");

    c.forget_sent();
    c.release("p > a1 Accept");
    assert_eq!(c.sent("a1 > p")[0].message(), &Message::Proxy(ToProxy::Ballot(promised)));
}

#[test]
fn acceptors_that_missed_phase_one_take_old_votes_in_two_columns_and_nothing_comes_of_it() {
    let mut c = Cluster::new(Shape { rows: 3, ..GRID });
    c.hold("p > a Accept");
    let (proxy, late) = c.propose("x");
    c.run_ms(40);
    c.heal();
    c.isolate(&format!("l1,b1,{proxy},a3,a6"));
    assert!(c.value_at("r1", late.slot).batches().is_empty());

    // Two votes are as many as a quorum needs, but they are not of one column.
    c.heal();
    c.lose("a > p Ballot");
    c.forget_sent();
    c.release(&format!("{proxy} > a3,a6 Accept"));
    assert_eq!(c.node("a3").disk.votes[&late.slot], late);
    assert_eq!(c.node("a6").disk.votes[&late.slot], late);
    assert!(c.sent(&format!("{proxy} > * Chosen,Logged")).is_empty());
}

#[test]
fn a_proxy_counts_each_acceptor_once_and_only_in_the_ballot_at_hand() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a2,a3 Accept");
    let (proxy, vote) = c.propose("x");
    let accepted = |ballot| Message::Proxy(ToProxy::Accepted { ballot, slot: vote.slot });
    c.inject("a1", &proxy, accepted(vote.ballot));
    c.inject("a2", &proxy, accepted(Ballot { round: vote.ballot.round - 1, ..vote.ballot }));
    assert!(c.sent("p > r Chosen").is_empty());
    c.inject("a2", &proxy, accepted(vote.ballot));
    assert!(!c.sent("p > r Chosen").is_empty());
}

#[test]
fn an_acceptor_that_has_changed_since_the_probe_makes_no_promise() {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("a1");
    let reported = c.acceptor("a1").promised;
    let run = c.host("a1").cx.incarnation;
    let promises = |c: &mut Cluster, rounds_on| {
        let ballot = Ballot { round: reported.round + rounds_on, ..reported };
        let (history, roster) = Default::default();
        let prepare =
            ToAcceptor::Prepare { ballot, incarnation: run, promised: reported, history, roster };
        c.inject("l2", "a1", Message::Acceptor(prepare));
        c.acceptor("a1").promised == ballot
    };
    let image = c.node("a1").disk.clone();
    assert!(promises(&mut c, 1));
    assert!(!promises(&mut c, 2), "it has made another promise since");
    c.start_on("a1", image);
    assert!(!promises(&mut c, 3), "it is another run");
}

#[test]
fn a_standby_that_cannot_reach_a_quorum_does_not_depose_the_leader() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    c.lose("l2 > l1,a2,a3");
    c.run_ms(3000);
    assert!(!c.sent("a1 > l2 Report").is_empty());
    c.heal();
    c.commit("x");
    assert_eq!((c.ballot("l1"), c.acceptor("a1").promised), (ballot, ballot));
}

#[test]
fn a_standby_that_is_alone_in_missing_the_leader_does_not_depose_it() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("l > l");
    c.run_ms(3000);
    assert!(!c.sent("a > l2 Report").is_empty());
    assert_eq!(c.count("l2", Note::ElectionsWon), 0);
}

#[test]
fn heartbeats_and_elections_do_not_travel_with_the_data() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.inject("l1", "l2", Message::Leader(ToLeader::TakeOver));
    c.run_ms(1000);
    let is_bulky = |pattern| c.sent(pattern).iter().map(|s| s.message().is_bulky()).max();
    for urgent in ["l > l,p,a", "p,a > l", "p > a Ping", "a > p Pong,Accepted"] {
        assert_eq!(is_bulky(urgent), Some(false), "{urgent}");
    }
    assert!(c.sent("* > * Submit,Accept").iter().all(|sent| sent.message().is_bulky()));
}
