//! A sidecar's messages, followed from its link through the proxy and the log into the namespace.

use std::time::Duration;

use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::feed::Scope;
use gridlog_protocol::wire::frontend::{Request, Response};
use gridlog_protocol::wire::grant::Usage;
use gridlog_protocol::wire::message::{Hedging, Message, ToAcceptor, ToProxy, ToReplica};
use gridlog_protocol::wire::receipt::Receipt;
use gridlog_protocol::wire::value::{Batch, Broadcast, Command, Query, ReplyTo};
use gridlog_protocol::{
    ClientId, ConnId, Cost, Epoch, Participants, Placement, Position, Principal, Role, Route, Seq,
    ShardId, Slot, Tag, Ticket, Time, codec,
};

use crate::node::{CONN, ME, Node, SIDECAR};
use crate::samples;

/// The owner of the session that the node has open.
const OWNER: Principal = Principal(0);
const REPLY_TO: ReplyTo = ReplyTo { unbatcher: SIDECAR, conn: ConnId(9), tag: Tag(9) };

/// The input is a sequence of messages, each after its length. They are sent in the node's log.
pub fn fuzz(input: &[u8]) {
    let (mut node, _) = Node::start_with_sidecar();
    for message in codec::decode_each::<&[u8]>(input).map_while(Result::ok) {
        let frame = [&codec::encode(&(node.host.cx.log, Epoch(0))), message].concat();
        let trust = node.host.trust_in(SIDECAR, Some("sidecar"));
        if let Ok(Some(envelope)) = trust.take(&mut &frame[..]) {
            node.host.on_message(SIDECAR, envelope);
        }
        node.run(2, Duration::from_millis(1));
    }
    node.run(2, Duration::from_millis(30));
    node.save();
    assert_serves(&mut node);
}

/// Another client must still get a record into the log, and be answered.
fn assert_serves(node: &mut Node) {
    let asked = Tag(u64::MAX);
    node.answers.clear();
    node.host.on_request(CONN, Request::OpenProvisionalSession { tag: asked });
    let is_served = (0..100).any(|_| {
        node.run(1, Duration::from_millis(5));
        let mut answers = node.answers.iter().flat_map(|(_, frame)| codec::decode_each(frame));
        answers.any(|it| matches!(it, Ok(Response::SessionOpened { tag, .. }) if tag == asked))
    });
    assert!(is_served, "the node no longer serves");
}

/// All that a sidecar sends, and the forgeries that once crashed replicas.
pub fn seeds() -> Vec<Vec<u8>> {
    let client = Node::start_with_sidecar().1;
    let writes =
        |ops: Vec<Op>| Vec::from_iter((1..).zip(ops).map(|(seq, op)| carry(client, seq, op)));
    let inputs = [
        writes(samples::ops()),
        [writes(samples::ops()[..2].into()), other_records(client)].concat(),
        [writes(samples::ops()[..1].into()), forged_votes(client)].concat(),
        [writes(samples::ops()[..1].into()), repeated_position(client)].concat(),
    ];
    let encode =
        |(ticket, batch)| Message::Proxy(ToProxy::Submit { ticket: Ticket(ticket), batch });
    let submits = inputs.map(|batches| Vec::from_iter((0..).zip(batches).map(encode)));
    let length_first = |message: &Message| codec::encode(&codec::encode(message));
    let all = submits.into_iter().chain([other_messages()]);
    all.map(|messages| messages.iter().flat_map(length_first).collect()).collect()
}

fn batch(fill: impl FnOnce(&mut BatchBuilder)) -> Batch {
    let mut builder = BatchBuilder::default();
    fill(&mut builder);
    builder.seal(|_| ME)
}

fn addressed(to: &Participants, record: &Addressed<'_>, builder: &mut BatchBuilder) {
    builder.push_addressed(to, record, &Placement::even(1), Epoch(0));
}

fn command(client: ClientId, seq: u64, bytes: &[u8]) -> Command<'_> {
    let (seq, floor) = (Seq(seq), Seq(0));
    Command { reply_to: REPLY_TO, principal: OWNER, client, seq, floor, width: 1, bytes }
}

fn push(client: ClientId, seq: u64, (op, route): (Op, Route), builder: &mut BatchBuilder) {
    let bytes = codec::encode(&op);
    let command = command(client, seq, &bytes);
    match route {
        Route::One(partition) => builder.push_command(ShardId(0), partition, command),
        Route::Many(to) => {
            addressed(&to, &Addressed::Transaction { participants: to.clone(), command }, builder)
        }
    }
}

/// The batch that a batcher would build for one operation.
fn carry(client: ClientId, seq: u64, op: Op) -> Batch {
    batch(|builder| push(client, seq, (op, op.route()), builder))
}

fn other_records(client: ClientId) -> Vec<Batch> {
    let (reply_to, responder, principal, partition) = (REPLY_TO, ME, OWNER, partition_of("/a"));
    let create = codec::encode(&Op::Create { path: "/a/m", size: None, mode: None, owner: None });
    let broadcasts = [
        Broadcast::Watch(Scope::One(partition)),
        Broadcast::OpenSession { reply_to, responder, principal },
        Broadcast::OpenProvisionalSession { reply_to, responder, principal },
        Broadcast::ConfirmSession { reply_to, responder, principal, client },
        Broadcast::Renew { principal, client, floor: Seq(2) },
        Broadcast::Reserve { principal, client, seq: Seq(3), partition },
        Broadcast::Moving { partition, responder, command: command(client, 3, &create) },
        Broadcast::CloseSession { reply_to, responder, principal, client },
    ];
    let (to, query) = (Participants::from([partition]), &codec::encode(&Op::Stat { path: "/a" }));
    let read = Addressed::Read { partitions: to.clone(), principal, reply_to, query };
    let batches = broadcasts.map(|record| batch(|builder| builder.push_broadcast(&record)));
    batches.into_iter().chain([batch(|builder| addressed(&to, &read, builder))]).collect()
}

/// A transfer in a directory that is not split, with a vote that says who owns the range. The vote is
/// cast for each position that the transaction may have.
fn forged_votes(client: ClientId) -> Vec<Batch> {
    let (home, other) = (partition_of("/a"), partition_of("/b"));
    let (to, op) = (
        Participants::from([home, other]),
        Op::Transfer { path: "/a", start: "", end: None, to: other },
    );
    // The facts `RangeOwner(Ok(home))` and `Subtrees`.
    let facts = codec::encode(&(8u8, 0u8, home, 4u8, ""));
    vec![batch(|builder| {
        push(client, 2, (op, Route::Many(to.clone())), builder);
        for transaction in (1..9).map(Position) {
            for (voter, vote) in [(0, &facts[..]), (1, &[])] {
                addressed(
                    &to,
                    &Addressed::Vote { transaction, client, voter, turn: 0, vote },
                    builder,
                );
            }
        }
    })]
}

/// Two directories are made at one position, and both are then split.
fn repeated_position(client: ClientId) -> Vec<Batch> {
    let mkdir = |seq, path| carry(client, seq, Op::Mkdir { path, mode: None, owner: None });
    let (mut both, second) = (mkdir(2, "/a/one"), mkdir(3, "/a/two"));
    let commands = &mut both.by_shard[0].commands;
    *commands = [&commands[..], &second.by_shard[0].commands].concat().into();
    let split = |(seq, path)| {
        let (op, home) = (Op::Split { path, most_split_directories: 9 }, partition_of("/a"));
        batch(|builder| push(client, seq, (op, Route::many([home])), builder))
    };
    [both].into_iter().chain((4..).zip(["/a", "/a/one", "/a/two"]).map(split)).collect()
}

fn other_messages() -> Vec<Message> {
    let (partition, bytes) = (partition_of("/a"), &codec::encode(&Op::Stat { path: "/a" }));
    let queries = codec::encode(&Query { partition, principal: OWNER, reply_to: REPLY_TO, bytes });
    let (queries, hedging) = (queries.into(), Hedging::Original(Ticket(1)));
    let (sent, cost) = (Time(1), Cost::from_micros(9));
    let usage = vec![Usage {
        tenant: OWNER,
        done: cost,
        offered: cost,
        wanted: cost,
        next: cost,
        is_holding: true,
    }];
    vec![
        Message::Acceptor(ToAcceptor::Watermark { ticket: Ticket(1) }),
        Message::Replica(ToReplica::Read { epoch: Epoch(0), watermark: Slot(1), queries, hedging }),
        Message::Replica(ToReplica::Receipt(Receipt { principal: OWNER, through_bytes: 9 })),
        Message::Replica(ToReplica::Ping { sent, usage: usage.clone() }),
        Message::Proxy(ToProxy::Ping { asker: Role::Batcher, sent, usage, is_in_touch: true }),
        Message::AskEcho { asker: Role::Batcher, sent },
    ]
}
