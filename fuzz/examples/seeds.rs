//! Writes genuine inputs into `corpus/`, for the targets that would be slow to find any.

use std::fs;
use std::io::Result;
use std::path::Path;
use std::sync::Arc;

use gridlog_cluster::{Config, Layout, Machine};
use gridlog_execution::{CommonState, Lane, LaneConfig, Output};
use gridlog_fuzz::node::{self, ME, Node};
use gridlog_fuzz::samples;
use gridlog_metadata::Namespace;
use gridlog_protocol::disk::{DiskEvent, DiskJob, Vote};
use gridlog_protocol::frontend::{Admin, Request, Response};
use gridlog_protocol::message::{Envelope, Message, Progress, ToAcceptor, ToProxy, ToReplica};
use gridlog_protocol::{Epoch, Membership, Settings, ShardId, Slot, Tag, Ticket, codec};
use gridlog_storage::VoteLog;

const MANIFEST: &str = r#"{"id": "1", "slot": 9, "taken_ms": 1, "release": "1", "config": "",
    "shards": [{"shard": 0, "journal": [],
        "files": [{"info": {"id": "Base", "slot": 9, "bytes": 1, "hash": 1}, "parts": []}]}]}"#;

fn main() -> Result<()> {
    let used = samples::used_node();
    let votes = votes_of(&used);
    let next = Arc::new(Membership { epoch: Epoch(1), ..Membership::clone(&node::membership()) });

    let requests = samples::requests(Node::start().1, 1);
    let order = Admin::Reconfigure(next.clone());
    plant("requests", [requests.concat(), codec::encode(&Request::Admin { tag: Tag(1), order })])?;
    plant("responses", used.answers.iter().cloned())?;
    let membership = Response::Membership { tag: Tag(0), membership: next.clone() };
    plant("responses", [codec::encode(&membership)])?;
    plant("commands", [samples::ops().iter().flat_map(length_first).collect()])?;
    plant("messages", messages(&votes, next))?;
    plant("images", images(&votes))?;
    plant("manifest", [MANIFEST.into()])?;
    let layout = Layout::default().membership().expect("the default layout is sound");
    plant("config", [Config::new(layout, Machine::Metadata).to_toml().into_bytes()])?;
    let workloads = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads"))?;
    plant("workload", workloads.flatten().filter_map(|entry| fs::read(entry.path()).ok()))
}

fn plant(target: &str, inputs: impl IntoIterator<Item = Vec<u8>>) -> Result<()> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&folder)?;
    let first = fs::read_dir(&folder)?.count();
    (first..).zip(inputs).try_for_each(|(n, input)| fs::write(folder.join(n.to_string()), input))
}

fn length_first(op: &gridlog_metadata::api::Op) -> Vec<u8> {
    codec::encode(&codec::encode(op))
}

fn votes_of(node: &Node) -> Vec<Vote> {
    let (mut log, _) = VoteLog::open(&node.vote_disk, node::small_segments(), 2).unwrap();
    match log.run([DiskJob::Load(Ticket(0), (1..1000).map(Slot).collect())]).unwrap().pop() {
        Some(DiskEvent::Loaded(_, votes)) => votes,
        other => panic!("no votes were loaded: {other:?}"),
    }
}

fn messages(votes: &[Vote], next: Arc<Membership>) -> Vec<Vec<u8>> {
    let carriers = |vote: &Vote| {
        let (Vote { slot, value, .. }, progress) = (vote.clone(), Progress::default());
        let submit = |batch| Message::Proxy(ToProxy::Submit { ticket: Ticket(slot.0), batch });
        let submits: Vec<_> = value.batches().iter().cloned().map(submit).collect();
        submits.into_iter().chain([
            Message::Acceptor(ToAcceptor::Accept { vote: vote.clone(), progress }),
            Message::Replica(ToReplica::Chosen { epoch: Epoch(0), slot, value, committed: slot }),
        ])
    };
    let all = votes.iter().take(20).flat_map(carriers).chain([Message::Membership(next)]);
    all.map(|message| codec::encode(&Envelope { epoch: Epoch(0), message })).collect()
}

fn images(votes: &[Vote]) -> Vec<Vec<u8>> {
    let session_ttl = Settings::default().session_ttl;
    let config = LaneConfig { me: ME, shard: ShardId(0), index: 0, count: 1, session_ttl };
    let mut lane = Lane::<Namespace>::new(config, CommonState::genesis(&node::membership()));
    let slots: Vec<_> = votes.iter().map(|vote| (vote.slot, vote.value.clone())).collect();
    lane.apply(&slots, &mut Output::default());
    let mut inputs = vec![codec::encode(lane.common())];
    for partition in lane.changed_since(Slot(0)) {
        let mut bytes = Vec::new();
        lane.image(partition).expect("it has changed").write_to(&mut bytes).unwrap();
        inputs.push(bytes);
    }
    inputs
}
