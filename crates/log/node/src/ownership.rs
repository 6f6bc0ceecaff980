//! Finds files of another user in a data folder, which would otherwise pass for a failed disk.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use gridlog_storage::DataDir;
use rustix::fs::{Access, access};
use rustix::io::Errno;

use crate::NodeError;

/// Fails if the node may not use a file of its own, because of its owner. Other faults are left to
/// whatever opens the file.
pub fn check(folder: &Path) -> Result<(), NodeError> {
    let (read, write) = (Access::READ_OK, Access::READ_OK | Access::WRITE_OK);
    check_one(folder, write)?;
    // These are replaced, and never written in place. Others beside them may be the file system's.
    DataDir::FILES.iter().try_for_each(|name| check_one(&folder.join(name), read))?;
    let mut unchecked = vec![folder.join("votes"), folder.join(crate::REPLICA_FOLDER)];
    while let Some(path) = unchecked.pop() {
        check_one(&path, write)?;
        unchecked.extend(entries_of(&path).filter(|it| !it.ends_with("lost+found")));
    }
    Ok(())
}

fn entries_of(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn check_one(path: &Path, needed: Access) -> Result<(), NodeError> {
    let user = rustix::process::geteuid().as_raw();
    match fs::metadata(path).map(|it| it.uid()) {
        Ok(owner) if owner != user && access(path, needed) == Err(Errno::ACCESS) => {
            Err(NodeError::OtherOwner { file: path.into(), owner, user })
        }
        _ => Ok(()),
    }
}
