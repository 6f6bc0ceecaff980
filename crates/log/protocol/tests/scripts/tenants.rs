//! A node prices every request, so that its driver can share the node's time between tenants.

use std::sync::Arc;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::wire::frontend::{Admin, Refusal, Request, Response};
use gridlog_protocol::{
    ClientId, ConnId, Cost, Effect, NodeId, PartitionId, Principal, Seq, Tag, codec,
};

use crate::harness::{Client, Cluster, MAJORITY, Reply};

const TAG: Tag = Tag(0);
const TURN: Cost = Cost::from_micros(1000);

fn connect(c: &mut Cluster, node: &'static str) -> Client {
    let rights = Rights::Volumes(Arc::default());
    c.connect_with(Credentials { principal: Principal(1), rights }, node, 0)
}

/// Returns how many bytes of `requests` were served within the budget, and what they cost.
fn serve(c: &mut Cluster, from: Client, requests: &[u8], budget: Cost) -> (usize, Cost) {
    let mut rest = requests;
    let served = c.host(from.batcher).on_client_requests(from.conn, &mut rest, budget, |_| {});
    served.outcome.unwrap();
    (requests.len() - rest.len(), served.cost)
}

/// How many copies of `request` the node serves in one turn.
fn served_in_a_turn(c: &mut Cluster, node: &'static str, request: &Request) -> usize {
    let (client, one) = (connect(c, node), codec::encode(request));
    let (bytes, cost) = serve(c, client, &one.repeat(10_000), TURN);
    assert!(cost >= TURN, "{request:?} is too cheap to use up a turn");
    bytes / one.len()
}

#[test]
fn a_turn_of_membership_requests_gets_few_bytes_of_answers_from_an_acceptor() {
    let mut c = Cluster::new(MAJORITY);
    let answered = served_in_a_turn(&mut c, "a1", &Request::Membership { tag: TAG });
    let membership = c.host("a1").cx.membership.clone();
    let answer_bytes = codec::encode(&Response::Membership { tag: TAG, membership }).len();
    assert!((1..100 << 10).contains(&(answered * answer_bytes)), "{answered} answers");
}

#[test]
fn no_kind_of_request_is_free() {
    let requests = [
        Request::Hello { tag: TAG, unbatcher: None },
        Request::Membership { tag: TAG },
        Request::Attach { unbatcher: NodeId(0), conn: ConnId(0) },
        Request::ActFor { principal: Principal(2) },
        Request::OpenProvisionalSession { tag: TAG },
        Request::Renew { client: ClientId(1), floor: Seq(1) },
    ];
    for request in requests {
        let served = served_in_a_turn(&mut Cluster::new(MAJORITY), "b1", &request);
        assert!((1..=5000).contains(&served), "{served} of {request:?}");
    }
}

#[test]
fn a_request_that_is_refused_still_pays_for_each_partition_that_it_names() {
    let [narrow, wide] = [2, 1000].map(|named| {
        let partitions = (0..named).map(PartitionId).collect();
        let read = Request::ReadMany { tag: TAG, partitions, query: b"x" };
        served_in_a_turn(&mut Cluster::new(MAJORITY), "a1", &read)
    });
    assert!(wide * 50 < narrow, "{wide} against {narrow}");
}

#[test]
fn answers_cannot_be_directed_to_a_node_that_does_not_serve_clients() {
    let mut c = Cluster::new(MAJORITY);
    let client = c.connect("b1", 0);
    for unbatcher in [c.id("a1"), c.id("l1"), NodeId(12345)] {
        c.request(client, |_| Request::Attach { unbatcher, conn: client.conn });
        let write = c.write_as(client, "x");
        assert_eq!(c.wait_for(write), Reply::Refused(Refusal::Unavailable));
    }
}

#[test]
fn an_order_that_will_be_denied_is_not_decoded() {
    let mut c = Cluster::new(MAJORITY);
    let hostile = connect(&mut c, "l1");
    let order = Admin::Reconfigure(Arc::clone(&c.host("l1").cx.membership));
    let whole = codec::encode(&Request::Admin { tag: Tag(7), order });
    // Decoding half of it would fail. A variant's number may also be padded to two bytes.
    let (half, padded) =
        (&whole[..whole.len() / 2], [&[whole[0] | 0x80, 0], &whole[1..9]].concat());
    for bytes in [half, &padded] {
        c.run_ms(1);
        assert_eq!(serve(&mut c, hostile, bytes, Cost::MAX).0, bytes.len());
        let Some(Effect::Answer(_, answer)) = c.host("l1").cx.effects.pop() else { panic!() };
        assert_eq!(
            codec::decode(&answer),
            Ok(Response::Refused { tag: Tag(7), why: Refusal::Denied })
        );
    }
}
