use std::path::{Path, PathBuf};

use anyhow::ensure;
use gridlog_backup::{Manifest, Place, check_made_for, check_vacant, restore};
use gridlog_cluster::{CONFIG_FILE, Config, Layout, LocalCluster};
use gridlog_protocol::Member;

use super::backup::{progress, warn_if_uneven};
use super::host::members_on;
use crate::built_in::BuiltIn;
use crate::common::{ConfigPath, block_on, say};
use crate::escape;

/// Make a new cluster from a backup
///
/// With --dir, makes a folder for `gridlog up`, of any layout. For real machines, first run
/// `gridlog init --restore PLACE`; then on each host run this with --data, and `gridlog host`
/// without --format. The whole backup is checked before anything is written.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("into").required(true))]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// The new cluster's folder, which must be new or empty
    #[arg(long, value_name = "DIR", group = "into")]
    dir: Option<PathBuf>,
    /// The folder for this host's nodes' folders, as for `gridlog host`
    #[arg(long, value_name = "DIR", group = "into", conflicts_with = "Layout")]
    data: Option<PathBuf>,
    /// Only check that the backup is whole
    #[arg(long, group = "into", conflicts_with = "Layout")]
    check: bool,
    /// With --data: this machine, as the hosts file named it [default: its host name]
    #[arg(long, conflicts_with_all = ["dir", "check"])]
    host: Option<String>,
    /// With --dir: use the ports from this one up, two for each node [default: any that are free]
    #[arg(long, value_name = "P", conflicts_with_all = ["data", "check"], value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// For a backup of release 0.1.0: the `session_ttl_s` in its replicas' own cluster.toml
    /// [default: that of the file with which the backup was taken, unless it refuses a write]
    #[arg(long, value_name = "SECONDS", conflicts_with = "check", value_parser = clap::value_parser!(u64).range(1..))]
    session_ttl: Option<u64>,
    /// Go on even if replaying the backup gives another state than the old replicas had
    #[arg(long, conflicts_with = "check")]
    ignore_state_hash: bool,
    #[command(flatten)]
    layout: Layout,
}

struct Backup {
    place: Place,
    manifest: Manifest,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let place = Place::new(&args.from)?;
    block_on(async {
        let mut manifest = Manifest::read(&place).await?;
        if let Some(seconds) = args.session_ttl {
            manifest.confirm_session_ttl(seconds)?;
        }
        if args.ignore_state_hash {
            manifest.ignore_state_hashes();
        }
        warn_if_uneven(&manifest)?;
        let backup = Backup { manifest, place };
        match (&args.dir, &args.data) {
            (Some(dir), _) => backup.make_local(dir, &args.layout, args.base_port).await,
            (_, Some(data)) => backup.make_host(&config.load()?, args.host.as_deref(), data).await,
            (None, None) => {
                backup.verify().await?;
                Ok(say!("{} is a whole backup of slot {}", backup.place, backup.manifest.slot)?)
            }
        }
    })
}

/// Makes `config` that of a cluster which begins where the backup ends.
pub fn inherit(manifest: &Manifest, layout: &Layout, config: &mut Config) -> anyhow::Result<()> {
    manifest.bequeath(config);
    let old = manifest.machine();
    config.machine = layout.machine.unwrap_or(BuiltIn::successor_of(old));
    ensure!(
        config.machine.name() == old.name(),
        "the backup is of a {} cluster, not a {} cluster; leave out --machine",
        old.name(),
        config.machine.name()
    );
    Ok(())
}

impl Backup {
    async fn make_local(
        &self,
        dir: &Path,
        layout: &Layout,
        port: Option<u16>,
    ) -> anyhow::Result<()> {
        check_vacant(dir)?;
        let (mut config, _ports) = LocalCluster::plan(layout, port)?;
        inherit(&self.manifest, layout, &mut config)?;
        self.make_nodes(&config, &config.first.nodes.values().collect::<Vec<_>>(), dir).await?;
        // Last, for `gridlog up` refuses a folder that has files and no configuration.
        config.save(dir.join(CONFIG_FILE))?;
        let (slot, dir) = (self.manifest.slot, dir.display());
        Ok(say!("restored slot {slot}; start the cluster with: gridlog up --dir {dir}")?)
    }

    async fn make_host(
        &self,
        config: &Config,
        host: Option<&str>,
        data: &Path,
    ) -> anyhow::Result<()> {
        check_made_for(&self.place, &self.manifest, config)?;
        let members = members_on(config, host)?;
        self.make_nodes(config, &members, data).await?;
        let (slot, nodes) = (self.manifest.slot, members.len());
        Ok(say!("restored slot {slot} for {nodes} nodes; run `gridlog host`, without --format")?)
    }

    async fn make_nodes(
        &self,
        config: &Config,
        members: &[&Member],
        dir: &Path,
    ) -> anyhow::Result<()> {
        if let Some(ttl) = self.manifest.assumed_session_ttl() {
            anstream::eprintln!(
                "replaying a backup of release 0.1.0 with a session TTL of {} s; if its replicas \
                 had another session_ttl_s, restore with --session-ttl",
                ttl.as_secs()
            );
        }
        let (Backup { place, manifest }, bar) = (self, progress("restoring", 0));
        let disputed = match BuiltIn::find(config.machine)? {
            BuiltIn::Metadata => {
                restore::<gridlog_metadata::Namespace>(place, manifest, config, members, dir, &bar)
                    .await
            }
            BuiltIn::Kv => {
                restore::<gridlog_kv::Store>(place, manifest, config, members, dir, &bar).await
            }
        }?;
        for volume in disputed {
            say!(
                "UNEVEN: the shards disagree about the layout of volume {}; it refuses writes that \
                 need several partitions, so copy its data to a new volume",
                escape::word(&volume)
            )?;
        }
        Ok(())
    }

    async fn verify(&self) -> anyhow::Result<()> {
        let progress = progress("checking", self.manifest.size_bytes());
        Ok(gridlog_backup::verify(&self.place, &self.manifest, &progress).await?)
    }
}
