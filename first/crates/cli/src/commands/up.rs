use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use gridlog_client::{Cluster, admin};
use gridlog_cluster::{Layout, LocalCluster};
use tokio::time::{Instant, sleep};

use crate::common::{DEFAULT_DIR, block_on, interrupted, say};

const POLL: Duration = Duration::from_millis(250);
/// So that a node that cannot start does not spin.
const RESTART_DELAY: Duration = Duration::from_secs(1);
const READY_REPORT: Duration = Duration::from_secs(5);

/// Run a cluster on this machine, a process for each node
///
/// Formats the folder if it is new, and otherwise resumes the cluster in it. Prints a line that
/// begins `ready` once requests succeed, and stays until SIGINT or SIGTERM. Each node keeps its
/// data in DIR/NAME and its log in DIR/NAME.log.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Use the ports from this one up, two for each node [default: any that are free]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Start a node again when it dies
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    layout: Layout,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    block_on(async {
        let mut interrupted = pin!(interrupted()?);
        let mut local =
            LocalCluster::open(std::env::current_exe()?, &args.dir, &args.layout, args.base_port)?;
        let cluster = Cluster::new(local.config())?;
        cluster.directory().learn(local.membership().clone());
        let (nodes, config) = (local.names().len(), local.config_path());
        eprintln!("starting {nodes} nodes in {}", args.dir.display());
        local.start_all()?;

        let announce = async {
            wait_ready(&cluster).await;
            Ok(say!("ready: {nodes} nodes; use them with --config {}", config.display())?)
        };
        let mut keeper = Keeper { local, restart: args.restart, dead: BTreeMap::new() };
        let outcome = tokio::select! {
            () = &mut interrupted => Ok(()),
            failed = async { tokio::try_join!(announce, keeper.watch(&cluster)) } => failed.map(drop),
        };
        eprintln!("stopping");
        keeper.local.stop_all();
        outcome
    })
}

async fn wait_ready(cluster: &Cluster) {
    while admin::wait_ready(cluster, READY_REPORT).await.is_err() {
        eprintln!("not serving yet");
        let Ok(survey) = admin::status(cluster).await else { continue };
        super::status::problems(&survey).iter().for_each(|problem| eprintln!("  {problem}"));
    }
}

struct Keeper {
    local: LocalCluster,
    restart: bool,
    /// When each node that is to be restarted died.
    dead: BTreeMap<String, Instant>,
}

impl Keeper {
    async fn watch(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        loop {
            sleep(POLL).await;
            let exited = self.local.reap();
            // A node that has been removed exits by itself, and must not be taken for dead.
            let latest = match exited.is_empty() {
                true => admin::membership(cluster).await,
                false => admin::status(cluster).await.map(|survey| survey.membership),
            };
            if let Ok(membership) = latest {
                let changes = self.local.follow(&membership)?;
                changes
                    .stopped
                    .iter()
                    .for_each(|name| eprintln!("stopped {name}, as the membership says"));
                changes
                    .started
                    .iter()
                    .for_each(|name| eprintln!("started {name}, as the membership says"));
            }
            exited.into_iter().for_each(|(name, status)| self.mourn(name, status));
            self.revive()?;
        }
    }

    fn is_wanted(&self, name: &str) -> bool {
        self.local.names().iter().any(|member| member == name) && self.local.pid(name).is_none()
    }

    fn mourn(&mut self, name: String, status: std::process::ExitStatus) {
        if !self.is_wanted(&name) {
            return;
        }
        eprintln!("{name} died ({status}); its log is {}", self.local.log_path(&name).display());
        if self.restart {
            self.dead.insert(name, Instant::now());
        } else {
            let (config, data) = (self.local.config_path(), self.local.data_dir(&name));
            let (config, data) = (config.display(), data.display());
            eprintln!(
                "  bring it back with: gridlog node --config {config} --name {name} --data {data}"
            );
        }
    }

    fn revive(&mut self) -> anyhow::Result<()> {
        let due: Vec<_> =
            self.dead.extract_if(.., |_, died| died.elapsed() >= RESTART_DELAY).collect();
        for (name, _) in due {
            if self.is_wanted(&name) {
                eprintln!("restarting {name}");
                self.local.start(&name)?;
            }
        }
        Ok(())
    }
}
