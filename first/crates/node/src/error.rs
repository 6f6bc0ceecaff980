//! Why a node would not start, or could not go on.

use std::io;
use std::net::SocketAddr;

use gridlog_cluster::ConfigError;
use gridlog_storage::{DataDirError, VoteLogError};
use gridlog_transport::tls::TlsError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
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
    #[error(
        "cannot listen on {address}: {cause}; stop what is using that port, \
         or check that the address is this machine's"
    )]
    Listen { address: String, cause: io::Error },
    #[error(
        "{0} can be reached from other machines, and TLS is off; \
         set it up with `gridlog certs`, or pass --insecure"
    )]
    Insecure(SocketAddr),
    #[error(transparent)]
    Votes(#[from] VoteLogError),
    #[error("the replica's files failed: {0}; mend the disk, or start with an empty folder")]
    Replica(io::Error),
    #[error("cannot keep the membership in the data folder: {0}")]
    Cache(io::Error),
    #[error("the operating system refused a resource: {0}")]
    System(io::Error),
}

impl From<io::Error> for NodeError {
    fn from(cause: io::Error) -> NodeError {
        NodeError::System(cause)
    }
}
