//! Resources grant windows. A batcher holds the requests that do not fit in them, and refuses those
//! only in a standing overload.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::peers::Delay;
use gridlog_protocol::wire::frontend::{Refusal, Request};
use gridlog_protocol::wire::grant::{Grant, Unfinished, Usage};
use gridlog_protocol::wire::message::{Message, ToBatcher, ToProxy, ToReplica};
use gridlog_protocol::{ClientId, Cost, Note, PartitionId, Principal, Role, Seq, Tag, price};

use crate::harness::{Client, Cluster, MAJORITY, Reply, Shape};

const NOISY: Principal = Principal(1);
const QUIET: Principal = Principal(2);
/// Scripted replicas answer this often.
const PERIOD_MS: u64 = 10;
/// A batcher adds the time between its hurried pings to this, which makes one period.
const HORIZON: Duration = Duration::from_millis(8);

/// A cluster in which `b1` hears only the replicas' pongs that the script makes up.
fn cluster(replicas: usize) -> Cluster {
    let mut c = Cluster::new(Shape { replicas, proxies: 1, ..MAJORITY });
    c.lose("r > b1 Pong");
    c
}

fn connect(c: &mut Cluster, principal: Principal, partition: u16) -> Client {
    let rights = Rights::Volumes(Arc::default());
    c.connect_with(Credentials { principal, rights }, "b1", partition)
}

/// What a shard is charged for so many small writes.
fn cost_of(writes: usize) -> Cost {
    (price::POSITION + price::RECORD_BYTE) * writes
}

/// The window with which a batcher sends so many small writes in a period. The last overdraws it.
fn window_of(writes: usize) -> Cost {
    let part = HORIZON.div_duration_f64(Duration::from_millis(PERIOD_MS));
    Cost::from_secs(cost_of(1).as_secs() * (writes as f64 - 0.5) * part)
}

fn grant_of(writes: usize) -> Grant {
    Grant { windows: Vec::new(), others: window_of(writes), horizon: HORIZON, closed: Vec::new() }
}

/// The replica has finished all that it was sent, and grants each tenant so many writes.
fn grant(c: &mut Cluster, replica: &str, writes: usize) {
    pong(c, replica, Duration::ZERO, &[], grant_of(writes));
}

fn pong(c: &mut Cluster, replica: &str, backlog: Duration, out_of_reach: &[&str], grant: Grant) {
    let (role, sent, over_budget) = (Role::Replica, c.host("b1").cx.now, Vec::new());
    let distant = out_of_reach.iter().map(|name| (c.id(name), Delay::CutOff)).collect();
    let pong = ToBatcher::Pong {
        unfinished: Unfinished { common: backlog, ..Default::default() },
        role,
        sent,
        backlog: Delay::Up(backlog),
        over_budget,
        onward: Delay::ZERO,
        distant,
        grant,
        room_bytes: None,
    };
    c.inject(replica, "b1", Message::Batcher(pong));
}

fn writes(c: &mut Cluster, client: Client, count: usize) -> Vec<Tag> {
    (0..count).map(|_| c.write_as(client, "x")).collect()
}

/// In each of so many periods, `r1` grants ten writes and each client sends its number of them.
/// Returns each client's tags.
fn offer(c: &mut Cluster, load: &[(Client, usize)], periods: usize) -> Vec<Vec<Tag>> {
    let mut all = vec![Vec::new(); load.len()];
    for _ in 0..periods {
        grant(c, "r1", 10);
        for (tags, &(client, count)) in all.iter_mut().zip(load) {
            tags.extend(writes(c, client, count));
        }
        c.run_ms(PERIOD_MS);
    }
    all
}

fn answered(c: &Cluster, tags: &[Tag]) -> usize {
    tags.iter().filter(|&&tag| matches!(c.reply(tag), Some(Reply::Result(_)))).count()
}

fn refused(c: &Cluster, tags: &[Tag]) -> usize {
    tags.iter().filter(|&&tag| c.reply(tag) == Some(Reply::Refused(Refusal::Overloaded))).count()
}

fn last_report(c: &Cluster) -> Vec<Usage> {
    let ping = c.sent("b1 > r1 Ping").pop().unwrap().envelope.message;
    let Message::Replica(ToReplica::Ping { usage, .. }) = ping else { unreachable!() };
    usage
}

#[track_caller]
fn assert_within(range: RangeInclusive<usize>, count: usize) {
    assert!(range.contains(&count), "{count} is not in {range:?}");
}

#[test]
fn heavy_tenants_that_the_cluster_keeps_up_with_are_never_refused_and_soon_no_longer_held() {
    let mut c = Cluster::new(MAJORITY);
    let heavy = [NOISY, QUIET].map(|tenant| connect(&mut c, tenant, 0));
    let held = [100, 200].map(|ms| {
        for _ in 0..ms {
            heavy.iter().for_each(|&client| _ = writes(&mut c, client, 500));
            c.run_ms(1);
        }
        c.count("b1", Note::RequestsHeld)
    });
    assert_eq!(c.count("b1", Note::WritesAdmitted), 300_000);
    assert_eq!(held[0], held[1], "some were held after the slow start");
    assert!(held[0] < 6000, "{held:?}");
}

#[test]
fn a_burst_is_held_and_then_sent_in_order_as_the_shard_finishes_what_is_ahead() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    grant(&mut c, "r1", 10);
    let texts: Vec<_> = (0..500).map(|number| format!("{number:03}")).collect();
    let burst: Vec<_> = texts.iter().map(|text| c.write_as(client, text)).collect();
    assert_within(490..=495, c.count("b1", Note::RequestsHeld) as usize);
    offer(&mut c, &[], 20);
    assert_within(180..=211, answered(&c, &burst));
    offer(&mut c, &[], 35);
    assert_eq!((answered(&c, &burst), c.writes("r1")), (500, texts));
}

#[test]
fn held_requests_go_at_once_when_the_window_grows() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    let flood = offer(&mut c, &[(client, 300)], 5).remove(0);
    grant(&mut c, "r1", 1500);
    c.run_ms(PERIOD_MS);
    assert_eq!(answered(&c, &flood), 1500);
}

#[test]
fn a_burst_that_is_far_larger_than_its_first_window_is_no_standing_overload() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    let burst = offer(&mut c, &[(client, 1500)], 1).remove(0);
    offer(&mut c, &[], 10);
    grant(&mut c, "r1", 1500);
    c.run_ms(PERIOD_MS);
    assert_eq!(answered(&c, &burst), 1500);
}

#[test]
fn a_shard_that_has_stalled_is_sent_one_window_and_no_more() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    let mut tags = Vec::new();
    for period in 0..20 {
        pong(&mut c, "r1", Duration::from_millis(PERIOD_MS * period), &[], grant_of(100));
        tags.extend(writes(&mut c, client, 50));
        c.run_ms(PERIOD_MS);
    }
    assert_within(90..=100, answered(&c, &tags));
    for _ in 0..10 {
        grant(&mut c, "r1", 100);
        c.run_ms(PERIOD_MS);
    }
    assert_eq!(answered(&c, &tags), 1000);
}

#[test]
fn an_overload_is_shed_only_once_it_has_stood_for_a_second_and_the_shard_is_still_kept_busy() {
    let mut c = cluster(1);
    let load = [(connect(&mut c, NOISY, 0), 20)];
    let early = offer(&mut c, &load, 100).remove(0);
    assert_eq!(refused(&c, &early), 0);
    offer(&mut c, &load, 30);
    assert_eq!(answered(&c, &early) + refused(&c, &early), early.len());

    let late = offer(&mut c, &load, 100).remove(0);
    offer(&mut c, &[], 11);
    assert_within(950..=1050, answered(&c, &late));
    assert_eq!(answered(&c, &late) + refused(&c, &late), late.len(), "some still wait");

    offer(&mut c, &[], 60);
    let burst = offer(&mut c, &[(load[0].0, 300)], 1).remove(0);
    offer(&mut c, &[], 35);
    assert_eq!(answered(&c, &burst), 300, "the overload is over");
}

#[test]
fn a_flood_on_many_connections_neither_delays_a_quiet_tenant_nor_gets_it_refused() {
    let mut c = cluster(1);
    let mut load = vec![(connect(&mut c, QUIET, 0), 5)];
    load.extend((0..100).map(|_| (connect(&mut c, NOISY, 0), 1)));
    for _ in 0..150 {
        let quiet = offer(&mut c, &load, 1).remove(0);
        assert_eq!(answered(&c, &quiet), 5);
    }
    assert!(c.count("b1", Note::RequestsRefused) > 10_000);
}

#[test]
fn a_tenants_noisy_volume_is_refused_and_its_quiet_one_is_not() {
    let mut c = cluster(1);
    let load = [(connect(&mut c, NOISY, 1), 100), (connect(&mut c, NOISY, 2), 2)];
    let tags = offer(&mut c, &load, 150);
    offer(&mut c, &[], 2);
    assert!(refused(&c, &tags[0]) > 10_000);
    assert_eq!(answered(&c, &tags[1]), 300);
}

#[test]
fn a_tenant_that_offers_far_more_than_its_share_can_still_open_sessions() {
    let mut c = cluster(1);
    let heavy = connect(&mut c, NOISY, 0);
    offer(&mut c, &[(heavy, 100)], 150);
    let flood: Vec<_> = (0..100).map(|_| c.write_as(heavy, "x")).collect();
    let open = c.request(heavy, |tag| Request::OpenProvisionalSession { tag });
    offer(&mut c, &[(heavy, 100)], 20);
    assert_eq!((refused(&c, &flood) > 0, refused(&c, &[open])), (true, 0));
}

#[test]
fn a_tenant_does_not_earn_more_than_its_share_by_sending_in_pulses() {
    let mut c = cluster(1);
    let hostile = connect(&mut c, NOISY, 0);
    for _ in 0..20 {
        offer(&mut c, &[(hostile, 1000)], 1);
        offer(&mut c, &[], 9);
    }
    assert_within(1200..=2011, c.count("b1", Note::WritesAdmitted) as usize);
}

#[test]
fn a_tenant_that_the_grant_names_gets_that_window() {
    let mut c = cluster(1);
    let clients = [NOISY, QUIET].map(|tenant| connect(&mut c, tenant, 0));
    offer(&mut c, &clients.map(|it| (it, 1)), 1);
    let grant = Grant { windows: vec![(NOISY, window_of(10))], ..grant_of(100) };
    pong(&mut c, "r1", Duration::ZERO, &[], grant);
    let tags = clients.map(|it| writes(&mut c, it, 1000));
    c.run_ms(4 * PERIOD_MS);
    assert_eq!(tags.map(|it| answered(&c, &it)), [10, 100]);
}

#[test]
fn the_grant_of_the_busiest_replica_that_keeps_up_holds() {
    for (backlog_ms, range) in [(0, 5..=10), (1000, 95..=100)] {
        let mut c = cluster(2);
        let client = connect(&mut c, NOISY, 0);
        let busy = Grant { horizon: HORIZON - Duration::from_micros(1), ..grant_of(10) };
        for _ in 0..2 {
            grant(&mut c, "r1", 100);
            pong(&mut c, "r2", Duration::from_millis(backlog_ms), &[], busy.clone());
        }
        let tags = writes(&mut c, client, 1000);
        c.run_ms(4 * PERIOD_MS);
        assert_within(range, answered(&c, &tags));
    }
}

#[test]
fn what_a_node_grants_as_a_proxy_leader_does_not_replace_what_it_grants_as_a_replica() {
    let mut c = cluster(2);
    let client = connect(&mut c, NOISY, 0);
    grant(&mut c, "r1", 10);
    let as_proxy = ToBatcher::Pong {
        unfinished: Default::default(),
        role: Role::Proxy,
        sent: c.host("b1").cx.now,
        backlog: Delay::ZERO,
        over_budget: Vec::new(),
        onward: Delay::ZERO,
        distant: Vec::new(),
        grant: grant_of(1000),
        room_bytes: None,
    };
    c.inject("r1", "b1", Message::Batcher(as_proxy));
    pong(&mut c, "r2", Duration::ZERO, &[], Grant { horizon: HORIZON * 2, ..grant_of(10) });
    let tags = writes(&mut c, client, 1000);
    c.run_ms(4 * PERIOD_MS);
    assert_within(5..=10, answered(&c, &tags));
}

#[test]
fn impossible_grants_do_no_lasting_harm() {
    for horizon in [Duration::ZERO, Duration::from_nanos(1), Duration::MAX] {
        for others in [Cost::ZERO, Cost::MAX] {
            let mut c = cluster(1);
            let client = connect(&mut c, NOISY, 0);
            let mut tags = Vec::new();
            for backlog in [Duration::ZERO, Duration::ZERO, Duration::MAX] {
                pong(&mut c, "r1", backlog, &[], Grant { others, horizon, ..grant_of(0) });
                tags.extend(writes(&mut c, client, 20));
                c.run_ms(PERIOD_MS);
            }
            offer(&mut c, &[], 10);
            assert_eq!(answered(&c, &tags), 60, "{horizon:?} and {others:?}");
        }
    }
}

#[test]
fn a_queue_at_one_shard_does_not_slow_the_same_tenant_at_another() {
    let mut c = Cluster::new(Shape { replicas: 1, shards: 2, ..MAJORITY });
    c.lose("r1 > b1 Pong");
    let placement = c.host("b1").cx.membership.placement.clone();
    let load = [0, 1].map(|shard| {
        let partition = (0..).find(|&it| placement.shard_of(PartitionId(it)).0 == shard);
        (connect(&mut c, NOISY, partition.unwrap()), 100)
    });
    let tags = offer(&mut c, &load, 20);
    assert_within(180..=211, answered(&c, &tags[0]));
    assert_eq!(answered(&c, &tags[1]), 2000);
}

#[test]
fn a_held_request_is_refused_if_its_shard_goes_down_meanwhile() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    let last = offer(&mut c, &[(client, 1000)], 1)[0][999];
    c.crash("r1");
    assert_eq!(c.wait_for(last), Reply::Refused(Refusal::Unavailable));
}

#[test]
fn reads_at_a_replica_that_dies_or_falls_behind_stop_counting_against_the_window() {
    for is_dead in [true, false] {
        let mut c = cluster(2);
        let client = connect(&mut c, NOISY, 0);
        c.lose("b1 > r2 Read");
        while c.sent("b1 > r2 Read").is_empty() {
            ["r1", "r2"].iter().for_each(|replica| grant(&mut c, replica, 1000));
            (0..100).for_each(|_| _ = c.read_as(client));
            c.run_ms(1);
        }
        for period in 0..40 {
            grant(&mut c, "r1", 10);
            if !is_dead {
                let backlog = Duration::from_millis(PERIOD_MS * (period + 1));
                pong(&mut c, "r2", backlog, &[], grant_of(10));
            }
            c.run_ms(PERIOD_MS);
        }
        let tags = offer(&mut c, &[(client, 3)], 1).remove(0);
        assert_eq!(answered(&c, &tags), 3, "dead: {is_dead}");
    }
}

#[test]
fn renewals_that_need_no_record_take_no_room_in_the_window() {
    let mut c = Cluster::new(MAJORITY);
    let client = connect(&mut c, NOISY, 0);
    for _ in 0..100 {
        let renew = |_| Request::Renew { client: ClientId(client.conn.0), floor: Seq(1) };
        (0..100).for_each(|_| _ = c.request(client, renew));
        c.run_ms(1);
    }
    assert_eq!(c.count("b1", Note::RequestsHeld), 0);
    let write = c.write_as(client, "x");
    c.result(write);
}

#[test]
fn requests_that_are_held_or_in_flight_when_the_membership_changes_are_all_answered() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    grant(&mut c, "r1", 100);
    c.hold("p > b1 Logged");
    c.hold("a > b1 Watermark");
    let mut tags: Vec<_> =
        (0..300).flat_map(|_| [c.write_as(client, "x"), c.read_as(client)]).collect();
    c.run_ms(1);
    assert!(c.count("b1", Note::RequestsHeld) > 0);
    let before = c.host("b1").cx.membership.epoch;
    c.reconfigure(|next| next.settings.session_ttl_ms += 1).unwrap();
    c.run_until("the batcher has learned of it", |c| c.host("b1").cx.membership.epoch > before);
    c.heal();
    c.release("* > b1");
    tags.extend(writes(&mut c, client, 300));
    c.run_until("all are answered", |c| answered(c, &tags) == tags.len());
    c.run_ms(500);
    assert!(last_report(&c).iter().all(|it| it.wanted == Cost::ZERO), "{:?}", last_report(&c));
}

#[test]
fn a_flood_of_session_requests_is_held_to_the_window() {
    let kinds: [fn(Tag) -> Request<'static>; 3] = [
        |tag| Request::OpenProvisionalSession { tag },
        |tag| Request::CloseSession { tag, client: ClientId(1) },
        |tag| Request::Renew { client: ClientId(tag.0), floor: Seq(1) },
    ];
    for kind in kinds {
        let mut c = cluster(1);
        let flooder = connect(&mut c, NOISY, 0);
        grant(&mut c, "r1", 100);
        (0..1000).for_each(|_| _ = c.request(flooder, kind));
        assert_within(979..=980, c.count("b1", Note::RequestsHeld) as usize);
    }
}

#[test]
fn a_batcher_reports_what_each_tenant_got_done_and_what_it_wants() {
    let mut c = cluster(1);
    let load = [(connect(&mut c, NOISY, 0), 40), (connect(&mut c, QUIET, 0), 2)];
    offer(&mut c, &load, 20);
    c.forget_sent();
    offer(&mut c, &load, 1);
    let usage = last_report(&c);
    let [noisy @ Usage { tenant: NOISY, .. }, quiet @ Usage { tenant: QUIET, .. }] = usage[..]
    else {
        panic!("{usage:?}")
    };
    assert!(noisy.done <= cost_of(15) && noisy.wanted > cost_of(500), "{usage:?}");
    assert!(noisy.done > quiet.done && quiet.wanted <= cost_of(2), "{usage:?}");
    assert_eq!(quiet.offered, Cost::ZERO, "none of its requests had to wait");
}

/// The windows that `p1` grants in answer to a report in which each tenant is as busy as the others.
fn windows_of_the_log<const N: usize>(c: &mut Cluster, tenants: [Principal; N]) -> [Cost; N] {
    let (done, offered, wanted) = (cost_of(100), cost_of(100), cost_of(1_000_000));
    let usage = tenants
        .map(|tenant| Usage { tenant, done, offered, wanted, next: Cost::ZERO, is_holding: false })
        .into();
    c.run_ms(PERIOD_MS);
    c.forget_sent();
    let sent = c.host("b1").cx.now;
    c.inject(
        "b1",
        "p1",
        Message::Proxy(ToProxy::Ping { asker: Role::Batcher, sent, usage, is_in_touch: true }),
    );
    let pong = c.sent("p1 > b1 Pong").remove(0).envelope.message;
    let Message::Batcher(ToBatcher::Pong { grant, .. }) = pong else { unreachable!() };
    std::array::from_fn(|index| grant.windows[index].1)
}

#[test]
fn a_tenant_whose_votes_are_large_gets_a_smaller_window_of_the_log() {
    let mut c = cluster(1);
    c.lose("b > p1 Ping");
    let [noisy, quiet] = windows_of_the_log(&mut c, [NOISY, QUIET]);
    assert_eq!(noisy, quiet);
    c.inject("r1", "p1", Message::Proxy(ToProxy::Surcharges(vec![(NOISY, cost_of(10_000))])));
    let [noisy, quiet] = windows_of_the_log(&mut c, [NOISY, QUIET]);
    assert!(noisy * 10 < quiet, "{noisy:?} and {quiet:?}");
}

#[test]
fn a_nodes_own_work_gets_the_same_window_of_the_log_as_a_tenants() {
    let last_windows = |first: Principal| {
        let mut c = cluster(1);
        c.lose("b > p1 Ping");
        for _ in 0..10 {
            windows_of_the_log(&mut c, [first, QUIET]);
        }
        windows_of_the_log(&mut c, [first, QUIET])
    };
    let [node, quiet] = last_windows(Principal::of_node(1));
    assert!(node == quiet && node > Cost::ZERO, "{node:?} and {quiet:?}");
    assert_eq!([node, quiet], last_windows(NOISY), "a tenant in its place gets another window");
}

#[test]
fn a_log_that_has_a_queue_holds_back_a_heavy_tenant_and_not_a_quiet_one() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    let (noisy, quiet) = (connect(&mut c, NOISY, 0), connect(&mut c, QUIET, 0));
    let (long, mut tags) = ("x".repeat(100_000), Vec::new());
    c.hold("a > p Accepted");
    for _ in 0..12 {
        for _ in 0..40 {
            c.write_as(noisy, &long);
            let held = c.count("b1", Note::RequestsHeld);
            tags.push(c.write_as(quiet, "y"));
            assert_eq!(c.count("b1", Note::RequestsHeld), held);
            c.run_ms(1);
        }
        c.release("a > p Accepted");
    }
    assert!(c.count("b1", Note::RequestsHeld) > 0);
    c.heal();
    c.run_until("the quiet tenant has its answers", |c| answered(c, &tags) == tags.len());
}

#[test]
fn a_replica_gets_no_reads_while_it_cannot_reach_an_unbatcher_that_clients_use() {
    for (unbatcher, is_avoided) in [("u1", true), ("b2", false)] {
        let mut c = cluster(2);
        let client = connect(&mut c, QUIET, 0);
        for period in 0..30 {
            pong(&mut c, "r1", Duration::ZERO, &[unbatcher], grant_of(10));
            grant(&mut c, "r2", 10);
            if period == 15 {
                c.forget_sent();
            }
            c.read_as(client);
            c.run_ms(PERIOD_MS);
        }
        assert_eq!(c.sent("b1 > r1 Read").is_empty(), is_avoided);
    }
}

#[test]
fn a_shard_whose_replicas_all_name_an_unbatcher_as_unreachable_still_finishes_work() {
    let mut c = cluster(1);
    let client = connect(&mut c, QUIET, 0);
    let mut tags = Vec::new();
    for _ in 0..30 {
        pong(&mut c, "r1", Duration::ZERO, &["u1"], grant_of(20));
        tags.extend([c.read_as(client)].into_iter().chain(writes(&mut c, client, 5)));
        c.run_ms(PERIOD_MS);
    }
    assert_eq!(answered(&c, &tags), tags.len());
}

#[test]
fn a_client_of_a_dead_unbatcher_does_not_make_a_dead_replica_hold_up_the_others() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    let (good, b2) = (connect(&mut c, QUIET, 0), c.id("b2"));
    c.request(good, |_| Request::Attach { unbatcher: b2, conn: good.conn });
    connect(&mut c, NOISY, 0);
    ["u1", "r3"].iter().for_each(|node| c.crash(node));
    c.run_ms(2000);
    for _ in 0..600 {
        writes(&mut c, good, 10);
        c.run_ms(5);
    }
    assert_eq!(c.count("b1", Note::WritesAdmitted), 6000);
}

#[test]
fn a_slow_log_does_not_widen_the_window_of_a_tenant_that_only_reads() {
    let mut c = cluster(1);
    let (reader, writer) = (connect(&mut c, NOISY, 0), connect(&mut c, QUIET, 0));
    c.delay("p > b1 Logged", 40);
    let windows = [NOISY, QUIET].map(|tenant| (tenant, window_of(10))).into();
    let grant = Grant { windows, ..grant_of(10) };
    for _ in 0..20 {
        pong(&mut c, "r1", Duration::ZERO, &[], grant.clone());
        _ = (c.read_as(reader), c.write_as(writer, "x"));
        c.run_ms(PERIOD_MS);
    }
    pong(&mut c, "r1", Duration::ZERO, &[], grant);
    let reads: Vec<_> = (0..1000).map(|_| c.read_as(reader)).collect();
    let writes = writes(&mut c, writer, 1000);
    c.run_ms(PERIOD_MS);
    assert_within(20..=cost_of(10) / price::READ, answered(&c, &reads));
    assert_within(35..=50, answered(&c, &writes));
}

#[test]
fn a_batcher_sends_nothing_through_a_closed_window_and_asks_for_a_turn() {
    let mut c = cluster(1);
    let (noisy, quiet) = (connect(&mut c, NOISY, 0), connect(&mut c, QUIET, 0));
    offer(&mut c, &[(noisy, 1), (quiet, 1)], 2);
    pong(&mut c, "r1", Duration::ZERO, &[], Grant { closed: vec![NOISY], ..grant_of(10) });
    let [held, free] = [noisy, quiet].map(|client| writes(&mut c, client, 1));
    c.run_ms(3 * PERIOD_MS);
    assert_eq!((answered(&c, &held), answered(&c, &free)), (0, 1));
    let next = Vec::from_iter(last_report(&c).iter().map(|it| (it.tenant, it.next, it.is_holding)));
    assert_eq!(next, [(NOISY, cost_of(1), true), (QUIET, cost_of(1), false)]);
    grant(&mut c, "r1", 10);
    c.run_ms(PERIOD_MS);
    assert_eq!(answered(&c, &held), 1);
}

#[test]
fn a_flood_that_waits_for_a_shard_is_reported_to_the_log_too_if_that_is_full() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    offer(&mut c, &[(client, 1)], 2);
    c.lose("p > b1 Pong");
    c.lose("p > b1 Logged");
    let as_proxy = ToBatcher::Pong {
        unfinished: Default::default(),
        role: Role::Proxy,
        sent: c.host("b1").cx.now,
        backlog: Delay::ZERO,
        over_budget: Vec::new(),
        onward: Delay::ZERO,
        distant: Vec::new(),
        room_bytes: None,
        grant: Grant {
            others: price::logged(1) * 19 + Cost::from_nanos(1),
            horizon: Duration::from_millis(1),
            ..grant_of(0)
        },
    };
    c.inject("p1", "b1", Message::Batcher(as_proxy));
    grant(&mut c, "r1", 20);
    c.forget_sent();
    writes(&mut c, client, 500);
    c.run_ms(3 * PERIOD_MS);
    let reports = c.sent("b1 > p1 Ping").into_iter().flat_map(|it| match it.envelope.message {
        Message::Proxy(ToProxy::Ping { usage, .. }) => usage,
        _ => Vec::new(),
    });
    let offered = reports.fold(Cost::ZERO, |sum, it| sum + it.offered);
    assert!(offered >= price::logged(1) * 450, "{offered:?}");
}

#[test]
fn writes_do_not_queue_for_another_second_when_their_overload_moves_from_the_shard_to_the_log() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    c.lose("p > b1 Pong");
    let period = |c: &mut Cluster, in_log: usize, on_shard: usize| {
        let as_proxy = ToBatcher::Pong {
            unfinished: Default::default(),
            role: Role::Proxy,
            sent: c.host("b1").cx.now,
            backlog: Delay::ZERO,
            over_budget: Vec::new(),
            onward: Delay::ZERO,
            distant: Vec::new(),
            room_bytes: None,
            grant: Grant { others: price::logged(1) * in_log, ..grant_of(0) },
        };
        c.inject("p1", "b1", Message::Batcher(as_proxy));
        grant(c, "r1", on_shard);
        let tags = writes(c, client, 40);
        c.run_ms(PERIOD_MS);
        tags
    };
    c.delay("p > b1 Logged", PERIOD_MS - 1);
    (0..150).for_each(|_| _ = period(&mut c, 1000, 10));
    let periods: Vec<_> = (0..40).map(|_| period(&mut c, 10, 1000)).collect();
    let early = periods[..30].concat();
    assert!(refused(&c, &early) > early.len() / 2);
    assert_eq!(answered(&c, &early) + refused(&c, &early), early.len(), "some still wait");
}

#[test]
fn the_writes_in_flight_on_a_slow_log_are_no_more_than_a_small_replica_has_memory_for() {
    let mut c = Cluster::new(Shape { replicas: 1, ..MAJORITY });
    c.host("r1").cx.settings.state_limit_bytes = 64 << 20;
    ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = 200);
    let noisy = Vec::from_iter((3..7).map(|tenant| connect(&mut c, Principal(tenant), 0)));
    let (quiet, mut quiet_tags) = (connect(&mut c, QUIET, 0), Vec::new());
    let (mut applied, mut slots, mut most_in_flight) = (0, 0, 0);
    for _ in 0..800 {
        noisy.iter().for_each(|&client| _ = writes(&mut c, client, 150));
        quiet_tags.extend(writes(&mut c, quiet, 1));
        c.forget_sent();
        c.run_ms(PERIOD_MS);
        let log = c.log("r1");
        applied += log[slots..].iter().map(|it| crate::harness::writes(it).len()).sum::<usize>();
        slots = log.len();
        let admitted = c.count("b1", Note::WritesAdmitted) as usize;
        most_in_flight = most_in_flight.max(admitted.saturating_sub(applied));
    }
    let room = (16 << 20) / price::MOST_BYTES_PER_WRITE as usize;
    assert_within(room / 2..=room + room / 50, most_in_flight);
    assert_eq!(refused(&c, &quiet_tags[400..]), 0);
}
