//! Each tenant is charged for what it causes, and is held back before others have to wait for it.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::tenants::{Charge, Cost, Turn};
use gridlog_protocol::wire::frontend::{
    Admin, MAX_REQUEST_FRAME_BYTES, Refusal, Request, Response,
};
use gridlog_protocol::wire::message::{Message, ToBatcher};
use gridlog_protocol::{
    ClientId, ConnId, Effect, NodeId, Note, PartitionId, Principal, Role, Route, Seq, Tag, codec,
};

use crate::harness::{Client, Cluster, MAJORITY, Reply, Shape};

const HOSTILE: Principal = Principal(1);
const QUIET: Principal = Principal(2);
/// What the driver in these scripts gives a tenant that is not limited, each millisecond.
const UNLIMITED_TURN: Cost = Cost::from_micros(2000);
/// What a driver takes from a socket at once. Any more is a backlog.
const READ_BYTES: usize = 64 << 10;
const TAG: Tag = Tag(0);

/// A connection of a tenant, to any node.
#[derive(Clone, Copy)]
struct Caller {
    tenant: Principal,
    client: Client,
}

impl Caller {
    fn connect(c: &mut Cluster, node: &'static str, tenant: Principal, partition: u16) -> Caller {
        Caller::connect_with(Rights::Volumes(Arc::default()), c, node, tenant, partition)
    }

    fn connect_with(
        rights: Rights,
        c: &mut Cluster,
        node: &'static str,
        tenant: Principal,
        partition: u16,
    ) -> Caller {
        let credentials = Credentials { principal: tenant, rights };
        Caller { tenant, client: c.connect_with(credentials, node, partition) }
    }

    /// Takes one turn, as a driver would give it, with as many of `requests` as it allows. Returns
    /// how many bytes of them were served.
    fn offer(self, c: &mut Cluster, mut requests: &[u8]) -> usize {
        let (host, offered) = (c.host(self.client.batcher), requests.len());
        let budget = match host.next_turn(self.tenant) {
            Turn::Unlimited => UNLIMITED_TURN,
            Turn::Shared(budget) | Turn::Limited(budget) => budget,
            Turn::After(_) => return 0,
        };
        let served = host.on_client_requests(self.client.conn, &mut requests, budget, |_| {});
        served.outcome.unwrap();
        let backlogged = if offered > READ_BYTES { served.cost } else { Cost::ZERO };
        host.charge(self.tenant, Charge { cost: served.cost, backlogged });
        offered - requests.len()
    }

    /// Offers `requests` over and over for that long. Returns how many times they were served.
    fn flood(self, c: &mut Cluster, requests: &[Request], ms: u64) -> usize {
        let one: Vec<u8> = requests.iter().flat_map(codec::encode).collect();
        let frame = one.repeat(MAX_REQUEST_FRAME_BYTES / one.len());
        let turn = |_| {
            let served = self.offer(c, &frame);
            c.run_ms(1);
            served
        };
        (0..ms).map(turn).sum::<usize>() / one.len()
    }

    /// Takes turns until `waiting` is empty, or until it has to wait.
    fn catch_up(self, c: &mut Cluster, waiting: &mut Vec<u8>) {
        while !waiting.is_empty()
            && let served @ 1.. = self.offer(c, waiting)
        {
            waiting.drain(..served);
        }
    }

    fn write(self) -> Request<'static> {
        let (client, seq, floor) = (ClientId(1), Seq(1), Seq(0));
        let route = Route::One(self.client.partition);
        Request::Write { tag: TAG, client, seq, floor, route, width: 1, command: b"x" }
    }

    fn is_limited(self, c: &mut Cluster) -> bool {
        c.host(self.client.batcher).next_turn(self.tenant) != Turn::Unlimited
    }
}

/// One replica to a shard, whose backlog is whatever the script says.
fn cluster(shards: u16) -> Cluster {
    Cluster::new(Shape { replicas: 1, shards, ..MAJORITY })
}

/// A script's clock ticks in milliseconds, so every role wakes late and pauses for up to four of
/// them between batches. A script in which a flood's rate should grow must not take that for a queue.
fn tolerate_the_coarse_clock(c: &mut Cluster) {
    c.host("b1").cx.settings.shared_queue_delay = Duration::from_millis(1);
}

/// Makes the quiet tenant active at `b2`, and waits until `b1` can have heard of it.
fn quiet_tenant_writes(c: &mut Cluster, hostile: Caller) {
    let quiet = Caller::connect(c, "b2", QUIET, 0);
    quiet.offer(c, &codec::encode(&quiet.write()));
    hostile.is_limited(c);
    c.run_ms(600);
}

fn report_backlog(c: &mut Cluster, replica: &str, backlog_ms: u64) {
    report(c, replica, backlog_ms, None);
}

fn report(
    c: &mut Cluster,
    replica: &str,
    backlog_ms: u64,
    deferred: Option<(Principal, Duration)>,
) {
    let (sent, backlog) = (c.host("b1").cx.now, Duration::from_millis(backlog_ms));
    let pong =
        ToBatcher::Pong { role: Role::Replica, sent, backlog, over_budget: Vec::new(), deferred };
    c.inject(replica, "b1", Message::Batcher(pong));
}

/// How many writes a tenant gets through in each of some spans of 50 ms, while `r1` has a backlog.
fn writes_beside_backlog(
    c: &mut Cluster,
    from: Caller,
    backlog_ms: u64,
    spans: usize,
) -> Vec<usize> {
    c.lose("r1 > b1 Pong");
    let span = |_| {
        report_backlog(c, "r1", backlog_ms);
        from.flood(c, &[from.write()], 50)
    };
    (0..spans).map(span).collect()
}

/// Each of `callers` sends half a million writes a second for 300 ms, while `r1` has a short queue.
/// For 40 ms of that the batcher does not read them. Returns how many bytes were never served.
fn write_steadily(c: &mut Cluster, callers: &[Caller]) -> usize {
    c.lose("r1 > b1 Pong");
    let mut sockets = vec![Vec::new(); callers.len()];
    for ms in 0..300 {
        if ms % 25 == 0 {
            report_backlog(c, "r1", 5);
        }
        for (caller, waiting) in callers.iter().zip(&mut sockets) {
            waiting.extend(codec::encode(&caller.write()).repeat(500));
            if !(200..240).contains(&ms) {
                caller.catch_up(c, waiting);
            }
        }
        c.run_ms(1);
    }
    sockets.iter().map(Vec::len).sum()
}

#[test]
fn heavy_tenants_that_the_cluster_keeps_up_with_are_neither_held_back_nor_refused() {
    let mut c = cluster(1);
    let heavy = [Principal(3), Principal(4)].map(|it| Caller::connect(&mut c, "b1", it, 0));
    quiet_tenant_writes(&mut c, heavy[0]);
    assert_eq!(write_steadily(&mut c, &heavy), 0);
    assert_eq!(c.count("b1", Note::WritesAdmitted), 300_000);
    assert_eq!(c.count("b1", Note::TenantsHeldBack), 0);
}

#[test]
fn a_newcomers_backlog_is_served_over_time_and_not_all_at_once() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    quiet_tenant_writes(&mut c, hostile);
    hostile.catch_up(&mut c, &mut codec::encode(&hostile.write()).repeat(50_000));
    assert!((1..1000).contains(&c.count("b1", Note::WritesAdmitted)));
    assert_eq!(c.count("b1", Note::RequestsRefused), 0);
}

#[test]
fn a_tenant_that_has_stopped_flooding_gets_its_full_rate_back() {
    let mut c = cluster(1);
    let heavy = Caller::connect(&mut c, "b1", HOSTILE, 0);
    quiet_tenant_writes(&mut c, heavy);
    writes_beside_backlog(&mut c, heavy, 5, 4);
    assert_eq!(c.count("b1", Note::TenantsLimited), 1);
    c.run_ms(50);
    let before = c.count("b1", Note::WritesAdmitted);
    assert_eq!(write_steadily(&mut c, &[heavy]), 0);
    assert_eq!(c.count("b1", Note::WritesAdmitted) - before, 150_000);
}

#[test]
fn a_certificate_for_all_volumes_is_never_limited_but_a_gateways_callers_are() {
    for (rights, limits) in [(Rights::Admin, 0), (Rights::AllVolumes, 0), (Rights::Gateway, 1)] {
        let mut c = cluster(1);
        let heavy = Caller::connect_with(rights, &mut c, "b1", HOSTILE, 0);
        quiet_tenant_writes(&mut c, heavy);
        heavy.flood(&mut c, &[heavy.write()], 100);
        assert_eq!(c.count("b1", Note::TenantsLimited), limits);
    }
}

#[test]
fn a_tenant_whose_reads_a_replica_keeps_deferring_is_limited_though_it_sends_few() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    quiet_tenant_writes(&mut c, hostile);
    c.lose("r1 > b1 Pong");
    for (tenant, waited_ms, limits) in [(QUIET, 90, 0), (HOSTILE, 10, 0), (HOSTILE, 90, 1)] {
        for _ in 0..12 {
            report(&mut c, "r1", 0, Some((tenant, Duration::from_millis(waited_ms))));
            hostile.offer(&mut c, &codec::encode(&hostile.write()));
            c.run_ms(25);
        }
        assert_eq!(c.count("b1", Note::TenantsLimited), limits);
    }
}

/// While `r1` has a queue that only light senders may add to, `send` is called each millisecond of
/// one window in every `period`. Returns how many writes are admitted in 40 windows.
fn pulse(c: &mut Cluster, period: usize, mut send: impl FnMut(&mut Cluster, usize)) -> u64 {
    const WINDOW_MS: usize = 25;
    c.lose("r1 > b1 Pong");
    let before = c.count("b1", Note::WritesAdmitted);
    for window in 0..40 {
        report_backlog(c, "r1", 150);
        for ms in 0..WINDOW_MS {
            if window % period == 0 {
                send(c, ms);
            }
            c.run_ms(1);
        }
    }
    c.count("b1", Note::WritesAdmitted) - before
}

#[test]
fn a_heavy_tenant_does_not_pass_for_a_light_one_because_it_was_refused_or_paused() {
    for period in [1, 3] {
        let mut c = cluster(1);
        let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
        quiet_tenant_writes(&mut c, hostile);
        let writes = codec::encode(&hostile.write()).repeat(500);
        let admitted = pulse(&mut c, period, |c, _| hostile.catch_up(c, &mut writes.clone()));
        assert!(admitted < 4 * 12_500, "{admitted} writes, at 12,500 a window");
    }
}

/// Each connection sends one request in a pulse, so admission control takes none of them for busy.
#[test]
fn a_tenant_that_keeps_up_an_overload_in_pulses_is_limited() {
    let mut c = cluster(1);
    let crowd: Vec<_> = (0..25).map(|_| Caller::connect(&mut c, "b1", HOSTILE, 0)).collect();
    quiet_tenant_writes(&mut c, crowd[0]);
    let (client, seq, floor, route) = (ClientId(1), Seq(1), Seq(0), Route::One(PartitionId(0)));
    let (width, command) = (1000, &[0; 1000]);
    let wide = Request::Write { tag: TAG, client, seq, floor, route, width, command };
    pulse(&mut c, 4, |c, ms| _ = crowd[ms].offer(c, &codec::encode(&wide)));
    assert_eq!(c.count("b1", Note::TenantsLimited), 1);
}

#[test]
fn a_flood_of_membership_requests_gets_few_bytes_of_answers_from_an_acceptor() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "a1", HOSTILE, 0);
    let ask = Request::Membership { tag: TAG };
    let answered = hostile.flood(&mut c, &[ask], 1000);
    let membership = c.host("a1").cx.membership.clone();
    let answer_bytes = codec::encode(&Response::Membership { tag: TAG, membership }).len();
    assert!((1 << 20..4 << 20).contains(&(answered * answer_bytes)), "{answered} answers");
    hostile.offer(&mut c, &codec::encode(&Request::Membership { tag: TAG }).repeat(1000));
    assert!(matches!(c.host("a1").next_turn(HOSTILE), Turn::After(_)));
    assert!(matches!(c.host("a1").next_turn(QUIET), Turn::Limited(_)));
}

#[test]
fn no_kind_of_request_is_free_and_none_that_goes_nowhere_earns_a_higher_rate() {
    let renew = |client| Request::Renew { client: ClientId(client), floor: Seq(1) };
    let floods = [
        vec![Request::Hello { tag: TAG }],
        vec![Request::Membership { tag: TAG }],
        vec![Request::Attach { unbatcher: NodeId(0), conn: ConnId(0) }],
        vec![Request::ActFor { principal: QUIET }],
        vec![Request::OpenSession { tag: TAG }],
        vec![renew(1)],
    ];
    for requests in floods {
        let mut c = cluster(1);
        let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
        quiet_tenant_writes(&mut c, hostile);
        hostile.flood(&mut c, &requests, 300);
        let served = hostile.flood(&mut c, &requests, 100);
        assert!((1..150_000).contains(&served), "{served} of {requests:?}");
    }
}

#[test]
fn a_renewal_that_is_logged_costs_far_more_than_one_that_is_not() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    let renew = |client| Request::Renew { client: ClientId(client), floor: Seq(1) };
    let repeated = hostile.flood(&mut c, &[renew(1), renew(1)], 10);
    let alternating = hostile.flood(&mut c, &[renew(1), renew(2)], 10);
    assert!(alternating * 20 < repeated, "{alternating} against {repeated}");
}

#[test]
fn a_tenant_is_limited_only_while_another_is_active_at_some_batcher() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    let also_hostile = Caller::connect(&mut c, "b2", HOSTILE, 0);
    for caller in [hostile, also_hostile] {
        caller.flood(&mut c, &[caller.write()], 1);
    }
    c.run_ms(1000);
    assert!(!hostile.is_limited(&mut c));

    c.crash("l2");
    quiet_tenant_writes(&mut c, hostile);
    assert!(hostile.is_limited(&mut c));
    c.run_ms(5000);
    assert!(hostile.is_limited(&mut c));
    c.run_until("it is alone again", |c| !hostile.is_limited(c));
}

#[test]
fn a_flood_is_held_to_a_rate_only_while_another_tenant_is_active() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    let alone = hostile.flood(&mut c, &[hostile.write()], 100);
    assert_eq!(c.count("b1", Note::TenantsLimited), 0);

    quiet_tenant_writes(&mut c, hostile);
    let shared = writes_beside_backlog(&mut c, hostile, 5, 6)[5];
    assert!(shared * 10 < alone, "{shared} against {alone}");
    let is_alone_again = |c: &mut Cluster| {
        writes_beside_backlog(c, hostile, 5, 1);
        !hostile.is_limited(c)
    };
    assert!((0..400).any(|_| is_alone_again(&mut c)), "it is still limited after 20 seconds");
}

#[test]
fn a_short_queue_slows_a_tenant_that_shares_the_cluster_and_it_speeds_up_again_afterwards() {
    let mut c = cluster(1);
    tolerate_the_coarse_clock(&mut c);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    let alone = writes_beside_backlog(&mut c, hostile, 5, 3);
    assert!(alone[2] >= alone[0], "{alone:?}");

    c.heal();
    quiet_tenant_writes(&mut c, hostile);
    let queued = writes_beside_backlog(&mut c, hostile, 5, 6);
    assert!(queued[5] > 0 && queued[5] < alone[0] / 10, "{queued:?} against {alone:?}");
    assert_eq!(c.count("b1", Note::RequestsRefused), 0);
    let calm = writes_beside_backlog(&mut c, hostile, 0, 36);
    assert!(calm[35] > alone[0] / 2, "{calm:?} against {alone:?}");
}

#[test]
fn a_tenant_that_offers_far_more_than_its_rate_still_gets_its_rate_and_keeps_its_sessions() {
    let mut c = cluster(1);
    let heavy = Caller::connect(&mut c, "b1", HOSTILE, 0);
    quiet_tenant_writes(&mut c, heavy);
    let held_back = writes_beside_backlog(&mut c, heavy, 5, 6)[5] as u64;

    c.host("b1").on_client_backlog(Duration::from_secs(1));
    let before = c.count("b1", Note::WritesAdmitted);
    let offered = writes_beside_backlog(&mut c, heavy, 5, 1)[0] as u64;
    let admitted = c.count("b1", Note::WritesAdmitted) - before;
    assert!(offered > 10 * admitted, "its socket does not drain: {offered}");
    assert!((held_back / 2..held_back * 2).contains(&admitted), "{admitted} against {held_back}");

    heavy.offer(&mut c, &codec::encode(&heavy.write()).repeat(100));
    let write = c.write_as(heavy.client, "x");
    let open = c.request(heavy.client, |tag| Request::OpenSession { tag });
    c.run_ms(1);
    let overloaded = Some(Reply::Refused(Refusal::Overloaded));
    assert!(c.reply(write) == overloaded && c.reply(open) != overloaded);
}

#[test]
fn a_queue_at_one_shard_does_not_slow_a_tenant_of_another() {
    let mut c = cluster(2);
    tolerate_the_coarse_clock(&mut c);
    let placement = c.host("b1").cx.membership.placement.clone();
    let elsewhere = (1..).find(|&it| placement.shard_of(PartitionId(it)).0 == 1).unwrap();
    let heavy = Caller::connect(&mut c, "b1", HOSTILE, elsewhere);
    quiet_tenant_writes(&mut c, heavy);
    heavy.flood(&mut c, &[heavy.write()], 50);
    assert_eq!(c.count("b1", Note::TenantsLimited), 1);
    let served = writes_beside_backlog(&mut c, heavy, 5, 10);
    assert!(served[9] > served[0], "{served:?}");
}

#[test]
fn a_log_that_has_become_slower_slows_a_tenant_that_shares_it() {
    let mut c = cluster(1);
    tolerate_the_coarse_clock(&mut c);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    quiet_tenant_writes(&mut c, hostile);
    let prompt = hostile.flood(&mut c, &[hostile.write()], 100);
    let slowed = |c: &mut Cluster| {
        c.hold("p > b1 Logged");
        let served = hostile.flood(c, &[hostile.write()], 15);
        c.run_ms(5);
        c.release("p > b1 Logged");
        served
    };
    let served: Vec<_> = (0..15).map(|_| slowed(&mut c)).collect();
    assert!(served[10..].iter().sum::<usize>() < prompt / 3, "{served:?} against {prompt}");
}

#[test]
fn under_pressure_a_light_tenant_is_not_refused_for_having_fewer_connections_than_a_heavy_one() {
    let mut c = cluster(1);
    c.lose("r1 > b1 Pong");
    let crowd: Vec<_> = (0..1000).map(|_| Caller::connect(&mut c, "b1", HOSTILE, 1)).collect();
    let quiet = Caller::connect(&mut c, "b1", QUIET, 1);
    for _ in 0..4 {
        report_backlog(&mut c, "r1", 150);
        crowd.iter().for_each(|it| _ = it.offer(&mut c, &codec::encode(&it.write())));
        quiet.is_limited(&mut c);
        let writes: Vec<_> = (0..20).map(|_| c.write_as(quiet.client, "y")).collect();
        c.run_ms(50);
        writes.into_iter().for_each(|write| assert_eq!(c.result(write), "y"));
    }
}

#[test]
fn answers_cannot_be_directed_to_a_node_that_does_not_serve_clients() {
    let mut c = cluster(1);
    let client = c.connect("b1", 0);
    for unbatcher in [c.id("a1"), c.id("l1"), NodeId(12345)] {
        c.request(client, |_| Request::Attach { unbatcher, conn: client.conn });
        let write = c.write_as(client, "x");
        assert_eq!(c.wait_for(write), Reply::Refused(Refusal::Unavailable));
    }
}

#[test]
fn an_order_that_will_be_denied_is_not_decoded() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "l1", HOSTILE, 0);
    let order = Admin::Reconfigure(Arc::clone(&c.host("l1").cx.membership));
    let whole = codec::encode(&Request::Admin { tag: Tag(7), order });
    // Decoding half of it would fail. A variant's number may also be padded to two bytes.
    let (half, padded) =
        (&whole[..whole.len() / 2], [&[whole[0] | 0x80, 0], &whole[1..9]].concat());
    for bytes in [half, &padded] {
        c.run_ms(1);
        assert_eq!(hostile.offer(&mut c, bytes), bytes.len());
        let Some(Effect::Answer(_, answer)) = c.host("l1").cx.effects.pop() else { panic!() };
        assert_eq!(
            codec::decode(&answer),
            Ok(Response::Refused { tag: Tag(7), why: Refusal::Denied })
        );
    }
}

/// Most of its writes are logged promptly, so no queue stands in the log.
#[test]
fn a_flood_is_slowed_if_the_log_keeps_stalling_for_a_few_milliseconds() {
    let served_with_stalls_of = |stall_ms| {
        let mut c = cluster(1);
        tolerate_the_coarse_clock(&mut c);
        let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
        quiet_tenant_writes(&mut c, hostile);
        let period = |_| {
            if stall_ms == 0 {
                return hostile.flood(&mut c, &[hostile.write()], 25);
            }
            c.hold("p > b1 Logged");
            let while_stalled = hostile.flood(&mut c, &[hostile.write()], stall_ms);
            c.release("p > b1 Logged");
            while_stalled + hostile.flood(&mut c, &[hostile.write()], 25 - stall_ms)
        };
        (0..40).map(period).last().unwrap()
    };
    let (prompt, stalling) = (served_with_stalls_of(0), served_with_stalls_of(10));
    assert!(stalling * 3 < prompt, "{stalling} against {prompt}");
}

#[test]
fn a_newcomer_that_floods_is_limited_before_it_has_sent_much() {
    let mut c = cluster(1);
    let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
    quiet_tenant_writes(&mut c, hostile);
    let served = hostile.flood(&mut c, &[hostile.write()], 45);
    assert_eq!(c.count("b1", Note::TenantsLimited), 1);
    assert!((7000..8000).contains(&served), "{served}");
}

#[test]
fn a_byte_of_a_large_command_costs_more_than_a_byte_of_a_small_one() {
    let bytes_served = |command: &[u8]| {
        let mut c = cluster(1);
        let hostile = Caller::connect(&mut c, "b1", HOSTILE, 0);
        let (client, seq, floor) = (ClientId(1), Seq(1), Seq(0));
        let route = Route::One(hostile.client.partition);
        let write = Request::Write { tag: TAG, client, seq, floor, route, width: 1, command };
        hostile.offer(&mut c, &codec::encode(&write).repeat((1 << 20) / command.len()))
    };
    let (small, large) = (bytes_served(&[0; 1000]), bytes_served(&[0; 16_000]));
    assert!(large * 2 < small, "{large} against {small}");
}

#[test]
fn a_request_that_is_refused_still_pays_for_each_partition_that_it_names() {
    let refused = |named: u16| {
        let mut c = cluster(1);
        let hostile = Caller::connect(&mut c, "a1", HOSTILE, 0);
        let partitions = (0..named).map(PartitionId).collect();
        hostile.flood(&mut c, &[Request::ReadMany { tag: TAG, partitions, query: b"x" }], 100)
    };
    let (narrow, wide) = (refused(2), refused(1000));
    assert!(wide * 50 < narrow, "{wide} against {narrow}");
}

#[test]
fn only_a_tenant_that_leaves_its_answers_unread_pays_for_new_connections() {
    for leaves_unread in [false, true] {
        let mut c = cluster(1);
        assert!(matches!(c.host("u1").next_turn(HOSTILE), Turn::Limited(_)));
        if leaves_unread {
            c.host("u1").on_answers_unread(HOSTILE);
        }
        (0..10).for_each(|_| _ = Caller::connect(&mut c, "u1", HOSTILE, 0));
        assert_eq!(matches!(c.host("u1").next_turn(HOSTILE), Turn::After(_)), leaves_unread);
    }
}
