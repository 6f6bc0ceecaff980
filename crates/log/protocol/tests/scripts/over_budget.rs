//! A batcher holds back the tenants that replicas name as over their budget for stored results.

use std::time::Duration;

use gridlog_protocol::peers::Delay;
use gridlog_protocol::wire::frontend::{NO_FLOOR, Refusal, Request};
use gridlog_protocol::wire::grant::Grant;
use gridlog_protocol::wire::message::{Message, ToBatcher};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, Cost, Principal, Role, Route, Seq, Tag, codec};

use crate::harness::{Client, Cluster, MAJORITY, Reply};

/// The principal of every client in a script.
const TENANT: Principal = Principal(0);
const REFUSED: Reply = Reply::Refused(Refusal::TooManyResults);

fn report(c: &mut Cluster, replica: &str, over_budget: &[Principal]) {
    let (sent, backlog, over_budget) = (c.host("b1").cx.now, Delay::ZERO, over_budget.to_vec());
    let pong = ToBatcher::Pong {
        unfinished: Default::default(),
        role: Role::Replica,
        sent,
        backlog,
        over_budget,
        onward: Delay::ZERO,
        distant: Vec::new(),
        grant: Grant {
            windows: Vec::new(),
            others: Cost::MAX,
            horizon: Duration::from_millis(1),
            closed: Vec::new(),
        },
        room_bytes: Some(16 << 20),
    };
    c.inject(replica, "b1", Message::Batcher(pong));
}

fn write_oldest(c: &mut Cluster, client: Client) -> Tag {
    c.request(client, |tag| Request::Write {
        tag,
        client: ClientId(client.conn.0),
        seq: Seq(tag.0),
        floor: Seq(tag.0),
        route: Route::One(client.partition),
        width: 1,
        command: b"o",
    })
}

#[test]
fn a_tenant_that_is_over_budget_gets_only_its_oldest_write_into_the_log() {
    let mut c = Cluster::new(MAJORITY);
    let client = c.connect("b1", 0);
    report(&mut c, "r1", &[TENANT]);
    report(&mut c, "r2", &[]);
    let (newer, oldest) = (c.write_as(client, "x"), write_oldest(&mut c, client));
    assert_eq!(c.wait_for(newer), REFUSED);
    assert_eq!([c.result(oldest), c.contents()], ["o"; 2]);

    report(&mut c, "r1", &[Principal(1)]);
    c.commit("y");
}

#[test]
fn a_tenant_that_calls_every_write_its_oldest_is_paced() {
    let mut c = Cluster::new(MAJORITY);
    let client = c.connect("b1", 0);
    report(&mut c, "r1", &[TENANT]);
    let tags: Vec<_> = (0..1000).map(|_| write_oldest(&mut c, client)).collect();
    assert_eq!(tags.into_iter().filter(|&tag| c.wait_for(tag) != REFUSED).count(), 250);
}

#[test]
fn the_oldest_writes_of_many_tenants_together_are_paced_by_the_replicas_memory() {
    let mut c = Cluster::new(MAJORITY);
    let client = c.connect("b1", 0);
    report(&mut c, "r1", &Vec::from_iter((0..40).map(Principal)));
    let tags: Vec<_> = (0..1000).map(|_| write_oldest(&mut c, client)).collect();
    // A fortieth of what 16 MiB allow in a tenth of a second.
    assert_eq!(tags.into_iter().filter(|&tag| c.wait_for(tag) != REFUSED).count(), 21);
}

#[test]
fn the_report_of_a_replica_that_has_died_lapses() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("r1");
    report(&mut c, "r1", &[TENANT]);
    c.run_ms(500);
    let early = c.write("x");
    assert_eq!(c.wait_for(early), REFUSED);
    c.run_ms(1000);
    c.commit("y");
}

/// Each renewal goes to every lane of every shard, and a gateway's connection has many sessions.
#[test]
fn sessions_that_take_turns_on_a_connection_are_each_renewed_once() {
    let mut c = Cluster::new(MAJORITY);
    let gateway = c.connect("b1", 0);
    for turn in 0..30 {
        c.request(gateway, |_| Request::Renew { client: ClientId(77 + turn % 3), floor: Seq(9) });
    }
    c.commit("y");
    let batches = c.log("r1").iter().flat_map(|value| value.batches());
    let records = batches.flat_map(|batch| codec::decode_each(&batch.broadcast));
    let renewals = records.filter(|it| matches!(it, Ok(Broadcast::Renew { floor: Seq(9), .. })));
    assert_eq!(renewals.count(), 3);
}

/// Otherwise a caller that retries would keep alive the very results for which it is refused.
#[test]
fn a_refused_write_renews_its_session_only_if_its_floor_gives_up_results() {
    let cases = [(5000, NO_FLOOR.0, false), (5000, 3976, false), (9, 1, false), (5000, 4999, true)];
    for (seq, floor, should_renew) in cases {
        let mut c = Cluster::new(MAJORITY);
        let client = c.connect("b1", 0);
        report(&mut c, "r1", &[TENANT]);
        let (seq, floor, route) = (Seq(seq), Seq(floor), Route::One(client.partition));
        let refused = c.request(client, |tag| Request::Write {
            tag,
            client: ClientId(77),
            seq,
            floor,
            route: route.clone(),
            width: 1,
            command: b"x",
        });
        assert_eq!(c.wait_for(refused), REFUSED);
        report(&mut c, "r1", &[]);
        c.commit("y");

        let batches = c.log("r1").iter().flat_map(|value| value.batches());
        let mut records = batches.flat_map(|batch| codec::decode_each(&batch.broadcast));
        let renews =
            records.any(|it| matches!(it, Ok(Broadcast::Renew { client: ClientId(77), .. })));
        assert_eq!(renews, should_renew, "write {seq:?} with floor {floor:?}");
    }
}
