//! Links that carry pings, but lose or delay large messages.

use gridlog_protocol::Note;

use crate::harness::{Cluster, GRID, MAJORITY, Reply, Shape};

/// Each proxy has a host of its own, so one is active and the other is a spare.
const APART: Shape = Shape { proxies_share_a_host: false, ..MAJORITY };
const ACCEPTORS: [&str; 3] = ["a1", "a2", "a3"];
/// In bytes a millisecond, so 5 Mbit/s.
const THIN: usize = 625;

fn on_both_paths(shape: Shape) -> [Shape; 2] {
    [false, true].map(|short_path| Shape { short_path, ..shape })
}

/// Makes a write of `bytes` every 20 ms. Returns how many were not answered within 200 ms.
fn late_writes(c: &mut Cluster, bytes: usize, ms: u64) -> usize {
    let (client, text) = (c.connect("b1", 0), "x".repeat(bytes));
    let (mut tags, mut late) = (Vec::new(), 0);
    for step in 0..ms as usize / 20 {
        tags.push(c.write_as(client, &text));
        c.forget_sent();
        c.run_ms(20);
        let is_answered = |due: usize| matches!(c.reply(tags[due]), Some(Reply::Result(_)));
        late += usize::from(!step.checked_sub(10).is_none_or(is_answered));
    }
    late
}

/// The proxy that gets the writes, and the other.
fn active_and_spare(c: &mut Cluster) -> [&'static str; 2] {
    late_writes(c, 100, 1000);
    c.commit("x");
    if c.sent("b1 > p1 Submit").is_empty() { ["p2", "p1"] } else { ["p1", "p2"] }
}

fn elections(c: &mut Cluster) -> u64 {
    c.count("l1", Note::ElectionsWon) + c.count("l2", Note::ElectionsWon)
}

#[test]
fn a_value_crosses_a_thin_link_once_and_costs_no_election() {
    for shape in on_both_paths(Shape { proxies: 1, ..MAJORITY }) {
        let mut c = Cluster::new(shape);
        c.narrow("p > *", THIN);
        c.commit(&"x".repeat(250_000));
        let is_large = |bytes| bytes > 100_000;
        let accepts = c.sent("p1 > a Accept");
        let copies = accepts.iter().filter_map(|it| it.proposal());
        assert_eq!(copies.filter(|it| is_large(it.value.size_bytes())).count(), 3);
        assert_eq!(elections(&mut c), 1);
    }
}

#[test]
fn service_returns_after_one_large_batch_though_every_proxy_has_a_thin_link() {
    let links: [&[&str]; 2] = [&["p > *"], &["p1 > *", "p2 > *"]];
    for shape in [APART, MAJORITY, GRID].into_iter().flat_map(on_both_paths) {
        for (links, bytes) in links.into_iter().zip([250_000, 100_000]) {
            let mut c = Cluster::new(shape);
            links.iter().for_each(|link| c.narrow(link, THIN));
            let large = "y".repeat(bytes);
            c.write(&large);
            late_writes(&mut c, 100, 8000);
            assert!(c.writes("r1").contains(&large), "{shape:?}, {links:?}");
            assert_eq!(late_writes(&mut c, 100, 3000), 0, "{shape:?}, {links:?}");
        }
    }
}

#[test]
fn a_large_vote_is_recovered_over_a_thin_link() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.lose("a > p Accepted");
    let large = "y".repeat(250_000);
    c.propose(&large);
    ["b1", "p1", "l1"].into_iter().for_each(|name| c.crash(name));
    c.heal();
    c.narrow("a > p", THIN / 4);
    c.start("p1");
    c.run_ms(10_000);
    c.run_until("it is recovered", |c| c.writes("r1") == [large.as_str()]);
    assert_eq!(c.count("l2", Note::ElectionsWon), 1);
    let answers = c.sent("a > p1 Votes").len();
    assert!(answers <= 6, "the acceptors sent it {answers} times");
}

#[test]
fn a_large_batch_crosses_a_batchers_thin_link_once() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.narrow("b1 > p", THIN / 4);
    c.commit(&"x".repeat(250_000));
    assert_eq!(c.sent("b1 > p1 Submit").len(), 1);
}

#[test]
fn a_large_value_that_was_lost_is_sent_again() {
    for lost in ["b1 > p Submit", "p > a Accept"] {
        let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
        c.lose(lost);
        let write = c.write(&"x".repeat(250_000));
        c.run_ms(10);
        c.heal();
        c.run_ms(500);
        assert!(matches!(c.reply(write), Some(Reply::Result(_))), "{lost}");
        assert_eq!(elections(&mut c), 1);
    }
}

type Fault = fn(&mut Cluster, &str);

fn assert_work_moves_and_stays_away(faults: &[Fault]) {
    for shape in on_both_paths(APART) {
        for (index, fault) in faults.iter().enumerate() {
            let mut c = Cluster::new(shape);
            let [sick, _] = active_and_spare(&mut c);
            fault(&mut c, sick);
            late_writes(&mut c, 8000, 1500);
            assert_eq!(late_writes(&mut c, 8000, 8000), 0, "fault {index}, {shape:?}");
            assert!(elections(&mut c) <= 2, "fault {index}, {shape:?}");
        }
    }
}

#[test]
fn batches_leave_a_proxy_that_large_messages_do_not_reach() {
    assert_work_moves_and_stays_away(&[
        |c, proxy| c.drop_large_packets(&["b1", "b2", "a1", "a2", "a3"], &[proxy]),
        |c, proxy| c.narrow(&format!("* > {proxy}"), 125),
    ]);
}

#[test]
fn a_proxy_whose_large_messages_do_not_reach_the_acceptors_gets_no_more_slots() {
    assert_work_moves_and_stays_away(&[
        |c, proxy| c.drop_large_packets(&[proxy], &ACCEPTORS),
        |c, proxy| c.narrow(&format!("{proxy} > *"), 100),
    ]);
}

#[test]
fn a_proxy_whose_link_has_been_mended_is_ready_when_the_others_goes_bad() {
    let mut c = Cluster::new(APART);
    let [first, second] = active_and_spare(&mut c);
    for sick in [first, second, first] {
        c.drop_large_packets(&[sick], &ACCEPTORS);
        c.drop_large_packets(&["b1"], &[sick]);
        late_writes(&mut c, 8000, 2000);
        assert_eq!(late_writes(&mut c, 8000, 3000), 0, "beside {sick}");
        c.mend_links();
        assert_eq!(late_writes(&mut c, 8000, 2500), 0);
    }
}

#[test]
fn a_new_leader_does_not_keep_asking_a_deaf_proxy_to_recover_a_vote() {
    for deaf in ["p1", "p2"] {
        let mut c = Cluster::new(MAJORITY);
        c.lose("a > p Accepted");
        let large = "y".repeat(8000);
        c.propose(&large);
        ["b1", "l1"].into_iter().for_each(|name| c.crash(name));
        ["p1", "p2"].into_iter().for_each(|name| c.start(name));
        c.heal();
        c.drop_large_packets(&ACCEPTORS, &[deaf]);
        c.run_ms(2000);
        assert!(c.writes("r1") == [large], "beside {deaf}");
    }
}

#[test]
fn a_proxy_with_a_thin_link_is_used_if_the_batchers_reach_no_other() {
    let mut c = Cluster::new(APART);
    c.lose("b > p2");
    c.narrow("p1 > a", 100);
    c.run_ms(1000);
    c.write(&"y".repeat(30_000));
    late_writes(&mut c, 100, 8000);
    assert_eq!(late_writes(&mut c, 100, 3000), 0);
}

#[test]
fn batchers_find_the_only_proxy_that_works() {
    let faults: [Fault; 3] = [
        |c, proxy| c.lose(&format!("l > {proxy}")),
        |c, proxy| c.drop_large_packets(&["b1"], &[proxy]),
        |c, proxy| c.lose(&format!("{proxy} > l Ask")),
    ];
    let names = ["p1", "p2", "p3", "p4", "p5", "p6", "p7"];
    for (index, fault) in faults.iter().enumerate() {
        for good in ["p1", "p4", "p7"] {
            let mut c = Cluster::new(Shape { proxies: names.len(), ..APART });
            names.into_iter().filter(|&it| it != good).for_each(|bad| fault(&mut c, bad));
            late_writes(&mut c, 2000, 5000);
            assert_eq!(late_writes(&mut c, 2000, 2000), 0, "fault {index}, with {good} left");
        }
    }
}

/// The proxy leader and one acceptor share a host, which no large packet enters or leaves. That
/// acceptor alone votes for a large value, and no write quorum can get a copy.
#[test]
fn a_lone_vote_behind_a_bad_link_does_not_stop_the_log() {
    for shape in on_both_paths(APART) {
        for acceptor in ACCEPTORS {
            let mut c = Cluster::new(shape);
            let [sick, spare] = active_and_spare(&mut c);
            let mut others = vec![spare, "b1", "r1", "r2"];
            others.extend(ACCEPTORS.into_iter().filter(|&it| it != acceptor));
            c.drop_large_packets(&[sick, acceptor], &others[3..]);
            c.write(&"y".repeat(8000));
            c.run_ms(10);
            c.drop_large_packets(&[sick, acceptor], &others);
            c.drop_large_packets(&others, &[sick, acceptor]);
            late_writes(&mut c, 8000, 4000);
            assert_eq!(late_writes(&mut c, 8000, 4000), 0, "beside {acceptor}, {shape:?}");
        }
    }
}

/// `holders` have voted for a large value, and the proxy and the leader that knew of it are gone.
fn with_a_large_vote_at(holders: &[&str]) -> (Cluster, String) {
    let (mut c, large) = (Cluster::new(Shape { proxies: 1, ..MAJORITY }), "y".repeat(250_000));
    let others = ACCEPTORS.into_iter().filter(|it| !holders.contains(it));
    others.for_each(|it| c.lose(&format!("p > {it} Accept")));
    c.lose("a > p Accepted");
    c.propose(&large);
    ["b1", "p1", "l1"].into_iter().for_each(|name| c.crash(name));
    c.heal();
    c.start("p1");
    (c, large)
}

#[test]
fn a_lone_vote_at_an_acceptor_that_only_the_leader_hears_does_not_stop_the_log() {
    for holder in ACCEPTORS {
        let (mut c, _) = with_a_large_vote_at(&[holder]);
        c.lose(&format!("{holder} > p"));
        c.run_ms(3000);
        assert!(c.leads("l2"), "beside {holder}");
    }
}

/// Any quorum may show only one of the two votes, and it is slow to fetch from either.
#[test]
fn a_chosen_value_is_recovered_though_its_first_holder_is_passed_over() {
    for holders in [["a1", "a2"], ["a1", "a3"], ["a2", "a3"]] {
        for (slow, sync_ms) in ACCEPTORS.into_iter().flat_map(|it| [(it, 0), (it, 20), (it, 300)]) {
            let (mut c, large) = with_a_large_vote_at(&holders);
            c.narrow("a > p", THIN / 12);
            c.node(slow).sync_ms = sync_ms;
            c.limit_ms = 40_000;
            c.run_until("it is recovered", |c| c.writes("r1") == [large.as_str()]);
            assert!(c.count("l2", Note::ElectionsWon) <= 2, "{holders:?}, {slow}, {sync_ms}");
        }
    }
}

#[test]
fn a_lone_vote_is_waited_for_if_there_is_no_quorum_without_its_holder() {
    let (mut c, large) = with_a_large_vote_at(&["a1"]);
    c.crash("a3");
    c.narrow("a > p", THIN / 4);
    c.run_until("it is recovered", |c| c.writes("r1") == [large.as_str()]);
    assert_eq!(c.count("l2", Note::ElectionsWon), 1);
}

/// They fill the window of recovery, so no later slot shows the leader that the log could move.
#[test]
fn many_lone_votes_behind_a_bad_link_hold_up_the_log_only_briefly() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.lose("p > a2,a3 Accept");
    for _ in 0..20 {
        c.propose(&"y".repeat(2000));
    }
    assert!(c.node("a1").disk.votes.len() > c.node("a2").disk.votes.len() + 12);
    ["b1", "p1", "l1"].into_iter().for_each(|name| c.crash(name));
    c.heal();
    c.drop_large_packets(&["a1"], &["p1"]);
    c.start("p1");
    c.run_ms(1500);
    assert!(c.leads("l2"));
}

/// The campaign that passes over `a1` stalls on the sync of `a3`, and takes the listings of `a1` after all.
#[test]
#[should_panic(expected = "lone-vote-beside-a-slow-disk")]
fn a_lone_vote_is_passed_over_though_another_acceptor_has_a_slow_disk() {
    let (mut c, _) = with_a_large_vote_at(&["a1"]);
    c.node("a3").sync_ms = 1000;
    c.drop_large_packets(&["a1"], &["p1"]);
    c.run_ms(30_000);
    assert!(c.leads("l2"), "lone-vote-beside-a-slow-disk");
}

/// As with a lone vote, but the host has an acceptor of each column, and both vote for the value.
#[test]
#[should_panic(expected = "votes-behind-a-bad-host")]
fn votes_of_two_columns_behind_one_bad_link_do_not_stop_the_log() {
    let mut c = Cluster::new(Shape { columns: 2, ..APART });
    let [sick, spare] = active_and_spare(&mut c);
    let (host, others) = ([sick, "a1", "a4"], ["a2", "a3", "a5", "a6", spare, "b1", "r1", "r2"]);
    c.drop_large_packets(&host, &others[..4]);
    c.write(&"y".repeat(8000));
    c.run_ms(10);
    c.drop_large_packets(&host, &others);
    c.drop_large_packets(&others, &host);
    late_writes(&mut c, 8000, 4000);
    assert_eq!(late_writes(&mut c, 8000, 4000), 0, "votes-behind-a-bad-host");
}

/// Gives whichever node leads a write of 8,000 bytes every 20 ms. Returns how many ballots have won.
fn write_at_plain_leader(c: &mut Cluster, ms: u64) -> u64 {
    let (clients, text) = (ACCEPTORS.map(|name| c.connect(name, 0)), "x".repeat(8000));
    for _ in 0..ms / 20 {
        if let Some(leader) = ACCEPTORS.into_iter().position(|name| c.leads(name)) {
            c.write_as(clients[leader], &text);
        }
        c.forget_sent();
        c.run_ms(20);
    }
    ACCEPTORS.into_iter().map(|name| c.count(name, Note::ElectionsWon)).sum()
}

#[test]
fn a_plain_leader_behind_a_bad_link_gives_way_for_good() {
    let mut c = Cluster::plain();
    c.drop_large_packets(&["a2", "a3"], &["a1"]);
    c.drop_large_packets(&["a1"], &["a2", "a3"]);
    let elections = write_at_plain_leader(&mut c, 4000);
    assert!(c.leads("a2") || c.leads("a3"));
    assert_eq!(write_at_plain_leader(&mut c, 8000), elections);
}

#[test]
fn a_plain_leader_stays_though_one_other_node_has_a_bad_link() {
    let mut c = Cluster::plain();
    c.drop_large_packets(&["a1", "a2"], &["a3"]);
    c.drop_large_packets(&["a3"], &["a1", "a2"]);
    assert_eq!(write_at_plain_leader(&mut c, 8000), 1);
}

#[test]
fn a_bad_link_that_keeps_coming_back_is_left_as_quickly_as_the_first_time() {
    for shape in on_both_paths(APART) {
        let mut c = Cluster::new(shape);
        for fault in 0..8 {
            let [sick, _] = active_and_spare(&mut c);
            c.drop_large_packets(&[sick], &ACCEPTORS);
            late_writes(&mut c, 8000, 1500);
            assert_eq!(late_writes(&mut c, 8000, 2000), 0, "fault {fault}, {shape:?}");
            c.mend_links();
        }
    }
}
