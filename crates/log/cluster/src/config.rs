//! What every node and client is told at its start.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use gridlog_protocol::membership::Unsound;
use gridlog_protocol::readdressing::{Addresses, Readdressing};
use gridlog_protocol::{
    ClusterId, ClusterSettings, Cost, Generation, GenesisHash, MachineId, Membership, Role,
    Settings, Slot,
};
use serde::{Deserialize, Serialize};

use crate::file::File;
use crate::spelling::{check_new_address, zone_key};

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    pub cluster: ClusterId,
    /// The service that the log replicates.
    pub machine: MachineId,
    /// The membership that the log begins with. Later ones are learned from the cluster.
    pub first: Arc<Membership>,
    /// More addresses at which to find the cluster, for when its first members have gone.
    pub extra_seeds: Vec<String>,
    /// Where these members are, by name, whatever the log says.
    pub addresses: BTreeMap<String, Addresses>,
    /// Set for a cluster on one machine whose ports were chosen. New nodes take theirs from here up.
    pub base_port: Option<u16>,
    pub tuning: Tuning,
    pub tls: Option<Tls>,
    pub restored: Option<Restored>,
}

/// The `[restored]` table, of a cluster that began from a backup.
///
/// Its log begins after `slot`, and acceptors are formatted as if they had trimmed all before. So a
/// replica with an empty disk copies a peer, and never takes the new log for the whole story.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restored {
    pub backup: String,
    pub slot: Slot,
    /// The range of positions that this cluster gives out.
    #[serde(default)]
    pub generation: Generation,
    /// The cluster that this one descends from, through any number of restores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<String>,
}

/// The `[settings]` table. Each node may have its own, and none of them can change the result of a
/// command. See [`Settings`] for those without a comment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub patience_ms: u64,
    pub messages_per_second: u32,
    pub short_path: bool,
    pub fan_out: usize,
    pub quantum_us: u64,
    /// Ignored. Earlier builds wrote it to every file.
    pub shared_queue_delay_us: Option<u64>,
    /// Ignored: the session TTL is in the log. Earlier releases wrote it here, so it is accepted,
    /// and [`Config::ignored_setting`] warns of it.
    pub session_ttl_s: Option<u64>,
    pub trim_slack_s: u64,
    pub trust_disks: bool,
    /// How many threads a replica applies commands on. Unset, it goes by its cores.
    pub lanes: Option<usize>,
    /// How many more threads a batcher or an unbatcher has for its clients' sockets. Unset, a
    /// sidecar goes by its cores, and other nodes have none.
    pub io_threads: Option<usize>,
    /// A shard refuses to grow once a replica's state is this large. Unset, it is 70% of the
    /// machine's memory, split between the replicas on it, or what leaves each 256 MiB if that is less.
    pub memory_limit_mib: Option<u64>,
    /// A replica leaves a journal smaller than this uncompacted. Unset, it is 512 MiB, or as
    /// little as 32 MiB if the shard is small, so that a restart is quick.
    pub journal_floor_kib: Option<u64>,
    /// How much memory a replica gives to changes that are watched. Unset, it is 256 MiB, or a
    /// sixteenth of the memory limit if that is less.
    pub feed_mib: Option<u64>,
    /// Has `gridlog host` and `gridlog up` run a machine's members in [few processes](Config::processes).
    /// That saves most of the CPU which their messages take. It is off unless `--servers` made the layout,
    /// since they then fail together. See `journal/servers.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub share_process: bool,
    /// Gives each lane a core to itself, which lets the lanes run much fuller before requests wait. It is off
    /// because another program on such a core holds up every round. Turn it on where a server has its
    /// cores to itself. See `journal/servers.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub pin_lanes: bool,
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
    #[error("the configuration at {path} {mismatch}; use a client that was built for that cluster")]
    OtherMachine { path: PathBuf, mismatch: gridlog_protocol::MachineMismatch },
    #[error(
        "the configuration at {path} is for {machine}, and this client does not say which version it \
         speaks; build it for that version, with Cluster::load_of in place of Cluster::load"
    )]
    UnnamedVersion { path: PathBuf, machine: MachineId },
    #[error(transparent)]
    Tls(#[from] gridlog_transport::tls::TlsError),
}

impl Config {
    /// The configuration of a new cluster, with a fresh identity.
    pub fn new(first: Membership, machine: MachineId) -> Config {
        Config {
            cluster: ClusterId(rand::random()),
            machine,
            first: Arc::new(first),
            extra_seeds: Vec::new(),
            addresses: BTreeMap::new(),
            base_port: None,
            tuning: Tuning::default(),
            tls: None,
            restored: None,
        }
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Config, ConfigError> {
        let path = path.as_ref();
        let text = gridlog_text::read(path).map_err(|cause| match cause.kind() {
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
        File::parse(text)?.into_config()
    }

    pub fn to_toml(&self) -> String {
        File::of(self).to_string()
    }

    /// The first membership, with `[addresses]` if those fit it. They may fit only a later one, in
    /// which a first member has given up its address. Each node checks them against its own.
    pub fn membership(&self) -> Arc<Membership> {
        self.readdressed().unwrap_or_else(|_| self.first.clone())
    }

    fn readdressed(&self) -> Result<Arc<Membership>, Unsound> {
        let corrected = self.readdressing(&self.first).apply(self.first.clone());
        if !self.addresses.is_empty() {
            corrected.check()?;
        }
        Ok(corrected)
    }

    /// The corrections for a node that last ran with `first` as the file's first membership.
    pub fn readdressing(&self, first: &Membership) -> Readdressing {
        Readdressing::new(first, &self.first, self.addresses.clone())
    }

    /// The slot of the backup that the log continues from, or else zero.
    pub fn restored_at(&self) -> Slot {
        self.restored.as_ref().map(|restored| restored.slot).unwrap_or_default()
    }

    /// The ID of the original cluster, from which this one may have been restored.
    pub fn origin(&self) -> String {
        let origin = self.restored.as_ref().and_then(|restored| restored.origin.clone());
        origin.unwrap_or_else(|| format!("{:016x}", self.cluster.0))
    }

    pub fn generation(&self) -> Generation {
        self.restored.as_ref().map(|restored| restored.generation).unwrap_or_default()
    }

    pub fn genesis(&self) -> GenesisHash {
        GenesisHash::of(&self.first, self.restored_at())
    }

    pub fn settings(&self) -> Settings {
        Settings {
            state_limit_bytes: self
                .tuning
                .memory_limit_mib
                .map_or(u64::MAX, |mib| mib.saturating_mul(1 << 20)),
            patience: Duration::from_millis(self.tuning.patience_ms),
            messages_per_second: self.tuning.messages_per_second,
            short_path: self.tuning.short_path,
            fan_out: self.tuning.fan_out,
            quantum: Cost::from_micros(self.tuning.quantum_us.max(1)),
            trim_slack: Duration::from_secs(self.tuning.trim_slack_s),
            trust_disks: self.tuning.trust_disks,
            ..Settings::default()
        }
    }

    /// A warning, if the file asks for a value that the log does not have. `logged` is what the
    /// caller knows of the log.
    pub fn ignored_setting(&self, logged: &ClusterSettings) -> Option<String> {
        let asked = self.tuning.session_ttl_s?;
        (Duration::from_secs(asked) != logged.session_ttl()).then(|| {
            format!(
                "session_ttl_s = {asked} in the configuration is ignored, because the session TTL is \
                 kept in the log; remove the line, and run `gridlog settings set session-ttl {asked}s`"
            )
        })
    }

    /// What has been typed into the file and looks like a mistake. The file is still used, since it
    /// may be that of a running cluster or of a backup.
    pub fn slips(&self) -> Vec<String> {
        let seeds = self.extra_seeds.iter().map(|it| ("seeds", it));
        let listed = self.addresses.values().flatten().map(|it| ("[addresses]", it));
        let check = |(key, it): (&str, &String)| {
            Some(format!("in {key}, {}", check_new_address(it).err()?))
        };
        let mut slips = Vec::from_iter(seeds.chain(listed).filter_map(check));
        for name in self.addresses.keys().filter(|name| self.first.id_of(name).is_none()) {
            let meant = self.first.nodes.values().find(|it| zone_key(&it.name) == zone_key(name));
            slips.extend(meant.map(|it| format!("in [addresses], {name:?} is not {}", it.name)));
        }
        if let Err(Unsound::Duplicate(address)) = self.readdressed() {
            slips.push(format!(
                "in [addresses], {address} is also that of another [[node]], which is right only if \
                 that node has been removed"
            ));
        }
        slips
    }

    /// Every address of a server at which the cluster may be found, the likeliest first.
    pub fn seeds(&self) -> Vec<String> {
        let mut members: Vec<_> = self.first.nodes.values().filter(|it| it.is_trusted()).collect();
        members.sort_by_key(|member| !member.roles.contains(&Role::Batcher));
        let first = members.into_iter().map(|member| member.address.clone());
        let listed = self.addresses.values().map(|[address, _]| address);
        self.extra_seeds.iter().chain(listed).cloned().chain(first).collect()
    }
}

impl Default for Tuning {
    fn default() -> Tuning {
        let settings = Settings::default();
        Tuning {
            patience_ms: settings.patience.as_millis() as u64,
            messages_per_second: settings.messages_per_second,
            short_path: settings.short_path,
            fan_out: settings.fan_out,
            quantum_us: settings.quantum.as_nanos() / 1000,
            shared_queue_delay_us: None,
            session_ttl_s: None,
            trim_slack_s: settings.trim_slack.as_secs(),
            trust_disks: settings.trust_disks,
            lanes: None,
            io_threads: None,
            memory_limit_mib: None,
            journal_floor_kib: None,
            feed_mib: None,
            share_process: false,
            pin_lanes: false,
        }
    }
}

impl Tuning {
    pub(crate) fn check(&self) -> Result<(), String> {
        let zeroes = [
            ("patience_ms", self.patience_ms == 0),
            ("messages_per_second", self.messages_per_second == 0),
            ("journal_floor_kib", self.journal_floor_kib == Some(0)),
            ("feed_mib", self.feed_mib == Some(0)),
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
