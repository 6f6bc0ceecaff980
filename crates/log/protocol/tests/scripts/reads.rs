//! A read reflects every write that was acknowledged before it began.

use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::wire::message::{Message, ToBatcher};
use gridlog_protocol::{Note, Position};

use crate::harness::{Cluster, GRID, MAJORITY, Reply, Shape};

/// Has `b2` read from `r2` and has `r1` answer the writes of `b1`.
fn keep_apart(c: &mut Cluster) {
    c.lose("r1 > b2");
    c.lose("r2 > b1");
    c.run_ms(1000);
    c.after_tick();
}

#[test]
fn a_read_waits_until_its_replica_has_applied_the_watermark() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    keep_apart(&mut c);
    c.lose("p,a > r2");
    c.commit("new");

    let read = c.read();
    c.run_ms(200);
    assert!(c.sent("b2 > r2 Read").len() == 1 && c.reply(read).is_none());
    c.heal();
    assert_eq!(c.result(read), "new");
}

#[test]
fn a_read_never_joins_a_round_that_is_under_way() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    keep_apart(&mut c);
    c.lose("p,a > r2");
    c.hold("a > b2 Watermark");
    let early = c.read();
    c.run_ms(1);
    let old_watermarks = c.sent("a > b2 Watermark");
    c.commit("new");

    let late = c.read();
    c.run_ms(1);
    old_watermarks.into_iter().for_each(|watermark| c.deliver(watermark));
    assert_eq!((c.reply(early), c.reply(late)), (Some(Reply::Result("old".into())), None));
    c.heal();
    assert_eq!(c.result(late), "new");
}

#[test]
fn a_watermark_needs_an_answer_from_every_column() {
    let mut c = Cluster::new(GRID);
    keep_apart(&mut c);
    c.lose("p,a > r2");
    c.lose("p > a1,a2 Accept");
    c.commit("x");

    c.lose("a3,a4 > b2");
    let read = c.read();
    c.run_ms(200);
    assert!(c.sent("b2 > r Read").is_empty());
    c.heal();
    assert_eq!(c.result(read), "x");
}

#[test]
fn a_read_among_the_followers_of_a_deposed_leader_waits_for_the_new_ones_write() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    let (stale, fresh) = ("l1,p1,a1,r2,b2", "l2,p2,a2,a3,r1,b1");
    let partition = |c: &mut Cluster, reachable_from_b2: &str| {
        c.heal();
        for node in fresh.split(',') {
            let cut = if reachable_from_b2.contains(node) { "l1,p1,a1,r2" } else { stale };
            c.lose(&format!("{cut} > {node}"));
            c.lose(&format!("{node} > {cut}"));
        }
    };
    partition(&mut c, "nobody");
    c.run_ms(1000);
    c.commit("new");

    let read = c.read();
    c.run_ms(100);
    assert!(c.sent("b2 > r Read").is_empty(), "one acceptor is no read quorum");
    partition(&mut c, "a2");
    c.run_ms(100);
    assert!(c.sent("b2 > r Read").is_empty(), "nor are two that are in different ballots");
    partition(&mut c, "a2,a3");
    c.next("b2 > r2 Read");
    c.run_ms(100);
    assert_eq!(c.reply(read), None);
    c.heal();
    assert_eq!(c.result(read), "new");
}

#[test]
fn reads_need_no_leader_while_every_vote_has_been_applied() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.crash("l1");
    c.crash("l2");
    c.run_ms(1000);
    assert_eq!(c.contents(), "x");
}

#[test]
fn the_leader_fills_up_to_a_watermark_that_only_a_dead_leaders_vote_explains() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a2,a3 Accept");
    for _ in 0..30 {
        c.write("never chosen");
        c.run_ms(1);
    }
    ["l1", "b1", "p1", "p2"].into_iter().for_each(|node| c.crash(node));
    let stray = c.acceptor("a1").watermark;
    c.heal();
    c.isolate("a1");
    c.start("p1");
    assert_eq!(c.leader(), "l2");
    assert!(stray.since(c.applied("r1")) > 25, "idle ticks would get there in time");

    c.heal();
    c.crash("a3");
    let read = c.read();
    assert_eq!(c.result(read), "");
    assert!(c.count("l2", Note::WatermarksFilled) > 0);
}

#[test]
fn a_watermark_covers_votes_from_before_a_restart_and_votes_that_were_trimmed() {
    let mut c = Cluster::new(MAJORITY);
    // a1 sees none of the votes that follow, so nothing but its own past can raise its watermark.
    let (_, vote) = c.propose("x");
    c.lose("p > a1 Accept");
    c.start("a1");
    assert_eq!(c.acceptor("a1").watermark, vote.slot);

    c.isolate("a1");
    c.run_ms(200);
    let trimmed = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.heal();
    c.isolate("l2");
    c.lose("* > a1 Accept,Probe");
    c.run_until("a1 has trimmed", |c| c.acceptor("a1").trimmed == trimmed);
    c.start("a1");
    assert_eq!((c.acceptor("a1").votes, c.acceptor("a1").watermark), (0, trimmed));
}

#[test]
fn an_acceptor_gives_no_watermark_until_it_has_caught_up() {
    let mut c = Cluster::new(MAJORITY);
    let image = c.node("a1").disk.clone();
    c.lose("p > a2 Accept");
    let (_, vote) = c.propose("x");
    c.lose("l > a1");
    c.start_on("a1", image);
    c.lose("a3 > b2");
    c.read();
    c.run_ms(200);
    assert!(c.sent("a1 > b2 Watermark").is_empty() && c.sent("b2 > r Read").is_empty());

    c.heal();
    c.lose("a3 > b2");
    let answer = c.next("a1 > b2 Watermark");
    let Message::Batcher(ToBatcher::Watermark { slot, .. }) = *answer.message() else { panic!() };
    assert!(slot >= vote.slot);
}

#[test]
fn a_read_with_a_watermark_from_a_retired_grid_is_sent_back() {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    c.commit("old");
    keep_apart(&mut c);
    c.lose("* > a1,a2,a3,b2 Membership");
    let heirs = vec![c.id("a4"), c.id("a5"), c.id("a6")];
    c.reconfigure(|next| next.grid.columns = vec![heirs]).unwrap();
    c.lose("p,a > r2");
    c.commit("new");

    let read = c.read();
    c.next("r2 > b2 Returned");
    assert_eq!(c.reply(read), None);
    c.heal();
    assert_eq!(c.result(read), "new");
}

#[test]
fn a_read_that_was_sent_back_waits_for_the_membership_and_does_not_bounce() {
    let mut c = Cluster::new(Shape { spares: 3, ..MAJORITY });
    c.lose("* > a1,a2,a3,b2 Membership");
    let heirs = vec![c.id("a4"), c.id("a5"), c.id("a6")];
    c.reconfigure(|next| next.grid.columns = vec![heirs]).unwrap();
    let read = c.read();
    c.run_ms(200);
    assert!(c.sent("r > b2 Returned").len() <= 1);
    c.heal();
    assert_eq!(c.result(read), "");
}

#[test]
fn a_watchers_question_goes_to_a_replica_that_lacks_its_changes_only_if_no_other_is_up() {
    let mut c = Cluster::new(MAJORITY);
    let (client, lacking) = (c.connect("b1", 0), vec![c.id("r1")]);
    let (scope, after, until) = (Scope::All, Some(Position(1)), Position(9));
    let query = &Question::Changes { scope, filter: &[], after, until, lacking }.encode();
    let ask = |c: &mut Cluster| {
        c.request(client, |tag| Request::Read { tag, partition: client.partition, query });
        c.next("b1 > r Read").to
    };
    (0..4).for_each(|_| assert_eq!(ask(&mut c), "r2"));
    c.crash("r2");
    c.run_ms(1000);
    assert_eq!(ask(&mut c), "r1");
}

#[test]
fn reads_stay_in_the_batchers_zone_while_its_replica_keeps_up() {
    let mut c = Cluster::new(MAJORITY);
    let local = ["b1", "b2", "r2"].map(|name| c.id(name));
    c.reconfigure(|next| {
        local.iter().for_each(|id| next.nodes.get_mut(id).unwrap().zone = "x".into())
    })
    .unwrap();
    c.commit("x");
    c.run_ms(1000);
    c.forget_sent();
    (0..10).for_each(|_| assert_eq!(c.contents(), "x"));
    assert_eq!((c.sent("b > r1 Read").len(), c.sent("b > r2 Read").len()), (0, 10));
    c.isolate("r2");
    assert_eq!(c.contents(), "x");
}
