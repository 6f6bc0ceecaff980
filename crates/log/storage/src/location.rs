//! Telling a folder from a copy of it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use serde::{Deserialize, Serialize};

/// One folder on one machine. It stays the same through a reboot or a rename.
///
/// A copy of the files has another, and so has an image of the disk on another machine. A clone of the
/// whole machine has not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Many containers have none.
    machine_id: Option<String>,
    inode: u64,
    /// Since 1970, if the file system keeps that time.
    created: Option<Duration>,
}

impl Location {
    pub fn of(folder: &Path) -> io::Result<Location> {
        let found = fs::metadata(folder)?;
        Ok(Location {
            machine_id: fs::read_to_string("/etc/machine-id").ok(),
            inode: found.ino(),
            created: found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        })
    }
}
