//! The folder of a local cluster: its configuration, and each node's data and log.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use gridlog_protocol::{Membership, Role};

use super::LocalError;
use crate::Config;
use crate::config::{rename_durably, replace_file};

pub const CONFIG_FILE: &str = "cluster.toml";
/// The configuration has this name until every acceptor is formatted.
const DRAFT_FILE: &str = "cluster.toml.new";
/// The latest membership seen, which says what to start when the cluster resumes.
const MEMBERS_FILE: &str = "members.json";

/// Only one launcher at a time has it.
#[derive(Debug)]
pub struct Folder {
    pub path: PathBuf,
    _lock: File,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Folder, LocalError> {
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path)).map_err(at(path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Folder { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(LocalError::Locked(path.into())),
            Err(TryLockError::Error(cause)) => Err(at(path)(cause)),
        }
    }

    pub fn is_locked(path: &Path) -> bool {
        File::open(path)
            .is_ok_and(|folder| matches!(folder.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    pub fn config_path(&self) -> PathBuf {
        self.path.join(CONFIG_FILE)
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.path.join(format!("{name}.log"))
    }

    /// `gridlog VERB` for one node.
    pub fn command(&self, program: &Path, verb: &str, config: &Path, name: &str) -> Command {
        let mut command = Command::new(program);
        command.arg(verb).arg("--config").arg(config).args(["--name", name]);
        command.arg("--data").arg(self.data_dir(name));
        command
    }

    /// Makes a new cluster here. If this is cut short, the next attempt starts afresh.
    pub fn format(&self, program: &Path, config: &Config) -> Result<(), LocalError> {
        let draft = self.path.join(DRAFT_FILE);
        self.discard(&draft)?;
        if fs::read_dir(&self.path).map_err(at(&self.path))?.next().is_some() {
            return Err(LocalError::NotEmpty(self.path.clone()));
        }
        config.save(&draft)?;
        for member in config.first.nodes.values() {
            let data = self.data_dir(&member.name);
            fs::create_dir(&data).map_err(at(&data))?;
            if member.roles.contains(&Role::Acceptor) {
                self.format_acceptor(program, &draft, &member.name)?;
            }
        }
        rename_durably(&draft, &self.config_path()).map_err(at(&draft))
    }

    fn format_acceptor(&self, program: &Path, config: &Path, name: &str) -> Result<(), LocalError> {
        let mut command = self.command(program, "format", config, name);
        let output = command.stdin(Stdio::null()).output().map_err(at(program))?;
        if output.status.success() {
            return Ok(());
        }
        let said = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        Err(LocalError::Format { name: name.into(), said })
    }

    /// Removes what an unfinished format made. No node has ever run from it.
    fn discard(&self, draft: &Path) -> Result<(), LocalError> {
        let Ok(unfinished) = Config::load(draft) else { return Ok(()) };
        let folders = unfinished.first.nodes.values().map(|member| self.data_dir(&member.name));
        for data in folders.filter(|data| data.exists()) {
            fs::remove_dir_all(&data).map_err(at(&data))?;
        }
        fs::remove_file(draft).map_err(at(draft))
    }

    pub fn members(&self) -> Option<Membership> {
        serde_json::from_slice(&fs::read(self.path.join(MEMBERS_FILE)).ok()?).ok()
    }

    pub fn save_members(&self, membership: &Membership) -> Result<(), LocalError> {
        let path = self.path.join(MEMBERS_FILE);
        let text = serde_json::to_string_pretty(membership).expect("a membership is plain data");
        replace_file(&path, &text).map_err(at(&path))
    }

    /// The last lines that a node logged.
    pub fn last_words(&self, name: &str) -> String {
        let log = fs::read(self.log_path(name)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join("\n")
    }
}

pub fn at(path: &Path) -> impl FnOnce(io::Error) -> LocalError {
    move |cause| LocalError::Io { path: path.into(), cause }
}
