//! The folder of a local cluster: its configuration, and each node's data and log.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use gridlog_protocol::{Membership, Role};
use serde_json::{Value, json};

use super::error::{LocalError, at};
use crate::Config;
use crate::config::{rename_durably, replace_file};

pub const CONFIG_FILE: &str = "cluster.toml";
/// A new cluster is made in this folder, and then moved out. No node is started there, so it is the
/// only folder that is ever deleted.
const WORK_FOLDER: &str = ".formatting";
/// The configuration has this name in the work folder until every acceptor is formatted.
const DRAFT_FILE: &str = "draft.toml";
/// The latest membership seen, which says what to start when the cluster resumes.
const MEMBERS_FILE: &str = "members.json";
/// Under this key that file also has the first membership, as the configuration then had it.
const FIRST_KEY: &str = "first";

/// Only one launcher at a time has it.
#[derive(Debug)]
pub struct Folder {
    pub path: PathBuf,
    lock: File,
}

impl Drop for Folder {
    /// Closing the file is not enough: a process that another thread is starting holds a copy of
    /// it for a moment, and the lock would last as long as that copy.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Folder, LocalError> {
        let lock =
            gridlog_storage::make_folder(path).and_then(|()| File::open(path)).map_err(at(path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Folder { path: path.into(), lock }),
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

    /// `gridlog node` for the members of one process.
    pub fn node_command(&self, program: &Path, names: &[String]) -> Command {
        command(program, "node", &self.config_path(), names, &self.path)
    }

    /// Makes a new cluster here. If this is cut short, the next attempt starts afresh.
    pub fn format(&self, program: &Path, config: &Config) -> Result<(), LocalError> {
        let work = self.path.join(WORK_FOLDER);
        if names_in(&self.path)?.iter().any(|name| name != WORK_FOLDER) {
            return Err(LocalError::NotEmpty(self.path.clone()));
        }
        if work.exists() {
            fs::remove_dir_all(&work).map_err(at(&work))?;
        }
        fs::create_dir(&work).map_err(at(&work))?;
        let draft = work.join(DRAFT_FILE);
        config.save(&draft)?;
        for member in config.first.nodes.values() {
            let data = work.join(&member.name);
            fs::DirBuilder::new().mode(0o700).create(&data).map_err(at(&data))?;
            if member.roles.contains(&Role::Acceptor) {
                format_acceptor(program, &draft, &member.name, &work)?;
            }
        }
        rename_durably(&draft, &work.join(CONFIG_FILE)).map_err(at(&draft))?;
        self.finish_format()
    }

    /// Moves a cluster that has been made in full out of the work folder, its configuration last.
    pub fn finish_format(&self) -> Result<(), LocalError> {
        let work = self.path.join(WORK_FOLDER);
        if !work.join(CONFIG_FILE).exists() || self.config_path().exists() {
            return Ok(());
        }
        let mut names = names_in(&work)?;
        names.sort_by_key(|name| name == CONFIG_FILE);
        // A rename replaces no folder that has files in it.
        for name in names {
            let to = self.path.join(&name);
            rename_durably(&work.join(name), &to).map_err(at(&to))?;
        }
        fs::remove_dir(&work).map_err(at(&work))
    }

    /// The latest membership seen. Addresses that have since been edited in `config` are corrected
    /// by the rule that the nodes go by.
    pub fn members(&self, config: &Config) -> Result<Arc<Membership>, LocalError> {
        let Some((saved, first)) = self.saved_members() else { return Ok(config.membership()) };
        let mut readdressing = config.readdressing(first.as_ref().unwrap_or(&config.first));
        let corrected = readdressing.apply(Arc::new(saved));
        corrected.check().map_err(LocalError::Readdressed)?;
        Ok(corrected)
    }

    fn saved_members(&self) -> Option<(Membership, Option<Membership>)> {
        let saved: Value =
            serde_json::from_slice(&fs::read(self.path.join(MEMBERS_FILE)).ok()?).ok()?;
        let first = serde_json::from_value(saved[FIRST_KEY].clone()).ok();
        Some((serde_json::from_value(saved).ok()?, first))
    }

    pub fn save_members(&self, membership: &Membership, config: &Config) -> Result<(), LocalError> {
        let (path, mut saved) = (self.path.join(MEMBERS_FILE), json!(membership));
        saved[FIRST_KEY] = json!(*config.first);
        replace_file(&path, &format!("{saved:#}")).map_err(at(&path))
    }

    /// The last lines that a node logged.
    pub fn last_words(&self, name: &str) -> String {
        let log = fs::read(self.log_path(name)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join("\n")
    }
}

fn names_in(folder: &Path) -> Result<Vec<OsString>, LocalError> {
    let list =
        || fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>();
    list().map_err(at(folder))
}

fn command(program: &Path, verb: &str, config: &Path, names: &[String], parent: &Path) -> Command {
    let mut command = crate::command_for(program);
    // The launcher's own lifeline, if it has one, is not theirs.
    command.env_remove(crate::process::LIFELINE);
    command.arg(verb).arg("--config").arg(config).args(crate::node_args(names, parent));
    command
}

fn format_acceptor(
    program: &Path,
    config: &Path,
    name: &str,
    parent: &Path,
) -> Result<(), LocalError> {
    let mut command = command(program, "format", config, &[name.into()], parent);
    let output = command.stdin(Stdio::null()).output().map_err(at(program))?;
    if output.status.success() {
        return Ok(());
    }
    let said = String::from_utf8_lossy(&output.stderr).trim().to_owned();
    Err(LocalError::Format { name: name.into(), said })
}
