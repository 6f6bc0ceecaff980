//! What the change feed says of a write, and which watchers hear of it.

use std::collections::BTreeMap;

use gridlog_machine::Participants;
use gridlog_machine::codec::{self, Malformed};
use gridlog_machine::feed::Scope;
use serde::{Deserialize, Serialize};

use crate::api::{
    Answer, Fields, Kind, LeaseAction, Op, Reply, decode_command, decode_reply, partition_of,
    volume_of,
};

/// A write that succeeded. `P` is the type of its paths.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change<P = String> {
    Mkdir {
        path: P,
        id: u64,
    },
    Create {
        path: P,
        id: u64,
        size: u64,
    },
    /// What is `None` was left as it was.
    SetAttr {
        path: P,
        version: u64,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    Delete {
        path: P,
    },
    /// An end in another volume is `None`, but for watchers of `/`.
    Rename {
        from: Option<P>,
        to: Option<P>,
    },
    LeaseAcquire {
        path: P,
        token: u64,
    },
    LeaseRenew {
        path: P,
        token: u64,
    },
    LeaseRelease {
        path: P,
        token: u64,
    },
    QuotaSet {
        path: P,
        names: Option<u64>,
        bytes: Option<u64>,
    },
    /// Entries were added somewhere in the volume at `path`. Everyone who watches in it is told.
    Import {
        path: P,
        created: u32,
    },
    Symlink {
        path: P,
        id: u64,
    },
}

/// What a write gave its entry, beside the fields of its [`Change`]. What is `None` was not given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub group: Option<u32>,
    pub mtime_ms: Option<u64>,
    /// For a symbolic link, its target.
    #[serde(with = "serde_bytes")]
    pub data: Option<Vec<u8>>,
    /// `None` is for a name that was removed.
    pub xattrs: BTreeMap<String, Option<Vec<u8>>>,
}

/// Reads what the feed shows of a write. A [`Written`] follows the change, unless it is empty.
pub fn decode_change(mut bytes: &[u8]) -> Result<(Change, Written), Malformed> {
    let change = codec::take(&mut bytes)?;
    Ok((change, if bytes.is_empty() { Written::default() } else { codec::decode(bytes)? }))
}

/// Appends what a command did, given its result.
pub(crate) fn describe(command: &[u8], result: &[u8], to: &mut Vec<u8>) {
    let Ok((op, _)) = decode_command(command) else { return };
    let Some(change) = of(op, result) else { return };
    codec::append(&change, to);
    if let Op::Make { fields, .. } | Op::Update { fields, .. } = op {
        let Fields { group, mtime_ms, data, xattrs, .. } = fields;
        let xattrs = xattrs.iter().map(|(name, it)| (name.into(), it.map(Vec::from))).collect();
        let written = Written { group, mtime_ms, data: data.map(Vec::from), xattrs };
        if written != Written::default() {
            codec::append(&written, to);
        }
    }
}

/// Appends a described write as a watcher of the path `filter` sees it, if at all.
pub(crate) fn show(filter: &[u8], mut described: &[u8], to: &mut Vec<u8>) {
    if let Ok(path) = str::from_utf8(filter)
        && let Ok(change) = codec::take::<Change<&str>>(&mut described)
        && let Some(seen) = change.seen_from(path)
    {
        codec::append(&seen, to);
        to.extend_from_slice(described);
    }
}

/// The scope with which a watcher of `path` begins. A volume's topic is its home partition.
pub fn scope_of(path: &str) -> Scope {
    if volume_of(path).is_empty() { Scope::All } else { Scope::One(partition_of(path)) }
}

/// The topics of a command: those of the volumes that it names.
pub(crate) fn topics(command: &[u8]) -> Participants {
    match decode_command(command) {
        Ok((op, _)) => Participants::distinct(
            [op.path()].into_iter().chain(op.destination()).map(partition_of),
        ),
        Err(_) => Participants::default(),
    }
}

fn of<'a>(op: Op<'a>, result: &[u8]) -> Option<Change<&'a str>> {
    let answer = match decode_reply(result).ok()?.without_call() {
        Reply::Ok(answer) => answer,
        Reply::PartlyImported(imported, _) => Answer::Imported(imported),
        _ => return None,
    };
    Some(match (op.general(), answer) {
        (Op::Make { path, kind, fields }, Answer::Created { id } | Answer::Made { id }) => {
            match kind {
                Kind::File => Change::Create { path, id, size: fields.size.unwrap_or(0) },
                Kind::Directory => Change::Mkdir { path, id },
                Kind::Symlink => Change::Symlink { path, id },
            }
        }
        (Op::Update { path, fields, .. }, Answer::Changed { version }) => {
            let Fields { size, mode, owner, .. } = fields;
            Change::SetAttr { path, version, size, mode, owner }
        }
        (Op::SetDirectory { path, mode, owner, .. }, Answer::Changed { version }) => {
            Change::SetAttr { path, version, size: None, mode: Some(mode), owner: Some(owner) }
        }
        (Op::Remove { path, .. }, _) => Change::Delete { path },
        (Op::Move { from, to, .. }, _) => Change::Rename { from: Some(from), to: Some(to) },
        (Op::Lease { path, action, .. }, answer) => match (action, answer) {
            (LeaseAction::Acquire { .. }, Answer::Leased { token }) => {
                Change::LeaseAcquire { path, token }
            }
            (LeaseAction::Acquire { .. }, _) => return None,
            (LeaseAction::Renew { token, .. }, _) => Change::LeaseRenew { path, token },
            (LeaseAction::Release { token }, _) => Change::LeaseRelease { path, token },
        },
        (Op::Limit { path, names, bytes, .. }, _) => Change::QuotaSet { path, names, bytes },
        (Op::Import { path, .. }, Answer::Imported(imported)) if imported.created > 0 => {
            Change::Import { path, created: imported.created }
        }
        _ => return None,
    })
}

impl<'a> Change<&'a str> {
    /// The change as a watcher of `watched` sees it, if at all.
    fn seen_from(self, watched: &str) -> Option<Self> {
        if watched == "/" {
            return Some(self);
        }
        match self {
            Change::Rename { from, to } => {
                // Moving a directory above the watched path takes that path along.
                let touches = |end| is_within(end, watched) || is_within(watched, end);
                let near =
                    |end: Option<&'a str>| end.filter(|it| volume_of(it) == volume_of(watched));
                let is_seen = from.into_iter().chain(to).any(touches);
                is_seen.then(|| Change::Rename { from: near(from), to: near(to) })
            }
            Change::Import { path, .. } => is_within(watched, path).then_some(self),
            Change::Mkdir { path, .. }
            | Change::Create { path, .. }
            | Change::Symlink { path, .. }
            | Change::SetAttr { path, .. }
            | Change::Delete { path }
            | Change::LeaseAcquire { path, .. }
            | Change::LeaseRenew { path, .. }
            | Change::LeaseRelease { path, .. }
            | Change::QuotaSet { path, .. } => is_within(path, watched).then_some(self),
        }
    }
}

fn is_within(path: &str, top: &str) -> bool {
    path.strip_prefix(top).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
