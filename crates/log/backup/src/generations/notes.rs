//! What this machine remembers of the restores that it has taken part in.
//!
//! Records that are rolled back with a snapshot of their file system look exactly as they did before.
//! So a restore also leaves a note in its user's state folder, apart from the backups and the data:
//!
//! ```text
//! ~/.local/state/gridlog/generations-CLUSTER/1    the ID of the cluster that has that generation
//! ```
//!
//! Notes only ever refuse a generation. A restore that cannot keep one therefore goes on, with a warning.

use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::{env, fs, io};

use gridlog_protocol::{ClusterId, Generation};

use crate::{Error, Manifest};

/// Where the program keeps what it remembers for this user. A user without a home has no such folder.
pub fn state_folder() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("gridlog"))
}

/// The notes on the descendants of one original cluster. A user without a home has no folder for them.
#[derive(Debug)]
pub struct Notes(Option<PathBuf>);

impl Notes {
    pub fn on(manifest: &Manifest) -> Notes {
        Notes(state_folder().map(|it| it.join(format!("generations-{}", manifest.origin()))))
    }

    pub fn latest(&self) -> Generation {
        let notes = self.0.iter().flat_map(fs::read_dir).flatten().flatten();
        let numbers = notes.filter_map(|note| note.file_name().to_str()?.parse().ok());
        Generation(numbers.max().unwrap_or(0))
    }

    /// A folder that cannot be written to is no error, but a disk that fails is, and so is another
    /// cluster's note.
    pub fn add(&self, generation: Generation, cluster: ClusterId) -> Result<(), Error> {
        let Some(folder) = &self.0 else { return Ok(()) };
        self.check(generation, cluster)?;
        let note = folder.join(generation.to_string());
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
        if made.and_then(|()| fs::write(&note, cluster.to_string())).is_err() {
            return Ok(());
        }
        // The note, the four folders that may be new, and the home above them.
        let mut written = note.ancestors().take(6).flat_map(fs::File::open);
        written.try_for_each(|it| match it.sync_all() {
            // A read-only root may have no sync.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            outcome => Ok(outcome?),
        })
    }

    pub fn has(&self, generation: Generation, cluster: ClusterId) -> bool {
        self.read(generation).is_some_and(|(_, owner)| owner == cluster.to_string())
    }

    /// Fails if any cluster has `generation` or a later one.
    pub fn check_unused(&self, generation: Generation) -> Result<(), Error> {
        let generation = generation.max(self.latest());
        let noted = self.read(generation);
        noted.map_or(Ok(()), |(note, _)| Err(Error::GenerationNoted { generation, note }))
    }

    /// Fails if another cluster has `generation`, or any has a later one.
    pub fn check(&self, generation: Generation, cluster: ClusterId) -> Result<(), Error> {
        let generation = generation.max(self.latest());
        match self.read(generation) {
            Some((note, owner)) if owner != cluster.to_string() => {
                Err(Error::NotedHere { generation, note })
            }
            _ => Ok(()),
        }
    }

    fn read(&self, generation: Generation) -> Option<(PathBuf, String)> {
        let note = self.0.as_ref()?.join(generation.to_string());
        fs::read_to_string(&note).ok().filter(|owner| !owner.is_empty()).map(|owner| (note, owner))
    }
}
