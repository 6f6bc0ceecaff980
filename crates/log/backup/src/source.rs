//! The cluster that a backup is taken from. All of a backup's network and clock is behind this
//! trait, so the simulator runs the same code against simulated replicas.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::try_join_all;
use gridlog_log_client::admin::{self, ReplicaReader};
use gridlog_log_client::{Client, Cluster, Reader};
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Membership, NodeId};

use crate::{Error, Manifest, Place, generations};

pub trait Source {
    /// A connection to one replica. It is dropped after an error.
    type Connection;

    fn reader(&self) -> &impl Reader;

    /// Fetches the membership from some node. If a later one is already known, it returns that.
    fn membership(&self) -> impl Future<Output = Result<Arc<Membership>, admin::Error>>;

    /// The memberships of all the nodes that can be found. Some node must answer at each of `addresses`.
    fn memberships(
        &self,
        _addresses: &[String],
    ) -> impl Future<Output = Result<Vec<Arc<Membership>>, Error>> {
        async { Ok(vec![self.membership().await?]) }
    }

    /// One node's own membership, which differs from the others' if it is of another log.
    fn membership_of(
        &self,
        _: &Membership,
        _: NodeId,
    ) -> impl Future<Output = Result<Arc<Membership>, admin::Error>> {
        self.membership()
    }

    fn status(
        &self,
        membership: &Membership,
        node: NodeId,
    ) -> impl Future<Output = Result<Status, admin::Error>>;

    fn connect(
        &self,
        membership: &Membership,
        replica: NodeId,
    ) -> impl Future<Output = Result<Self::Connection, admin::Error>>;

    /// Times out once nothing has come for `patience`.
    fn ask(
        &self,
        replica: &mut Self::Connection,
        question: Question,
        patience: Duration,
    ) -> impl Future<Output = Result<Answer, admin::Error>>;

    /// Tells the cluster that it has a backup in `place`, and returns the addresses of all its
    /// records of generations.
    fn register(&self, _: &Place, _: &Manifest) -> impl Future<Output = BTreeSet<String>> {
        async { BTreeSet::new() }
    }

    /// See [`link_records`](crate::link_records).
    fn link_records(&self, _: &Place, _: &Manifest) -> impl Future<Output = Result<(), Error>> {
        async { Ok(()) }
    }
}

/// A cluster that is reached over the network.
pub(crate) struct Remote<'a> {
    pub cluster: &'a Cluster,
    /// It is made when it is first needed, since it begins to call nodes at once.
    pub client: OnceLock<Client>,
    /// The membership of a log that has stopped. Nodes that have left it would give another.
    pub last_membership: Option<Arc<Membership>>,
}

impl<'a> Remote<'a> {
    /// A cluster that serves, and whose reads are given up after `patience`.
    pub fn new(cluster: &'a Cluster, patience: Duration) -> Self {
        let client = cluster.client().with_timeout(patience).into();
        Remote { cluster, client, last_membership: None }
    }
}

impl Source for Remote<'_> {
    type Connection = ReplicaReader;

    fn reader(&self) -> &impl Reader {
        self.client.get_or_init(|| self.cluster.client())
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        match &self.last_membership {
            Some(last) => Ok(last.clone()),
            None => admin::membership(self.cluster).await,
        }
    }

    async fn memberships(&self, addresses: &[String]) -> Result<Vec<Arc<Membership>>, Error> {
        let ask = async |address: &String| {
            let answer = admin::memberships_at(self.cluster, vec![address.clone()]).await.pop();
            answer.ok_or_else(|| Error::SilentReplica(address.clone()))
        };
        let known = try_join_all(addresses.iter().map(ask)).await?;
        Ok(admin::memberships_around(self.cluster, known).await)
    }

    async fn membership_of(
        &self,
        known: &Membership,
        node: NodeId,
    ) -> Result<Arc<Membership>, admin::Error> {
        admin::node_membership(self.cluster, known, node).await
    }

    async fn status(&self, membership: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        admin::node_status(self.cluster, membership, node).await
    }

    async fn connect(
        &self,
        membership: &Membership,
        replica: NodeId,
    ) -> Result<ReplicaReader, admin::Error> {
        ReplicaReader::call(self.cluster, membership, replica).await
    }

    async fn ask(
        &self,
        replica: &mut ReplicaReader,
        question: Question,
        patience: Duration,
    ) -> Result<Answer, admin::Error> {
        replica.ask(question, patience).await
    }

    async fn register(&self, place: &Place, manifest: &Manifest) -> BTreeSet<String> {
        generations::register(self.cluster, place, manifest).await
    }

    async fn link_records(&self, place: &Place, manifest: &Manifest) -> Result<(), Error> {
        generations::link_records(place, manifest).await
    }
}
