//! A whole cluster in one node, with its real vote log and executor on a disk in memory.

use std::sync::Arc;
use std::time::Duration;

use gridlog_metadata::Namespace;
use gridlog_protocol::access::Credentials;
use gridlog_protocol::wire::frontend::{Request, Response};
use gridlog_protocol::{
    ClientId, ConnId, Context, Effect, Epoch, Grid, LogFormat, Member, Membership, NodeId,
    Placement, Role, Settings, ShardId, Slot, Tag, codec,
};
use gridlog_replica::{Host, Inline, Setup, Tuning};
use gridlog_storage::{MemFs, VoteLog, VoteLogOptions};

pub const ME: NodeId = NodeId(1);
pub const SIDECAR: NodeId = NodeId(2);
pub const CONN: ConnId = ConnId(1);

pub struct Node {
    pub host: Host,
    pub vote_disk: MemFs,
    pub replica_disk: MemFs,
    /// Every frame that a client has been sent, with its connection.
    pub answers: Vec<(ConnId, Vec<u8>)>,
    votes: VoteLog<MemFs>,
    executor: Inline<Namespace, MemFs>,
}

pub fn membership() -> Arc<Membership> {
    use Role::*;
    let member = Member {
        name: "only".into(),
        address: "only:1".into(),
        http: "only:2".into(),
        zone: String::new(),
        roles: [Batcher, Leader, Proxy, Acceptor, Replica, Unbatcher].into(),
        shard: Some(ShardId(0)),
    };
    Arc::new(Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Epoch(0),
        since: Slot(0),
        nodes: [(ME, member)].into(),
        next_id: NodeId(2),
        grid: Grid::new(vec![vec![ME]], 1),
        next_shard: ShardId(1),
        placement: Placement::even(1),
        plain: false,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    })
}

pub fn executor(disk: &MemFs) -> Inline<Namespace, MemFs> {
    executor_in(membership(), disk)
}

fn executor_in(first: Arc<Membership>, disk: &MemFs) -> Inline<Namespace, MemFs> {
    let setup = Setup {
        cluster: gridlog_protocol::ClusterId(1),
        me: ME,
        shard: ShardId(0),
        first,
        lanes: 2,
        tuning: Tuning::tiny(),
    };
    Inline::new(disk.clone(), setup)
}

/// So that a few commands fill several.
pub fn small_segments() -> VoteLogOptions {
    segments_of(2048)
}

fn segments_of(bytes: u64) -> VoteLogOptions {
    VoteLogOptions {
        min_segment_bytes: bytes,
        max_segment_bytes: bytes,
        reserve_bytes: bytes,
        low_space_bytes: bytes,
    }
}

impl Node {
    /// A node that leads and serves, and the session that the client on [`CONN`] has open.
    pub fn start() -> (Node, ClientId) {
        Node::start_with(segments_of(64 << 10))
    }

    /// The same in a cluster that also has a [`SIDECAR`], for which the caller speaks.
    pub fn start_with_sidecar() -> (Node, ClientId) {
        let mut first = Membership::clone(&membership());
        let (name, address, http) = ("sidecar".into(), "sidecar:1".into(), "sidecar:2".into());
        let (zone, roles) = (String::new(), Role::OF_SIDECAR.into());
        first.nodes.insert(SIDECAR, Member { name, address, http, zone, roles, shard: None });
        first.next_id = NodeId(SIDECAR.0 + 1);
        Node::start_in(first.into(), segments_of(64 << 10))
    }

    pub fn start_with(options: VoteLogOptions) -> (Node, ClientId) {
        Node::start_in(membership(), options)
    }

    fn start_in(first: Arc<Membership>, options: VoteLogOptions) -> (Node, ClientId) {
        let (vote_disk, replica_disk) = (MemFs::new(), MemFs::new());
        VoteLog::format(&vote_disk, options.clone()).unwrap();
        let (votes, recovered) = VoteLog::open(&vote_disk, Default::default(), options, 1).unwrap();
        let host =
            Host::new(Context::new(ME, first.clone(), Settings::default(), 1), Some(recovered));
        let executor = executor_in(first, &replica_disk);
        let mut node = Node { host, vote_disk, replica_disk, answers: Vec::new(), votes, executor };
        node.run(3, Duration::from_millis(100));
        node.host.on_client_open(CONN, Credentials::UNAUTHENTICATED);
        node.host.on_request(CONN, Request::Attach { unbatcher: ME, conn: CONN });
        node.host.on_request(CONN, Request::OpenProvisionalSession { tag: Tag(0) });
        node.run(2, Duration::from_millis(10));
        match codec::decode(&node.answers[0].1) {
            Ok(Response::SessionOpened { client, .. }) => (node, client),
            other => panic!("no session was opened: {other:?}"),
        }
    }

    pub fn run(&mut self, steps: usize, step: Duration) {
        for _ in 0..steps {
            self.host.cx.now = self.host.cx.now + step;
            // A forged message may ask for no end of work, such as filling the log up to a huge slot.
            for _ in 0..20 {
                let now = self.host.cx.now;
                let wake = self.host.poll(|| now);
                let effects = std::mem::take(&mut self.host.cx.effects);
                if effects.is_empty() && wake > self.host.cx.now {
                    break;
                }
                effects.into_iter().for_each(|effect| self.carry_out(effect));
            }
        }
    }

    /// Syncs the replica's journal, and compacts it if that is due.
    pub fn save(&mut self) {
        self.executor.save().unwrap();
        while self.executor.checkpoint().unwrap() {}
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Answer(conn, frame) => self.answers.push((conn, frame.to_vec())),
            Effect::Disk(job) => {
                let events = self.votes.run([job]).unwrap();
                events.into_iter().for_each(|event| self.host.on_disk(event));
            }
            Effect::Replica => {
                let job = self.host.take_job();
                let events = self.executor.run(job).unwrap();
                events.into_iter().for_each(|event| self.host.on_replica(event));
            }
            _ => {}
        }
    }
}
