//! Puts a node together. Whatever an operator may have got wrong is found before any slow work.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::time::Instant;
use std::{io, thread};

use gridlog_cluster::Config;
use gridlog_executor::{Setup, Threaded, Tuning};
use gridlog_protocol::{Context, Host, Member, Membership, NodeId, Role, StateMachine};
use gridlog_storage::{DataDir, Fs, VoteLog, VoteLogOptions};
use gridlog_transport::handshake::Identity;
use gridlog_transport::tls::{Holder, Kind, Tls, TlsFiles};
use gridlog_transport::{Endpoint, Limits};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::cache::MembershipCache;
use crate::edge::Edge;
use crate::event_loop::{EventLoop, Phase};
use crate::gauges::Gauges;
use crate::inbox::{News, Post, inbox};
use crate::votes::VoteWriter;
use crate::{NodeError, Options, joining, monitor};

/// File descriptors that no connection may take. They are for the disk and for HTTP.
const FILES_RESERVED: u64 = 128;
/// The same for a node with data, which holds a file open for each segment.
const FILES_RESERVED_WITH_DATA: u64 = 2048;
/// Every lane passes through every slot, so more must be asked for.
const MOST_LANES_BY_DEFAULT: usize = 8;

pub fn start<S: StateMachine>(config: &Config, options: &Options) -> Result<EventLoop, NodeError> {
    let started = Instant::now();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tls = load_certificate(config, &options.name)?;
    let dir = DataDir::open(&options.data, &options.identity(config))?;
    let (me, membership) = joining::join(config, &options.name, &dir, tls.as_ref(), &runtime)?;
    let member = &membership.nodes[&me];

    let mut endpoint = listen(config, options, me, member, tls.clone())?;
    endpoint.set_membership(&membership);
    let http = options.http_listen.as_ref().unwrap_or(&member.http);
    let http = TcpListener::bind(http).map_err(cannot_listen(http))?;
    let (post, inbox) = inbox(endpoint.waker());
    monitor::spawn(runtime, http, tls.clone(), post.clone())?;

    let (votes, recovered) = if member.roles.contains(&Role::Acceptor) {
        let (log, recovered) = VoteLog::open(dir.fs(), VoteLogOptions::default(), rand::random())?;
        (Some(VoteWriter::spawn(log, post.clone())?), Some(recovered))
    } else {
        (None, None)
    };
    let executor = executor::<S>(config, &membership, me, &dir, post.clone());
    let mut settings = config.settings();
    settings.trust_disks |= options.trust_disk;
    let host = Host::new(Context::new(me, membership.clone(), settings, rand::random()), recovered);

    let (address, roles) = (endpoint.local_address()?, &member.roles);
    tracing::info!(node = member.name, id = %me, ?roles, %address, epoch = %membership.epoch, "started");
    Ok(EventLoop {
        member: member.clone(),
        is_pinned: options.listen.is_some(),
        phase: Phase::Serving,
        started,
        edge: Edge::new(host, Gauges::new(started), options.gate),
        endpoint,
        tls,
        inbox,
        votes,
        executor: executor.map_err(NodeError::Replica)?,
        cache: MembershipCache::spawn(dir, post)?,
    })
}

fn load_certificate(config: &Config, name: &str) -> Result<Option<Tls>, NodeError> {
    let Some(folder) = config.tls.as_ref().map(|tls| &tls.dir) else { return Ok(None) };
    let tls = Tls::load(TlsFiles::in_folder(folder, name))?;
    if tls.holder() != (Holder { name: name.into(), kind: Kind::Node }) {
        return Err(NodeError::WrongCertificate(name.into()));
    }
    Ok(Some(tls))
}

fn listen(
    config: &Config,
    options: &Options,
    me: NodeId,
    member: &Member,
    tls: Option<Tls>,
) -> Result<Endpoint, NodeError> {
    let text = options.listen.as_ref().unwrap_or(&member.address);
    let address = resolve(text).map_err(cannot_listen(text))?;
    if tls.is_none() && !address.ip().is_loopback() && !options.insecure {
        return Err(NodeError::Insecure(address));
    }
    let limits = Limits::new(socket_budget(member), config.settings().patience);
    let identity = Identity { cluster: config.cluster, node: me };
    Endpoint::bind(address, identity, limits, tls).map_err(cannot_listen(text))
}

fn resolve(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.next().ok_or_else(|| io::Error::other("the host has no address"))
}

fn cannot_listen(address: &str) -> impl FnOnce(io::Error) -> NodeError {
    move |cause| NodeError::Listen { address: address.into(), cause }
}

/// Raises the soft limit on open files to the hard one, and says how many sockets that allows.
fn socket_budget(member: &Member) -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
    let has_data = member.roles.contains(&Role::Acceptor) || member.roles.contains(&Role::Replica);
    let reserved = if has_data { FILES_RESERVED_WITH_DATA } else { FILES_RESERVED };
    (files - reserved.min(files / 2)) as usize
}

fn executor<S: StateMachine>(
    config: &Config,
    membership: &Arc<Membership>,
    me: NodeId,
    dir: &DataDir,
    post: Post,
) -> io::Result<Option<Threaded>> {
    let Some(shard) = membership.nodes[&me].shard else { return Ok(None) };
    let setup = Setup {
        me,
        shard,
        first: config.membership(),
        session_ttl: config.settings().session_ttl,
        lanes: config.tuning.lanes.unwrap_or_else(|| default_lanes(membership, me)),
        tuning: config.tuning.journal_floor_kib.map_or_else(Tuning::default, with_journal_floor),
    };
    let sink = move |outcome: io::Result<_>| {
        post.send(outcome.map_or_else(|e| News::Failed(NodeError::Replica(e)), News::Replica));
    };
    Threaded::spawn::<S, _>(dir.fs().folder("replica")?, setup, sink).map(Some)
}

fn with_journal_floor(kib: u64) -> Tuning {
    let (usual, journal_floor_bytes) = (Tuning::default(), kib.saturating_mul(1 << 10));
    let segment_bytes = usual.segment_bytes.min(journal_floor_bytes / 4);
    Tuning { journal_floor_bytes, segment_bytes, ..usual }
}

/// A lane a core. On a machine with other nodes, its replicas share half of the cores.
fn default_lanes(membership: &Membership, me: NodeId) -> usize {
    fn host(member: &Member) -> Option<&str> {
        member.address.rsplit_once(':').map(|(host, _)| host)
    }
    let mine = host(&membership.nodes[&me]);
    let here: Vec<_> = membership.nodes.values().filter(|member| host(member) == mine).collect();
    let replicas = here.iter().filter(|member| member.shard.is_some()).count();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let share = if here.len() == 1 { cores } else { cores / 2 / replicas };
    share.clamp(1, MOST_LANES_BY_DEFAULT)
}
