//! An operation as a gRPC call, and its outcome as the judge of histories wants it.

use gridlog_check::history::Reply;
use gridlog_metadata::api::{self, Answer, Op};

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
    Ok(match op {
        Op::Mkdir { mode, owner, .. } => {
            Answer::Created { id: call!(mkdir, MkdirRequest { identity, path, mode, owner }).id }
        }
        Op::Create { size, mode, owner, .. } => {
            let made = call!(create, CreateRequest { identity, path, size, mode, owner });
            Answer::Created { id: made.id }
        }
        Op::SetAttr { size, mode, owner, if_version, token, .. } => {
            let request =
                pb::SetAttrRequest { identity, path, size, mode, owner, if_version, token };
            Answer::Changed { version: files.set_attr(request).await?.into_inner().version }
        }
        Op::Delete { if_version, token, .. } => {
            call!(delete, DeleteRequest { identity, path, if_version, token });
            Answer::Done
        }
        Op::Rename { to, replace, token, to_token, .. } => {
            let to = to.into();
            call!(rename, RenameRequest { identity, path, to, replace, token, to_token });
            Answer::Done
        }
        Op::LeaseAcquire { ttl_ms, .. } => {
            let leased = call!(lease_acquire, LeaseAcquireRequest { identity, path, ttl_ms });
            Answer::Leased { token: leased.token }
        }
        Op::LeaseRenew { token, ttl_ms, .. } => {
            call!(lease_renew, LeaseRenewRequest { identity, path, token, ttl_ms });
            Answer::Leased { token }
        }
        Op::LeaseRelease { token, .. } => {
            call!(lease_release, LeaseReleaseRequest { identity, path, token });
            Answer::Done
        }
        Op::QuotaSet { names, bytes, .. } => {
            call!(quota_set, QuotaSetRequest { identity, path, names, bytes });
            Answer::Done
        }
        Op::Stat { .. } => Answer::Stat(attributes(call!(stat, StatRequest { path }).attributes)),
        Op::List { after, limit, .. } => {
            let page = call!(list, ListRequest { path, after: after.map(Into::into), limit });
            let entry =
                |it: pb::Entry| api::Entry { name: it.name, attributes: attributes(it.attributes) };
            Answer::Page { entries: page.entries.into_iter().map(entry).collect(), more: page.more }
        }
        Op::QuotaGet { .. } => {
            let pb::QuotaGetResponse { names, bytes, used_names, used_bytes } =
                call!(quota_get, QuotaGetRequest { path });
            Answer::Quota(api::Quota { names, bytes, used_names, used_bytes })
        }
        _ => panic!("the generator makes no imports, and leaves the layout alone"),
    })
}

fn attributes(sent: Option<pb::Attributes>) -> api::Attributes {
    let sent @ pb::Attributes { id, size, mode, owner, mtime_ms, version, .. } = sent.unwrap();
    let kind = if sent.kind() == pb::Kind::File { api::Kind::File } else { api::Kind::Directory };
    let lease = sent.lease.map(|it| api::Lease { token: it.token, remaining_ms: it.remaining_ms });
    api::Attributes { kind, id, size, mode, owner, mtime_ms, version, lease }
}
