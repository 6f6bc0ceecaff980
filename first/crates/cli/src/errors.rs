//! How a failed operation is named for scripts, and explained to people.

use gridlog_client::{Cluster, Error, Failure};
use gridlog_metadata::Path;
use gridlog_metadata::api::{self, Op};

pub const PATH_RULES: &str = "a path is `/`, or names that each follow a `/`, in at most 4,096 \
    bytes; a name is 1 to 255 bytes without NUL, and is not `.` or `..`";

pub fn code(error: Error) -> String {
    let name = match error {
        Error::Rejected(rejected) => {
            let name = serde_json::to_value(rejected).unwrap_or_default();
            return name.as_str().unwrap_or("invalid").into();
        }
        Error::Failed(Failure::Overloaded) => "overloaded",
        Error::Failed(Failure::Unavailable) => "unavailable",
        Error::Failed(Failure::Invalid) => "invalid",
        Error::Failed(Failure::Denied) => "denied",
        Error::Failed(Failure::SessionExpired) => "session_expired",
        Error::Failed(Failure::Unknown) | Error::Unreadable => "unknown",
    };
    name.into()
}

pub fn explain(error: Error, op: Op<'_>, cluster: &Cluster) -> String {
    match error {
        Error::Failed(failure) => explain_failure(failure, cluster),
        Error::Rejected(api::Error::Invalid) => {
            why_invalid(op).unwrap_or_else(|| error.to_string())
        }
        _ => error.to_string(),
    }
}

pub fn explain_failure(failure: Failure, cluster: &Cluster) -> String {
    match cluster.directory().trouble() {
        Some(trouble) if failure == Failure::Unavailable => format!("{failure} ({trouble})"),
        _ => failure.to_string(),
    }
}

/// The service says only `invalid`, but the usual causes can be seen from here.
fn why_invalid(op: Op<'_>) -> Option<String> {
    let target = if let Op::Rename { to, .. } = op { to } else { op.path() };
    if [op.path(), target].into_iter().any(|path| Path::parse(path).is_err()) {
        return Some(format!("that is not a path: {PATH_RULES}"));
    }
    let (from, to) = (Path::parse(op.path()).ok()?, Path::parse(target).ok()?);
    let why = match op {
        _ if from.is_root() && !matches!(op, Op::List { .. }) => {
            "`/` holds volumes and nothing else; name one"
        }
        Op::Create { .. } | Op::Rename { .. } if to.depth() == 1 => {
            "files live only inside volumes; make one with mkdir, such as /acme"
        }
        Op::Rename { .. } if to.is_below(from) => "a directory cannot move into itself",
        _ => return None,
    };
    Some(why.into())
}
