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
    // An earlier log that is still there may have the only copy of a vote, so this one goes inside it.
    let mut parent = data.to_owned();
    while parent.join(REVERTED_FOLDER).try_exists()? {
        parent.push(REVERTED_FOLDER);
    }
    fs::rename(data.join(FOLDER), parent.join(REVERTED_FOLDER))?;
    [&parent, data].into_iter().try_for_each(|folder| fs::File::open(folder)?.sync_all())
}

/// Deletes the logs that were set aside, if there are any.
pub fn discard(data: &Path) -> io::Result<()> {
    match fs::remove_dir_all(data.join(REVERTED_FOLDER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
