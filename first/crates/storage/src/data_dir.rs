//! A node's folder: whose it is, and that only one process uses it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use gridlog_protocol::{ClusterId, Membership};
use serde::{Deserialize, Serialize};

use crate::frame::{BadFrame, Format};
use crate::fs::is_out_of_space;
use crate::{Fs, RealFs};

const IDENTITY_FILE: &str = "identity";
const IDENTITY: Format = Format { kind: *b"identity", version: 1 };
const MEMBERSHIP_FILE: &str = "membership";
const MEMBERSHIP: Format = Format { kind: *b"members ", version: 1 };
/// What a new file system holds, and what a crash while claiming a folder leaves.
const DEBRIS: [&str; 2] = ["lost+found", "identity.draft"];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub node: String,
}

/// Holds the folder's lock until it is dropped.
#[derive(Debug)]
pub struct DataDir {
    fs: RealFs,
    _lock: fs::File,
}

/// Why a folder was refused. Nothing in it has been changed.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the data folder {path}: {reason}")]
pub struct DataDirError {
    pub path: PathBuf,
    pub reason: Refusal,
}

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("it is locked by another process; stop that one, or give this node its own folder")]
    Locked,
    #[error("it belongs to cluster {found}, not {wanted}; check the configuration and the path")]
    OtherCluster { found: ClusterId, wanted: ClusterId },
    #[error("it belongs to node {found:?}, not {wanted:?}; check the name and the path")]
    OtherNode { found: String, wanted: String },
    #[error("it holds {0:?} but is not a gridlog data folder; choose an empty one")]
    NotEmpty(String),
    #[error("it is already in use, and a node is formatted only once; just start the node")]
    AlreadyFormatted,
    #[error("its identity file is unreadable ({0}); with an empty folder the node will catch up")]
    BadIdentity(#[from] BadFrame),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DataDir {
    /// Claims a missing or empty folder for a cluster that has never run.
    pub fn format(path: &Path, identity: &Identity) -> Result<DataDir, DataDirError> {
        DataDir::enter(path, identity, Err(Refusal::AlreadyFormatted))
    }

    /// Opens the node's folder. One that is missing or empty is claimed, as an empty disk.
    pub fn open(path: &Path, identity: &Identity) -> Result<DataDir, DataDirError> {
        DataDir::enter(path, identity, Ok(()))
    }

    /// Each user of the disk takes a [`folder`](Fs::folder) of this.
    pub fn fs(&self) -> &RealFs {
        &self.fs
    }

    /// The last membership that was cached, unless it has been damaged: peers will tell it again.
    pub fn cached_membership(&self) -> io::Result<Option<Membership>> {
        let Some(file) = self.fs.read_file(MEMBERSHIP_FILE)? else { return Ok(None) };
        let warn = |error: &BadFrame| tracing::warn!(%error, "ignoring the cached membership");
        Ok(MEMBERSHIP.decode(&file).inspect_err(warn).ok())
    }

    /// Keeps a copy for the next start. On a full disk the older copy stays.
    pub fn cache_membership(&self, membership: &Membership) -> io::Result<()> {
        match self.fs.replace_file(MEMBERSHIP_FILE, &MEMBERSHIP.encode(membership)) {
            Err(error) if is_out_of_space(&error) => {
                tracing::warn!(%error, "could not cache the membership");
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn enter(
        path: &Path,
        identity: &Identity,
        if_claimed: Result<(), Refusal>,
    ) -> Result<DataDir, DataDirError> {
        let entered = DataDir::lock(path).and_then(|dir| {
            match dir.fs.read_file(IDENTITY_FILE)? {
                Some(file) => identity.expect(IDENTITY.decode(&file)?).and(if_claimed)?,
                None => dir.claim(identity)?,
            }
            Ok(dir)
        });
        entered.map_err(|reason| DataDirError { path: path.into(), reason })
    }

    /// The lock is on the folder itself, so that taking it writes nothing.
    fn lock(path: &Path) -> Result<DataDir, Refusal> {
        let fs = RealFs::new(path)?;
        let lock = fs::File::open(path)?;
        match lock.try_lock() {
            Ok(()) => Ok(DataDir { fs, _lock: lock }),
            Err(fs::TryLockError::WouldBlock) => Err(Refusal::Locked),
            Err(fs::TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn claim(&self, identity: &Identity) -> Result<(), Refusal> {
        for entry in fs::read_dir(self.fs.path())? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if !DEBRIS.contains(&name.as_str()) {
                return Err(Refusal::NotEmpty(name));
            }
        }
        Ok(self.fs.replace_file(IDENTITY_FILE, &IDENTITY.encode(identity))?)
    }
}

impl Identity {
    fn expect(&self, found: Identity) -> Result<(), Refusal> {
        if found.cluster != self.cluster {
            return Err(Refusal::OtherCluster { found: found.cluster, wanted: self.cluster });
        }
        if found.node != self.node {
            return Err(Refusal::OtherNode { found: found.node, wanted: self.node.clone() });
        }
        Ok(())
    }
}
