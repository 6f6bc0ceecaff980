//! Going round machines that stall: hedged reads, spare proxies, and the choice of leader.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::wire::message::{Message, ToLeader, ToProxy, ToReplica};
use gridlog_protocol::wire::value::Batch;
use gridlog_protocol::{Membership, Note, Ticket};

use crate::harness::{Cluster, GRID, MAJORITY, Sent, Shape};

const WITH_SPARES: Shape = Shape { proxies: 5, proxies_share_a_host: false, ..MAJORITY };

/// Runs for `ms` under a light load, while all that `node` sends is 2 to 3 ms late. That is too
/// little for it to count as having fallen behind. Returns what was sent in the last second.
fn run_with_late(c: &mut Cluster, node: &str, ms: u64) -> Vec<Sent> {
    let pattern = format!("{node} > *");
    let (mut on_the_way, mut last_second) = (VecDeque::from(vec![Vec::new(); 3]), Vec::new());
    let (writer, reader) = (c.connect("b1", 0), c.connect("b2", 0));
    c.lose(&pattern);
    for left in (0..ms).rev() {
        c.forget_sent();
        on_the_way.pop_front().into_iter().flatten().for_each(|sent| c.deliver(sent));
        if left % 10 == 0 {
            c.write_as(writer, "");
            c.read_as(reader);
        }
        c.run_ms(1);
        on_the_way.push_back(c.sent(&pattern));
        last_second.extend(c.sent("* > *").into_iter().filter(|_| left < 1000));
    }
    c.heal();
    on_the_way.into_iter().flatten().for_each(|sent| c.deliver(sent));
    last_second
}

fn count(sent: &[Sent], pattern: &str) -> usize {
    sent.iter().filter(|it| it.matches(pattern)).count()
}

#[test]
fn a_read_that_one_replica_is_slow_to_answer_goes_to_another_with_the_same_watermark() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.hold("b2 > r Read");
    let read = c.read();
    let original = c.next("b2 > r Read");
    c.heal();
    c.commit("y");
    c.forget_sent();
    c.run_ms(10);

    let [copy] = &c.sent("b2 > r Read")[..] else { panic!("there should be one copy") };
    let watermark = |sent: &Sent| match sent.message() {
        Message::Replica(ToReplica::Read { watermark, .. }) => *watermark,
        _ => unreachable!(),
    };
    assert_ne!(copy.to, original.to);
    assert_eq!(watermark(copy), watermark(&original));
    assert!(c.sent("b2 > a Watermark").is_empty());
    assert!(c.reply(read).is_some());

    let dropped = c.count("u1", Note::DuplicateResultsDropped);
    c.release("b2 > r Read");
    assert_eq!(c.count("u1", Note::DuplicateResultsDropped), dropped + 1);
}

#[test]
fn reads_that_are_answered_promptly_are_not_hedged() {
    let mut c = Cluster::new(MAJORITY);
    for _ in 0..50 {
        c.contents();
    }
    c.run_ms(100);
    assert_eq!(c.count("b2", Note::ReadsHedged), 0);
}

#[test]
fn hedges_stay_within_their_budget_when_every_read_is_late() {
    const READS: u64 = 400;
    let mut c = Cluster::new(MAJORITY);
    c.lose("b2 > r Read");
    for _ in 0..READS {
        c.read();
        c.run_ms(2);
    }
    c.run_ms(200);
    // A tenth of the reads, what was saved up, and what a second earns.
    assert!((READS / 10..=READS / 10 + 32 + 8).contains(&c.count("b2", Note::ReadsHedged)));
}

#[test]
fn a_read_is_not_hedged_into_a_later_epoch() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("b2 > r Read");
    c.read();
    c.next("b2 > r Read");
    let mut next = Membership::clone(&c.host("b2").cx.membership);
    (next.log, next.epoch.0) = (c.log_id("b2"), 1);
    c.inject("l1", "b2", Message::Membership(next.into()));
    c.run_ms(100);
    assert_eq!(c.count("b2", Note::MembershipsLearned), 1);
    assert_eq!(c.count("b2", Note::ReadsHedged), 0);
}

#[test]
fn a_replica_that_is_usually_late_gets_few_reads_and_is_named_in_the_status() {
    let mut c = Cluster::new(MAJORITY);
    let sent = run_with_late(&mut c, "r1", 4000);
    assert!(count(&sent, "b2 > r1 Read") * 5 < count(&sent, "b2 > r2 Read"));

    let (late, lateness) = (c.id("r1"), c.host("b2").status().lateness);
    let notable = lateness.iter().filter(|(_, by)| *by > Duration::from_millis(1));
    assert_eq!(notable.map(|&(node, _)| node).collect::<Vec<_>>(), [late]);
}

#[test]
fn a_light_load_goes_through_one_proxy_and_moves_when_that_is_usually_late() {
    let mut c = Cluster::new(WITH_SPARES);
    let sent = run_with_late(&mut c, "p5", 2000);
    assert_eq!(count(&sent, "b > p1 Submit"), count(&sent, "b > p Submit"));

    let changes = c.count("l1", Note::ActiveProxiesChanged);
    let sent = run_with_late(&mut c, "p1", 4000);
    assert_eq!(count(&sent, "b > p2 Submit"), count(&sent, "b > p Submit"));
    assert!(count(&sent, "b > p2 Submit") > 0);
    assert_eq!(c.count("l1", Note::ActiveProxiesChanged), changes + 1);
}

#[test]
fn a_spare_proxy_logs_a_replicas_batch_and_tells_it_where_to_send_the_next() {
    let mut c = Cluster::new(WITH_SPARES);
    let submit = ToProxy::Submit { ticket: Ticket(1), batch: Batch::default() };
    c.inject("r1", "p4", Message::Proxy(submit));
    assert_eq!(c.count("p4", Note::SlotsChosen), 1);
    let pong = c.next("p4 > r1 Pong");
    let Message::Replica(ToReplica::Pong { active, .. }) = pong.message() else { unreachable!() };
    assert_eq!(*active, Some(vec![c.id("p1")]));
}

#[test]
fn batchers_turn_to_a_spare_proxy_without_being_told() {
    let mut c = Cluster::new(WITH_SPARES);
    run_with_late(&mut c, "p5", 2000);
    c.lose("l > p ActiveProxies");
    c.isolate("p1");
    let write = c.write("x");
    c.run_ms(150);
    assert!(c.reply(write).is_some());
}

#[test]
fn a_slot_is_given_up_soon_if_the_only_active_proxy_cannot_get_it_voted() {
    for (lost, limit_ms) in [("p1 > *", 110), ("p1 > a", 410), ("p1 > a Accept", 410)] {
        let mut c = Cluster::new(WITH_SPARES);
        let ballot = c.ballot("l1");
        c.hold("a > p1 Accepted");
        c.write("x");
        c.next("a > p1 Accepted");
        c.lose(lost);
        c.run_ms(limit_ms);
        assert!(c.ballot("l1") > ballot, "with {lost} lost");
    }
}

#[test]
fn proxies_that_disagree_on_who_is_active_cause_no_more_pings() {
    let mut c = Cluster::new(WITH_SPARES);
    for (proxy, other) in [("p1", "p2"), ("p2", "p1")] {
        let choice = ToProxy::ActiveProxies(vec![c.id(proxy), c.id(other)]);
        c.inject("l1", proxy, Message::Proxy(choice));
    }
    c.lose("l > p ActiveProxies");
    c.commit("x");
    c.run_ms(250);
    assert!(c.sent("b1 > p1 Ping").len() <= 11);
}

#[test]
fn a_frozen_leader_is_replaced_in_little_more_than_the_patience() {
    for phase_ms in (0..35).step_by(5) {
        let mut c = Cluster::new(MAJORITY);
        c.run_ms(phase_ms);
        c.commit("x");
        c.isolate("l1");
        c.run_ms(120);
        assert!(c.leads("l2"), "{phase_ms} ms into the period of pings");
    }
}

/// The longest that a write waits for a standby, if the leader freezes while it gives out a slot and
/// its messages of that moment reach all but the `unreached`. It tries each millisecond between two
/// of the standby's pings, and both leader nodes, since a standby's wait depends on its rank.
fn longest_failover_ms(unreached: Option<&str>) -> u64 {
    let failover_ms = |leader: &str, standby: &str, phase_ms| {
        let mut c = Cluster::new(Shape { short_path: true, ..WITH_SPARES });
        if !c.leads(leader) {
            c.inject(standby, leader, Message::Leader(ToLeader::TakeOver));
            c.run_ms(500);
        }
        let client = c.connect("b1", 0);
        for _ in 0..20 {
            c.write_as(client, "load");
            c.run_ms(5);
        }
        c.next(&format!("{leader} > {standby} Pong"));
        c.run_ms(phase_ms);
        unreached.inspect(|nodes| c.lose(&format!("{leader} > {nodes} Assign,Grant")));
        c.write_as(client, "x");
        c.next(&format!("{leader} > a1 Assign"));
        c.isolate(leader);

        let (write, froze_at) = (c.write_as(client, "y"), c.host(standby).cx.now);
        assert_eq!(c.result(write), "y");
        assert!(c.leads(standby));
        c.host(standby).cx.now.since(froze_at).as_millis() as u64
    };
    let both = |phase_ms| failover_ms("l1", "l2", phase_ms).max(failover_ms("l2", "l1", phase_ms));
    (0..13).map(both).max().expect("there are phases")
}

#[test]
fn a_write_waits_at_most_120_ms_for_a_leader_that_froze_between_two_slots() {
    let longest_ms = longest_failover_ms(None);
    assert!(longest_ms <= 120, "it waited for {longest_ms} ms");
}

/// The proxy leader relays the slot 50 ms later, which is no sign that the leader still lives.
#[test]
fn a_write_waits_at_most_120_ms_for_a_leader_that_froze_in_the_middle_of_a_slot() {
    let longest_ms = longest_failover_ms(Some("a2,a3,p"));
    assert!(longest_ms <= 120, "it waited for {longest_ms} ms");
}

#[test]
fn a_leader_whose_links_have_all_broken_is_replaced_at_once() {
    let mut c = Cluster::new(Shape { leaders: 3, ..WITH_SPARES });
    let leader = c.id("l1");
    c.commit("x");
    c.run_ms(100);
    c.crash("l1");
    c.delay("l > a", 1);
    ["a1", "a2", "a3", "l2", "l3"].into_iter().for_each(|it| c.host(it).on_link_down(leader));
    c.run_ms(10);
    assert!(c.leads("l2"));
    c.run_ms(500);
    assert!(c.sent("l3 > a Prepare").is_empty());
}

#[test]
fn acceptors_stand_by_a_leader_again_once_it_has_called_back() {
    let mut c = Cluster::new(WITH_SPARES);
    let (leader, ballot) = (c.id("l1"), c.ballot("l1"));
    ["a1", "a2", "a3"].into_iter().for_each(|it| c.host(it).on_link_down(leader));
    c.run_ms(1000);
    c.lose("l1 > l2");
    c.run_ms(2000);
    assert!(c.leads("l1") && c.ballot("l1") == ballot);
}

#[test]
fn a_leader_that_is_usually_late_gives_way_and_does_not_soon_take_over_again() {
    let mut c = Cluster::new(MAJORITY);
    run_with_late(&mut c, "l1", 2000);
    assert!(c.leads("l1"), "a short spell is not worth an election");
    run_with_late(&mut c, "l1", 4000);
    assert!(c.leads("l2"));
    run_with_late(&mut c, "l2", 8000);
    assert!(c.leads("l2"));
}

#[test]
fn the_lead_goes_round_only_once_if_every_node_is_late_while_it_leads() {
    let mut c = Cluster::new(Shape { leaders: 3, ..MAJORITY });
    let before = c.acceptor("a1").promised.round;
    for _ in 0..240 {
        c.end_delays();
        for leader in ["l1", "l2", "l3"] {
            if c.leads(leader) {
                c.delay(&format!("p > {leader} ProxyPong"), 40);
            }
        }
        c.run_ms(50);
    }
    let ballots = c.acceptor("a1").promised.round - before;
    assert!((1..=3).contains(&ballots), "there were {ballots} ballots in 12 s");
}

/// Stops `name` for so long, and then lets it have what it was sent meanwhile.
fn stall(c: &mut Cluster, name: &str, ms: u64) {
    c.forget_sent();
    let (paused, inbox) = (std::mem::take(c.node(name)), format!("* > {name}"));
    c.hold(&inbox);
    c.run_ms(ms);
    *c.node(name) = paused;
    c.heal();
    if !c.sent(&inbox).is_empty() {
        c.release(&inbox);
    }
}

#[test]
fn a_leader_that_keeps_stalling_gives_way_within_a_second_but_not_for_one_stall() {
    let mut c = Cluster::new(MAJORITY);
    c.run_ms(2000);
    stall(&mut c, "l1", 80);
    c.run_ms(4000);
    assert!(c.leads("l1"));
    for _ in 0..12 {
        stall(&mut c, "l1", 45);
        c.run_ms(35);
    }
    assert!(c.leads("l2"));
}

/// A standby's delays are those of its links, which do not show that it could win an election.
#[test]
fn a_leader_does_not_give_way_to_a_calmer_standby_that_cannot_be_elected() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    c.lose("l2 > a Probe");
    run_with_late(&mut c, "l1", 8000);
    assert!(c.count("l1", Note::HandoversForSpeed) > 0);
    assert!(c.leads("l1") && c.ballot("l1") == ballot);
}

#[test]
fn the_leader_of_a_large_cluster_stays_though_it_is_a_little_later_than_its_standby() {
    let mut c = Cluster::new(Shape { plays_large: true, ..MAJORITY });
    let ballot = c.ballot("l1");
    run_with_late(&mut c, "l1", 8000);
    assert!(c.leads("l1") && c.ballot("l1") == ballot);
}

#[test]
fn a_leader_does_not_give_way_to_a_calmer_standby_that_reaches_no_acceptor() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    c.lose("l2 > a");
    run_with_late(&mut c, "l1", 8000);
    assert!(c.leads("l1") && c.ballot("l1") == ballot);
}

#[test]
fn a_leader_does_not_give_way_to_a_much_quicker_standby_that_cannot_be_elected() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    c.lose("l2 > a");
    c.hold("p > l1 ProxyPong");
    for _ in 0..25 {
        c.next("p2 > l1 ProxyPong");
        c.run_ms(15);
        c.release("p > l1 ProxyPong");
        assert!(c.leads("l1") && c.ballot("l1") == ballot);
    }
    assert!(!c.sent("l1 > l2 TakeOver").is_empty());
}

#[test]
fn a_column_that_is_usually_late_gets_few_slots() {
    let mut c = Cluster::new(GRID);
    let sent = run_with_late(&mut c, "a1", 4000);
    assert!(count(&sent, "p > a1 Accept") * 5 < count(&sent, "p > a3 Accept"));
}
