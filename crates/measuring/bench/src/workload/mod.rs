//! Workload files: what is stored, what is asked of it, and by which kind of client.

mod scenarios;
mod validate;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub use scenarios::{
    AbandonedLeases, HotSet, LargeDirectories, QuotaChurn, QuotaFills, RisingNames, Sequence,
    SequenceStep, Store,
};
pub use validate::Invalid;

/// Every section has defaults, which are those of `workloads/larchmont.toml`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    /// The seed of the traffic, not of the namespace. Without it, every run has a fresh one.
    pub seed: Option<u64>,
    pub namespace: Shape,
    pub mix: Mix,
    pub popularity: Popularity,
    pub reads: Reads,
    pub renames: Renames,
    pub leases: Leases,
    pub bursts: Option<Bursts>,
    pub clients: Clients,
    pub hot_set: Option<HotSet>,
    pub large_directories: Option<LargeDirectories>,
    pub sequences: Vec<Sequence>,
    pub rising_names: Option<RisingNames>,
    pub quota_fills: Option<QuotaFills>,
    pub quota_churn: Option<QuotaChurn>,
    pub abandoned_leases: Option<AbandonedLeases>,
    pub store: Option<Store>,
    /// Present for a load on the key-value machine, which ignores the sections about files.
    pub keys: Option<Keys>,
}

/// The namespace is a function of this alone, so workloads with the same shape share one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    pub files: u64,
    pub volumes: u32,
    /// The Zipf exponent of the volumes' sizes.
    pub volume_skew: f64,
    /// The least and the most parts in a file's path, its volume and its own name included.
    pub depth: [u32; 2],
    pub mean_directory_files: u64,
    /// The Zipf exponent of the directories' sizes within a volume.
    pub directory_skew: f64,
    /// The shortest and the longest random part of a name.
    pub name_bytes: [u32; 2],
    /// Bytes that every name below a volume starts with, before its random part.
    pub shared_prefix_bytes: u32,
    /// Every volume has a quota, and so do this many levels of directories below it.
    pub nested_quotas: u32,
    /// The data that each file has. With any, the mix's stats are full ones.
    pub layout_bytes: u32,
}

/// Shares of the traffic, in percent. Operations that a `[mix]` leaves out get none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default = "Mix::nothing", deny_unknown_fields)]
pub struct Mix {
    pub create: f64,
    pub delete: f64,
    pub rename: f64,
    pub set_attr: f64,
    /// Acquiring, renewing and releasing together.
    pub lease: f64,
    pub mkdir: f64,
    pub quota_set: f64,
    pub stat: f64,
    pub list: f64,
    pub quota_get: f64,
}

/// Zipf exponents. Zero is uniform.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Popularity {
    pub volumes: f64,
    pub directories: f64,
    pub files: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reads {
    /// The share of stats that are of a name that does not exist.
    pub missing: f64,
    /// The share of stats that are of a name that this run made.
    pub own: f64,
    pub page_entries: u32,
}

/// Shares of the renames. The rest stay within their directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Renames {
    pub across_directories: f64,
    pub across_volumes: f64,
    /// The share that move a directory, not a file.
    pub of_directories: f64,
    /// Whether `across_volumes` applies to directories too. If not, they stay in their volumes.
    pub directories_cross_volumes: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Leases {
    pub ttl_ms: u64,
    /// How often a lease is renewed before it is released.
    pub renewals: u8,
    /// How long its holder waits before each renewal, and before the release.
    pub step_ms: u64,
    /// The share that are asked for on popular files. The rest fall evenly over a volume.
    pub contended: f64,
}

/// The rate is `factor` times higher in a burst than between them. Its mean is the offered rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub every_ms: u64,
    pub lasts_ms: u64,
    pub factor: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// Each has its own session.
    pub connections: u32,
    /// Further sessions, which take turns at the writes and have one outstanding each. A write that
    /// finds them all busy goes under its connection's session.
    pub sessions: u32,
    /// The most requests that one connection has outstanding.
    pub in_flight: u32,
    /// Up to this many requests that are due together go to the same connection.
    pub requests_per_packet: u32,
    pub timeout_ms: u64,
    /// Whether the library backs off and retries what the cluster refuses, as it does by default.
    pub retry_refusals: bool,
    /// Whether each connection learns the routes of split volumes by itself, as separate processes
    /// do. Otherwise those of one thread share a cache.
    pub separate_route_caches: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keys {
    pub count: u64,
    pub skew: f64,
    pub value_bytes: u32,
    /// The share of operations that are reads.
    pub reads: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read the workload {0}: {1}; there are examples in workloads/")]
    Unreadable(PathBuf, std::io::Error),
    #[error("{0} is not a workload; workloads/larchmont.toml shows every setting\n{1}")]
    Syntax(PathBuf, Box<toml::de::Error>),
    #[error("in {0}, {1}")]
    Invalid(PathBuf, Invalid),
}

impl Workload {
    pub fn load(path: &Path) -> Result<Workload, WorkloadError> {
        let text = gridlog_text::read(path)
            .map_err(|error| WorkloadError::Unreadable(path.into(), error))?;
        let mut workload: Workload = toml::from_str(&text)
            .map_err(|error| WorkloadError::Syntax(path.into(), Box::new(error)))?;
        if workload.name.is_empty() {
            workload.name = path.file_stem().unwrap_or_default().to_string_lossy().into();
        }
        workload.validate().map_err(|error| WorkloadError::Invalid(path.into(), error))?;
        Ok(workload)
    }

    /// The main job, as in `workloads/larchmont.toml`.
    pub fn larchmont() -> Workload {
        Workload { name: "larchmont".into(), ..Workload::default() }
    }
}

impl Mix {
    fn nothing() -> Mix {
        Mix {
            create: 0.0,
            delete: 0.0,
            rename: 0.0,
            set_attr: 0.0,
            lease: 0.0,
            mkdir: 0.0,
            quota_set: 0.0,
            stat: 0.0,
            list: 0.0,
            quota_get: 0.0,
        }
    }

    /// In the order of the fields.
    pub(crate) fn shares(&self) -> [f64; 10] {
        [
            self.create,
            self.delete,
            self.rename,
            self.set_attr,
            self.lease,
            self.mkdir,
            self.quota_set,
            self.stat,
            self.list,
            self.quota_get,
        ]
    }
}

impl Clients {
    /// The name that reports give to this kind of client.
    pub fn shape(&self) -> &'static str {
        if self.requests_per_packet == 1 { "frontends" } else { "pipelined" }
    }
}

impl Default for Shape {
    fn default() -> Self {
        Shape {
            files: 20_000_000,
            volumes: 1000,
            volume_skew: 1.0,
            depth: [5, 7],
            mean_directory_files: 25,
            directory_skew: 0.75,
            name_bytes: [12, 40],
            shared_prefix_bytes: 0,
            nested_quotas: 1,
            layout_bytes: 0,
        }
    }
}

impl Default for Mix {
    fn default() -> Self {
        Mix {
            create: 6.0,
            delete: 5.0,
            rename: 3.0,
            set_attr: 4.0,
            lease: 4.5,
            mkdir: 0.4,
            quota_set: 0.1,
            stat: 71.5,
            list: 5.0,
            quota_get: 0.5,
        }
    }
}

impl Default for Popularity {
    fn default() -> Self {
        Popularity { volumes: 1.0, directories: 0.99, files: 0.99 }
    }
}

impl Default for Reads {
    fn default() -> Self {
        Reads { missing: 0.05, own: 0.05, page_entries: 100 }
    }
}

impl Default for Renames {
    fn default() -> Self {
        Renames {
            across_directories: 0.5,
            across_volumes: 0.0001,
            of_directories: 0.01,
            directories_cross_volumes: false,
        }
    }
}

impl Default for Leases {
    fn default() -> Self {
        Leases { ttl_ms: 10_000, renewals: 1, step_ms: 25, contended: 0.25 }
    }
}

impl Default for Clients {
    fn default() -> Self {
        Clients {
            connections: 256,
            sessions: 0,
            in_flight: 1024,
            requests_per_packet: 128,
            timeout_ms: 5000,
            retry_refusals: false,
            separate_route_caches: false,
        }
    }
}

impl Default for Keys {
    fn default() -> Self {
        Keys { count: 1_000_000, skew: 0.0, value_bytes: 16, reads: 0.0 }
    }
}
