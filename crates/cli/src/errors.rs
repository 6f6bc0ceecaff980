//! How a failed operation is explained to people.

use std::fmt;

use gridlog_client::{Cluster, Error, Failure};
use gridlog_log_client::{ClusterWith, Routes};
use gridlog_metadata::Path;
use gridlog_metadata::api::{self, Kind, Op};

use crate::escape;

pub const PATH_RULES: &str = "a path is `/`, or names that each follow a `/`, in at most 4,096 \
    bytes; a name is 1 to 255 bytes without NUL, and is not `.` or `..`";

pub const TXN_RULES: &str = "a transaction has 1 to 64 writes and checks inside one volume, in 64 KiB; \
    none may name a path at or below one that another changes, or make parents, or follow an `id`, or use the trash";

const STOP_COLLECTING: &str = "if it collects dead files, turn that off first";

/// An error that ends with the name that scripts go by, such as `[not_found]`.
#[derive(Debug)]
pub struct Named {
    subject: String,
    pub message: String,
    pub name: &'static str,
}

impl fmt::Display for Named {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{} [{}]", self.subject, self.message, self.name)
    }
}

impl std::error::Error for Named {}

pub fn named(name: &'static str, message: String) -> anyhow::Error {
    Named { subject: String::new(), message, name }.into()
}

/// A failure of a command that a person typed, with its paths and the name that scripts go by.
pub fn about(error: Error, op: Op<'_>, cluster: &Cluster) -> anyhow::Error {
    let to = op.destination().map(|to| format!(" to {}", escape::line(to))).unwrap_or_default();
    let subject = format!("{}{to}: ", escape::line(op.path()));
    Named { subject, message: explain(error, op, cluster), name: error.name() }.into()
}

pub fn explain(error: Error, op: Op<'_>, cluster: &Cluster) -> String {
    match error {
        Error::Failed(failure) => explain_failure(failure, cluster),
        Error::Rejected(api::Error::Invalid) => {
            why_invalid(op).unwrap_or_else(|| error.to_string())
        }
        Error::Rejected(rejected) => why_refused(rejected, op).unwrap_or_else(|| error.to_string()),
        _ => error.to_string(),
    }
}

/// What stands in the way of a write that would destroy more than it names.
fn why_refused(error: api::Error, op: Op<'_>) -> Option<String> {
    Some(match (error, op.general()) {
        (api::Error::NotEmpty, Op::RemoveAll { .. }) => format!(
            "if the volume keeps a trash, only a permanent delete removes it whole; {STOP_COLLECTING}"
        ),
        (api::Error::NotEmpty, Op::Remove { path, .. }) if path.rfind('/') == Some(0) => {
            format!("{error}, or its trash is not; {STOP_COLLECTING}")
        }
        (api::Error::NotEmpty, Op::CollectSet { .. }) => {
            "deleted files have yet to be collected: set the trash's term to 0, collect, and try \
             again; or force it, which leaves their contents in the store"
                .into()
        }
        (api::Error::LeaseHeld, Op::RemoveAll { .. }) => {
            "it or a file below it is leased: give the token, wait for the lease to end, or break \
             the leases below it"
                .into()
        }
        _ => return None,
    })
}

pub fn explain_step(failure: api::StepError) -> String {
    match failure.error {
        api::Error::Invalid => format!(
            "{failure}; an entry's data may take 4,096 bytes, and so may its extended attributes; \
             {TXN_RULES}"
        ),
        _ => failure.to_string(),
    }
}

pub fn explain_failure(failure: Failure, cluster: &ClusterWith<impl Routes>) -> String {
    match cluster.directory().trouble() {
        Some(trouble) if matches!(failure, Failure::Unavailable | Failure::OtherCluster) => {
            format!("{failure} ({trouble})")
        }
        _ => failure.to_string(),
    }
}

/// The service says only `invalid`, but the usual causes can be seen from here.
fn why_invalid(op: Op<'_>) -> Option<String> {
    if let Op::Txn { .. } = op {
        return Some(TXN_RULES.into());
    }
    let target = op.destination().unwrap_or(op.path());
    if [op.path(), target].into_iter().any(|path| Path::parse(path).is_err()) {
        return Some(format!("that is not a path: {PATH_RULES}"));
    }
    let (from, to) = (Path::parse(op.path()).ok()?, Path::parse(target).ok()?);
    let why = match op.general() {
        _ if from.is_root() && !matches!(op, Op::List { .. } | Op::ListFull { .. }) => {
            "`/` holds volumes and nothing else; name one"
        }
        Op::Make { kind: Kind::File | Kind::Symlink, .. } | Op::Move { .. } if to.depth() == 1 => {
            "files live only inside volumes; make one with mkdir, such as /acme"
        }
        Op::Check { .. } => "a check belongs among the `ops` of a `txn`",
        Op::TrashSet { .. } | Op::TrashList { .. } if to.depth() > 1 => {
            "a trash belongs to a whole volume; name one, such as /acme"
        }
        Op::CollectSet { .. } | Op::CollectList { .. } | Op::CollectForget { .. }
            if to.depth() > 1 =>
        {
            "dead files are collected for a whole volume; name one, such as /acme"
        }
        Op::CollectList { limit: None | Some(1..), .. } => {
            "no such volume collects its dead files; start that with `gridlog collect on`"
        }
        Op::Exchange { .. } if to.is_below(from) || from.is_below(to) => {
            "a directory cannot change places with something inside it"
        }
        Op::Move { .. } if to.is_below(from) => "a directory cannot move into itself",
        Op::Make { fields, .. } | Op::Update { fields, .. }
            if fields.size.max(fields.mtime_ms) > Some(api::MAX_NUMBER) =>
        {
            "a size or a time must be below 2^53"
        }
        Op::Make { kind: Kind::Symlink, fields, .. }
            if !fields.data.is_some_and(api::is_link_target) =>
        {
            "a link's target is 1 to 4,096 bytes without NUL"
        }
        Op::Make { fields, .. } | Op::Update { fields, .. }
            if fields.data.is_some_and(|data| data.len() > api::MAX_DATA_BYTES) =>
        {
            "an entry's data may take at most 4,096 bytes"
        }
        Op::Make { fields, .. } | Op::Update { fields, .. } if !fields.xattrs.is_empty() => {
            "an entry may have 256 extended attributes, whose names and values take at most 4,096 \
             bytes in all; a name is 1 to 255 bytes without NUL"
        }
        Op::Update { fields, .. } if fields.size.is_some() || fields.data.is_some() => {
            "a link's size and target cannot be set; replace the link"
        }
        _ => return None,
    };
    Some(why.into())
}
