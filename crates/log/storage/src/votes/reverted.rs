//! Setting aside the vote log of an acceptor whose machine has been reverted to a snapshot.
//!
//! That log lacks votes, and may hold wrong ones. Without it the acceptor has an empty disk, which no
//! election believes and nobody can vouch for. The files stay until it has caught up, in case its peers
//! turn out to have lost theirs.

use std::path::Path;
use std::{fs, io};

use super::FOLDER;

const REVERTED_FOLDER: &str = "reverted-votes";

/// Durably takes the log out of the `data` folder's use. The log must be closed.
pub fn set_aside(data: &Path) -> io::Result<()> {
    discard(data)?;
    fs::rename(data.join(FOLDER), data.join(REVERTED_FOLDER))?;
    fs::File::open(data)?.sync_all()
}

/// Deletes the log that was set aside, if there is one.
pub fn discard(data: &Path) -> io::Result<()> {
    match fs::remove_dir_all(data.join(REVERTED_FOLDER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
