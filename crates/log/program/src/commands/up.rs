use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use gridlog_cluster::{Config, FIRST_EPHEMERAL_PORT, Layout, LocalCluster, LocalError};
use gridlog_log_client::admin::health::Health;
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::Membership;
use tokio::time::{Instant, sleep, timeout};

use crate::common::{
    ConfigPath, DEFAULT_DIR, EXIT_REMOVED, announce_page, block_on, interrupted, remark, say,
};
use crate::machines::Machines;
use crate::naming;

const POLL: Duration = Duration::from_millis(250);
/// So that a node that cannot start does not spin.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// How long the nodes may take to listen, and how long `up` waits for one before it asks the others
/// whether that node has moved.
const START_TIMEOUT: Duration = Duration::from_secs(60);
const LISTEN_WAIT: Duration = Duration::from_secs(1);
const READY_REPORT: Duration = Duration::from_secs(5);

/// Run a cluster on this machine, a process for each node or server
///
/// Formats the folder if it is new, and otherwise resumes the cluster in it. Prints a line that
/// begins `ready` once requests succeed, and stays until SIGINT or SIGTERM. Each node keeps its
/// data in DIR/NAME and its log in DIR/NAME.log.
#[derive(clap::Args)]
#[command(mut_arg("servers", |arg| arg.group("zoned")))]
pub struct Args {
    /// The cluster's folder
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Use the ports from this one up, two for each node, also for those added later [default: any that are free]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Start a node again when it dies
    #[arg(long)]
    restart: bool,
    /// Lay the cluster out as `init` would over so many zones, each host on a loopback address of its own
    #[arg(long, value_name = "N", conflicts_with = "plain", group = "zoned", value_parser = clap::value_parser!(u8).range(3..=9))]
    zones: Option<u8>,
    /// Spare hosts in each zone, on which the cluster replaces dead acceptors and replicas [default: 1, or 0 with --servers]
    #[arg(long, value_name = "N", requires = "zoned", value_parser = clap::value_parser!(u16).range(..=16))]
    spares: Option<u16>,
    #[command(flatten)]
    layout: Layout,
}

pub fn run(mut args: Args, caller: &ConfigPath, machines: &Machines) -> anyhow::Result<()> {
    (args.layout.zones, args.layout.spares) = (args.zones, args.spares.or(args.zones.map(|_| 1)));
    let machine = machines.find(args.layout.machine.unwrap_or(machines.default_id()))?.id();
    if args.base_port.is_some_and(|port| port >= FIRST_EPHEMERAL_PORT) {
        remark!(
            "warning: while this cluster is stopped, other programs' connections may take its \
             ports; a --base-port below {FIRST_EPHEMERAL_PORT} avoids that"
        );
    }
    block_on(async {
        let mut interrupted = pin!(interrupted()?);
        let (program, choose) =
            (std::env::current_exe()?, |new: &mut Config| new.machine = machine);
        let mut local =
            LocalCluster::open_with(program, &args.dir, &args.layout, args.base_port, choose)?;
        local.keep_resume_records();
        machines.find(local.config().machine)?;
        // `GRIDLOG_AS` may have been set for another cluster.
        let cluster = match local.config().tls {
            Some(_) => Cluster::new(&caller.with_holder(local.config().clone())?)?,
            None => Cluster::new(local.config())?,
        };
        cluster.directory().learn(local.membership().clone());
        let (nodes, config) = (local.names().len(), local.config_path());
        ensure!(
            nodes > 0,
            "no node in {} has a loopback address; start those with `gridlog host` or `gridlog node`",
            config.display()
        );
        remark!("starting {nodes} nodes in {}", args.dir.display());
        let failed = start_nodes(&mut local, &cluster).await?;
        announce_page(local.membership());

        let announce = async {
            wait_ready(&cluster).await;
            _ = say!("ready: {nodes} nodes; use them with --config {}", config.display());
        };
        let dead = failed.into_iter().filter(|_| args.restart).map(|it| (it, Instant::now()));
        let mut keeper =
            Keeper { local, restart: args.restart, dead: dead.collect(), moved: BTreeSet::new() };
        tokio::select! {
            () = &mut interrupted => {}
            _ = async { tokio::join!(announce, keeper.watch(&cluster)) } => {}
        }
        remark!("stopping");
        keeper.local.stop_all();
        Ok(())
    })
}

/// Starts the nodes and waits until they listen. The folder's record of the membership is out of
/// date if the last launcher was killed just after a change, so a node may turn out to have been
/// removed, or to listen at another address.
///
/// Returns the nodes that cannot start, provided that the cluster can serve without them.
async fn start_nodes(
    local: &mut LocalCluster,
    cluster: &Cluster,
) -> Result<Vec<String>, LocalError> {
    let mut failed = Vec::new();
    for name in local.names() {
        if local.pid(&name).is_some() {
            continue;
        }
        // Another program on its port would pass for the node.
        let started = local.check_ports(&name).and_then(|()| local.start(&name));
        started.or_else(|error| do_without(local, &mut failed, name, error))?;
    }
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        let mut names = local.names().into_iter().filter(|name| !failed.contains(name));
        match names.find_map(|name| Some((wait_listening(local, &name).err()?, name))) {
            None => return Ok(failed),
            Some((LocalError::Silent { .. }, _)) if Instant::now() < deadline => {
                if let Ok(Ok(membership)) = timeout(LISTEN_WAIT, admin::membership(cluster)).await {
                    local.follow(&membership)?;
                }
            }
            Some((error, name)) => do_without(local, &mut failed, name, error)?,
        }
    }
}

/// Adds `name` to the nodes that have `failed`. Gives its error back if the rest cannot serve.
fn do_without(
    local: &LocalCluster,
    failed: &mut Vec<String>,
    name: String,
    error: LocalError,
) -> Result<(), LocalError> {
    failed.push(name.clone());
    if !local.can_start_without(failed) {
        return Err(error);
    }
    remark!("warning: going on without {name}: {error}");
    Ok(())
}

fn wait_listening(local: &mut LocalCluster, name: &str) -> Result<(), LocalError> {
    match local.wait_listening(name, LISTEN_WAIT) {
        Err(LocalError::Exited { status, .. }) if was_removed(status) => Ok(()),
        outcome => outcome,
    }
}

fn was_removed(status: ExitStatus) -> bool {
    status.code() == Some(EXIT_REMOVED.into())
}

async fn wait_ready(cluster: &Cluster) {
    while admin::wait_ready(cluster, READY_REPORT).await.is_err() {
        remark!("not serving yet");
        let Ok(survey) = admin::status(cluster).await else { continue };
        for trouble in Health::of(&survey, SystemTime::now()).troubles {
            remark!("  {}", super::health::headline(&trouble));
        }
    }
}

struct Keeper {
    local: LocalCluster,
    restart: bool,
    /// When each node that is to be restarted died.
    dead: BTreeMap<String, Instant>,
    /// The nodes that have been moved. One that was down meanwhile exits once, when it learns of that.
    moved: BTreeSet<String>,
}

impl Keeper {
    async fn watch(&mut self, cluster: &Cluster) {
        loop {
            sleep(POLL).await;
            let exited = self.local.reap();
            // A node that has been removed exits by itself, and must not be taken for dead.
            let latest = match exited.is_empty() {
                true => admin::membership(cluster).await,
                false => admin::status(cluster).await.map(|survey| survey.membership),
            };
            if let Ok(membership) = latest {
                self.follow(&membership).await;
            }
            exited.into_iter().for_each(|(name, status)| self.mourn(name, status));
            self.revive();
        }
    }

    /// A failure here is no reason to stop the nodes that serve, so it is reported and tried again.
    async fn follow(&mut self, membership: &Arc<Membership>) {
        let before = self.local.membership().clone();
        match self.local.follow(membership) {
            Ok(changes) => {
                self.moved.extend(
                    changes.started.iter().filter(|it| changes.stopped.contains(it)).cloned(),
                );
                changes
                    .stopped
                    .iter()
                    .for_each(|it| remark!("stopped {it}, as the membership says"));
                changes
                    .started
                    .iter()
                    .for_each(|it| remark!("started {it}, as the membership says"));
            }
            Err(error) => {
                remark!("cannot follow a change of membership, and will try again: {error}");
                let nodes = self.local.membership().nodes.iter();
                let changed = nodes.filter(|&(id, member)| before.nodes.get(id) != Some(member));
                self.dead.extend(changed.map(|(_, member)| (member.name.clone(), Instant::now())));
                sleep(RESTART_DELAY).await;
            }
        }
    }

    fn is_wanted(&self, name: &str) -> bool {
        self.local.names().iter().any(|member| member == name) && self.local.pid(name).is_none()
    }

    fn mourn(&mut self, name: String, status: ExitStatus) {
        if !self.is_wanted(&name) || was_removed(status) {
            return;
        }
        remark!("{name} died ({status}); its log is {}", self.local.log_path(&name).display());
        if self.restart || status.code().is_some() && self.moved.remove(&name) {
            self.dead.insert(name, Instant::now());
        } else {
            let (config, data) = (self.local.config_path(), self.local.data_dir(&name));
            let (config, data) = (config.display(), data.display());
            remark!(
                "  bring it back with: {} node --config {config} --name {name} --data {data}",
                naming::name()
            );
        }
    }

    fn revive(&mut self) {
        let due: Vec<_> =
            self.dead.extract_if(.., |_, died| died.elapsed() >= RESTART_DELAY).collect();
        for (name, _) in due {
            if self.is_wanted(&name) {
                remark!("restarting {name}");
                if let Err(error) = self.local.start(&name) {
                    remark!("cannot restart {name}, and will try again: {error}");
                    self.dead.insert(name, Instant::now());
                }
            }
        }
    }
}
