//! Why a node would not start, or could not go on.

use std::io;
use std::net::SocketAddr;

use gridlog_cluster::ConfigError;
use gridlog_protocol::{Formats, LogFormat, LogId, MachineMismatch, OtherDraft, Slot};
use gridlog_storage::{DataDirError, VoteLogError};
use gridlog_transport::tls::TlsError;

use crate::first_start::Evidence;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the configuration {0}; run the program that was built with that machine")]
    OtherMachine(#[from] MachineMismatch),
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("the certificate for {0:?} is not that node's; make one with `gridlog certs node {0}`")]
    WrongCertificate(String),
    #[error(
        "{0:?} is not among the cluster's first nodes; check the name. \
         A node that joins later needs no format"
    )]
    NotFirst(String),
    #[error(
        "will not format {0}: this cluster begins from a backup, and formatting could repeat IDs \
         and fencing tokens. At a host's first start, run `gridlog restore --data`. If the node \
         has lost its disk, start it without formatting"
    )]
    MustBeRestored(String),
    #[error("this node's configuration does not match its peers': {0}")]
    Mismatch(gridlog_log_client::admin::Error),
    #[error(
        "{0} still runs the earlier release, which cannot run beside this one. Stop every node \
         before you start any with this program (see docs/upgrading.md). The folder is unchanged, \
         so the earlier release can still run on it"
    )]
    OldReleaseRuns(String),
    #[error(
        "{0} still runs the earlier release, in a log format that this program does not serve. Go \
         through each release up to 0.4.0 first, with `gridlog upgrade finish` under each, or stop every \
         node before you start any with this program (see docs/upgrading.md). The folder is unchanged"
    )]
    OldFormatRuns(String),
    #[error(
        "{file} belongs to user {owner}, and this node runs as user {user}, who may not use it. That \
         happens after a run as root. Nothing is lost: run `chown -R {user}` on the data folder"
    )]
    OtherOwner { file: std::path::PathBuf, owner: u32, user: u32 },
    #[error(
        "will not format {name}: {evidence}. Formatting it could lose acknowledged writes. \
         Start it without formatting, and it will copy what it needs from its peers"
    )]
    HasRun { name: String, evidence: Evidence },
    #[error("will not format {name} without asking whether it has run before: {cause}")]
    CannotAsk { name: String, cause: String },
    #[error("no node is named {0:?}; check the name, or add it with `gridlog member add`")]
    NotAMember(String),
    #[error(
        "{0:?} is not in the configuration, and no running node could be asked about it; \
         check the name, and that the cluster is up"
    )]
    NobodyToAsk(String),
    #[error("{0:?} has been removed from the cluster; its data folder may be deleted")]
    Removed(String),
    #[error("the membership has moved this node to {0}; start it again there")]
    Moved(String),
    #[error("the addresses in the configuration do not fit the present membership: {0}")]
    Readdressed(gridlog_protocol::membership::Unsound),
    #[error(
        "cannot listen on {address}: {cause}; stop what is using that port, \
         or check that the address is this machine's, or else pass --interface (see 'New addresses' in docs/changing.md)"
    )]
    Listen { address: String, cause: io::Error },
    #[error(
        "{0} can be reached from other machines, and TLS is off; \
         set it up with `gridlog certs`, or pass --insecure"
    )]
    Insecure(SocketAddr),
    #[error(
        "this acceptor's votes are of log {votes}, and the membership that it found is of log \
         {membership}; stop the nodes of the earlier log, and delete the file that caches it"
    )]
    MixedLogs { votes: LogId, membership: LogId },
    /// The program should start afresh. Its acceptor then reads all its votes, and catches up.
    #[error(
        "the vote for slot {0} is damaged on disk, so the node must start again; check the disk"
    )]
    MustRestart(Slot),
    /// The program should start afresh, as after a reboot.
    #[error(
        "this process has gone back in time, since {0} has heard more from it than it remembers \
         sending. Its machine was probably reverted to a snapshot. The node must start again, and an \
         acceptor will catch up as from an empty disk"
    )]
    Reverted(String),
    #[error("{name} needs a process of its own, because {reason}")]
    CannotShare { name: String, reason: &'static str },
    #[error("this spare has been made a replica, so it must start again")]
    GivenAShard,
    #[error(transparent)]
    Votes(#[from] VoteLogError),
    #[error("the replica's files failed: {0}; mend the disk, or start with an empty folder")]
    Replica(io::Error),
    #[error("cannot keep the membership in the data folder: {0}")]
    Cache(io::Error),
    #[error("the operating system refused a resource: {0}")]
    System(io::Error),
    #[error(
        "the cluster has been upgraded to log format {0}, and this program serves only {ours}; run \
         the newer release, which can use this folder as it is",
        ours = Formats::SERVED
    )]
    Outdated(LogFormat),
    #[error("the cluster is in {0}, which can use this folder as it is")]
    OtherDraft(OtherDraft),
    #[error(
        "cannot mark the data folder with the log's new format: {0}; mend the disk or make room"
    )]
    Unmarked(io::Error),
}

impl NodeError {
    /// Whether it is no use to start only the member again.
    pub(crate) fn concerns_the_process(&self) -> bool {
        use NodeError::{CannotShare, OtherDraft, Outdated, Reverted};
        matches!(self, Reverted(_) | Outdated(_) | OtherDraft(_) | CannotShare { .. })
    }
}

impl From<io::Error> for NodeError {
    fn from(cause: io::Error) -> NodeError {
        NodeError::System(cause)
    }
}
