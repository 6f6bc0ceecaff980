//! How a failed operation is explained to people.

use std::fmt;

use gridlog_client::{Cluster, Error, Failure};
use gridlog_log_client::{ClusterWith, Routes};
use gridlog_metadata::api::Op;

use crate::escape;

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
        Error::Failed(failure) if failure != Failure::Invalid => explain_failure(failure, cluster),
        _ => error.explain(op),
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
