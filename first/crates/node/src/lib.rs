//! Drives a node's roles with real sockets, disks and time.
//!
//! ```text
//!              ┌──────────── the event loop ────────────┐ ◀──▶ vote log     (an acceptor)
//! sockets ◀──▶ │ events ▶ Host::poll ▶ effects ▶ flush  │ ◀──▶ executor     (a replica)
//!              └────────────────────────────────────────┘ ◀──▶ monitor      (HTTP, signals)
//! ```
//!
//! The loop never blocks but to sleep. Whatever might runs on another thread, and reports back
//! through one inbox.

mod cache;
mod edge;
mod error;
mod event_loop;
mod gauges;
mod inbox;
mod joining;
mod monitor;
mod start;
mod votes;

use std::path::PathBuf;

use gridlog_cluster::Config;
use gridlog_protocol::{Role, StateMachine};
use gridlog_storage::{DataDir, Identity, VoteLog, VoteLogOptions};

pub use crate::edge::Gate;
pub use crate::error::NodeError;

/// What differs between the nodes that share a [`Config`].
#[derive(Clone, Debug)]
pub struct Options {
    pub name: String,
    pub data: PathBuf,
    /// Where to listen, if not at the address that the membership gives to others.
    pub listen: Option<String>,
    /// The same, for HTTP.
    pub http_listen: Option<String>,
    /// The operator's word that this disk was not rolled back. It holds for this start.
    pub trust_disk: bool,
    /// Allows listening beyond loopback without TLS.
    pub insecure: bool,
    pub gate: Gate,
}

impl Options {
    /// Under these, a client that was granted only some volumes may do nothing.
    pub fn new(name: impl Into<String>, data: impl Into<PathBuf>) -> Options {
        Options {
            name: name.into(),
            data: data.into(),
            listen: None,
            http_listen: None,
            trust_disk: false,
            insecure: false,
            gate: |_, _, _| false,
        }
    }

    fn identity(&self, config: &Config) -> Identity {
        Identity { cluster: config.cluster, node: self.name.clone() }
    }
}

/// Prepares the folder of a node of a cluster that has never run. Only this makes a voter out of
/// an empty disk, so it must never be used to replace a lost one.
pub fn format(config: &Config, options: &Options) -> Result<(), NodeError> {
    let first = config.membership();
    let me = first.id_of(&options.name).ok_or_else(|| NodeError::NotFirst(options.name.clone()))?;
    let dir = DataDir::format(&options.data, &options.identity(config))?;
    if first.has_role(me, Role::Acceptor) {
        VoteLog::format(dir.fs(), VoteLogOptions::default())?;
    }
    dir.cache_membership(&first).map_err(NodeError::Cache)
}

/// Runs a node until SIGTERM or SIGINT, or until it is removed from the cluster.
///
/// It takes over the process: it handles those signals, raises the limit on open files, and exits
/// if a stop takes too long. After an error the process must end.
pub fn run<S: StateMachine>(config: &Config, options: &Options) -> Result<(), NodeError> {
    start::start::<S>(config, options)?.run()
}
