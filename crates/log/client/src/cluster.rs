//! The way to a cluster.

use std::any::Any;
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::future::select_ok;
use gridlog_cluster::{Config, ConfigError};
use gridlog_protocol::{ClusterId, MachineId, Membership, NodeId, Principal, Settings};
use gridlog_transport::local;
use gridlog_transport::names::Names;
use gridlog_transport::tls::{Holder, Peer, Revoked, Tls, TlsFiles};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::core::Directory;
use crate::read_ahead::ReadAhead;
use crate::stream::Stream;
use crate::{Client, Options, Pipeline, Revocable, sidecar};

/// How long a call to one of a host's addresses goes on alone, before the next is called too.
const ADDRESS_STAGGER: Duration = Duration::from_millis(20);

/// What a service's client library has learned about where its data lives. Clones share it.
/// The log never looks inside: it only hands a clone to each [`Client`].
pub trait Routes: Any + Clone + Default + Send + Sync {}

/// For a service whose callers choose their own partitions.
impl Routes for () {}

/// A cluster with no cache of routes.
pub type Cluster = ClusterWith<()>;

/// Where a cluster is, and what has been learned about it. Make one for a process, and clone it.
#[derive(Clone, Debug)]
pub struct ClusterWith<R> {
    directory: Arc<Directory>,
    pub(crate) tls: Option<Tls>,
    routes: R,
    /// The `seeds` in the file of an operator, who is told of those that have left.
    pub(crate) listed_seeds: Arc<[String]>,
    /// The first membership in that file, whose zones may have been edited.
    pub(crate) listed_first: Option<Arc<Membership>>,
    pub(crate) acting_for: Option<Principal>,
    pub(crate) proofs: Arc<sidecar::Proofs>,
}

impl<R: Routes> ClusterWith<R> {
    /// If the cluster uses TLS, this shows the certificate that the configuration names.
    pub fn new(config: &Config) -> Result<Self, ConfigError> {
        let files = config.tls.as_ref().map(|tls| TlsFiles::in_folder(&tls.dir, tls.client()));
        let cluster = Self::with_tls(config, files.map(Tls::load).transpose()?);
        Ok(Self {
            listed_seeds: config.extra_seeds.clone().into(),
            listed_first: Some(config.first.clone()),
            ..cluster
        })
    }

    /// With a certificate of the caller's choosing.
    pub fn with_tls(config: &Config, tls: Option<Tls>) -> Self {
        let directory = Directory::new(Some(config.cluster), config.seeds(), config.settings())
            .preferring(config.extra_seeds.clone())
            .with_sidecars(local::is_listening)
            .staying_with_one_log()
            .with_machine(config.machine)
            .with_genesis(config.genesis());
        directory.learn(config.membership());
        Self {
            directory: Arc::new(directory),
            tls,
            routes: R::default(),
            listed_seeds: Arc::default(),
            listed_first: None,
            acting_for: None,
            proofs: Arc::default(),
        }
    }

    /// From a `cluster.toml`, provided that its cluster runs `machine` in that very version. Any other
    /// would misread the caller's commands.
    pub fn load_of(machine: MachineId, path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let config = Config::load(&path)?;
        let other = |mismatch| ConfigError::OtherMachine { path: path.as_ref().into(), mismatch };
        config.machine.must_be(machine).map_err(other)?;
        Self::new(&config)
    }

    /// From a `cluster.toml` that names version 1 of any state machine. A caller that names no version
    /// may have been built for the first, so a client of a later one must use [`load_of`](Self::load_of).
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let config = Config::load(&path)?;
        match config.machine {
            machine if machine.version() == 1 => Self::new(&config),
            machine => Err(ConfigError::UnnamedVersion { path: path.as_ref().into(), machine }),
        }
    }

    /// From the `HOST:PORT` of a few of its nodes, of any role, and the state machine that it runs.
    /// It stays for good with the cluster of the first seed that answers.
    pub fn from_seeds(machine: MachineId, seeds: impl IntoIterator<Item: Into<String>>) -> Self {
        Self::from_seeds_of(None, machine, seeds)
    }

    /// As [`from_seeds`](Self::from_seeds). With an `id`, which is `cluster` in `cluster.toml`, it
    /// ignores a seed of another cluster even if that is the first to answer.
    pub fn from_seeds_of(
        id: Option<ClusterId>,
        machine: MachineId,
        seeds: impl IntoIterator<Item: Into<String>>,
    ) -> Self {
        let seeds = seeds.into_iter().map(Into::into).collect();
        let directory = Directory::new(id, seeds, Settings::default())
            .with_sidecars(local::is_listening)
            .staying_with_one_log()
            .with_machine(machine);
        Self {
            directory: Arc::new(directory),
            tls: None,
            routes: R::default(),
            listed_seeds: Arc::default(),
            listed_first: None,
            acting_for: None,
            proofs: Arc::default(),
        }
    }

    /// Calls the cluster over TLS from now on, as the holder of this certificate.
    pub fn secured(self, tls: Tls) -> Self {
        Self { tls: Some(tls), proofs: Arc::default(), ..self }
    }

    /// Opens and uses sessions as `principal`. Nodes heed this only from a gateway's certificate.
    pub fn acting_for(self, principal: Principal) -> Self {
        Self { acting_for: Some(principal), ..self }
    }

    /// Routes operations by `routes` from now on, and no longer by the cache that it shared with
    /// its clones.
    pub fn with_routes<T: Routes>(self, routes: T) -> ClusterWith<T> {
        let ClusterWith {
            directory,
            tls,
            listed_seeds,
            listed_first,
            acting_for,
            proofs,
            routes: _,
        } = self;
        ClusterWith { directory, tls, routes, listed_seeds, listed_first, acting_for, proofs }
    }

    pub fn routes(&self) -> &R {
        &self.routes
    }

    /// The only volumes that its certificate covers, unless that covers all.
    pub fn granted(&self) -> Option<Arc<BTreeSet<String>>> {
        self.tls.as_ref()?.granted()
    }

    /// What its certificate says of it, if it has one.
    pub fn holder(&self) -> Option<Holder> {
        self.tls.as_ref().map(Tls::holder)
    }

    /// Whether it is called over TLS.
    pub fn is_secured(&self) -> bool {
        self.tls.is_some()
    }

    /// The names that this process knows to be revoked, if it uses TLS.
    pub fn revoked(&self) -> Option<&Revoked> {
        self.tls.as_ref().map(|tls| &**tls.revoked())
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// A client with the default options. It must be made inside a tokio runtime.
    pub fn client(&self) -> Client {
        Client::new(self, Options::default())
    }

    /// It must be made inside a tokio runtime.
    pub fn pipeline(&self, options: Options) -> Pipeline {
        Pipeline::new(self, options)
    }

    /// Waits only for a host's first lookup. That starts the lookups of all other known hosts too,
    /// so that a slow name service delays a client once, and not once for each host.
    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let names = Names::system();
        if let Poll::Ready(outcome) = names.poll(address, Waker::noop()) {
            return outcome;
        }
        let membership = self.directory.membership();
        let members = membership.iter().flat_map(|it| it.nodes.values()).map(|it| &it.address);
        self.directory.seeds.iter().chain(members).for_each(|other| names.prefetch(other));
        names.resolve(address).await
    }

    pub(crate) async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.follow_revocations()?;
        let stream = connect_to_any(self.resolve(address).await?).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        // Files that cannot be used leave the old certificate in place, which may yet be good.
        _ = tls.reload();
        let grant_version = tls.grant_version();
        let known = self.directory.undoubted_membership();
        let config = known.map_or_else(|| tls.client_config(), |it| tls.client_config_under(it));
        let stream = ReadAhead::new(stream);
        let stream = TlsConnector::from(config).connect(Tls::server_name(), stream).await?;
        let nameless = || io::Error::other("the node's certificate does not name its holder");
        let node = Peer::of(stream.get_ref().1).ok_or_else(nameless)?;
        self.directory.note_callee(address, &node.holder().name);
        Ok(Box::new(Revocable::new(stream, node, tls).begun_at(grant_version)))
    }

    pub(crate) async fn connect_to_sidecar(&self, node: NodeId) -> io::Result<Box<dyn Stream>> {
        self.follow_revocations()?;
        let membership = self.directory.membership();
        let member = membership.as_ref().and_then(|membership| membership.nodes.get(&node));
        let member = member.ok_or_else(|| io::Error::other("the sidecar has been removed"))?;
        let token = Arc::new(());
        let stream = sidecar::connect(member, self.tls.as_ref(), token.clone()).await?;
        if self.holder().is_some_and(|it| it.renews_its_proof()) {
            let (cluster, sidecar) = (self.clone().with_routes(()), (node, member.clone()));
            tokio::spawn(sidecar::renew_proof(cluster, sidecar, Arc::downgrade(&token)));
        }
        Ok(stream)
    }

    /// Comes before each dial. A client that a thief keeps content would never dial again, so the
    /// list is also read meanwhile.
    fn follow_revocations(&self) -> io::Result<()> {
        let Some(tls) = &self.tls else { return Ok(()) };
        if self.directory.note_revoked(tls.revoked().count()) {
            self.directory.forget_callees(|name| tls.revoked().contains(name));
        }
        tls.follow_revocations()
    }
}

/// An address that drops packets, as one of IPv6 often does, must not use up a dial's time.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let calls = (0..).zip(addresses).map(|(rank, address)| {
        Box::pin(async move {
            if rank > 0 {
                tokio::time::sleep(ADDRESS_STAGGER * rank).await;
            }
            TcpStream::connect(address).await
        })
    });
    Ok(select_ok(calls).await?.0)
}
