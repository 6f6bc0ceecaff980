//! Lets a restore that was cut short be run again, although it may have recorded its acceptors.
//!
//! A restore names itself in a file in its work folder, which it removes before any node may start. While
//! that file is there and no node has started, the records under that name stand for nothing that was given out.

use std::fs;
use std::path::Path;

use gridlog_protocol::{ClusterId, Member};
use gridlog_storage::DataDir;

/// A name for a restore of `cluster` that no other has.
pub fn new_name(cluster: ClusterId) -> String {
    format!("{cluster} {:016x}", rand::random::<u64>())
}

/// The name in `marker`, if that is of a restore of `cluster`.
pub fn earlier_name(marker: &Path, cluster: ClusterId) -> Option<String> {
    fs::read_to_string(marker).ok().filter(|name| name.starts_with(&format!("{cluster} ")))
}

/// Empties the folders that an unfinished restore of `cluster` has begun. If a node has been started by
/// hand, it fails and deletes nothing, since that node may have voted.
pub fn undo(dir: &Path, members: &[&Member], cluster: ClusterId) -> Result<(), crate::Error> {
    let folders = || members.iter().map(|member| dir.join(&member.name));
    if let Some(used) = folders().find(|folder| DataDir::has_started(folder)) {
        return Err(crate::Error::NotVacant(used));
    }
    Ok(folders().try_for_each(|folder| DataDir::unclaim(&folder, cluster))?)
}
