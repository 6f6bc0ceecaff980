//! An operation as a gRPC call, and its outcome as the judge of histories wants it.

use gridlog_check::history::Reply;
use gridlog_metadata::api::{
    self, Answer, Attributes, Details, Entry, Fields, FullEntry, Guard, Kind, Lease, LeaseAction,
    Op,
};

use super::*;

pub async fn attempt(files: &mut Files, identity: Option<pb::Identity>, op: Op<'_>) -> Reply {
    let status = match call(files, identity, op).await {
        Ok(answer) => return Reply::Answered(Ok(answer)),
        Err(status) => status,
    };
    match status.metadata().get(ERROR_TRAILER).map(|name| name.to_str().unwrap()) {
        None | Some("unknown") => Reply::Unknown(status.message().into()),
        Some(name @ ("overloaded" | "unavailable")) => Reply::Refused(name.into()),
        Some(name) => Reply::Answered(Err(serde_json::from_value(name.into()).expect(name))),
    }
}

async fn call(
    files: &mut Files,
    identity: Option<pb::Identity>,
    op: Op<'_>,
) -> Result<Answer, Status> {
    let path = op.path().to_owned();
    macro_rules! call {
        ($method:ident, $kind:ident { $($fields:tt)* }) => {
            files.$method(pb::$kind { $($fields)* }).await?.into_inner()
        };
    }
    let Fields { size, mode, owner, group, mtime_ms, data, xattrs: changes } = match op.general() {
        Op::Make { fields, .. } | Op::Update { fields, .. } => fields,
        _ => Fields::default(),
    };
    let data = data.map(Vec::from);
    let xattrs = changes.iter().filter_map(|(name, it)| Some((name.into(), it?.into()))).collect();
    let made =
        |id| if let Op::Make { .. } = op { Answer::Made { id } } else { Answer::Created { id } };
    Ok(match op.general() {
        Op::Make { kind: Kind::Directory, .. } => {
            let request = pb::MkdirRequest {
                parents: false,
                identity,
                path,
                mode,
                owner,
                group,
                mtime_ms,
                data,
                xattrs,
            };
            made(files.mkdir(request).await?.into_inner().id)
        }
        Op::Make { kind: Kind::File, .. } => {
            let request = pb::CreateRequest {
                identity,
                path,
                size,
                mode,
                owner,
                group,
                mtime_ms,
                data,
                xattrs,
            };
            made(files.create(request).await?.into_inner().id)
        }
        Op::Make { kind: Kind::Symlink, .. } => {
            let target = String::from_utf8(data.unwrap()).unwrap();
            let request =
                pb::SymlinkRequest { identity, path, target, mode, owner, group, mtime_ms, xattrs };
            made(files.symlink(request).await?.into_inner().id)
        }
        Op::Update { guard: Guard { if_id, if_version, token }, .. } => {
            let remove_xattrs =
                changes.iter().filter(|it| it.1.is_none()).map(|it| it.0.into()).collect();
            let request = pb::SetAttrRequest {
                id: None,
                identity,
                path,
                size,
                mode,
                owner,
                if_version,
                token,
                if_id,
                group,
                mtime_ms,
                data,
                xattrs,
                remove_xattrs,
            };
            Answer::Changed { version: files.set_attr(request).await?.into_inner().version }
        }
        Op::Remove { guard: Guard { if_id, if_version, token }, .. } => {
            call!(
                delete,
                DeleteRequest {
                    recursive: false,
                    permanent: false,
                    lease_tokens: vec![],
                    expected_tokens: vec![],
                    break_leases: false,
                    identity,
                    path,
                    if_id,
                    if_version,
                    token
                }
            );
            Answer::Done
        }
        Op::Move { to, replace, guard: Guard { if_id, if_version, token }, to_guard, .. } => {
            let (to, Guard { if_id: to_if_id, if_version: to_if_version, token: to_token }) =
                (to.into(), to_guard);
            let request = pb::RenameRequest {
                exchange: false,
                identity,
                path,
                to,
                replace,
                token,
                to_token,
                if_id,
                if_version,
                to_if_id,
                to_if_version,
            };
            let version = files.rename(request).await?.into_inner().version;
            if matches!(op, Op::Move { .. }) { Answer::Changed { version } } else { Answer::Done }
        }
        Op::Lease { if_id, action: LeaseAction::Acquire { ttl_ms }, .. } => {
            let leased =
                call!(lease_acquire, LeaseAcquireRequest { identity, path, ttl_ms, if_id });
            Answer::Leased { token: leased.token }
        }
        Op::Lease { if_id, action: LeaseAction::Renew { token, ttl_ms }, .. } => {
            call!(
                lease_renew,
                LeaseRenewRequest { id: None, identity, path, token, ttl_ms, if_id }
            );
            Answer::Leased { token }
        }
        Op::Lease { if_id, action: LeaseAction::Release { token }, .. } => {
            call!(lease_release, LeaseReleaseRequest { id: None, identity, path, token, if_id });
            Answer::Done
        }
        Op::Limit { if_id, names, bytes, .. } => {
            call!(quota_set, QuotaSetRequest { identity, path, names, bytes, if_id });
            Answer::Done
        }
        Op::Stat { .. } | Op::StatFull { .. } => {
            let full = matches!(op, Op::StatFull { .. });
            let (attributes, details) =
                attributes(call!(stat, StatRequest { path, full }).attributes);
            if full {
                Answer::FullStat(attributes, details.into())
            } else {
                Answer::Stat(attributes)
            }
        }
        Op::List { after, limit, .. } | Op::ListFull { after, limit, .. } => {
            let (after, full) = (after.map(Into::into), matches!(op, Op::ListFull { .. }));
            page(call!(list, ListRequest { path, after, limit, full }), full)
        }
        Op::QuotaGet { .. } => {
            let pb::QuotaGetResponse { names, bytes, used_names, used_bytes } =
                call!(quota_get, QuotaGetRequest { path });
            Answer::Quota(api::Quota { names, bytes, used_names, used_bytes })
        }
        _ => panic!("the generator makes no imports, and leaves the layout alone"),
    })
}

fn kind(kind: pb::Kind) -> Kind {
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
