//! Changes the membership of a serving cluster, one step at a time.
//!
//! Each step is an edit that does nothing to a membership that has it already. So when an order
//! goes unanswered, it is safe to look again and repeat it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use gridlog_client::Cluster;
use gridlog_client::admin::{self, Survey};
use gridlog_cluster::{LocalCluster, Ports, Tolerance, edit, is_local};
use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};
use tokio::time::{Instant, sleep};

use crate::common::{ConfigPath, seconds};

const POLL: Duration = Duration::from_millis(100);
/// After a change, a new leader takes a moment to learn who is up, and refuses more until it has.
const SETTLING: Duration = Duration::from_secs(3);
const LEADERLESS: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Patience {
    /// How long to wait for a new node to start and catch up, and for each change to be made
    #[arg(long, global = true, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    timeout: Duration,
}

pub struct Operator {
    pub cluster: Cluster,
    config_path: PathBuf,
    timeout: Duration,
    /// Held until the nodes that were given them have started.
    ports: Ports,
}

impl Operator {
    pub fn new(config: &ConfigPath, Patience { timeout }: Patience) -> anyhow::Result<Operator> {
        let (cluster, config_path) = (config.cluster()?, config.path());
        Ok(Operator { cluster, config_path, timeout, ports: Ports::default() })
    }

    /// Looks at the cluster, once it has a leader.
    pub async fn survey(&self) -> anyhow::Result<(Survey, NodeId)> {
        let deadline = Instant::now() + self.timeout.min(LEADERLESS);
        loop {
            let survey = admin::status(&self.cluster).await?;
            ensure!(survey.up().next().is_some(), admin::Error::Unreachable);
            if let Some(leader) = survey.leader() {
                return Ok((survey, leader));
            }
            ensure!(Instant::now() < deadline, "no leader is active; `gridlog status` says why");
            sleep(POLL).await;
        }
    }

    pub async fn membership(&self) -> anyhow::Result<Arc<Membership>> {
        Ok(self.survey().await?.0.membership)
    }

    /// Returns once the membership is one that `edit` leaves as it is.
    pub async fn change(
        &self,
        edit: impl Fn(&mut Membership) -> anyhow::Result<()>,
    ) -> anyhow::Result<Arc<Membership>> {
        let (deadline, mut first_refused) = (Instant::now() + self.timeout, None);
        loop {
            let (Survey { membership: present, .. }, leader) = self.survey().await?;
            let mut next = Membership::clone(&present);
            edit(&mut next)?;
            if next == *present {
                return Ok(present);
            }
            next.epoch.0 += 1;
            next.check()?;
            let left = deadline.saturating_duration_since(Instant::now());
            match admin::reconfigure(&self.cluster, &present, leader, next, left).await {
                Err(admin::Error::Refused(why)) => {
                    let since = first_refused.get_or_insert_with(Instant::now);
                    ensure!(since.elapsed() < SETTLING, "the leader refused: {why}");
                }
                Err(error) if Instant::now() >= deadline => {
                    bail!("the change may or may not be made ({error}); see `gridlog status`")
                }
                Ok(()) | Err(_) => {}
            }
            sleep(POLL).await;
        }
    }

    /// A member that has the given roles and shard, but as yet no addresses.
    pub fn draft(of: &Membership, roles: BTreeSet<Role>, shard: Option<ShardId>) -> Member {
        let (name, none) = (edit::fresh_name(of, &roles, shard), String::new);
        Member { name, address: none(), http: none(), zone: none(), roles, shard }
    }

    /// Gives `member` free ports, which makes sense only for a cluster on this machine.
    pub fn house_locally(&mut self, member: &mut Member, of: &Membership) -> anyhow::Result<()> {
        ensure!(
            of.nodes.values().all(is_local),
            "say where {} will run with --address HOST:PORT",
            member.name
        );
        (member.address, member.http) = (self.ports.take()?, self.ports.take()?);
        Ok(())
    }

    /// Adds `members` in one change, and says how to start them.
    pub async fn add(&self, members: &[Member]) -> anyhow::Result<Vec<NodeId>> {
        let add_one = |membership: &mut Membership, member: &Member| {
            let namesake = membership.id_of(&member.name);
            let id = namesake.unwrap_or_else(|| edit::add(membership, member.clone()));
            let name = &member.name;
            ensure!(
                membership.nodes[&id] == *member,
                "a node is named {name} already; choose another --name"
            );
            Ok(())
        };
        let membership =
            self.change(|next| members.iter().try_for_each(|it| add_one(next, it))).await?;
        for member in members {
            eprintln!("added {} at {}", member.name, member.address);
            self.explain_start(member, "an empty folder");
        }
        members.iter().map(|member| id_of(&membership, &member.name)).collect()
    }

    pub fn explain_start(&self, member: &Member, data: &str) {
        if !self.is_launched(member) {
            let (config, name) = (self.config_path.display(), &member.name);
            eprintln!("start it there, where DIR is {data}:");
            eprintln!("  gridlog node --config {config} --name {name} --data DIR");
        }
    }

    /// Whether a running `gridlog up` will start and stop this member.
    pub fn is_launched(&self, member: &Member) -> bool {
        let folder = self.config_path.parent().filter(|folder| !folder.as_os_str().is_empty());
        is_local(member) && LocalCluster::is_open(folder.unwrap_or(Path::new(".")))
    }

    /// Waits until a node answers, and if it is a replica, until it serves.
    pub async fn wait_for(&self, node: NodeId) -> anyhow::Result<()> {
        let membership = self.membership().await?;
        let name =
            &membership.nodes.get(&node).context("the node has been removed meanwhile")?.name;
        let (deadline, mut last_said) = (Instant::now() + self.timeout, String::new());
        loop {
            let stage = match admin::node_status(&self.cluster, &membership, node).await {
                Ok(status) if status.replica.as_ref().is_none_or(|replica| replica.serving) => {
                    return Ok(());
                }
                Ok(_) => "catch up",
                Err(_) => "start",
            };
            ensure!(Instant::now() < deadline, "{name} is a member, but did not {stage} in time");
            if stage != last_said {
                eprintln!("waiting for {name} to {stage}");
                last_said = stage.into();
            }
            sleep(POLL).await;
        }
    }
}

pub fn id_of(membership: &Membership, name: &str) -> anyhow::Result<NodeId> {
    membership
        .id_of(name)
        .with_context(|| format!("no node is named {name:?}; `gridlog status --all` lists them"))
}

/// Ends every change, so that nobody is surprised by what it no longer survives.
pub fn report(membership: &Membership) {
    eprintln!("The cluster has {} nodes, in epoch {}.", membership.nodes.len(), membership.epoch);
    let tolerance = Tolerance::of(membership);
    let lines = if membership.nodes.values().all(is_local) { 1 } else { usize::MAX };
    tolerance.to_string().lines().take(lines).for_each(|line| eprintln!("{line}"));
}
