//! What a node can do with messages that it makes up, if it is a sidecar or no longer a member.

use std::sync::Arc;

use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::frontend::{NO_FLOOR, Request};
use gridlog_protocol::wire::message::{Envelope, Hedging, Message, ToAcceptor, ToProxy, ToReplica};
use gridlog_protocol::wire::value::{Batch, Broadcast, Command, Query, ReplyTo};
use gridlog_protocol::{
    ClientId, ConnId, Epoch, Membership, NodeId, PartitionId, Principal, Role, Route, Seq, ShardId,
    Slot, Tag, Ticket, codec,
};

use crate::harness::{Cluster, MAJORITY, Shape};

fn with_sidecar() -> Cluster {
    Cluster::new(Shape { has_sidecar: true, ..MAJORITY })
}

fn without_b2() -> Cluster {
    let mut c = Cluster::new(MAJORITY);
    let b2 = c.id("b2");
    c.reconfigure(|next| _ = next.nodes.remove(&b2)).unwrap();
    c.crash("b2");
    c.run_ms(500);
    c
}

/// Gives `to` a message from the node with this ID, which claims to be one epoch ahead.
fn send_from_next_epoch(c: &mut Cluster, from: NodeId, to: &str, is_membership: bool) {
    let host = c.host(to);
    let (log, epoch) = (host.cx.log, Epoch(host.cx.membership.epoch.0 + 1));
    let forged = Arc::new(Membership { log, epoch, ..Membership::clone(&host.cx.membership) });
    let message = if is_membership { Message::Membership(forged) } else { Message::Hello };
    host.on_message(from, Envelope { log, epoch, message });
}

/// A sidecar, a node that has been removed, and an ID that has not been given out.
fn untrusted_senders() -> [(Cluster, NodeId); 3] {
    let (sidecar, removed) = (with_sidecar(), without_b2());
    let (sidecar_id, removed_id) = (sidecar.id("b2"), removed.id("b2"));
    [(sidecar, sidecar_id), (removed, removed_id), (without_b2(), NodeId(999))]
}

#[test]
fn a_sidecar_serves_reads_and_writes_across_a_change_of_membership() {
    let mut c = with_sidecar();
    c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
    c.run_ms(500);
    let client = c.connect("b2", 0);
    let write = c.write_as(client, "x");
    assert_eq!(c.result(write), "x");
    assert_eq!(c.contents(), "x");
}

#[test]
fn a_sidecars_batch_is_logged_only_as_the_proxy_has_built_it_again() {
    let mut c = with_sidecar();
    let reply_to = ReplyTo { unbatcher: c.id("b2"), conn: ConnId(1), tag: Tag(1) };
    let (principal, client, seq, floor) = (Principal(1), ClientId(1), Seq(1), NO_FLOOR);
    let (responder, bytes) = (c.id("r1"), &[b'x'; 1000][..]);
    let build = |width, extra: Option<Broadcast>| {
        let mut builder = BatchBuilder::default();
        let command = Command { reply_to, principal, client, seq, floor, width, bytes };
        builder.push_command(ShardId(0), PartitionId(0), command);
        extra.iter().for_each(|record| builder.push_broadcast(record));
        builder.seal(|_| responder)
    };
    let garbage = Batch { width: 1000, broadcast: vec![0xff; 1000].into(), ..Batch::default() };
    let as_a_replica = build(1000, Some(Broadcast::Memory(b"full")));
    let too_wide = Batch { width: u32::MAX, ..build(1000, None) };
    let batches = [garbage, as_a_replica, build(1001, None), too_wide];
    for (ticket, batch) in (0..).map(Ticket).zip(batches) {
        c.inject("b2", "p1", Message::Proxy(ToProxy::Submit { ticket, batch }));
    }
    let wide = |c: &Cluster| -> Vec<Batch> {
        let batches = c.log("r1").iter().flat_map(|value| value.batches());
        batches.filter(|batch| batch.width >= 1000).cloned().collect()
    };
    c.run_until("something is logged", |c| !wide(c).is_empty());
    c.run_ms(100);
    assert_eq!(wide(&c), [build(1000, None)]);
}

#[test]
fn a_sidecars_batches_wait_at_a_proxy_in_bounded_numbers() {
    let mut c = with_sidecar();
    let (principal, client, floor) = (Principal(1), ClientId(1), NO_FLOOR);
    let mut builder = BatchBuilder::default();
    builder.push_broadcast(&Broadcast::Renew { principal, client, floor });
    let (batch, sidecar) = (builder.seal(|_| NodeId(0)), c.id("b2"));
    let proxy = c.host("p1");
    let (log, epoch) = (proxy.cx.log, proxy.cx.membership.epoch);
    for ticket in (0..20_000).map(Ticket) {
        let message = Message::Proxy(ToProxy::Submit { ticket, batch: batch.clone() });
        proxy.on_message(sidecar, Envelope { log, epoch, message });
    }
    c.run_ms(2000);
    let logged = c.log("r1").iter().flat_map(|value| value.batches()).filter(|&it| *it == batch);
    assert_eq!(logged.count(), 8192);
}

#[test]
fn a_watermark_that_a_sidecar_makes_up_does_not_fill_the_log_for_ever() {
    let mut c = with_sidecar();
    let reply_to = ReplyTo { unbatcher: c.id("b2"), conn: ConnId(1), tag: Tag(1) };
    let query = Query { partition: PartitionId(0), principal: Principal(1), reply_to, bytes: &[] };
    let (queries, hedging) = (codec::encode(&query).into(), Hedging::None);
    let read = ToReplica::Read { epoch: Epoch(0), watermark: Slot(100_000), queries, hedging };
    c.inject("b2", "r1", Message::Replica(read));
    c.run_ms(3000);
    let slots = c.log("r1").len();
    c.run_ms(1000);
    assert!(
        c.log("r1").len() < (slots + 1000).min(100_000),
        "{slots}, and then {}",
        c.log("r1").len()
    );
}

#[test]
fn a_sidecar_can_log_the_widest_commands_that_it_admits() {
    let mut c = with_sidecar();
    let sender = c.connect("b2", 0);
    let client = ClientId(sender.conn.0);
    for (seq, command) in (1..).map(Seq).zip([&[][..], &[b'x'; 1000]]) {
        let (route, floor) = (Route::One(PartitionId(0)), NO_FLOOR);
        let width = command.len().max(1) as u32;
        let write =
            |tag| Request::Write { tag, client, seq, floor, route: route.clone(), width, command };
        let tag = c.request(sender, write);
        assert_eq!(c.result(tag).len(), command.len());
    }
}

#[test]
fn only_a_server_can_pass_on_a_membership() {
    for (mut c, sender) in untrusted_senders() {
        let (before, server) = (c.host("a1").cx.membership.epoch, c.id("b1"));
        send_from_next_epoch(&mut c, sender, "a1", true);
        assert_eq!(c.host("a1").cx.membership.epoch, before, "it believed {sender}");
        send_from_next_epoch(&mut c, server, "a1", true);
        assert!(c.host("a1").cx.membership.epoch > before);
    }
}

#[test]
fn an_unconfirmed_claim_of_a_later_epoch_holds_up_an_election_only_for_a_while() {
    for (mut c, sender) in untrusted_senders() {
        let leader = c.leader();
        let standby = if leader == "l1" { "l2" } else { "l1" };
        c.crash(&leader);
        let leads_despite_claims = |c: &mut Cluster| {
            for node in [standby, "a1", "a2", "a3"] {
                send_from_next_epoch(c, sender, node, false);
            }
            c.leads(standby)
        };
        // If the claim were true, an election could revive a past grid.
        for _ in 0..50 {
            assert!(!leads_despite_claims(&mut c));
            c.run_ms(100);
        }
        c.run_until("the standby leads", leads_despite_claims);
    }
}

#[test]
fn a_removed_nodes_key_holds_up_the_recovery_from_a_power_cut_only_for_a_while() {
    for claims_new_id in [false, true] {
        let mut c = without_b2();
        // A name stays a former one through later changes.
        c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
        c.commit("x");
        let (from, log) = (if claims_new_id { NodeId(999) } else { c.id("b2") }, c.log_id("a1"));
        let frame = codec::encode(&Envelope { log, epoch: Epoch(3), message: Message::Hello });
        let restarted = ["a1", "a2", "a3", "l1", "l2"];
        restarted.into_iter().for_each(|node| c.start(node));
        for second in 0..6 {
            assert!(!c.is_voter("a1"), "the claim was ignored after {second} s");
            for _ in 0..22 {
                for node in restarted {
                    let host = c.host(node);
                    let hello = host.trust_in(from, Some("b2")).take(&mut &frame[..]);
                    host.on_message(from, hello.unwrap().expect("its epoch is of interest"));
                }
                c.run_ms(50);
            }
        }
        assert!(c.is_voter("a1"), "the acceptors still wait");
    }
}

#[test]
fn neither_a_sidecar_nor_a_removed_node_can_fetch_the_log() {
    let (asker, slots) = (Role::Replica, vec![Slot(1)]);
    let fetch = ToAcceptor::Fetch { asker, ticket: Ticket(1), slots, shard: None };
    for mut c in [with_sidecar(), without_b2()] {
        for (sender, answers) in [("b2", 0), ("r1", 1)] {
            c.forget_sent();
            c.inject(sender, "a1", Message::Acceptor(fetch.clone()));
            assert_eq!(c.sent(&format!("a1 > {sender} Votes")).len(), answers, "for {sender}");
        }
    }
}

#[test]
fn a_removed_node_is_still_told_that_it_has_been_removed() {
    let mut c = without_b2();
    c.start("b2");
    c.run_until("b2 knows", |c| c.host("b2").cx.membership.epoch == Epoch(1));
}

#[test]
fn a_node_that_an_unknown_one_tells_of_a_later_epoch_asks_every_server_that_it_knows() {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("b1");
    c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
    c.run_ms(500);
    c.heal();
    // A batcher has no reason of its own to call an unbatcher.
    c.lose("a,l,p,r,b2 > b1");
    let log = c.log_id("b1");
    c.run_until("b1 is in epoch 1", |c| {
        let envelope = Envelope { log, epoch: Epoch(1), message: Message::Hello };
        c.host("b1").on_message(NodeId(999), envelope);
        c.host("b1").cx.membership.epoch == Epoch(1)
    });
}

#[test]
fn a_node_says_so_while_only_unknown_nodes_show_it_a_later_epoch() {
    let mut c = Cluster::new(MAJORITY);
    let says_so =
        |c: &mut Cluster| c.host("b1").status().waiting.iter().any(|it| it.contains("seeds"));
    for second in 0..8 {
        send_from_next_epoch(&mut c, NodeId(999), "b1", false);
        assert_eq!(says_so(&mut c), second >= 5, "after {second} s");
        c.run_ms(1000);
    }
    c.run_ms(5000);
    assert!(!says_so(&mut c));
}
