//! The metadata service, in its own types.

use std::time::Duration;

use gridlog_metadata::api::{self, Answer, Attributes, Entry, Op, Quota};
use gridlog_protocol::codec;

use crate::{Call, Client, Failure, Identity};

/// Volumes, directories, files, leases and quotas.
///
/// [`execute`](Self::execute) takes any operation. The other methods are its common cases.
#[derive(Clone, Debug)]
pub struct Namespace {
    client: Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Error {
    /// The operation ran, and changed nothing.
    #[error(transparent)]
    Rejected(#[from] api::Error),
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the answer is not the metadata service's; check the cluster's `machine` and release")]
    Unreadable,
}

impl Error {
    /// Whether it is certain that the operation had no effect and never will.
    pub fn is_definite(self) -> bool {
        match self {
            Error::Rejected(_) => true,
            Error::Failed(failure) => failure.is_definite(),
            Error::Unreadable => false,
        }
    }
}

impl From<Client> for Namespace {
    fn from(client: Client) -> Namespace {
        Namespace { client }
    }
}

/// Executes an operation, and takes apart the one kind of answer that it can have.
macro_rules! expect {
    ($namespace:expr, $op:expr, $answer:pat => $value:expr) => {
        match $namespace.execute($op).await? {
            $answer => Ok($value),
            _ => Err(Error::Unreadable),
        }
    };
}

impl Namespace {
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub async fn execute(&self, op: Op<'_>) -> Result<Answer, Error> {
        self.execute_as(None, op).await
    }

    /// With an identity, a write runs at most once however many processes repeat it.
    pub async fn execute_as(
        &self,
        identity: Option<Identity>,
        op: Op<'_>,
    ) -> Result<Answer, Error> {
        let (route, width, command) = (op.route(), op.width(), &codec::encode(&op)[..]);
        let call = match identity {
            _ if op.is_read() => {
                Call::Read { partition: api::partition_of(op.path()), query: command }
            }
            Some(identity) => Call::WriteAs { identity, route, width, command },
            None => Call::Write { route, width, command },
        };
        let result = self.client.call(call).await?;
        Ok(api::decode_outcome(&result).map_err(|_| Error::Unreadable)??)
    }

    /// Makes a directory, or at the top level a volume. Returns its ID.
    pub async fn mkdir(&self, path: &str) -> Result<u64, Error> {
        expect!(self, Op::Mkdir { path, mode: None, owner: None }, Answer::Created { id } => id)
    }

    /// Makes a file. Returns its ID.
    pub async fn create(&self, path: &str, size: u64) -> Result<u64, Error> {
        let op = Op::Create { path, size: Some(size), mode: None, owner: None };
        expect!(self, op, Answer::Created { id } => id)
    }

    pub async fn stat(&self, path: &str) -> Result<Attributes, Error> {
        expect!(self, Op::Stat { path }, Answer::Stat(attributes) => attributes)
    }

    /// One page of a directory, in byte order, and whether there is more.
    pub async fn list(&self, path: &str, after: Option<&str>) -> Result<(Vec<Entry>, bool), Error> {
        let op = Op::List { path, after, limit: Some(api::MAX_PAGE_ENTRIES) };
        expect!(self, op, Answer::Page { entries, more } => (entries, more))
    }

    /// Fails if `to` exists.
    pub async fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        let op = Op::Rename { from, to, replace: false, token: None, to_token: None };
        self.execute(op).await.map(drop)
    }

    /// Deletes a file or an empty directory.
    pub async fn delete(&self, path: &str) -> Result<(), Error> {
        self.execute(Op::Delete { path, if_version: None, token: None }).await.map(drop)
    }

    /// Returns the fencing token. Count `ttl` from before this call.
    pub async fn lease_acquire(&self, path: &str, ttl: Duration) -> Result<u64, Error> {
        let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
        expect!(self, Op::LeaseAcquire { path, ttl_ms }, Answer::Leased { token } => token)
    }

    /// Renews a lease for as long as last time.
    pub async fn lease_renew(&self, path: &str, token: u64) -> Result<(), Error> {
        self.execute(Op::LeaseRenew { path, token, ttl_ms: None }).await.map(drop)
    }

    pub async fn lease_release(&self, path: &str, token: u64) -> Result<(), Error> {
        self.execute(Op::LeaseRelease { path, token }).await.map(drop)
    }

    /// With no limits, removes the quota.
    pub async fn quota_set(
        &self,
        path: &str,
        names: Option<u64>,
        bytes: Option<u64>,
    ) -> Result<(), Error> {
        self.execute(Op::QuotaSet { path, names, bytes }).await.map(drop)
    }

    pub async fn quota_get(&self, path: &str) -> Result<Quota, Error> {
        expect!(self, Op::QuotaGet { path }, Answer::Quota(quota) => quota)
    }
}
