//! What many commands share.

use std::path::{Path, PathBuf};

use gridlog_cluster::{CONFIG_FILE, Config};

/// Where a bare `gridlog up` keeps its cluster.
pub const DEFAULT_DIR: &str = "gridlog-data";

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct ConfigPath {
    /// The cluster's configuration [default: gridlog-data/cluster.toml, as `gridlog up` makes]
    #[arg(long, global = true, env = "GRIDLOG_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

impl ConfigPath {
    pub fn path(&self) -> PathBuf {
        self.config.clone().unwrap_or_else(|| Path::new(DEFAULT_DIR).join(CONFIG_FILE))
    }

    pub fn load(&self) -> anyhow::Result<Config> {
        Ok(Config::load(self.path())?)
    }
}
