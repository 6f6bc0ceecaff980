//! A gRPC call as the fuzzer writes it: making it, and what it means to the reference model.
//!
//! The translation in both directions is written afresh here, so that a field that the gateway
//! drops or swaps shows as a difference.

use gridlog_gateway::pb::namespace_client::NamespaceClient;
use gridlog_gateway::{Handlers, pb};
use gridlog_metadata::api::{Answer, Attributes, Entry, Kind, Lease, Op, Quota};
use tonic::Status;

pub type Files = NamespaceClient<Handlers>;

/// The fuzzer's input is a protobuf message: a list of calls.
#[derive(prost::Message)]
pub struct Script {
    /// Whether the caller may use only some volumes.
    #[prost(bool, tag = 1)]
    pub is_tenant: bool,
    #[prost(message, repeated, tag = 2)]
    pub steps: Vec<Step>,
}

#[derive(prost::Message)]
pub struct Step {
    #[prost(oneof = "Call", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16")]
    pub call: Option<Call>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Call {
    #[prost(message, tag = 1)]
    OpenSession(pb::OpenSessionRequest),
    #[prost(message, tag = 2)]
    Mkdir(pb::MkdirRequest),
    #[prost(message, tag = 3)]
    Create(pb::CreateRequest),
    #[prost(message, tag = 4)]
    SetAttr(pb::SetAttrRequest),
    #[prost(message, tag = 5)]
    Delete(pb::DeleteRequest),
    #[prost(message, tag = 6)]
    Rename(pb::RenameRequest),
    #[prost(message, tag = 7)]
    Import(pb::ImportRequest),
    #[prost(message, tag = 8)]
    Stat(pb::StatRequest),
    #[prost(message, tag = 9)]
    List(pb::ListRequest),
    #[prost(message, tag = 10)]
    LeaseAcquire(pb::LeaseAcquireRequest),
    #[prost(message, tag = 11)]
    LeaseRenew(pb::LeaseRenewRequest),
    #[prost(message, tag = 12)]
    LeaseRelease(pb::LeaseReleaseRequest),
    #[prost(message, tag = 13)]
    QuotaSet(pb::QuotaSetRequest),
    #[prost(message, tag = 14)]
    QuotaGet(pb::QuotaGetRequest),
    #[prost(message, tag = 15)]
    Watch(pb::WatchRequest),
    #[prost(message, tag = 16)]
    CloseSession(pb::CloseSessionRequest),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Response {
    Answer(Answer),
    Imported(pb::ImportResponse),
    /// A session or a watch was opened.
    Opened,
    Closed,
}

impl Call {
    pub fn identity(&self) -> Option<pb::Identity> {
        match self {
            Call::Mkdir(pb::MkdirRequest { identity, .. })
            | Call::Create(pb::CreateRequest { identity, .. })
            | Call::SetAttr(pb::SetAttrRequest { identity, .. })
            | Call::Delete(pb::DeleteRequest { identity, .. })
            | Call::Rename(pb::RenameRequest { identity, .. })
            | Call::Import(pb::ImportRequest { identity, .. })
            | Call::LeaseAcquire(pb::LeaseAcquireRequest { identity, .. })
            | Call::LeaseRenew(pb::LeaseRenewRequest { identity, .. })
            | Call::LeaseRelease(pb::LeaseReleaseRequest { identity, .. })
            | Call::QuotaSet(pb::QuotaSetRequest { identity, .. }) => *identity,
            _ => None,
        }
    }

    /// The session that it writes under or closes.
    pub fn session(&self) -> Option<u64> {
        match self {
            Call::CloseSession(it) => Some(it.client),
            _ => self.identity().map(|it| it.client),
        }
    }

    /// Every path that it names.
    pub fn paths(&self) -> Vec<&str> {
        match (self, self.op()) {
            (Call::Rename(it), _) => vec![&it.path, &it.to],
            (Call::Watch(it), _) => vec![&it.path],
            (Call::Import(it), _) => {
                it.entries.iter().map(|entry| &*entry.directory).chain([&*it.path]).collect()
            }
            (_, op) => op.iter().map(Op::path).collect(),
        }
    }

    /// `None` for the calls that are not one operation of the model.
    pub fn op(&self) -> Option<Op<'_>> {
        Some(match self {
            Call::OpenSession(_) | Call::CloseSession(_) | Call::Import(_) | Call::Watch(_) => {
                return None;
            }
            Call::Mkdir(q) => Op::Mkdir { path: &q.path, mode: q.mode, owner: q.owner },
            Call::Create(q) => {
                Op::Create { path: &q.path, size: q.size, mode: q.mode, owner: q.owner }
            }
            &Call::SetAttr(pb::SetAttrRequest {
                ref path,
                size,
                mode,
                owner,
                if_version,
                token,
                ..
            }) => Op::SetAttr { path, size, mode, owner, if_version, token },
            Call::Delete(q) => {
                Op::Delete { path: &q.path, if_version: q.if_version, token: q.token }
            }
            &Call::Rename(pb::RenameRequest {
                ref path, ref to, replace, token, to_token, ..
            }) => Op::Rename { from: path, to, replace, token, to_token },
            Call::Stat(q) => Op::Stat { path: &q.path },
            Call::List(q) => Op::List { path: &q.path, after: q.after.as_deref(), limit: q.limit },
            Call::LeaseAcquire(q) => Op::LeaseAcquire { path: &q.path, ttl_ms: q.ttl_ms },
            Call::LeaseRenew(q) => {
                Op::LeaseRenew { path: &q.path, token: q.token, ttl_ms: q.ttl_ms }
            }
            Call::LeaseRelease(q) => Op::LeaseRelease { path: &q.path, token: q.token },
            Call::QuotaSet(q) => Op::QuotaSet { path: &q.path, names: q.names, bytes: q.bytes },
            Call::QuotaGet(q) => Op::QuotaGet { path: &q.path },
        })
    }

    pub async fn send(self, files: &mut Files) -> Result<Response, Status> {
        Ok(Response::Answer(match self {
            Call::OpenSession(q) => return files.open_session(q).await.map(|_| Response::Opened),
            Call::CloseSession(q) => return files.close_session(q).await.map(|_| Response::Closed),
            Call::Watch(q) => {
                let first = files.watch(q).await?.into_inner().message().await?;
                assert!(first.is_some(), "a watch must begin with its position");
                return Ok(Response::Opened);
            }
            Call::Import(q) => return Ok(Response::Imported(files.import(q).await?.into_inner())),
            Call::Mkdir(q) => Answer::Created { id: files.mkdir(q).await?.get_ref().id },
            Call::Create(q) => Answer::Created { id: files.create(q).await?.get_ref().id },
            Call::SetAttr(q) => {
                Answer::Changed { version: files.set_attr(q).await?.get_ref().version }
            }
            Call::Delete(q) => files.delete(q).await.map(|_| Answer::Done)?,
            Call::Rename(q) => files.rename(q).await.map(|_| Answer::Done)?,
            Call::Stat(q) => Answer::Stat(attributes(files.stat(q).await?.get_ref().attributes)),
            Call::List(q) => page(files.list(q).await?.into_inner()),
            Call::LeaseAcquire(q) => {
                Answer::Leased { token: files.lease_acquire(q).await?.get_ref().token }
            }
            Call::LeaseRenew(q) => {
                let token = q.token;
                files.lease_renew(q).await.map(|_| Answer::Leased { token })?
            }
            Call::LeaseRelease(q) => files.lease_release(q).await.map(|_| Answer::Done)?,
            Call::QuotaSet(q) => files.quota_set(q).await.map(|_| Answer::Done)?,
            Call::QuotaGet(q) => {
                let pb::QuotaGetResponse { names, bytes, used_names, used_bytes } =
                    files.quota_get(q).await?.into_inner();
                Answer::Quota(Quota { names, bytes, used_names, used_bytes })
            }
        }))
    }
}

fn page(pb::ListResponse { entries, more }: pb::ListResponse) -> Answer {
    let entry = |it: pb::Entry| Entry { name: it.name, attributes: attributes(it.attributes) };
    Answer::Page { entries: entries.into_iter().map(entry).collect(), more }
}

fn attributes(sent: Option<pb::Attributes>) -> Attributes {
    let sent @ pb::Attributes { id, size, mode, owner, mtime_ms, version, .. } = sent.unwrap();
    let kind = if sent.kind() == pb::Kind::File { Kind::File } else { Kind::Directory };
    let lease = sent.lease.map(|it| Lease { token: it.token, remaining_ms: it.remaining_ms });
    Attributes { kind, id, size, mode, owner, mtime_ms, version, lease }
}
