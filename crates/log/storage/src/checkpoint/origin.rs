//! Whose data a file holds. Every file of a checkpoint says so, because a file may be copied from
//! the wrong node, or be left over from an earlier log.

use std::io;

use gridlog_protocol::{ClusterId, LogId, ShardId};
use serde::{Deserialize, Serialize};

/// The replicas that may use a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: ClusterId,
    pub shard: ShardId,
}

/// A file's owner, and the log whose slots the file reflects. The files that a restore writes name
/// no log, since any log of the new cluster may run on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub owner: Owner,
    pub log: Option<LogId>,
}

impl Owner {
    /// Refuses the file `name` if it is another's. That is not damage: the file may be its owner's
    /// only copy, so it must not be replaced.
    pub(super) fn check(self, found: Owner, name: &str) -> io::Result<()> {
        let whose = if found.cluster != self.cluster {
            format!("cluster {}, not {}", found.cluster, self.cluster)
        } else if found.shard != self.shard {
            format!("shard {}, not {}", found.shard, self.shard)
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!(
            "the file {name} belongs to {whose}, and has been left as it is; check what was \
             copied or mounted here, and move it away"
        )))
    }
}
