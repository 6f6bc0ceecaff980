//! Who is calling, and the way to the cluster that is theirs alone.
//!
//! Each certificate name gets its own connections to the cluster, on which the gateway says whom
//! it acts for. Replicas therefore check who owns a session, and batchers share out capacity,
//! exactly as if the caller had come directly.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_client::{Client, Cluster, Failure, Namespace, Options, SharedFeeds};
use gridlog_metadata::api::Op;
use gridlog_metadata::permits_in_format_5;
use gridlog_protocol::{Principal, codec};
use gridlog_transport::tls::{Grant, Holder, Kind};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::anchors::Advice;
use crate::budget::{Budget, Pool};
use crate::followers::Followers;
use crate::metrics::Metrics;

/// One name's unfinished calls. More are refused, not queued.
const CALLS_AT_ONCE: usize = 8192;
/// One name's watches. They are counted apart, so that idle ones cannot keep its calls out.
const WATCHES_AT_ONCE: usize = 8192;
/// For the same reason, a watch begins only while its name has this much memory left.
const BYTES_KEPT_FOR_CALLS: usize = 16 << 20;
/// Calls and watches on one connection. HTTP/2 makes more wait at the caller's end.
pub const CALLS_ON_A_CONNECTION: u32 = 1024;
/// A tool that connects for each call should not open a session for each.
const LINGER: Duration = Duration::from_secs(60);

pub struct Callers {
    pub metrics: Arc<Metrics>,
    cluster: Cluster,
    connections_each: usize,
    memory: Pool,
    upstreams: Mutex<HashMap<Principal, (Arc<Upstream>, Instant)>>,
}

struct Upstream {
    tenant: Principal,
    metrics: Arc<Metrics>,
    client: Client,
    /// As [`Caller::turns`], for all of the name's connections.
    turns: Arc<()>,
    /// The same for its watches, which `turns` leaves out.
    watches: Arc<()>,
    connections: Arc<Semaphore>,
    memory: Budget,
    feeds: SharedFeeds,
    followers: Followers,
}

/// The far end of one connection.
pub struct Caller {
    /// From this connection's certificate. Another of the same name may grant other volumes.
    only: Option<Arc<BTreeSet<String>>>,
    is_admin: bool,
    is_read_only: bool,
    upstream: Arc<Upstream>,
    namespace: Namespace,
    /// Each [`Turn`] holds a clone, so the number of clones says how many calls are unfinished.
    turns: Arc<()>,
    advice: Advice,
    _connection: OwnedSemaphorePermit,
}

/// An operation that has passed [`Caller::check`]. All tenants share one cache of routes, which holds
/// their paths, so a caller's [`Namespace`] is reached only through this.
#[derive(Clone, Copy)]
pub struct Permitted<'a> {
    caller: &'a Caller,
    op: Op<'a>,
}

impl<'a> Permitted<'a> {
    pub fn op(self) -> Op<'a> {
        self.op
    }

    pub fn namespace(self) -> &'a Namespace {
        &self.caller.namespace
    }
}

/// Leave to make one call, which lasts until it is dropped.
pub struct Turn {
    _of_name: Arc<()>,
    _of_connection: Arc<()>,
}

impl Callers {
    pub fn new(cluster: Cluster, connections_each: usize) -> Callers {
        Callers {
            metrics: Arc::default(),
            cluster,
            connections_each,
            memory: Pool::default(),
            upstreams: Mutex::default(),
        }
    }

    /// There is no holder without TLS. Returns `None` if it has all the connections that it may,
    /// which for a node's certificate or a backup key is none.
    pub fn admit(&self, holder: Option<Holder>) -> Option<Caller> {
        let principal = holder.as_ref().map(Holder::principal).unwrap_or_default();
        let mut upstreams = self.upstreams.lock();
        let (upstream, in_use_at) =
            upstreams.entry(principal).or_insert_with(|| (self.connect(principal), Instant::now()));
        *in_use_at = Instant::now();
        let is_admin = holder.as_ref().is_none_or(|holder| holder.kind == Kind::Admin);
        let (grant, is_read_only) = match holder.map(|holder| holder.kind) {
            Some(Kind::Client(grant)) => (grant, false),
            Some(Kind::Reader(grant)) => (grant, true),
            Some(Kind::Gateway | Kind::Admin) | None => (Grant::All, false),
            Some(Kind::Node | Kind::Backup) => return None,
        };
        let only = match grant {
            Grant::Only(volumes) => Some(Arc::new(volumes)),
            Grant::All => None,
        };
        let connection = upstream.connections.clone().try_acquire_owned().ok()?;
        Some(Caller {
            namespace: upstream.client.clone().granted_only(only.clone()).into(),
            only,
            is_admin,
            is_read_only,
            upstream: upstream.clone(),
            turns: Arc::default(),
            advice: Advice::default(),
            _connection: connection,
        })
    }

    pub fn forget_idle(&self) {
        self.upstreams.lock().retain(|_, (upstream, in_use_at)| {
            if Arc::strong_count(upstream) > 1 {
                *in_use_at = Instant::now();
            }
            in_use_at.elapsed() < LINGER
        });
    }

    /// Closes the sessions of the writes that came without an identity. Callers' own stay open.
    pub async fn close_sessions(&self) {
        let all: Vec<_> = self.upstreams.lock().values().map(|(it, _)| it.client.clone()).collect();
        join_all(all.iter().map(Client::close)).await;
    }

    fn connect(&self, principal: Principal) -> Arc<Upstream> {
        let options = Options { window: CALLS_AT_ONCE, ..Options::default() };
        let client = Client::new(&self.cluster.clone().acting_for(principal), options);
        Arc::new(Upstream {
            tenant: principal,
            metrics: self.metrics.clone(),
            feeds: SharedFeeds::new(client.clone()),
            followers: Followers::default(),
            client,
            turns: Arc::default(),
            watches: Arc::default(),
            connections: Arc::new(Semaphore::new(self.connections_each)),
            memory: self.memory.budget_for_a_name(),
        })
    }
}

impl Caller {
    /// A caller that has `client` to itself, and no connection. Without a list of volumes, it is an
    /// administrator.
    pub fn alone(client: Client, only: Option<BTreeSet<String>>) -> Caller {
        let connections = Arc::new(Semaphore::new(1));
        let connection = connections.clone().try_acquire_owned().expect("it is the first");
        let memory = Pool::default().budget_for_a_name();
        let (feeds, followers) = (SharedFeeds::new(client.clone()), Followers::default());
        let (tenant, metrics) = Default::default();
        let upstream = Arc::new(Upstream {
            tenant,
            metrics,
            client,
            turns: Arc::default(),
            watches: Arc::default(),
            connections,
            memory,
            feeds,
            followers,
        });
        let only = only.map(Arc::new);
        Caller {
            is_admin: only.is_none(),
            is_read_only: false,
            namespace: upstream.client.clone().granted_only(only.clone()).into(),
            only,
            upstream,
            turns: Arc::default(),
            advice: Advice::default(),
            _connection: connection,
        }
    }

    /// The same test that a node puts to a client that comes directly.
    pub fn check<'a>(&'a self, op: Op<'a>) -> Result<Permitted<'a>, Failure> {
        if !op.is_read() {
            self.check_may_write()?;
        }
        let is_permitted = self.is_admin
            || permits_in_format_5(self.only.as_deref(), &op.route(), &codec::encode(&op));
        is_permitted.then_some(Permitted { caller: self, op }).ok_or(Failure::Denied)
    }

    /// A read-only caller may send no write.
    pub fn check_may_write(&self) -> Result<(), Failure> {
        if self.is_read_only { Err(Failure::Denied) } else { Ok(()) }
    }

    /// The only volumes that its certificate covers, unless that covers all.
    pub fn volumes(&self) -> Option<&BTreeSet<String>> {
        self.only.as_deref()
    }

    pub fn turn(&self) -> Result<Turn, Failure> {
        let turn =
            Turn { _of_name: self.upstream.turns.clone(), _of_connection: self.turns.clone() };
        (self.calls_of_name() <= CALLS_AT_ONCE).then_some(turn).ok_or(Failure::Overloaded)
    }

    pub fn turn_for_watch(&self) -> Result<Turn, Failure> {
        drop(self.memory().reserve(BYTES_KEPT_FOR_CALLS)?);
        let turn =
            Turn { _of_name: self.upstream.watches.clone(), _of_connection: self.turns.clone() };
        let watches = Arc::strong_count(&self.upstream.watches) - 1;
        (watches <= WATCHES_AT_ONCE).then_some(turn).ok_or(Failure::Overloaded)
    }

    fn calls_of_name(&self) -> usize {
        Arc::strong_count(&self.upstream.turns) - 1
    }

    /// Counts a call that has ended, perhaps with an `error`.
    pub fn count(&self, operation: &'static str, error: Option<&'static str>, took: Duration) {
        self.upstream.metrics.count(self.upstream.tenant, operation, error.unwrap_or("ok"), took);
    }

    /// The memory that all calls under this name share.
    pub fn memory(&self) -> &Budget {
        &self.upstream.memory
    }

    pub fn feeds(&self) -> &SharedFeeds {
        &self.upstream.feeds
    }

    pub fn followers(&self) -> &Followers {
        &self.upstream.followers
    }

    pub fn advice(&self) -> &Advice {
        &self.advice
    }

    pub fn client(&self) -> &Client {
        &self.upstream.client
    }

    /// Calls that wait for a dead shard must leave room for the others, so a call waits only if half
    /// of the connection's calls, and of the name's calls and memory, are free.
    pub fn has_room_to_wait(&self) -> bool {
        Arc::strong_count(&self.turns) <= CALLS_ON_A_CONNECTION as usize / 2
            && self.calls_of_name() <= CALLS_AT_ONCE / 2
            && self.memory().has_spare(0)
    }

    /// The client for one more call.
    pub fn client_for_call(&self, timeout: Duration) -> Client {
        let client = self.namespace.client().with_timeout(timeout);
        if self.has_room_to_wait() { client } else { client.impatient() }
    }
}
