//! Changes the membership of a serving cluster, one step at a time.
//!
//! Each step is an edit, which [`Change`] derives from the latest membership and makes at most once.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use gridlog_cluster::Config;
use gridlog_cluster::change::{Change, Step};
use gridlog_cluster::edit::{self, Purpose, Stale};
use gridlog_cluster::hosts::split_address;
use gridlog_cluster::{
    LocalCluster, Ports, Tolerance, Weakening, certificates, is_local, zone_of_host,
};
use gridlog_log_client::Cluster;
use gridlog_log_client::admin::health::Untested;
use gridlog_log_client::admin::{self, Survey, health};
use gridlog_protocol::membership::{Domain, Flag, zone_key};
use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId, Slot};
use gridlog_transport::tls::TlsFiles;
use tokio::time::{Instant, sleep};

use crate::common::{ConfigPath, eprintln, seconds};
use crate::removed_keys;
use crate::table::some_of;

pub const POLL: Duration = Duration::from_millis(100);
/// After a change, a new leader takes a moment to learn who is up, and refuses more until it has.
pub const SETTLING: Duration = Duration::from_secs(3);
const LEADERLESS: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Patience {
    /// How long to wait for a new node to start and catch up, and for each change to be made
    #[arg(long, global = true, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct Force {
    /// Allow a change that leaves a shard with one copy, a node that the cluster cannot lose, a host
    /// or zone with every copy of a write, or a role with no running node, and a move whose copy takes
    /// a shard far past its memory limit
    #[arg(long, global = true)]
    force: bool,
}

pub struct Operator {
    pub cluster: Cluster,
    config_path: PathBuf,
    timeout: Duration,
    /// The membership when the command first saw the cluster.
    initial: OnceCell<Arc<Membership>>,
    may_weaken: bool,
    /// Held until the nodes that were given them have started.
    ports: Ports,
    config: Config,
    /// The nodes that this command has removed, whose keys it has yet to revoke.
    removed: RefCell<Vec<Member>>,
}

impl Operator {
    pub fn new(config: &ConfigPath, Patience { timeout }: Patience) -> anyhow::Result<Operator> {
        let (cluster, config_path) = (config.cluster()?, config.path());
        let (initial, ports, removed) = Default::default();
        Ok(Operator {
            cluster,
            config_path,
            timeout,
            initial,
            may_weaken: false,
            ports,
            config: config.load()?,
            removed,
        })
    }

    pub fn with_force(self, Force { force }: Force) -> Operator {
        Operator { may_weaken: force, ..self }
    }

    pub fn is_forced(&self) -> bool {
        self.may_weaken
    }

    /// For a wait that starts now.
    pub fn deadline(&self) -> Instant {
        Instant::now() + self.timeout
    }

    /// Looks at the cluster, once it has a leader that its acceptors confirm. A deposed leader's
    /// membership may be out of date, and a command that found nothing to do there would succeed falsely.
    ///
    /// The first look gives up early, as the configuration may be wrong. Later ones wait out an
    /// outage, so that a command is not left half done.
    pub async fn survey(&self) -> anyhow::Result<(Survey, NodeId)> {
        let has_begun = self.initial.get().is_some();
        let patience = if has_begun { self.timeout } else { self.timeout.min(LEADERLESS) };
        let deadline = Instant::now() + patience;
        loop {
            let survey = match admin::status(&self.cluster).await {
                Err(admin::Error::Outdated) if Instant::now() < deadline => {
                    sleep(POLL).await;
                    continue;
                }
                survey => survey?,
            };
            admin::check_format(survey.membership.format)?;
            if let Some(leader) = survey.leader().filter(|_| survey.is_leader_confirmed()) {
                self.initial.get_or_init(|| survey.membership.clone());
                return Ok((survey, leader));
            }
            let has_time = Instant::now() < deadline;
            let any_answers = survey.up().next().is_some();
            ensure!(any_answers || (has_begun && has_time), admin::Error::Unreachable);
            match survey.leader_name() {
                _ if has_time => {}
                None => bail!("no leader is active; `gridlog status` says why"),
                Some(name) => bail!(
                    "{name} says that it leads, but too few acceptors confirm that its membership is \
                     the latest; see `gridlog status`"
                ),
            }
            sleep(POLL).await;
        }
    }

    /// As [`survey`](Self::survey), but one of these `nodes` is down only if it stays silent for a moment.
    pub async fn survey_awaiting(&self, nodes: &[NodeId]) -> anyhow::Result<Survey> {
        let deadline = Instant::now() + SETTLING;
        loop {
            let (survey, _) = self.survey().await?;
            let is_silent = |node| survey.nodes.get(node).is_some_and(|it| it.status.is_err());
            if !nodes.iter().any(is_silent) || Instant::now() >= deadline {
                return Ok(survey);
            }
            sleep(POLL).await;
        }
    }

    pub async fn membership(&self) -> anyhow::Result<Arc<Membership>> {
        Ok(self.survey().await?.0.membership)
    }

    /// Makes the change that `edit` describes. Returns a membership from after it, in which other
    /// operators may have made further changes.
    pub async fn change(
        &self,
        edit: impl Fn(&mut Membership) -> anyhow::Result<()>,
    ) -> anyhow::Result<Arc<Membership>> {
        Ok(self.make(edit).await?.0)
    }

    /// Also says what became of this command's own proposals.
    async fn make(
        &self,
        edit: impl Fn(&mut Membership) -> anyhow::Result<()>,
    ) -> anyhow::Result<(Arc<Membership>, Change)> {
        let (deadline, mut change, mut first_refused) = (self.deadline(), Change::NotMade, None);
        let asked = Instant::now();
        loop {
            let age = asked.elapsed();
            let (survey, leader) = self.survey().await.map_err(|error| match change {
                Change::NotMade => error,
                Change::Made(_) => error.context("the change was made"),
                Change::InDoubt(_) => anyhow!(in_doubt(error)),
            })?;
            let present = survey.membership.clone();
            let next = match change.step(&present, &edit)? {
                Step::Done => return Ok((present, change)),
                Step::Wait => {
                    ensure!(Instant::now() < deadline, "the change was made, but no node shows it");
                    sleep(POLL).await;
                    continue;
                }
                Step::Propose(next) => *next,
            };
            self.check_redundancy(&present, &next).map_err(|weakening| {
                match role_left_idle(&survey, &next) {
                    Some(role) => anyhow!("no running {role} would be left, and {weakening}"),
                    None => weakening,
                }
            })?;
            self.check_addresses(&present, &next)?;
            gridlog_cluster::hosts::check_spellings(&present, &next).map_err(anyhow::Error::msg)?;
            if let Some(what) = self.outage(&survey, &next).filter(|_| change == Change::NotMade) {
                // A node that is only slow to answer gets the same time as the leader gives it.
                ensure!(
                    first_refused.get_or_insert_with(Instant::now).elapsed() < SETTLING,
                    "no running {what} would be left, so the cluster would stop serving; start \
                     another first, or mend what `gridlog health` names, or to accept that, add --force"
                );
                sleep(POLL).await;
                continue;
            }
            if let Some(untested) = self.untested(&survey, &next, age)
                && change == Change::NotMade
            {
                ensure!(
                    Instant::now() < deadline,
                    "the links and disks that the change counts on were not seen to work in time, so \
                     it was not made; give it a longer --timeout, or to accept that, add --force"
                );
                admin::greet(&self.cluster, &present, untested.links).await;
                first_refused = None;
                sleep(POLL).await;
                continue;
            }
            let (epoch, left) = (next.epoch, deadline.saturating_duration_since(Instant::now()));
            match admin::reconfigure(&self.cluster, &present, leader, next, left).await {
                Ok(()) => change = Change::Made(epoch),
                Err(admin::Error::Refused(why)) if change == Change::NotMade => {
                    let since = first_refused.get_or_insert_with(Instant::now);
                    ensure!(since.elapsed() < SETTLING, "the leader refused: {why}");
                }
                Err(admin::Error::Refused(why)) => {
                    let since = first_refused.get_or_insert_with(Instant::now);
                    ensure!(since.elapsed() < SETTLING, in_doubt(why));
                }
                Err(error) => {
                    ensure!(Instant::now() < deadline, in_doubt(error));
                    change = Change::InDoubt(epoch);
                }
            }
            sleep(POLL).await;
        }
    }

    /// Refuses a step that gives up redundancy, unless it only takes back what the command itself
    /// has added, as when it replaces a shard's only replica.
    pub fn check_redundancy(&self, present: &Membership, next: &Membership) -> anyhow::Result<()> {
        let initial = self.initial.get().map_or(present, |initial| initial);
        match Weakening::between(initial, next).and(Weakening::between(present, next)) {
            Some(weakening) if !self.may_weaken => {
                bail!("{weakening}{}; to accept that, add --force", missing_zone(next))
            }
            _ => Ok(()),
        }
    }

    /// Refuses a new address that nodes would replace by the one in their configuration.
    fn check_addresses(&self, present: &Membership, next: &Membership) -> anyhow::Result<()> {
        let changed = next.nodes.iter().filter(|&(id, it)| present.nodes.get(id) != Some(it));
        for (_, Member { name, address, http, .. }) in changed {
            ensure!(
                self.config
                    .addresses
                    .get(name)
                    .is_none_or(|listed| listed.each_ref() == [address, http]),
                "{name} is listed under [addresses] in the configuration, which overrules the log; \
                 take it out of every copy, and restart the nodes one at a time"
            );
        }
        Ok(())
    }

    /// What `next` would leave with no running node, unless the operator has accepted that.
    fn outage(&self, survey: &Survey, next: &Membership) -> Option<String> {
        self.must_guard(next).then(|| health::outage(survey, next, |it| self.is_launched(it)))?
    }

    fn untested(&self, survey: &Survey, next: &Membership, age: Duration) -> Option<Untested> {
        let untested = || health::untested(survey, next, age, |it| self.is_launched(it));
        self.must_guard(next).then(untested)?
    }

    /// The leader says better what is wrong with an unsound membership.
    fn must_guard(&self, next: &Membership) -> bool {
        !self.may_weaken && next.check().is_ok()
    }

    /// A restored cluster may have its original's `ca.pem`, which revokes names that it has never had.
    pub fn is_revoked(&self, name: &str) -> bool {
        self.cluster.revoked().is_some_and(|revoked| revoked.contains(name))
    }

    /// A member that has the given roles and shard, but as yet no addresses.
    pub fn draft(&self, of: &Membership, roles: BTreeSet<Role>, shard: Option<ShardId>) -> Member {
        let is_taken = |name: &str| self.is_revoked(name) || of.id_of(name).is_some();
        let (name, none) =
            (edit::first_free(&edit::fresh_name(of, &roles, shard), is_taken), String::new);
        Member { name, address: none(), http: none(), zone: none(), roles, shard }
    }

    /// Gives `member` free ports, which makes sense only for a cluster on this machine. If that has
    /// zones on several loopback addresses, the member also gets one of those.
    pub fn house_locally(&mut self, member: &mut Member, of: &Membership) -> anyhow::Result<()> {
        ensure!(
            of.nodes.values().all(is_local),
            "say where {} will run with --address HOST:PORT",
            member.name
        );
        (member.address, member.http) = match self.config.base_port {
            Some(base) => self.ports.take_pair_from(base, of)?,
            None => (self.ports.take()?, self.ports.take()?),
        };
        if let Some(neighbour) = edit::least_crowded(of, member) {
            for address in [&mut member.address, &mut member.http] {
                let (_, port) = split_address(address).expect("it was just given a port");
                *address = format!("{}:{port}", neighbour.host());
            }
            member.zone.clone_from(&neighbour.zone);
        }
        Ok(())
    }

    /// Adds `members` in one change, and says how to start them.
    pub async fn add(&self, members: &[Member], purpose: Purpose) -> anyhow::Result<Vec<NodeId>> {
        for Member { name, .. } in members {
            ensure!(
                !self.is_revoked(name),
                "the name {name} has been revoked; choose another --name"
            );
        }
        let present = self.membership().await?;
        let members = members.iter().map(|it| in_zone_of_host(it.clone(), &present));
        let members = &members.collect::<anyhow::Result<Vec<_>>>()?;
        let (membership, own) =
            self.make(|next| Ok(edit::add_members(next, members, purpose)?)).await?;
        // Two commands that run at once may draft the very same members, and each needs its own.
        let initial = self.initial.get().unwrap_or(&present);
        if let Some(new) = members.iter().find(|it| initial.id_of(&it.name).is_none()) {
            ensure!(own != Change::NotMade, Stale::AddedByAnother(new.name.clone()));
        }
        let id = |it: &Member| membership.id_of(&it.name).ok_or(Stale::NodeRemoved);
        let ids = members.iter().map(id).collect::<Result<_, _>>()?;
        for member in members {
            eprintln!("added {} at {}", member.name, member.address);
            self.explain_start(member, "an empty folder");
        }
        Ok(ids)
    }

    /// Makes the certificates of members whose names the command has chosen, if the authority's key is here.
    pub fn issue_certificates(&self, members: &[Member]) -> anyhow::Result<()> {
        if let Some(tls) = self.config.tls.as_ref().filter(|it| it.dir.join("ca.key").exists()) {
            let names = members.iter().filter(|it| !self.is_launched(it)).map(|it| &it.name);
            certificates::issue_missing(
                &tls.dir,
                names,
                certificates::days(certificates::DEFAULT_DAYS),
            )?;
        }
        Ok(())
    }

    pub fn explain_start(&self, member: &Member, data: &str) {
        if !self.is_launched(member) {
            let (config, name) = (self.config_path.display(), &member.name);
            match &self.config.tls {
                Some(tls) if TlsFiles::in_folder(&tls.dir, name).identity.exists() => {
                    eprintln!("its machine needs ca.pem and {name}.pem, from {}", tls.dir.display())
                }
                Some(_) => eprintln!(
                    "its machine needs {name}.pem, which `gridlog certs node {name}` makes"
                ),
                None => {}
            }
            eprintln!("unless `host` runs on that machine, start it there, where DIR is {data}:");
            eprintln!(
                "  {} node --config {config} --name {name} --data DIR",
                crate::naming::name()
            );
        }
    }

    /// Says what to do with the folder of a node that has been removed, and notes its key.
    pub fn note_removal(&self, member: &Member) {
        let name = &member.name;
        let had_diverged = |it: &Arc<Membership>| {
            it.with_flag(Flag::Diverged).any(|node| it.name_of(node) == name)
        };
        match self.initial.get().is_some_and(had_diverged) {
            true => eprintln!(
                "removed {name}, which had diverged; keep its data folder unless it was wrong"
            ),
            false => eprintln!("removed {name}; its data folder is no longer needed"),
        }
        self.removed.borrow_mut().push(member.clone());
    }

    /// Ends a command that may have removed nodes, also one that has failed part of the way.
    pub async fn revoke_removed(&self) {
        removed_keys::revoke(&self.removed.take(), &self.cluster, &self.config).await
    }

    /// Whether a running `gridlog up` will start and stop this member.
    pub fn is_launched(&self, member: &Member) -> bool {
        let folder = self.config_path.parent().filter(|folder| !folder.as_os_str().is_empty());
        is_local(member) && LocalCluster::is_open(folder.unwrap_or(Path::new(".")))
    }

    /// Waits until a node answers, and if it is a replica, until it serves.
    pub async fn wait_for(&self, node: NodeId) -> anyhow::Result<()> {
        self.wait_until_saved(node, Slot::default()).await
    }

    /// Waits until a node can stand in for another. A replica must also have its shard on disk.
    pub async fn wait_for_successor(&self, node: NodeId) -> anyhow::Result<()> {
        let since = self.membership().await?.since;
        self.wait_until_saved(node, since.max(Slot(1))).await
    }

    async fn wait_until_saved(&self, node: NodeId, slot: Slot) -> anyhow::Result<()> {
        let (deadline, mut last_said) = (self.deadline(), String::new());
        loop {
            // Without an answer, the last membership known will do for this round.
            _ = admin::membership(&self.cluster).await;
            let membership = self.cluster.directory().membership().context("no node answers")?;
            let name = &membership.nodes.get(&node).ok_or(Stale::NodeRemoved)?.name;
            // A blank node may not have heard yet that it is a replica.
            let is_replica = membership.has_role(node, Role::Replica);
            let stage = match admin::node_status(&self.cluster, &membership, node).await {
                Ok(status) => match status.replica {
                    Some(replica) if replica.serving && replica.durable < slot => "save its shard",
                    Some(replica) if replica.serving => return Ok(()),
                    None if !is_replica => return Ok(()),
                    _ => "catch up",
                },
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

/// A new member takes the zone of its host, and may name no other.
fn in_zone_of_host(mut member: Member, of: &Membership) -> anyhow::Result<Member> {
    match zone_of_host(of, member.host()) {
        Some(zone) if member.zone.is_empty() => member.zone = zone.into(),
        Some(zone) => ensure!(
            zone_key(zone) == zone_key(&member.zone),
            "{} is in zone {zone}, and not in {}; leave out the zone, or first correct that of its \
             nodes with `gridlog member move`",
            member.host(),
            member.zone
        ),
        None => {}
    }
    Ok(member)
}

/// A role of which `next` has no node that is up. That is worse news than any weakening.
fn role_left_idle(survey: &Survey, next: &Membership) -> Option<Role> {
    let is_up = |node| survey.nodes.get(&node).is_some_and(|it| it.status.is_ok());
    let roles = [Role::Leader, Role::Proxy, Role::Batcher, Role::Unbatcher];
    roles.into_iter().find(|&role| !next.servers_with_role(role).any(is_up))
}

/// Explains a refusal that may be due to a host without a zone.
fn missing_zone(next: &Membership) -> String {
    let sets = next.fault_sets();
    let mut unzoned = sets
        .unzoned()
        .iter()
        .filter(|&&id| sets.with(id).any(|set| set.domain == Domain::Zone))
        .map(|id| &next.nodes[id]);
    match unzoned.find(|it| it.is_trusted()) {
        Some(member) => format!(" ({} has no zone, so it counts in every zone)", member.name),
        None => String::new(),
    }
}

fn in_doubt(cause: impl Display) -> String {
    format!("the change may or may not be made ({cause}); see `gridlog status`")
}

pub fn id_of(membership: &Membership, name: &str) -> anyhow::Result<NodeId> {
    membership
        .id_of(name)
        .with_context(|| format!("no node is named {name:?}; `gridlog status --all` lists them"))
}

/// Ends every change, so that nobody is surprised by what it no longer survives.
pub fn report(survey: &Survey) {
    let membership = &survey.membership;
    eprintln!("The cluster has {} nodes, in epoch {}.", membership.nodes.len(), membership.epoch);
    let down = survey.nodes.iter().filter(|(_, report)| report.status.is_err());
    let down: BTreeSet<_> = down.map(|(&node, _)| node).collect();
    if !down.is_empty() {
        let names: Vec<_> = down.iter().map(|&node| membership.name_of(node)).collect();
        eprintln!("These are down, and count as lost already: {}.", some_of(&names));
    }
    let tolerance = Tolerance::without(membership, &down);
    let lines = if membership.nodes.values().all(is_local) { 1 } else { usize::MAX };
    tolerance.to_string().lines().take(lines).for_each(|line| eprintln!("{line}"));
}
