//! Valid inputs for each target. The fuzzer starts from them, and so does the smoke test.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use gridlog_cluster::{Config, Layout, stock};
use gridlog_execution::{GlobalState, Lane, LaneConfig, Output};
use gridlog_metadata::Namespace;
use gridlog_protocol::disk::{DiskEvent, DiskJob};
use gridlog_protocol::wire::frontend::{Admin, Request, Response};
use gridlog_protocol::wire::message::{
    Envelope, Message, Progress, ToAcceptor, ToProxy, ToReplica,
};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Epoch, Membership, ShardId, Slot, Tag, Ticket, codec};
use gridlog_storage::VoteLog;

use crate::node::{self, ME, Node};
use crate::samples;

const MANIFEST: &str = r#"{"id": "1", "slot": 9, "taken_ms": 1, "release": "1", "config": "",
    "shards": [{"shard": 0, "journal": [],
        "files": [{"info": {"id": "Base", "slot": 9, "bytes": 1, "hash": 1}, "parts": []}]}]}"#;

/// For the targets whose input is damage to a disk, or raw bytes: any bytes are a valid input.
pub fn any_bytes() -> Vec<Vec<u8>> {
    vec![Vec::new(), (0..20).collect()]
}

pub fn requests() -> Vec<Vec<u8>> {
    let order = Admin::Reconfigure(next_membership());
    let admin = codec::encode(&Request::Admin { tag: Tag(1), order });
    vec![samples::requests(Node::start().1, 1).concat(), admin]
}

pub fn responses() -> Vec<Vec<u8>> {
    let membership = Response::Membership { tag: Tag(0), membership: next_membership() };
    samples::used_node()
        .answers
        .into_iter()
        .map(|(_, frame)| frame)
        .chain([codec::encode(&membership)])
        .collect()
}

pub fn commands() -> Vec<Vec<u8>> {
    vec![samples::ops().iter().flat_map(length_first).collect()]
}

pub fn manifests() -> Vec<Vec<u8>> {
    vec![MANIFEST.into()]
}

pub fn configs() -> Vec<Vec<u8>> {
    let layout = Layout::default().membership().expect("the default layout is sound");
    vec![Config::new(layout, stock::METADATA).to_toml().into_bytes()]
}

pub fn workloads() -> Vec<Vec<u8>> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../workloads");
    let entries = fs::read_dir(folder).expect("the repository has its workloads");
    entries.flatten().filter_map(|entry| fs::read(entry.path()).ok()).collect()
}

fn next_membership() -> Arc<Membership> {
    Arc::new(Membership { epoch: Epoch(1), ..Membership::clone(&node::membership()) })
}

fn length_first(op: &gridlog_metadata::api::Op) -> Vec<u8> {
    codec::encode(&codec::encode(op))
}

fn votes_of(node: &Node) -> Vec<Vote> {
    let (mut log, _) =
        VoteLog::open(&node.vote_disk, Default::default(), node::small_segments(), 2).unwrap();
    match log.run([DiskJob::Load(Ticket(0), (1..1000).map(Slot).collect())]).unwrap().pop() {
        Some(DiskEvent::Loaded(_, votes)) => votes,
        other => panic!("no votes were loaded: {other:?}"),
    }
}

pub fn messages() -> Vec<Vec<u8>> {
    let (votes, next) = (votes_of(&samples::used_node()), next_membership());
    let carriers = |vote: &Vote| {
        let (Vote { slot, value, .. }, progress) = (vote.clone(), Progress::default());
        let submit = |batch| Message::Proxy(ToProxy::Submit { ticket: Ticket(slot.0), batch });
        let submits: Vec<_> = value.batches().iter().cloned().map(submit).collect();
        submits.into_iter().chain([
            Message::Acceptor(ToAcceptor::Accept {
                vote: vote.clone(),
                progress,
                age: Default::default(),
            }),
            Message::Replica(ToReplica::Chosen { epoch: Epoch(0), slot, value, committed: slot }),
        ])
    };
    let all = votes.iter().take(20).flat_map(carriers).chain([Message::Membership(next)]);
    all.map(|message| codec::encode(&Envelope { log: None, epoch: Epoch(0), message })).collect()
}

pub fn images() -> Vec<Vec<u8>> {
    let votes = votes_of(&samples::used_node());
    let config = LaneConfig { me: ME, shard: ShardId(0), index: 0, count: 1 };
    let mut lane = Lane::<Namespace>::new(config, GlobalState::genesis(&node::membership()));
    let slots: Vec<_> = votes.iter().map(|vote| (vote.slot, vote.value.clone())).collect();
    lane.apply(&slots, &mut Output::default());
    let mut inputs = vec![codec::encode(lane.global())];
    for partition in lane.changed_since(Slot(0)) {
        let mut bytes = Vec::new();
        lane.snapshot(partition).expect("it has changed").write_to(&mut bytes).unwrap();
        inputs.push(bytes);
    }
    inputs
}
