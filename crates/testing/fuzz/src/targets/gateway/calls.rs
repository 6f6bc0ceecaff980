//! A gRPC call as the fuzzer writes it: making it, and what it means to the reference model.
//!
//! The translation in both directions is written afresh here, so that a field that the gateway
//! drops or swaps shows as a difference.

use std::collections::HashMap;

use gridlog_check::history::OwnedOp;
use gridlog_gateway::pb::namespace_client::NamespaceClient;
use gridlog_gateway::{Handlers, pb};
use gridlog_metadata::api::{
    Answer, Attributes, Details, Entry, Fields, FullEntry, Guard, Kind, Lease, LeaseAction, Op,
    Quota, Xattrs,
};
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
    #[prost(oneof = "Call", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17")]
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
    #[prost(message, tag = 17)]
    Symlink(pb::SymlinkRequest),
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
            | Call::Symlink(pb::SymlinkRequest { identity, .. })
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
    pub fn paths(&self) -> Vec<String> {
        match (self, self.op()) {
            (Call::Rename(it), _) => vec![it.path.clone(), it.to.clone()],
            (Call::Watch(it), _) => vec![it.path.clone()],
            (Call::Import(it), _) => {
                it.entries.iter().map(|entry| &entry.directory).chain([&it.path]).cloned().collect()
            }
            (_, op) => op.iter().map(|op| op.get().path().into()).collect(),
        }
    }

    /// `None` for the calls that are not one operation of the model.
    pub fn op(&self) -> Option<OwnedOp> {
        let owned = match self {
            Call::Mkdir(q) => xattrs(&q.xattrs, &[]),
            Call::Create(q) => xattrs(&q.xattrs, &[]),
            Call::Symlink(q) => xattrs(&q.xattrs, &[]),
            Call::SetAttr(q) => xattrs(&q.xattrs, &q.remove_xattrs),
            _ => Xattrs::default(),
        };
        macro_rules! fields {
            ($q:ident, $size:expr, $data:expr) => {
                Fields {
                    size: $size,
                    mode: $q.mode,
                    owner: $q.owner,
                    group: $q.group,
                    mtime_ms: $q.mtime_ms,
                    data: $data,
                    xattrs: owned.changes(),
                }
            };
        }
        let guard = |if_id, if_version, token| Guard { if_id, if_version, token };
        let lease = |path, if_id, action| Op::Lease { path, if_id, action };
        let op = match self {
            Call::OpenSession(_) | Call::CloseSession(_) | Call::Import(_) | Call::Watch(_) => {
                return None;
            }
            Call::Mkdir(q) => Op::Make {
                path: &q.path,
                kind: Kind::Directory,
                fields: fields!(q, None, q.data.as_deref()),
            },
            Call::Create(q) => Op::Make {
                path: &q.path,
                kind: Kind::File,
                fields: fields!(q, q.size, q.data.as_deref()),
            },
            Call::Symlink(q) => Op::Make {
                path: &q.path,
                kind: Kind::Symlink,
                fields: fields!(q, None, Some(q.target.as_bytes())),
            },
            Call::SetAttr(q) => Op::Update {
                path: &q.path,
                fields: fields!(q, q.size, q.data.as_deref()),
                guard: guard(q.if_id, q.if_version, q.token),
            },
            Call::Delete(q) => {
                Op::Remove { path: &q.path, guard: guard(q.if_id, q.if_version, q.token) }
            }
            Call::Rename(q) => Op::Move {
                from: &q.path,
                to: &q.to,
                replace: q.replace,
                guard: guard(q.if_id, q.if_version, q.token),
                to_guard: guard(q.to_if_id, q.to_if_version, q.to_token),
            },
            Call::Stat(q) if q.full => Op::StatFull { path: &q.path },
            Call::Stat(q) => Op::Stat { path: &q.path },
            Call::List(q) if q.full => {
                Op::ListFull { path: &q.path, after: q.after.as_deref(), limit: q.limit }
            }
            Call::List(q) => Op::List { path: &q.path, after: q.after.as_deref(), limit: q.limit },
            Call::LeaseAcquire(q) => {
                lease(&q.path, q.if_id, LeaseAction::Acquire { ttl_ms: q.ttl_ms })
            }
            Call::LeaseRenew(q) => {
                lease(&q.path, q.if_id, LeaseAction::Renew { token: q.token, ttl_ms: q.ttl_ms })
            }
            Call::LeaseRelease(q) => {
                lease(&q.path, q.if_id, LeaseAction::Release { token: q.token })
            }
            Call::QuotaSet(q) => {
                Op::Limit { path: &q.path, if_id: q.if_id, names: q.names, bytes: q.bytes }
            }
            Call::QuotaGet(q) => Op::QuotaGet { path: &q.path },
        };
        Some(op.into())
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
            Call::Mkdir(q) => Answer::Made { id: files.mkdir(q).await?.get_ref().id },
            Call::Create(q) => Answer::Made { id: files.create(q).await?.get_ref().id },
            Call::SetAttr(q) => {
                Answer::Changed { version: files.set_attr(q).await?.get_ref().version }
            }
            Call::Delete(q) => files.delete(q).await.map(|_| Answer::Done)?,
            Call::Symlink(q) => Answer::Made { id: files.symlink(q).await?.get_ref().id },
            Call::Rename(q) => {
                Answer::Changed { version: files.rename(q).await?.get_ref().version }
            }
            Call::Stat(q @ pb::StatRequest { full, .. }) => {
                let (attributes, details) =
                    attributes(files.stat(q).await?.into_inner().attributes);
                if full {
                    Answer::FullStat(attributes, details.into())
                } else {
                    Answer::Stat(attributes)
                }
            }
            Call::List(q @ pb::ListRequest { full, .. }) => {
                page(files.list(q).await?.into_inner(), full)
            }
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

pub fn xattrs(set: &HashMap<String, Vec<u8>>, removed: &[String]) -> Xattrs {
    let removed = removed.iter().filter(|name| !set.contains_key(*name)).map(|name| (name, None));
    set.iter().map(|(name, value)| (name, Some(value))).chain(removed).collect()
}

pub fn kind(kind: pb::Kind) -> Kind {
    match kind {
        pb::Kind::File => Kind::File,
        pb::Kind::Symlink => Kind::Symlink,
        _ => Kind::Directory,
    }
}

fn page(pb::ListResponse { entries, more }: pb::ListResponse, is_full: bool) -> Answer {
    let entries = entries.into_iter().map(|it| (it.name, attributes(it.attributes)));
    if is_full {
        let entry = |(name, (attributes, details))| FullEntry { name, attributes, details };
        return Answer::FullPage { entries: entries.map(entry).collect(), more };
    }
    Answer::Page {
        entries: entries.map(|(name, (attributes, _))| Entry { name, attributes }).collect(),
        more,
    }
}

fn attributes(sent: Option<pb::Attributes>) -> (Attributes, Details) {
    let sent @ pb::Attributes { id, size, mode, owner, group, mtime_ms, ctime_ms, version, .. } =
        sent.unwrap();
    let lease = sent.lease.map(|it| Lease { token: it.token, remaining_ms: it.remaining_ms });
    let kind = kind(sent.kind());
    let data = [sent.data, sent.target.into()].concat();
    let attributes =
        Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease };
    (attributes, Details { data, xattrs: sent.xattrs.into_iter().collect() })
}
