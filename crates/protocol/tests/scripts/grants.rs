//! Resources grant rates while they have a queue. A batcher holds the requests that have no credit,
//! and refuses them only in a standing overload.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::wire::frontend::{Refusal, Request};
use gridlog_protocol::wire::grant::{Grant, Usage};
use gridlog_protocol::wire::message::{Message, ToBatcher, ToReplica};
use gridlog_protocol::{ClientId, Note, PartitionId, Principal, Role, Seq, Tag, price};

use crate::harness::{Client, Cluster, MAJORITY, Reply, Shape};

const NOISY: Principal = Principal(1);
const QUIET: Principal = Principal(2);
/// Scripted replicas answer this often.
const PERIOD_MS: u64 = 10;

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

/// The rate that pays a shard for so many small writes in each period.
fn rate_of(writes: usize) -> f32 {
    (price::POSITION * writes).per(Duration::from_millis(PERIOD_MS)) as f32
}

/// The replica grants each tenant so many writes in a period, or lifts the limit.
fn grant(c: &mut Cluster, replica: &str, writes: Option<usize>) {
    let grant = writes.map(|writes| Grant { rates: Vec::new(), others: rate_of(writes) });
    pong(c, replica, grant);
}

fn pong(c: &mut Cluster, replica: &str, grant: Option<Grant>) {
    let (sent, backlog, over_budget) = (c.host("b1").cx.now, Duration::ZERO, Vec::new());
    let pong = ToBatcher::Pong {
        role: Role::Replica,
        sent,
        backlog,
        over_budget,
        unreachable: Vec::new(),
        grant,
    };
    c.inject(replica, "b1", Message::Batcher(pong));
}

/// In each of so many periods, `r1` grants ten writes and each client sends its number of them.
/// Returns each client's tags.
fn offer(c: &mut Cluster, load: &[(Client, usize)], periods: usize) -> Vec<Vec<Tag>> {
    let mut all = vec![Vec::new(); load.len()];
    for _ in 0..periods {
        grant(c, "r1", Some(10));
        for (tags, &(client, count)) in all.iter_mut().zip(load) {
            tags.extend((0..count).map(|_| c.write_as(client, "x")));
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

#[track_caller]
fn assert_within(range: RangeInclusive<usize>, count: usize) {
    assert!(range.contains(&count), "{count} is not in {range:?}");
}

#[test]
fn heavy_tenants_that_the_cluster_keeps_up_with_are_neither_held_nor_refused() {
    let mut c = Cluster::new(MAJORITY);
    let heavy = [NOISY, QUIET].map(|tenant| connect(&mut c, tenant, 0));
    for _ in 0..300 {
        heavy.iter().for_each(|&client| (0..500).for_each(|_| _ = c.write_as(client, "x")));
        c.run_ms(1);
    }
    assert_eq!(c.count("b1", Note::WritesAdmitted), 300_000);
    assert_eq!(c.count("b1", Note::RequestsHeld), 0);
}

#[test]
fn a_burst_is_held_and_then_sent_in_order_at_the_granted_rate() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    grant(&mut c, "r1", Some(10));
    let texts: Vec<_> = (0..500).map(|number| format!("{number:03}")).collect();
    let burst: Vec<_> = texts.iter().map(|text| c.write_as(client, text)).collect();
    assert_within(490..=495, c.count("b1", Note::RequestsHeld) as usize);
    offer(&mut c, &[], 20);
    assert_within(180..=211, answered(&c, &burst));
    offer(&mut c, &[], 35);
    assert_eq!((answered(&c, &burst), c.writes("r1")), (500, texts));
}

#[test]
fn held_requests_go_at_once_when_the_limit_is_lifted() {
    let mut c = cluster(1);
    let client = connect(&mut c, NOISY, 0);
    let flood = offer(&mut c, &[(client, 1000)], 5).remove(0);
    grant(&mut c, "r1", None);
    c.run_ms(PERIOD_MS);
    assert_eq!(answered(&c, &flood), 5000);
}

#[test]
fn an_overload_is_shed_only_once_it_has_stood_for_a_second_and_the_rate_is_still_served() {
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
fn a_tenant_that_offers_far_more_than_its_rate_can_still_open_sessions() {
    let mut c = cluster(1);
    let heavy = connect(&mut c, NOISY, 0);
    offer(&mut c, &[(heavy, 100)], 150);
    let flood: Vec<_> = (0..100).map(|_| c.write_as(heavy, "x")).collect();
    let open = c.request(heavy, |tag| Request::OpenSession { tag });
    offer(&mut c, &[(heavy, 100)], 20);
    assert_eq!((refused(&c, &flood) > 0, refused(&c, &[open])), (true, 0));
}

#[test]
fn a_tenant_does_not_earn_more_than_its_rate_by_sending_in_pulses() {
    let mut c = cluster(1);
    let hostile = connect(&mut c, NOISY, 0);
    for _ in 0..20 {
        offer(&mut c, &[(hostile, 1000)], 1);
        offer(&mut c, &[], 9);
    }
    assert_within(1500..=2011, c.count("b1", Note::WritesAdmitted) as usize);
}

#[test]
fn a_tenant_that_the_grant_names_gets_that_rate() {
    let mut c = cluster(1);
    let clients = [NOISY, QUIET].map(|tenant| connect(&mut c, tenant, 0));
    clients.iter().for_each(|&client| _ = c.write_as(client, "x"));
    pong(&mut c, "r1", Some(Grant { rates: vec![(NOISY, rate_of(10))], others: rate_of(100) }));
    let tags = clients.map(|it| (0..1000).map(|_| c.write_as(it, "x")).collect::<Vec<_>>());
    c.run_ms(4 * PERIOD_MS);
    assert_within(40..=51, answered(&c, &tags[0]));
    assert_within(400..=501, answered(&c, &tags[1]));
}

#[test]
fn the_most_generous_grant_of_a_shards_replicas_holds() {
    for (second, range) in [(Some(5), 40..=51), (Some(100), 400..=501), (None, 1000..=1000)] {
        let mut c = cluster(2);
        let client = connect(&mut c, NOISY, 0);
        grant(&mut c, "r1", Some(10));
        grant(&mut c, "r2", second);
        let tags: Vec<_> = (0..1000).map(|_| c.write_as(client, "x")).collect();
        c.run_ms(4 * PERIOD_MS);
        assert_within(range, answered(&c, &tags));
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
fn a_flood_of_session_requests_is_held_to_the_granted_rate() {
    let kinds: [fn(Tag) -> Request<'static>; 3] = [
        |tag| Request::OpenSession { tag },
        |tag| Request::CloseSession { tag, client: ClientId(1) },
        |tag| Request::Renew { client: ClientId(tag.0), floor: Seq(1) },
    ];
    for kind in kinds {
        let mut c = cluster(1);
        let flooder = connect(&mut c, NOISY, 0);
        grant(&mut c, "r1", Some(100));
        (0..1000).for_each(|_| _ = c.request(flooder, kind));
        assert_within(979..=980, c.count("b1", Note::RequestsHeld) as usize);
    }
}

#[test]
fn a_batcher_reports_what_each_tenant_sent_and_what_it_wanted() {
    let mut c = cluster(1);
    let load = [(connect(&mut c, NOISY, 0), 40), (connect(&mut c, QUIET, 0), 2)];
    offer(&mut c, &load, 20);
    let ping = c.sent("b1 > r1 Ping").pop().unwrap().envelope.message;
    let Message::Replica(ToReplica::Ping { usage, .. }) = ping else { unreachable!() };
    let [noisy @ Usage { tenant: NOISY, .. }, quiet @ Usage { tenant: QUIET, .. }] = usage[..]
    else {
        panic!("{usage:?}")
    };
    assert!(
        (rate_of(9)..rate_of(11)).contains(&noisy.sent) && noisy.wanted > rate_of(40),
        "{usage:?}"
    );
    assert!(
        (rate_of(1)..rate_of(3)).contains(&quiet.sent) && quiet.wanted < rate_of(3),
        "{usage:?}"
    );
}

#[test]
fn proxy_leaders_grant_rates_while_the_log_has_a_queue_and_a_quiet_tenant_is_not_held() {
    let has_grant = |c: &mut Cluster| {
        let pong = c.sent("p > b1 Pong").pop().unwrap().envelope.message;
        matches!(pong, Message::Batcher(ToBatcher::Pong { grant: Some(_), .. }))
    };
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
    assert!(has_grant(&mut c) && c.count("b1", Note::RequestsHeld) > 0);

    tags.push(c.write_as(quiet, "y"));
    c.run_ms(10);
    c.heal();
    c.release("a > p Accepted");
    c.run_until("the limit is lifted", |c| !has_grant(c));
    assert_eq!(answered(&c, &tags), tags.len());
}

#[test]
fn a_replica_gets_no_reads_while_it_cannot_reach_an_unbatcher_that_clients_use() {
    for (unbatcher, is_avoided) in [("u1", true), ("b2", false)] {
        let mut c = cluster(2);
        let client = connect(&mut c, QUIET, 0);
        for period in 0..30 {
            let (sent, backlog, unreachable) =
                (c.host("b1").cx.now, Duration::ZERO, vec![c.id(unbatcher)]);
            let (role, over_budget) = (Role::Replica, Vec::new());
            let pong =
                ToBatcher::Pong { role, sent, backlog, over_budget, unreachable, grant: None };
            c.inject("r1", "b1", Message::Batcher(pong));
            grant(&mut c, "r2", None);
            if period == 15 {
                c.forget_sent();
            }
            c.read_as(client);
            c.run_ms(PERIOD_MS);
        }
        assert_eq!(c.sent("b1 > r1 Read").is_empty(), is_avoided);
    }
}
