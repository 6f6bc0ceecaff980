//! The lines that go in.

use gridlog_client::Identity;
use gridlog_metadata::api::{MAX_NUMBER, Op};
use gridlog_protocol::{ClientId, Seq};
use serde::Deserialize;
use serde_json::{Map, Value};

pub struct Line {
    pub request: Request,
    pub identity: Option<Identity>,
}

/// Unknown fields are refused, because a misspelt `if_version` must not become a blind write.
#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Mkdir {
        path: String,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    Create {
        path: String,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    SetAttr {
        path: String,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Delete {
        path: String,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Rename {
        from: String,
        to: String,
        replace: Option<bool>,
        token: Option<u64>,
        to_token: Option<u64>,
    },
    Stat {
        path: String,
    },
    List {
        path: String,
        after: Option<String>,
        limit: Option<u64>,
    },
    LeaseAcquire {
        path: String,
        ttl_ms: u64,
    },
    LeaseRenew {
        path: String,
        token: u64,
        ttl_ms: Option<u64>,
    },
    LeaseRelease {
        path: String,
        token: u64,
        /// Allowed, so that a renewal and a release can be built alike.
        #[serde(rename = "ttl_ms")]
        _ttl_ms: Option<u64>,
    },
    QuotaSet {
        path: String,
        names: Option<u64>,
        bytes: Option<u64>,
    },
    QuotaGet {
        path: String,
    },
    OpenSession {},
}

impl Line {
    pub fn parse(text: &[u8]) -> Result<Line, String> {
        let mut fields: Map<String, Value> = serde_json::from_slice(text)
            .map_err(|error| format!("each line must be one JSON object: {error}"))?;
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
        if !fields.get("op").is_some_and(Value::is_string) {
            return Err("name an operation in `op`; see `gridlog pipe --help`".into());
        }
        let request = serde_json::from_value(Value::Object(fields))
            .map_err(|error| format!("{error}; see `gridlog pipe --help`"))?;
        Ok(Line { request, identity })
    }
}

fn take_number(fields: &mut Map<String, Value>, name: &str) -> Result<Option<u64>, String> {
    let value = fields.remove(name).filter(|value| !value.is_null());
    let number = |value: Value| value.as_u64().filter(|&number| number <= MAX_NUMBER);
    let fault = || format!("`{name}` must be a whole number below 2^53");
    value.map(|value| number(value).ok_or_else(fault)).transpose()
}

impl Request {
    /// `None` for opening a session, which is not the namespace's business.
    pub fn op(&self) -> Option<Op<'_>> {
        Some(match *self {
            Request::Mkdir { ref path, mode, owner } => Op::Mkdir { path, mode, owner },
            Request::Create { ref path, size, mode, owner } => {
                Op::Create { path, size, mode, owner }
            }
            Request::SetAttr { ref path, size, mode, owner, if_version, token } => {
                Op::SetAttr { path, size, mode, owner, if_version, token }
            }
            Request::Delete { ref path, if_version, token } => {
                Op::Delete { path, if_version, token }
            }
            Request::Rename { ref from, ref to, replace, token, to_token } => {
                Op::Rename { from, to, replace: replace.unwrap_or(false), token, to_token }
            }
            Request::Stat { ref path } => Op::Stat { path },
            Request::List { ref path, ref after, limit } => {
                let limit = limit.map(|limit| limit.try_into().unwrap_or(u32::MAX));
                Op::List { path, after: after.as_deref(), limit }
            }
            Request::LeaseAcquire { ref path, ttl_ms } => Op::LeaseAcquire { path, ttl_ms },
            Request::LeaseRenew { ref path, token, ttl_ms } => {
                Op::LeaseRenew { path, token, ttl_ms }
            }
            Request::LeaseRelease { ref path, token, .. } => Op::LeaseRelease { path, token },
            Request::QuotaSet { ref path, names, bytes } => Op::QuotaSet { path, names, bytes },
            Request::QuotaGet { ref path } => Op::QuotaGet { path },
            Request::OpenSession {} => return None,
        })
    }
}
