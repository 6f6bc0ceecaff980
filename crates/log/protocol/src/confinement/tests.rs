use std::sync::Arc;

use super::*;
use crate::wire::addressed::Addressed;
use crate::wire::builder::BatchBuilder;
use crate::wire::rebuild::rebuild;
use crate::wire::value::{Batch, Broadcast, Command, ReplyTo};
use crate::{
    ClientId, ConnId, Participants, PartitionId, Role, Seq, Settings, ShardId, Tag, codec, testing,
};

const SIDECAR: NodeId = NodeId(90);
const SHOP: Principal = Principal(4);
const BANK: Principal = Principal(6);
const REPLY_TO: ReplyTo = ReplyTo { unbatcher: NodeId(1), conn: ConnId(2), tag: Tag(3) };

/// A server to which the sidecar has introduced the shop. A request is the name of its volume.
fn server() -> Context {
    let mut membership = Membership::clone(&testing::two_proxies().membership);
    let any = membership.nodes.values().next().unwrap().clone();
    let roles = [Role::Batcher, Role::Unbatcher, Role::Sidecar].into();
    membership.nodes.insert(SIDECAR, Member { name: "web".into(), roles, ..any });
    let mut cx = Context::new(NodeId(0), membership.into(), Settings::default(), 0);
    cx.gate =
        |volumes, _, bytes| volumes.is_none_or(|it| it.iter().any(|it| it.as_bytes() == bytes));
    cx.introduced.insert(Introduced::default()).add(SIDECAR, shop("shop"));
    cx
}

fn shop(volume: &str) -> Credentials {
    Credentials { principal: SHOP, rights: Rights::Volumes(Arc::new([volume.into()].into())) }
}

/// Every kind of record that holds a request for each of `requests`, and every kind about a session for each of `owners`.
fn batch(cx: &Context, requests: &[(Principal, &str)], owners: &[Principal]) -> Batch {
    let (mut it, Membership { placement, epoch, .. }) = (BatchBuilder::default(), &*cx.membership);
    let (reply_to, responder, client, seq) = (REPLY_TO, NodeId(1), ClientId(5), Seq(1));
    let (partition, both) = (PartitionId(1), Participants::distinct([1, 2].map(PartitionId)));
    for &(principal, volume) in requests {
        let bytes = volume.as_bytes();
        let command = Command { reply_to, principal, client, seq, floor: seq, width: 1, bytes };
        it.push_broadcast(&Broadcast::Moving { partition, responder, command });
        it.push_command(ShardId(0), partition, command);
        let read = Addressed::Read { partitions: both.clone(), principal, reply_to, query: bytes };
        for record in [read, Addressed::Transaction { participants: both.clone(), command }] {
            it.push_addressed(&both, &record, placement, *epoch);
        }
    }
    for &principal in owners {
        it.push_broadcast(&Broadcast::OpenSession { reply_to, responder, principal });
        it.push_broadcast(&Broadcast::OpenProvisionalSession { reply_to, responder, principal });
        it.push_broadcast(&Broadcast::ConfirmSession { reply_to, responder, principal, client });
        it.push_broadcast(&Broadcast::CloseSession { reply_to, responder, principal, client });
        it.push_broadcast(&Broadcast::Renew { principal, client, floor: seq });
        it.push_broadcast(&Broadcast::Reserve { principal, client, seq, partition });
    }
    it.seal(|_| responder)
}

fn queries(requests: &[(Principal, &str)]) -> Bytes {
    let encode = |&(principal, volume): &(_, &str)| {
        let (partition, bytes) = (PartitionId(1), volume.as_bytes());
        codec::encode(&Query { partition, principal, reply_to: REPLY_TO, bytes })
    };
    requests.iter().flat_map(encode).collect()
}

const ALL: [(Principal, &str); 4] =
    [(BANK, "bank"), (SHOP, "shop"), (SHOP, "bank"), (BANK, "shop")];

#[track_caller]
fn assert_passes(cx: &mut Context, requests: &[(Principal, &str)], owners: &[Principal]) {
    let sent = batch(cx, &ALL, &[BANK, SHOP]);
    assert_eq!(cx.confine(SIDECAR, |it| rebuild(&sent, it)), Some(batch(cx, requests, owners)));
    assert_eq!(cx.confine(SIDECAR, |it| it.screen(queries(&ALL))), queries(requests));
    let doubted = cx.introduced.as_mut().is_some_and(|it| it.doubted.remove(&SIDECAR));
    assert_eq!(doubted, requests != ALL);
}

#[test]
fn a_sidecar_gets_only_what_its_own_clients_could_ask_for() {
    assert_passes(&mut server(), &[(SHOP, "shop")], &[SHOP]);
}

#[test]
fn a_part_of_a_read_is_judged_by_the_query_in_it() {
    let part = |volume: &str| {
        let bytes = &PartQuery { index: 1, query: volume.as_bytes() }.encode();
        let query = Query { partition: PartitionId(1), principal: SHOP, reply_to: REPLY_TO, bytes };
        Bytes::from(codec::encode(&query))
    };
    let mut cx = server();
    assert_eq!(cx.confine(SIDECAR, |it| it.screen(part("shop"))), part("shop"));
    assert_eq!(cx.confine(SIDECAR, |it| it.screen(part("bank"))), Bytes::new());
}

#[test]
fn another_sidecars_client_gives_it_nothing() {
    let mut cx = server();
    let gateway = Credentials { principal: BANK, rights: Rights::Gateway };
    cx.introduced.as_mut().unwrap().add(NodeId(91), gateway);
    assert_passes(&mut cx, &[(SHOP, "shop")], &[SHOP]);
}

#[test]
fn each_certificates_rights_come_and_go_with_it() {
    let mut cx = server();
    let gateway = Credentials { principal: Principal(8), rights: Rights::Gateway };
    cx.introduced.as_mut().unwrap().add(SIDECAR, shop("bank"));
    cx.introduced.as_mut().unwrap().add(SIDECAR, gateway.clone());
    assert_passes(&mut cx, &ALL, &[BANK, SHOP]);
    cx.introduced.as_mut().unwrap().remove(SIDECAR, &gateway);
    assert_passes(&mut cx, &[(SHOP, "shop"), (SHOP, "bank")], &[SHOP]);
    cx.introduced.as_mut().unwrap().remove(SIDECAR, &shop("shop"));
    assert_passes(&mut cx, &[(SHOP, "bank")], &[SHOP]);
    cx.introduced.as_mut().unwrap().remove(SIDECAR, &shop("bank"));
    assert_passes(&mut cx, &[], &[]);
}

/// Without TLS nobody can be introduced.
#[test]
fn nothing_is_left_out_without_tls() {
    let mut cx = server();
    cx.introduced = None;
    assert_passes(&mut cx, &ALL, &[BANK, SHOP]);
}

#[test]
fn a_read_only_client_lends_its_sidecar_only_reads_and_a_backup_key_lends_none() {
    let (mut cx, own) = (server(), [(SHOP, "shop")]);
    let mut introduced = Introduced::default();
    let rights = Rights::ReadOnly(Some(Arc::new(["shop".into()].into())));
    introduced.add(SIDECAR, Credentials { principal: SHOP, rights });
    introduced.add(SIDECAR, Credentials { principal: BANK, rights: Rights::Backup });
    cx.introduced = Some(introduced);

    let (mut only_read, both) =
        (BatchBuilder::default(), Participants::distinct([1, 2].map(PartitionId)));
    let (partitions, principal, reply_to) = (both.clone(), SHOP, REPLY_TO);
    let read = Addressed::Read { partitions, principal, reply_to, query: b"shop" };
    only_read.push_addressed(&both, &read, &cx.membership.placement, cx.membership.epoch);
    let sent = batch(&cx, &ALL, &[BANK]);
    assert_eq!(cx.confine(SIDECAR, |it| rebuild(&sent, it)), Some(only_read.seal(|_| NodeId(1))));
    assert_eq!(cx.confine(SIDECAR, |it| it.screen(queries(&ALL))), queries(&own));
}

/// The sidecar and its gateway may both lack the line in `ca.pem`.
#[test]
fn a_gateway_lends_its_sidecar_nothing_that_has_been_withdrawn() {
    let mut cx = server();
    let gateway = Credentials { principal: Principal(8), rights: Rights::Gateway };
    cx.introduced.as_mut().unwrap().add(SIDECAR, gateway);
    let revoked = Credentials { principal: BANK, rights: Rights::Revoked };
    cx.withdrawn = [revoked, shop("shop")].into_iter().collect();

    let (sent, own) = (batch(&cx, &ALL, &[BANK, SHOP]), [(SHOP, "shop")]);
    assert_eq!(cx.confine(SIDECAR, |it| rebuild(&sent, it)), Some(batch(&cx, &own, &[SHOP])));
    assert_eq!(cx.confine(SIDECAR, |it| it.screen(queries(&ALL))), queries(&own));
    cx.withdrawn = Withdrawn::default();
    assert_passes(&mut cx, &ALL, &[BANK, SHOP]);
}
