//! What the change feed says of a write, and which watchers hear of it.

use gridlog_machine::Participants;
use gridlog_machine::feed::Scope;
use serde::{Deserialize, Serialize};

use crate::api::{Answer, Op, Reply, decode_command, decode_reply, partition_of, volume_of};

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
}

/// The scope with which a watcher of `path` begins. A volume's topic is its home partition.
pub fn scope_of(path: &str) -> Scope {
    if volume_of(path).is_empty() { Scope::All } else { Scope::One(partition_of(path)) }
}

/// The topics of a command: those of the volumes that it names.
pub(crate) fn topics(command: &[u8]) -> Participants {
    match decode_command(command) {
        Ok((Op::Rename { from, to, .. }, _)) => {
            Participants::distinct([from, to].map(partition_of))
        }
        Ok((op, _)) => [partition_of(op.path())].into(),
        Err(_) => Participants::default(),
    }
}

/// What a command did, given its result.
pub(crate) fn of<'a>(command: &'a [u8], result: &[u8]) -> Option<Change<&'a str>> {
    let answer = match decode_reply(result).ok()?.without_call() {
        Reply::Ok(answer) => answer,
        Reply::PartlyImported(imported, _) => Answer::Imported(imported),
        _ => return None,
    };
    Some(match (decode_command(command).ok()?.0, answer) {
        (Op::Mkdir { path, .. }, Answer::Created { id }) => Change::Mkdir { path, id },
        (Op::Create { path, size, .. }, Answer::Created { id }) => {
            Change::Create { path, id, size: size.unwrap_or(0) }
        }
        (Op::SetAttr { path, size, mode, owner, .. }, Answer::Changed { version }) => {
            Change::SetAttr { path, version, size, mode, owner }
        }
        (Op::SetDirectory { path, mode, owner, .. }, Answer::Changed { version }) => {
            Change::SetAttr { path, version, size: None, mode: Some(mode), owner: Some(owner) }
        }
        (Op::Delete { path, .. }, _) => Change::Delete { path },
        (Op::Rename { from, to, .. }, _) => Change::Rename { from: Some(from), to: Some(to) },
        (Op::LeaseAcquire { path, .. }, Answer::Leased { token }) => {
            Change::LeaseAcquire { path, token }
        }
        (Op::LeaseRenew { path, token, .. }, _) => Change::LeaseRenew { path, token },
        (Op::LeaseRelease { path, token }, _) => Change::LeaseRelease { path, token },
        (Op::QuotaSet { path, names, bytes }, _) => Change::QuotaSet { path, names, bytes },
        (Op::Import { path, .. }, Answer::Imported(imported)) if imported.created > 0 => {
            Change::Import { path, created: imported.created }
        }
        _ => return None,
    })
}

impl<'a> Change<&'a str> {
    /// The change as a watcher of `watched` sees it, if at all.
    pub(crate) fn seen_from(self, watched: &str) -> Option<Self> {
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
