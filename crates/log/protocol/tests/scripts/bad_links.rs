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

/// The campaign that passes over `a1` hears nothing while `a3` syncs its promise.
#[test]
fn a_lone_vote_is_passed_over_though_another_acceptor_has_a_slow_disk() {
    let (mut c, _) = with_a_large_vote_at(&["a1"]);
    c.node("a3").sync_ms = 1000;
    c.drop_large_packets(&["a1"], &["p1"]);
    c.run_ms(30_000);
    assert!(c.leads("l2"));
}

#[test]
fn a_lone_vote_is_passed_over_in_one_more_ballot_however_slow_the_other_disks_are() {
    for syncs_ms in [[0, 0, 300], [0, 300, 300], [300, 300, 300], [700, 50, 700], [0, 0, 2500]] {
        let (mut c, _) = with_a_large_vote_at(&["a1"]);
        ACCEPTORS.into_iter().zip(syncs_ms).for_each(|(name, ms)| c.node(name).sync_ms = ms);
        c.drop_large_packets(&["a1"], &["p1"]);
        c.limit_ms = 2000 + syncs_ms[2] * 12;
        c.run_until("the term opens", |c| c.leads("l2"));
        assert!(c.count("l2", Note::ElectionsWon) <= 2, "{syncs_ms:?}");
    }
}

/// No large packet enters or leaves the host of `p1`, `a1` and `b2`, whose client keeps writing. The other
/// proxy needs the slow disk of `a3`. Large writes fill its window, so that it seldom asks for a slot.
#[test]
fn a_proxy_behind_a_bad_link_gets_no_slots_though_the_other_needs_a_slow_disk() {
    for (sync_ms, bytes) in [(300, 2000), (1000, 2000), (1000, 30_000)] {
        let mut c = Cluster::new(Shape { short_path: true, ..MAJORITY });
        c.node("a3").sync_ms = sync_ms;
        let (host, others) = (["p1", "a1", "b2"], ["p2", "a2", "a3", "b1", "r1", "r2"]);
        c.drop_large_packets(&host, &others);
        c.drop_large_packets(&others, &host);
        let (clients, text) = (["b1", "b2"].map(|it| c.connect(it, 0)), "x".repeat(bytes));
        let run_load = |c: &mut Cluster, ms: u64| {
            for _ in 0..ms / 250 {
                clients.into_iter().for_each(|client| _ = c.write_as(client, &text));
                c.forget_sent();
                c.run_ms(250);
            }
        };
        run_load(&mut c, 3000 + sync_ms * 20);
        let (ballots, logged) = (elections(&mut c), c.writes("r1").len());
        run_load(&mut c, 15_000);
        assert_eq!(elections(&mut c), ballots, "{sync_ms} ms, {bytes} bytes");
        assert!(c.writes("r1").len() > logged + 15, "{sync_ms} ms, {bytes} bytes");
    }
}

/// The leader waits four rounds of voting for the proxy behind the bad link, and as long again for the
/// vote of `a1`. The limit allows for the syncs of two elections.
#[test]
fn a_bad_host_beside_a_slow_disk_is_left_within_two_seconds_and_eight_syncs() {
    let mut c = Cluster::new(APART);
    c.node("a3").sync_ms = 1000;
    let [sick, spare] = active_and_spare(&mut c);
    let (host, others) = ([sick, "a1"], ["a2", "a3", spare, "b1", "r1", "r2"]);
    c.drop_large_packets(&host, &others[..2]);
    let write = c.write(&"y".repeat(8000));
    c.run_ms(10);
    c.drop_large_packets(&host, &others);
    c.drop_large_packets(&others, &host);
    c.run_ms(2000 + 8 * 1000);
    let is_in_time = c.reply(write).is_some();
    c.limit_ms = 30_000;
    c.result(write);
    assert!(is_in_time, "lone-vote-beside-a-slow-disk");
}

/// `a3` answers each probe after `a1` and `a2` have made a quorum.
#[test]
fn a_lone_vote_is_passed_over_though_another_acceptor_is_far_away() {
    for ms in [10, 60] {
        let (mut c, _) = with_a_large_vote_at(&["a1"]);
        c.delay("a3 > *", ms);
        c.drop_large_packets(&["a1"], &["p1"]);
        c.run_ms(3000);
        assert!(c.leads("l2"), "at {ms} ms");
    }
}

#[test]
fn a_campaign_takes_the_holders_listings_after_all_if_another_acceptor_fails() {
    let faults: [fn(&mut Cluster); 2] = [|c| c.crash("a3"), |c| c.node("a3").disk_stalled = true];
    for fault in faults {
        let (mut c, large) = with_a_large_vote_at(&["a1"]);
        c.narrow("a > p", THIN / 12);
        c.run_until("it is elected", |c| c.count("l2", Note::ElectionsWon) == 1);
        c.hold("l2 > a3 Prepare");
        c.run_ms(100);
        c.next("l2 > a3 Prepare");
        fault(&mut c);
        c.heal();
        c.limit_ms = 25_000;
        c.run_until("it is recovered", |c| c.writes("r1") == [large.as_str()]);
        assert_eq!(c.count("l2", Note::ElectionsWon), 2);
    }
}

/// As with a lone vote, but the host has an acceptor of each column, and both vote for the value.
#[test]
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
    assert_eq!(late_writes(&mut c, 8000, 4000), 0);
}

/// Lets `l2` win one election for each item, in which the listings of those acceptors are lost.
fn elect_without_listings_of(c: &mut Cluster, unheard: &[&str]) {
    for (won, acceptors) in (1..).zip(unheard) {
        c.lose(&format!("{acceptors} > l Listing"));
        c.run_until("it is elected", |c| c.count("l2", Note::ElectionsWon) == won);
        c.heal();
    }
}

/// The first acceptor of each of three columns has the vote, and cannot send it. The first election
/// hears only the listing of `a1`, and the second only that of `a4`. Returns how many it takes.
fn elections_beside_three_holders(host: Option<&str>) -> u64 {
    let (mut c, holders) =
        (Cluster::new(Shape { columns: 3, proxies: 1, ..MAJORITY }), ["a1", "a4", "a7"]);
    if let Some(host) = host {
        c.restart_all_with(|it| {
            let moved = it.nodes.iter_mut().filter(|(_, node)| holders.contains(&&*node.name));
            moved.for_each(|(id, node)| node.address = format!("{host}:{id}"));
        });
        c.run_ms(1500);
    }
    c.after_tick();
    c.lose("p > a2,a3,a5,a6,a8,a9 Accept");
    c.lose("l > p Propose");
    let (_, vote) = c.propose(&"y".repeat(8000));
    let has_vote = |c: &mut Cluster, name| c.acceptor(name).watermark >= vote.slot;
    c.run_until("they all vote", |c| holders.into_iter().all(|it| has_vote(c, it)));
    ["b1", "p1", "l1"].into_iter().for_each(|name| c.crash(name));
    c.heal();
    c.drop_large_packets(&holders, &["p1"]);
    c.start("p1");
    elect_without_listings_of(&mut c, &["a4,a7", "a7"]);
    c.run_until("the term opens", |c| c.leads("l2"));
    c.count("l2", Note::ElectionsWon)
}

#[test]
fn holders_that_elections_find_one_by_one_are_passed_over_together() {
    assert_eq!(elections_beside_three_holders(None), 4);
}

#[test]
fn holders_on_one_host_cost_only_one_more_ballot() {
    assert_eq!(elections_beside_three_holders(Some("bad")), 2);
}

/// Every holder is slow, so each election finds another, until none can do without them all.
#[test]
fn a_chosen_value_is_recovered_though_several_of_its_holders_are_passed_over() {
    let mut c = Cluster::new(Shape { rows: 5, write_quorum: 3, proxies: 1, ..MAJORITY });
    let large = "y".repeat(250_000);
    c.lose("p > a1,a2 Accept");
    c.lose("a > p Accepted");
    c.propose(&large);
    ["b1", "p1", "l1"].into_iter().for_each(|name| c.crash(name));
    c.heal();
    c.narrow("a > p", THIN / 12);
    c.start("p1");
    elect_without_listings_of(&mut c, &["a4,a5", "a5"]);
    c.limit_ms = 40_000;
    c.run_until("it is recovered", |c| c.writes("r1") == [large.as_str()]);
    assert_eq!(c.count("l2", Note::ElectionsWon), 3);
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

/// The leader has learnt to wait long for values that cross thin links. This link breaks instead.
#[test]
fn a_link_that_loses_large_messages_is_left_quickly_though_thin_ones_were_just_waited_for() {
    for shape in on_both_paths(APART) {
        let mut c = Cluster::new(shape);
        ["p1 > *", "p2 > *"].into_iter().for_each(|link| c.narrow(link, THIN / 12));
        c.limit_ms = 120_000;
        c.commit(&"y".repeat(250_000));
        c.mend_links();
        late_writes(&mut c, 100, 6000);
        for fault in 0..8 {
            let [sick, _] = active_and_spare(&mut c);
            c.drop_large_packets(&[sick], &ACCEPTORS);
            late_writes(&mut c, 8000, 4000);
            assert_eq!(late_writes(&mut c, 8000, 1000), 0, "fault {fault}, {shape:?}");
            c.mend_links();
        }
    }
}

/// Slow disks leave many slots in flight, so a listing does not fit in a packet, though a promise does.
#[test]
fn a_leader_that_gets_promises_but_no_listings_lets_its_standby_try() {
    for sync_ms in [0, 300, 1000] {
        let mut c = Cluster::new(APART);
        c.node("a3").sync_ms = sync_ms;
        c.lose("a > p Accepted");
        let (dead, _) = c.propose("lost with its proxy");
        c.crash(&dead);
        c.heal();
        c.lose("a2,a3 > l1 Listing");
        c.run_ms(2000);
        assert!(c.leads("l2"), "leader-gets-no-listings, with syncs of {sync_ms} ms");
        c.commit("x");
        c.run_ms(5000);
        assert_eq!(elections(&mut c), 2);
    }
}

#[test]
fn leaders_do_not_keep_inviting_each_other_if_listings_are_slow_for_all_of_them() {
    for (leaders, delay_ms) in [(2, 800), (3, 800), (2, 1600), (3, 1600)] {
        let mut c = Cluster::new(Shape { leaders, ..MAJORITY });
        c.delay("a > l Listing", delay_ms);
        c.start("l1");
        c.limit_ms = 15_000;
        c.leader();
        c.commit("x");
    }
}

/// With one leader node, the same fault is over in 1.5 s.
#[test]
fn one_of_two_leaders_is_elected_though_listings_are_slow_beside_a_slow_disk() {
    let mut c = Cluster::new(MAJORITY);
    c.node("a3").sync_ms = 300;
    c.delay("a2,a3 > l Listing", 800);
    c.start("l1");
    c.run_ms(15_000);
    assert!(c.leads("l1") || c.leads("l2"), "leader-gets-no-listings");
}
