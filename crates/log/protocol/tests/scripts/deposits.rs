//! Deposits: payloads that get their slots only once a write quorum has them.

use gridlog_protocol::wire::assignment::PayloadId;
use gridlog_protocol::wire::message::{Message, ToAcceptor, ToLeader};
use gridlog_protocol::{LogFormat, Note};

use crate::harness::{Cluster, GRID, MAJORITY, Shape};

const ONE_PROXY: Shape = Shape { short_path: true, proxies: 1, ..MAJORITY };

/// Makes the proxies see their acceptors stall, so that they deposit for the next second or so.
fn show_stalls(c: &mut Cluster) {
    for _ in 0..4 {
        c.commit("busy");
        c.run_ms(60);
        c.hold("a > p Pong");
        c.run_ms(55);
        c.heal();
        c.release("a > p Pong");
    }
    c.after_tick();
    c.forget_sent();
}

fn start(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    show_stalls(&mut c);
    c
}

/// Writes, and runs until a proxy has deposited the payload.
fn deposit(c: &mut Cluster, text: &str) -> PayloadId {
    c.write(text);
    let sent = c.next("p > a Deposit");
    let &Message::Acceptor(ToAcceptor::Deposit { ticket, .. }) = sent.message() else {
        unreachable!()
    };
    PayloadId { proxy: c.id(&sent.from), ticket }
}

fn times_logged(c: &Cluster, text: &str) -> usize {
    c.writes("r1").iter().filter(|it| *it == text).count()
}

#[test]
fn a_deposit_is_chosen_with_no_ask_and_no_relay() {
    let mut c = start(ONE_PROXY);
    deposit(&mut c, "x");
    assert_eq!(times_logged(&c, "x"), 1, "no time has passed");
    assert_eq!((c.sent("l1 > p1 Grant").len(), c.sent("p1 > b1 Logged").len()), (1, 1));
    assert!(c.sent("p > l Ask").is_empty() && c.sent("p > a,r Accept,Chosen").is_empty());
}

#[test]
fn a_payload_that_is_still_on_its_link_delays_no_read_and_no_later_write() {
    let mut c = start(ONE_PROXY);
    c.hold("p > a2,a3,r Deposit,Payload");
    deposit(&mut c, "slow");
    c.heal();
    let quick = c.write("quick");
    c.run_ms(10);
    let read = c.read();
    c.run_ms(5);
    assert!(c.reply(quick).is_some() && c.reply(read).is_some());
    assert_eq!(times_logged(&c, "slow"), 0);

    c.release("p > a2,a3,r Deposit,Payload");
    c.run_ms(500);
    assert_eq!([times_logged(&c, "slow"), times_logged(&c, "quick")], [1, 1]);
}

#[test]
fn a_proxy_that_dies_at_any_point_of_a_deposit_costs_no_ballot() {
    for reached in ["a1", "a1,a2", "a"] {
        let mut c = start(Shape { proxies: 2, ..ONE_PROXY });
        c.hold("p > a Deposit");
        let proxy = deposit(&mut c, "x").proxy;
        let name = c.host("l1").cx.membership.name_of(proxy).to_owned();
        c.crash(&name);
        c.host("l1").on_link_down(proxy);
        c.heal();
        c.release(&format!("p > {reached} Deposit"));
        c.run_ms(1000);
        assert!(times_logged(&c, "x") > 0, "with {reached}");
        assert_eq!(c.count("l1", Note::ElectionsWon), 1, "with {reached}");
    }
}

#[test]
fn the_leader_gives_one_slot_once_a_write_quorum_of_one_column_has_reported() {
    let mut c = start(Shape { short_path: true, proxies: 1, ..GRID });
    c.lose("a > l Deposited");
    let payload = deposit(&mut c, "x");
    c.lose("l > a Assign");
    let mut grants_after = |acceptors: &[&str]| {
        for acceptor in acceptors {
            c.inject(acceptor, "l1", Message::Leader(ToLeader::Deposited(payload)));
        }
        c.sent("l1 > p1 Grant").len()
    };
    assert_eq!(grants_after(&["a1", "a1", "a3", "p1"]), 0);
    assert_eq!(grants_after(&["a2"]), 1);
    assert_eq!(grants_after(&["a1", "a2", "a3", "a4"]), 1);
}

#[test]
fn the_loss_of_any_one_kind_of_message_costs_a_deposit_no_election() {
    let kinds = [
        "p > a Deposit",
        "p > r Payload",
        "a > l Deposited",
        "l > a Assign",
        "l > p Grant",
        "a > p Voted",
        "a > r Voted",
    ];
    for lost in kinds {
        let mut c = start(ONE_PROXY);
        c.lose(lost);
        deposit(&mut c, "x");
        c.run_ms(400);
        assert_eq!(times_logged(&c, "x"), 1, "{lost}");
        assert_eq!(c.count("l1", Note::ElectionsWon), 1, "{lost}");
    }
}

#[test]
fn a_proxy_whose_deposit_got_no_slot_asks_for_the_next_itself() {
    let mut c = start(ONE_PROXY);
    c.lose("a > l Deposited");
    c.commit("x");
    let next = c.write("y");
    c.run_ms(5);
    assert!(c.reply(next).is_some());
    assert_eq!(c.count("p1", Note::DepositsLapsed), 1);
}

#[test]
fn a_stalled_leader_is_sent_no_second_copy() {
    let mut c = start(ONE_PROXY);
    c.hold("a > l1 Deposited");
    c.lose("l1 > p LeaderPing");
    deposit(&mut c, "x");
    c.run_ms(200);
    c.heal();
    c.release("a > l1 Deposited");
    c.run_ms(500);
    assert_eq!((times_logged(&c, "x"), c.count("p1", Note::DepositsLapsed)), (1, 0));
}

#[test]
fn a_deposit_with_a_leader_that_dies_is_logged_by_the_next() {
    for held in ["a > l1 Deposited", "l1 > a2,a3 Assign"] {
        let mut c = start(ONE_PROXY);
        c.hold(held);
        deposit(&mut c, "x");
        c.crash("l1");
        c.run_until("l2 leads", |c| c.leads("l2"));
        c.heal();
        c.release(held);
        c.run_ms(50);
        assert!(times_logged(&c, "x") > 0, "{held}");
    }
}

#[test]
fn an_acceptor_that_could_not_vote_reports_no_deposit() {
    let mut c = start(ONE_PROXY);
    c.lose("a3 > l Rejoin");
    c.start("a3");
    c.run_ms(100);
    deposit(&mut c, "x");
    let reports = ["a1", "a3"].map(|it| c.sent(&format!("{it} > l Deposited")).len());
    assert_eq!(reports, [1, 0]);
}

#[test]
fn nothing_is_deposited_before_format_6() {
    for (format, deposits) in [(LogFormat::V5, 0), (LogFormat::V6, 1)] {
        let mut c = Cluster::formatted(ONE_PROXY);
        c.formats.oldest = format;
        c.restart_all_with(|first| first.format = format);
        c.run_ms(1500);
        show_stalls(&mut c);
        c.commit("x");
        assert_eq!(c.sent("p1 > a1 Deposit").len(), deposits, "in format {format}");
    }
}
