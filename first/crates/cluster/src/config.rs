//! What every node and client is told at its start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use gridlog_protocol::{ClusterId, Membership, Role, Settings};
use serde::{Deserialize, Serialize};

use crate::file::File;

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    pub cluster: ClusterId,
    pub machine: Machine,
    /// The membership that the log begins with. Later ones are learned from the cluster.
    pub first: Arc<Membership>,
    /// More addresses at which to find the cluster, for when its first members have gone.
    pub extra_seeds: Vec<String>,
    pub tuning: Tuning,
    pub tls: Option<Tls>,
}

/// The service that the log replicates.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    clap::ValueEnum,
    strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Machine {
    /// Volumes, directories, files, leases and quotas
    #[default]
    Metadata,
    /// A key-value store
    Kv,
}

/// The `[settings]` table. See [`Settings`] for the first five.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub patience_ms: u64,
    pub messages_per_second: u32,
    pub session_ttl_s: u64,
    pub trim_slack_s: u64,
    pub trust_disks: bool,
    /// How many threads a replica applies commands on. Unset, it goes by its cores.
    pub lanes: Option<usize>,
    /// A shard refuses to grow once a replica's state is this large.
    pub memory_limit_mib: Option<u64>,
    /// A replica leaves a journal smaller than this uncompacted. Unset, it is 512 MiB.
    pub journal_floor_kib: Option<u64>,
}

/// The `[tls]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// Where the certificates are. In the file, it is relative to the file's own folder.
    pub dir: PathBuf,
    /// Whose certificate a client shows. A node always shows its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client: Option<String>,
}

impl Tls {
    /// The name of the certificate that clients show unless they are given another.
    pub const ADMIN: &str = "admin";

    pub fn client(&self) -> &str {
        self.client.as_deref().unwrap_or(Tls::ADMIN)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(
        "there is no configuration at {0}; start a cluster with `gridlog up`, \
         or name its cluster.toml with --config or $GRIDLOG_CONFIG"
    )]
    Missing(PathBuf),
    #[error("cannot use the configuration at {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("the configuration at {path} needs mending: {fault}")]
    Invalid { path: PathBuf, fault: String },
    #[error(transparent)]
    Tls(#[from] gridlog_transport::tls::TlsError),
}

impl Config {
    /// The configuration of a new cluster, with a fresh identity.
    pub fn new(first: Membership, machine: Machine) -> Config {
        Config {
            cluster: ClusterId(rand::random()),
            machine,
            first: Arc::new(first),
            extra_seeds: Vec::new(),
            tuning: Tuning::default(),
            tls: None,
        }
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Config, ConfigError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => ConfigError::Missing(path.into()),
            _ => ConfigError::Io { path: path.into(), cause },
        })?;
        let mut config = Config::from_toml(&text)
            .map_err(|fault| ConfigError::Invalid { path: path.into(), fault })?;
        if let (Some(tls), Some(folder)) = (&mut config.tls, path.parent()) {
            tls.dir = folder.join(&tls.dir);
        }
        Ok(config)
    }

    /// Replaces the file at `path` in one step.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ConfigError> {
        let path = path.as_ref();
        replace_file(path, &self.to_toml())
            .map_err(|cause| ConfigError::Io { path: path.into(), cause })
    }

    pub fn from_toml(text: &str) -> Result<Config, String> {
        toml::from_str::<File>(text).map_err(|error| error.to_string())?.into_config()
    }

    pub fn to_toml(&self) -> String {
        File::of(self).to_string()
    }

    pub fn membership(&self) -> Arc<Membership> {
        self.first.clone()
    }

    pub fn settings(&self) -> Settings {
        Settings {
            state_limit_bytes: self
                .tuning
                .memory_limit_mib
                .map_or(u64::MAX, |mib| mib.saturating_mul(1 << 20)),
            patience: Duration::from_millis(self.tuning.patience_ms),
            messages_per_second: self.tuning.messages_per_second,
            session_ttl: Duration::from_secs(self.tuning.session_ttl_s),
            trim_slack: Duration::from_secs(self.tuning.trim_slack_s),
            trust_disks: self.tuning.trust_disks,
        }
    }

    /// Every address at which the cluster may be found, the likeliest first.
    pub fn seeds(&self) -> Vec<String> {
        let mut members: Vec<_> = self.first.nodes.values().collect();
        members.sort_by_key(|member| !member.roles.contains(&Role::Batcher));
        let first = members.into_iter().map(|member| member.address.clone());
        self.extra_seeds.iter().cloned().chain(first).collect()
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        let settings = Settings::default();
        Tuning {
            patience_ms: settings.patience.as_millis() as u64,
            messages_per_second: settings.messages_per_second,
            session_ttl_s: settings.session_ttl.as_secs(),
            trim_slack_s: settings.trim_slack.as_secs(),
            trust_disks: settings.trust_disks,
            lanes: None,
            memory_limit_mib: None,
            journal_floor_kib: None,
        }
    }
}

impl Tuning {
    pub(crate) fn check(&self) -> Result<(), String> {
        let zeroes = [
            ("patience_ms", self.patience_ms == 0),
            ("messages_per_second", self.messages_per_second == 0),
            ("session_ttl_s", self.session_ttl_s == 0),
            ("journal_floor_kib", self.journal_floor_kib == Some(0)),
            ("lanes", self.lanes == Some(0)),
            ("memory_limit_mib", self.memory_limit_mib == Some(0)),
        ];
        match zeroes.into_iter().find(|&(_, is_zero)| is_zero) {
            Some((name, _)) => Err(format!("settings.{name} must be at least 1, or left out")),
            None => Ok(()),
        }
    }
}

/// Writes a file so that a crash leaves the old contents or the new.
pub(crate) fn replace_file(path: &Path, contents: &str) -> io::Result<()> {
    let draft = path.with_added_extension("tmp");
    fs::write(&draft, contents)?;
    fs::File::open(&draft)?.sync_all()?;
    rename_durably(&draft, path)
}

pub(crate) fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    let folder = to.parent().filter(|folder| !folder.as_os_str().is_empty());
    fs::File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}
