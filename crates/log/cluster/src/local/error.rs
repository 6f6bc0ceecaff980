//! Why a local cluster would not open or start.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use gridlog_protocol::membership::Unsound;

use super::CONFIG_FILE;
use crate::{ConfigError, LayoutError};

#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error("cannot use {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0} is in use by a running cluster; stop that, or choose another --dir")]
    Locked(PathBuf),
    #[error("{0} has files in it but no {CONFIG_FILE}; choose a new or empty --dir")]
    NotEmpty(PathBuf),
    #[error(
        "{0} holds a cluster made with other flags; leave them out to resume it (and change it \
         with `gridlog member`), or choose another --dir"
    )]
    OtherLayout(PathBuf),
    #[error(
        "cannot listen on {address} for {name}: {cause}; stop what is using that port, \
         or give a new cluster another --base-port"
    )]
    Port { name: String, address: String, cause: io::Error },
    #[error("the addresses in {CONFIG_FILE} do not fit the present members: {0}")]
    Readdressed(Unsound),
    #[error("could not format {name}: {said}")]
    Format { name: String, said: String },
    #[error("{name} stopped as it started ({status}), saying:\n{said}")]
    Exited { name: String, status: ExitStatus, said: String },
    #[error("{name} is still not listening; see {log}")]
    Silent { name: String, log: PathBuf },
}

pub fn at(path: &Path) -> impl FnOnce(io::Error) -> LocalError {
    move |cause| LocalError::Io { path: path.into(), cause }
}
