//! The lines that go in.

use std::io::BufReader;

use gridlog_client::Identity;
use gridlog_metadata::api::{
    Collection, EndedLeases, Fields, Guard, Kind, LeaseAction, LeaseTokens, MAX_NUMBER, Op, Scan,
    Txn, Xattrs, volume_of,
};
use gridlog_protocol::{ClientId, Seq};
use serde::{Deserialize, Deserializer, de};
use serde_json::{Map, Value};

use crate::json::{self, Base64, ReceiptText};

pub struct Line {
    request: Request,
    attributes: Attributes,
    /// The `id` of a leased file that the write follows.
    followed: Option<u64>,
    pub identity: Option<Identity>,
}

fn lease_tokens<'a, D: Deserializer<'a>>(from: D) -> Result<LeaseTokens, D::Error> {
    Ok(Option::<Vec<u64>>::deserialize(from)?.into_iter().flatten().collect())
}

/// Unknown fields are refused, because a misspelt `if_version` must not become a blind write.
#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
enum Request {
    Mkdir {
        path: String,
        parents: Option<bool>,
        data: Option<Base64>,
    },
    Create {
        path: String,
        size: Option<u64>,
        data: Option<Base64>,
    },
    Symlink {
        path: String,
        target: String,
    },
    SetAttr {
        path: String,
        size: Option<u64>,
        data: Option<Base64>,
        if_id: Option<u64>,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Delete {
        path: String,
        recursive: Option<bool>,
        permanent: Option<bool>,
        #[serde(default, deserialize_with = "lease_tokens")]
        lease_tokens: LeaseTokens,
        break_leases: Option<bool>,
        if_id: Option<u64>,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Rename {
        from: String,
        to: String,
        replace: Option<bool>,
        exchange: Option<bool>,
        if_id: Option<u64>,
        if_version: Option<u64>,
        token: Option<u64>,
        to_if_id: Option<u64>,
        to_if_version: Option<u64>,
        to_token: Option<u64>,
    },
    Stat {
        path: String,
        full: Option<bool>,
    },
    List {
        path: String,
        after: Option<String>,
        limit: Option<u64>,
        full: Option<bool>,
    },
    Scan {
        path: String,
        start: Option<String>,
        prefix: Option<String>,
        limit: Option<u64>,
        full: Option<bool>,
    },
    LeaseAcquire {
        path: String,
        ttl_ms: u64,
        if_id: Option<u64>,
    },
    LeaseRenew {
        path: String,
        token: u64,
        ttl_ms: Option<u64>,
        if_id: Option<u64>,
    },
    LeaseRelease {
        path: String,
        token: u64,
        /// Allowed, so that a renewal and a release can be built alike.
        #[serde(rename = "ttl_ms")]
        _ttl_ms: Option<u64>,
        if_id: Option<u64>,
    },
    QuotaSet {
        path: String,
        names: Option<u64>,
        bytes: Option<u64>,
        if_id: Option<u64>,
    },
    QuotaGet {
        path: String,
    },
    Txn {
        #[serde(deserialize_with = "read_steps")]
        ops: Txn,
    },
    Check {
        path: String,
        if_id: Option<u64>,
        if_version: Option<u64>,
        token: Option<u64>,
        absent: Option<bool>,
    },
    TrashSet {
        path: String,
        keep_s: u64,
    },
    TrashList {
        path: String,
        after: Option<u64>,
        limit: Option<u32>,
    },
    Undelete {
        /// The volume, which `to` names too.
        path: Option<String>,
        id: u64,
        to: String,
    },
    CollectSet {
        path: String,
        on: bool,
        overwrites: Option<bool>,
        force: Option<bool>,
    },
    CollectList {
        path: String,
        after: Option<ReceiptText>,
        min_age_s: Option<u64>,
        limit: Option<u32>,
    },
    CollectForget {
        path: String,
        receipt: ReceiptText,
    },
    OpenSession {},
    Settle {},
}

/// The fields that all of [`SETTING_OPS`] have.
#[derive(Deserialize)]
struct Attributes {
    mode: Option<u32>,
    owner: Option<u32>,
    group: Option<u32>,
    mtime_ms: Option<u64>,
    #[serde(default, deserialize_with = "json::read_xattrs")]
    xattrs: Xattrs,
}

const SEE_HELP: &str = "; see `gridlog pipe --help`";
const SETTING_OPS: [&str; 4] = ["mkdir", "create", "symlink", "set_attr"];
const FOLLOWING_OPS: [&str; 3] = ["set_attr", "lease_renew", "lease_release"];
/// A null is often the trace of a failed read or a missing setting. Taking it for a field that was
/// left out would drop a guard or an identity, or choose a default that can destroy something.
const NEVER_NULL: [&[&str]; 4] = [
    &["if_id", "if_version", "token", "id"],
    &["to_if_id", "to_if_version", "to_token"],
    &["client", "seq"],
    &["min_age_s", "exchange", "absent", "overwrites", "prefix"],
];
const ATTRIBUTES: [&str; 5] = ["mode", "owner", "group", "mtime_ms", "xattrs"];

impl Line {
    pub fn parse(text: &[u8]) -> Result<Line, String> {
        if text.contains(&0) {
            return Err("the line holds a NUL, as UTF-16 does; send UTF-8".into());
        }
        // Each line is decoded alone, since a look ahead in the stream could wait for the next line.
        let input = BufReader::new(gridlog_text::decoded(text));
        let fields = serde_json::from_reader(input)
            .map_err(|error| format!("each line must be one JSON object: {error}"))?;
        Line::of(fields)
    }

    fn of(mut fields: Map<String, Value>) -> Result<Line, String> {
        let is_null = |name: &&&str| fields.get(**name).is_some_and(Value::is_null);
        if let Some(name) = NEVER_NULL.into_iter().flatten().find(is_null) {
            return Err(format!("`{name}` cannot be null: give a value, or leave it out"));
        }
        let identity = match (take_number(&mut fields, "client")?, take_number(&mut fields, "seq")?)
        {
            (Some(client), Some(seq @ 1..)) => {
                Some(Identity { client: ClientId(client), seq: Seq(seq) })
            }
            (None, None) => None,
            _ => {
                return Err(
                    "give both `client`, from open_session, and `seq`, from 1; or neither".into()
                );
            }
        };
        let Some(op) = fields.get("op").and_then(Value::as_str) else {
            return Err("name an operation in `op`; see `gridlog pipe --help`".into());
        };
        let may_follow = FOLLOWING_OPS.contains(&op);
        let names: &[&str] = if SETTING_OPS.contains(&op) { &ATTRIBUTES } else { &[] };
        let followed = if may_follow { take_number(&mut fields, "id")? } else { None };
        let attributes = names.iter().filter_map(|&name| fields.remove_entry(name)).collect();
        let fault = |error| format!("{error}{SEE_HELP}");
        let attributes = serde_json::from_value(Value::Object(attributes)).map_err(fault)?;
        let request = serde_json::from_value(Value::Object(fields)).map_err(fault)?;
        let line = Line { request, attributes, followed, identity };
        match &line.request {
            _ if followed.is_some() && line.op().is_none() => {
                Err("`id` needs a `token`, and no other `if_id`".into())
            }
            Request::Settle {} if identity.is_some() => {
                Err("to settle a write that has `client` and `seq`, send it again".into())
            }
            Request::Delete { permanent: Some(true), recursive: None | Some(false), .. } => {
                Err("`permanent` goes with `recursive`".into())
            }
            Request::Delete {
                lease_tokens, break_leases, recursive: None | Some(false), ..
            } if *break_leases == Some(true) || lease_tokens.ended() != EndedLeases::NONE => {
                Err("`lease_tokens` and `break_leases` go with `recursive`".into())
            }
            Request::Undelete { path: Some(path), to, .. } if volume_of(path) != volume_of(to) => {
                Err("an entry comes back in its own volume; rename it afterwards".into())
            }
            _ => Ok(line),
        }
    }

    pub fn is_settle(&self) -> bool {
        matches!(self.request, Request::Settle {})
    }

    /// `None` for a request about sessions, which is not the namespace's business.
    pub fn op(&self) -> Option<Op<'_>> {
        let op = self.op_by_path()?;
        if self.followed.is_some() { op.following(self.followed) } else { Some(op) }
    }

    fn op_by_path(&self) -> Option<Op<'_>> {
        let lease = |path, if_id, action| Op::Lease { path, if_id, action };
        Some(match self.request {
            Request::Mkdir { ref path, parents: Some(true), ref data } => {
                Op::MakeAll { path, fields: self.fields(None, data) }
            }
            Request::Mkdir { ref path, ref data, .. } => {
                Op::Make { path, kind: Kind::Directory, fields: self.fields(None, data) }
            }
            Request::Create { ref path, size, ref data } => {
                Op::Make { path, kind: Kind::File, fields: self.fields(size, data) }
            }
            Request::Symlink { ref path, ref target } => {
                let fields = Fields { data: Some(target.as_bytes()), ..self.fields(None, &None) };
                Op::Make { path, kind: Kind::Symlink, fields }
            }
            Request::SetAttr { ref path, size, ref data, if_id, if_version, token } => {
                let guard = Guard { if_id, if_version, token };
                Op::Update { path, fields: self.fields(size, data), guard }
            }
            Request::Delete {
                ref path,
                recursive,
                permanent,
                ref lease_tokens,
                break_leases,
                if_id,
                if_version,
                token,
            } => {
                let guard = Guard { if_id, if_version, token };
                let leases = if break_leases == Some(true) {
                    EndedLeases::All
                } else {
                    lease_tokens.ended()
                };
                match recursive {
                    Some(true) => {
                        Op::RemoveAll { path, guard, is_permanent: permanent == Some(true) }
                            .ending_leases(leases)
                    }
                    _ => Op::Remove { path, guard },
                }
            }
            Request::Rename {
                ref from,
                ref to,
                replace,
                exchange,
                if_id,
                if_version,
                token,
                to_if_id,
                to_if_version,
                to_token,
            } => {
                let guard = Guard { if_id, if_version, token };
                let to_guard =
                    Guard { if_id: to_if_id, if_version: to_if_version, token: to_token };
                match exchange {
                    Some(true) => Op::Exchange { from, to, guard, to_guard },
                    _ => Op::Move { from, to, replace: replace.unwrap_or(false), guard, to_guard },
                }
            }
            Request::Stat { ref path, full: Some(true) } => Op::StatFull { path },
            Request::Stat { ref path, .. } => Op::Stat { path },
            Request::List { ref path, ref after, limit, full } => {
                let limit = limit.map(|limit| limit.try_into().unwrap_or(u32::MAX));
                match (after.as_deref(), full) {
                    (after, Some(true)) => Op::ListFull { path, after, limit },
                    (after, _) => Op::List { path, after, limit },
                }
            }
            Request::Scan { ref path, ref start, ref prefix, limit, full } => {
                let [start, prefix] = [start, prefix].map(|it| it.as_deref().unwrap_or_default());
                let limit = limit.map(|limit| limit.try_into().unwrap_or(u32::MAX));
                Op::Scan { scan: Scan { path, start, prefix, limit }, is_full: full == Some(true) }
            }
            Request::LeaseAcquire { ref path, ttl_ms, if_id } => {
                lease(path, if_id, LeaseAction::Acquire { ttl_ms })
            }
            Request::LeaseRenew { ref path, token, ttl_ms, if_id } => {
                lease(path, if_id, LeaseAction::Renew { token, ttl_ms })
            }
            Request::LeaseRelease { ref path, token, if_id, .. } => {
                lease(path, if_id, LeaseAction::Release { token })
            }
            Request::QuotaSet { ref path, names, bytes, if_id } => {
                Op::Limit { path, if_id, names, bytes }
            }
            Request::QuotaGet { ref path } => Op::QuotaGet { path },
            Request::Txn { ref ops } => ops.op(),
            Request::Check { ref path, if_id, if_version, token, absent } => Op::Check {
                path,
                guard: Guard { if_id, if_version, token },
                is_absent: absent == Some(true),
            },
            Request::TrashSet { ref path, keep_s } => Op::TrashSet { path, keep_s },
            Request::TrashList { ref path, after, limit } => Op::TrashList { path, after, limit },
            Request::Undelete { id, ref to, .. } => Op::Undelete { to, id },
            Request::CollectSet { ref path, on: false, force: Some(true), .. } => {
                Op::CollectAbandon { path }
            }
            Request::CollectSet { ref path, on, overwrites, .. } => {
                let collection = Collection::with_overwrites(overwrites == Some(true));
                Op::CollectSet { path, collection: on.then_some(collection) }
            }
            Request::CollectList { ref path, after, min_age_s, limit } => {
                let (after, min_age_s) = (after.map(|it| it.0), min_age_s.unwrap_or(0));
                Op::CollectList { path, after, min_age_s, limit }
            }
            Request::CollectForget { ref path, receipt: ReceiptText(receipt) } => {
                Op::CollectForget { path, receipt }
            }
            Request::OpenSession {} | Request::Settle {} => return None,
        })
    }

    fn fields<'a>(&'a self, size: Option<u64>, data: &'a Option<Base64>) -> Fields<'a> {
        let Attributes { mode, owner, group, mtime_ms, ref xattrs } = self.attributes;
        let data = data.as_ref().map(|data| &data.0[..]);
        Fields { size, mode, owner, group, mtime_ms, data, xattrs: xattrs.changes() }
    }
}

fn read_steps<'a, D: Deserializer<'a>>(from: D) -> Result<Txn, D::Error> {
    let mut txn = Txn::default();
    for (index, fields) in Vec::deserialize(from)?.into_iter().enumerate() {
        let fault = |why: &str| {
            de::Error::custom(format!("in step {index}: {}", why.trim_end_matches(SEE_HELP)))
        };
        let step = Line::of(fields).map_err(|why| fault(&why))?;
        let op = step.op().filter(|_| step.identity.is_none());
        txn.push(op.ok_or_else(|| fault("a session is for the whole transaction"))?);
    }
    Ok(txn)
}

fn take_number(fields: &mut Map<String, Value>, name: &str) -> Result<Option<u64>, String> {
    let number = |value: Value| value.as_u64().filter(|&number| number <= MAX_NUMBER);
    let fault = || format!("`{name}` must be a whole number below 2^53");
    fields.remove(name).map(|value| number(value).ok_or_else(fault)).transpose()
}
