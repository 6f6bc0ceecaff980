//! Where acceptors keep the records that outlive their processes. Each is a page of the machine's
//! memory until the next reboot, so whoever throws a cluster away removes them.

use std::fs;
use std::path::{Path, PathBuf};

use gridlog_protocol::{ClusterId, NodeId};

pub const FOLDER: &str = "/dev/shm";

fn prefix(cluster: ClusterId) -> String {
    format!("gridlog-{cluster}-")
}

pub fn path(cluster: ClusterId, node: NodeId) -> PathBuf {
    Path::new(FOLDER).join(format!("{}{node}", prefix(cluster)))
}

/// The cluster's records on this machine, including those of former members.
pub fn list(cluster: ClusterId) -> Vec<PathBuf> {
    let (entries, prefix) = (fs::read_dir(FOLDER).into_iter().flatten().flatten(), prefix(cluster));
    let own = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
    own.map(|entry| entry.path()).collect()
}

/// Removes as many of the cluster's records as this user may. That is always safe, as a reboot is.
pub fn remove(cluster: ClusterId) {
    list(cluster).into_iter().for_each(|path| _ = fs::remove_file(path));
}
