//! What the change feed says of a write, and which watchers hear of it.

use std::collections::BTreeMap;

use gridlog_machine::codec::{self, Malformed};
use gridlog_machine::feed::Scope;
use gridlog_machine::{Participants, PartitionId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::api::{
    Answer, Attributes, Fields, Kind, LeaseAction, Op, Reply, decode_command, decode_reply,
    partition_of, volume_of,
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
    /// The writes of a transaction in the volume at `path`, as far as the watcher sees them.
    Txn {
        path: P,
        steps: Vec<(Change<P>, Written)>,
    },
    /// Two entries have changed places. An end in another volume is `None`, as in a rename.
    Exchange {
        from: Option<P>,
        to: Option<P>,
    },
    /// An entry has gone with all that was below it. Those who watch below it are told too.
    DeleteAll {
        path: P,
    },
    /// A directory has been made, with the `parents` directories above it. Their IDs are the ones
    /// just before `id`.
    MkdirAll {
        path: P,
        id: u64,
        parents: u32,
    },
    TrashSet {
        path: P,
        keep_s: u64,
    },
    /// An entry is back with all that was below it. Those who watch below it are told too.
    Undelete {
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
    pub aftermath: Aftermath,
}

/// What a write that makes, changes, moves or deletes an entry has left. A cache needs no `stat` for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aftermath {
    /// The entry that is now at the write's path, or at a rename's `to`.
    pub entry: Option<Attributes>,
    /// The entry that is now at an exchange's `from`.
    pub exchanged: Option<Attributes>,
    /// The entry that was deleted or replaced.
    pub dropped_id: Option<u64>,
}

/// Reads what the feed shows of a write. A [`Written`] follows the change, unless it is empty.
pub fn decode_change(mut bytes: &[u8]) -> Result<(Change, Written), Malformed> {
    let change = codec::take(&mut bytes)?;
    Ok((change, if bytes.is_empty() { Written::default() } else { codec::decode(bytes)? }))
}

/// Gives the aftermath of a command's step, which has that index.
type Aftermaths<'a> = &'a dyn Fn(usize, Op<'_>) -> Aftermath;

/// Appends what a command did, given its result.
pub(crate) fn describe(
    command: &[u8],
    result: &[u8],
    aftermaths: Aftermaths<'_>,
    to: &mut Vec<u8>,
) {
    let (Ok((op, _)), Ok(reply)) = (decode_command(command), decode_reply(result)) else { return };
    let op = op.as_watched();
    let answer = match reply.without_call() {
        Reply::Ok(answer) => answer,
        Reply::PartlyImported(imported, _) => Answer::Imported(imported),
        _ => return,
    };
    let Some(change) = of(op, answer, aftermaths) else { return };
    codec::append(&change, to);
    let written = written_by(0, op, aftermaths);
    if written != Written::default() {
        codec::append(&written, to);
    }
}

fn written_by(index: usize, op: Op<'_>, aftermaths: Aftermaths<'_>) -> Written {
    let fields = match op.general() {
        Op::Make { fields, .. } | Op::MakeAll { fields, .. } | Op::Update { fields, .. } => fields,
        Op::Move { from, to, .. } | Op::Exchange { from, to, .. } if from != to => {
            Fields::default()
        }
        Op::Remove { .. } | Op::RemoveAll { .. } | Op::Undelete { .. } => Fields::default(),
        _ => return Written::default(),
    };
    let Fields { group, mtime_ms, data, xattrs, .. } = fields;
    let xattrs = xattrs.iter().map(|(name, it)| (name.into(), it.map(Vec::from))).collect();
    Written { group, mtime_ms, data: data.map(Vec::from), xattrs, aftermath: aftermaths(index, op) }
}

/// Calls `each` with every path that an encoded change names. Only a watcher at, above or below one
/// of them can see the change.
pub fn paths_of_change(mut shown: &[u8], mut each: impl FnMut(&str)) {
    let mut visit =
        |change: &Change<&str>| change.paths().into_iter().flatten().for_each(&mut each);
    match codec::take(&mut shown) {
        Ok(Change::Txn { steps, .. }) => steps.iter().for_each(|(step, _)| visit(step)),
        Ok(change) => visit(&change),
        Err(_) => {}
    }
}

/// Appends a described write as a watcher of the path `filter` sees it, if at all.
pub(crate) fn show(filter: &[u8], mut described: &[u8], to: &mut Vec<u8>) {
    if let Ok(path) = str::from_utf8(filter)
        && let Ok(change) = codec::take::<Change<&str>>(&mut described)
        && let Some(seen) = change.seen_from(path)
    {
        codec::append(&seen, to);
        match seen {
            // What it has replaced was in another volume.
            Change::Rename { to: None, .. } => {
                codec::decode(described).into_iter().for_each(|mut written: Written| {
                    written.aftermath.dropped_id = None;
                    codec::append(&written, to);
                })
            }
            _ => to.extend_from_slice(described),
        }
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

/// Tells a path's volume from the others that have the same home. It is stored in checkpoints.
pub(crate) fn subtopic_of(path: &str) -> u32 {
    /// The names with one home have similar unseeded hashes.
    const SEED: u64 = 1;
    match volume_of(path) {
        "" => 0,
        volume => xxh3_64_with_seed(volume.as_bytes(), SEED) as u32,
    }
}

/// The subtopic of the command's volume in `topic`, or zero if it names two volumes there.
pub(crate) fn subtopic_of_command(command: &[u8], topic: PartitionId) -> u32 {
    let Ok((op, _)) = decode_command(command) else { return 0 };
    let paths = [op.path()].into_iter().chain(op.destination());
    let subtopics = paths.filter(|path| partition_of(path) == topic).map(subtopic_of);
    subtopics.reduce(|one, other| if one == other { one } else { 0 }).unwrap_or(0)
}

fn of<'a>(op: Op<'a>, answer: Answer, aftermaths: Aftermaths<'_>) -> Option<Change<&'a str>> {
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
        (Op::Txn { path, .. }, Answer::Txn(Ok(answers))) => {
            let steps = op.steps().zip(answers).enumerate();
            let steps = steps.filter_map(|(index, (step, it))| {
                Some((of(step, it.into(), aftermaths)?, written_by(index, step, aftermaths)))
            });
            Change::Txn { path, steps: Some(Vec::from_iter(steps)).filter(|it| !it.is_empty())? }
        }
        (Op::Exchange { from, to, .. }, _) => Change::Exchange { from: Some(from), to: Some(to) },
        (Op::RemoveAll { path, .. }, _) => Change::DeleteAll { path },
        (Op::MakeAll { path, .. }, Answer::MadeAll { id, created, .. }) => {
            match created.checked_sub(1)? {
                0 => Change::Mkdir { path, id },
                parents => Change::MkdirAll { path, id, parents },
            }
        }
        (Op::TrashSet { path, keep_s }, _) => Change::TrashSet { path, keep_s },
        (Op::Undelete { to, id }, _) => Change::Undelete { path: to, id },
        _ => return None,
    })
}

impl<'a> Change<&'a str> {
    fn paths(&self) -> [Option<&'a str>; 2] {
        match *self {
            Change::Rename { from, to } | Change::Exchange { from, to } => [from, to],
            Change::Mkdir { path, .. }
            | Change::MkdirAll { path, .. }
            | Change::Create { path, .. }
            | Change::Symlink { path, .. }
            | Change::SetAttr { path, .. }
            | Change::Delete { path }
            | Change::DeleteAll { path }
            | Change::Undelete { path, .. }
            | Change::LeaseAcquire { path, .. }
            | Change::LeaseRenew { path, .. }
            | Change::LeaseRelease { path, .. }
            | Change::QuotaSet { path, .. }
            | Change::TrashSet { path, .. }
            | Change::Import { path, .. }
            | Change::Txn { path, .. } => [Some(path), None],
        }
    }

    /// The change as a watcher of `watched` sees it, if at all.
    fn seen_from(mut self, watched: &str) -> Option<Self> {
        if watched == "/" {
            return Some(self);
        }
        let mut paths = self.paths().into_iter().flatten();
        // What happens to a whole directory above the watched path happens to that path too.
        let touches = |path| is_within(path, watched) || is_within(watched, path);
        let is_seen = match &mut self {
            Change::Rename { from, to } | Change::Exchange { from, to } => {
                for end in [from, to] {
                    end.take_if(|it| volume_of(it) != volume_of(watched));
                }
                paths.any(touches)
            }
            Change::Import { .. } | Change::DeleteAll { .. } | Change::Undelete { .. } => {
                paths.any(touches)
            }
            Change::Txn { steps, .. } => {
                let all = std::mem::take(steps).into_iter();
                steps.extend(
                    all.filter_map(|(step, written)| Some((step.seen_from(watched)?, written))),
                );
                !steps.is_empty()
            }
            _ => paths.any(|path| is_within(path, watched)),
        };
        is_seen.then_some(self)
    }
}

fn is_within(path: &str, top: &str) -> bool {
    path.strip_prefix(top).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
