use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use gridlog_backup::{Manifest, Place, Target};
use gridlog_cluster::{CONFIG_FILE, Config, Layout, LocalCluster, Machine};
use gridlog_node::Options;
use gridlog_protocol::Member;

use super::backup::progress;
use super::host::members_on;
use crate::common::{ConfigPath, block_on, say};

/// Checkpoints are made in here, and move to their nodes' folders only once all are whole.
const WORK_FOLDER: &str = ".restoring";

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
        let backup = Backup { manifest: Manifest::read(&place).await?, place };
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
    ensure!(
        layout.machine.is_none_or(|asked| asked == config.machine),
        "the backup is of a {} cluster; leave out --machine",
        config.machine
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
        ensure!(
            config.restored.as_ref().is_some_and(|it| it.backup == self.manifest.id),
            "the configuration was not made for this backup; \
             make one with `gridlog init --restore {}`",
            self.place
        );
        let members = members_on(config, host)?;
        members.iter().try_for_each(|member| check_vacant(&data.join(&member.name)))?;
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
        let work = dir.join(WORK_FOLDER);
        let checkpoint_of = |member: &Member| work.join("nodes").join(&member.name);
        let target = |it: &&Member| Some(Target { shard: it.shard?, folder: checkpoint_of(it) });
        let targets: Vec<_> = members.iter().filter_map(target).collect();
        if !targets.is_empty() {
            self.verify().await?;
            discard(&work)?;
            let made = self.make_checkpoints(config, &targets, &work).await;
            made.inspect_err(|_| _ = discard(&work))?;
        }
        for member in members {
            let options = Options::new(&member.name, dir.join(&member.name));
            let checkpoint = member.shard.map(|_| checkpoint_of(member));
            gridlog_node::format_with(config, &options, checkpoint.as_deref())?;
        }
        discard(&work)
    }

    async fn verify(&self) -> anyhow::Result<()> {
        let progress = progress("checking", self.manifest.size_bytes());
        Ok(gridlog_backup::verify(&self.place, &self.manifest, &progress).await?)
    }

    async fn make_checkpoints(
        &self,
        config: &Config,
        to: &[Target],
        work: &Path,
    ) -> anyhow::Result<()> {
        use gridlog_backup::restore;
        let (Backup { place, manifest }, bar) =
            (self, progress("restoring", self.manifest.size_bytes()));
        Ok(match config.machine {
            Machine::Metadata => {
                restore::<gridlog_metadata::Namespace>(place, manifest, config, to, work, &bar)
                    .await
            }
            Machine::Kv => {
                restore::<gridlog_kv::Store>(place, manifest, config, to, work, &bar).await
            }
        }?)
    }
}

/// What an interrupted restore left does not count.
fn check_vacant(folder: &Path) -> anyhow::Result<()> {
    let Ok(entries) = fs::read_dir(folder) else { return Ok(()) };
    let is_debris = |entry: &fs::DirEntry| {
        [WORK_FOLDER, "lost+found"].iter().any(|it| entry.file_name() == *it)
    };
    if entries.flatten().any(|entry| !is_debris(&entry)) {
        bail!(
            "{} is not empty, and a restore overwrites nothing; choose another",
            folder.display()
        );
    }
    Ok(())
}

fn discard(folder: &Path) -> anyhow::Result<()> {
    if !folder.exists() {
        return Ok(());
    }
    fs::remove_dir_all(folder).with_context(|| format!("cannot remove {}", folder.display()))
}
