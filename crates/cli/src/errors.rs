//! How a failed operation is explained to people.

use gridlog_client::{Cluster, Error, Failure};
use gridlog_log_client::{ClusterWith, Routes};
use gridlog_metadata::Path;
use gridlog_metadata::api::{self, Op};

pub const PATH_RULES: &str = "a path is `/`, or names that each follow a `/`, in at most 4,096 \
    bytes; a name is 1 to 255 bytes without NUL, and is not `.` or `..`";

pub fn explain(error: Error, op: Op<'_>, cluster: &Cluster) -> String {
    match error {
        Error::Failed(failure) => explain_failure(failure, cluster),
        Error::Rejected(api::Error::Invalid) => {
            why_invalid(op).unwrap_or_else(|| error.to_string())
        }
        _ => error.to_string(),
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
