//! A cluster of real processes under recorded load, with the means to break it and to judge it.

pub mod disks;
pub mod network;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anstream::eprintln;
use anyhow::{Context, Result, bail, ensure};
use gridlog_client::Cluster;
use gridlog_client::admin::{self, Survey};
use gridlog_cluster::{Config, Layout, LocalCluster};
use gridlog_protocol::grid::Standing;
use gridlog_protocol::{AutoSplit, LogFormat, Membership, NodeId};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

use crate::history;
use crate::judge::{Summary, judge};
use crate::load::{self, LayoutChanges, Load, PATIENCE};
use network::Network;

pub const HISTORY_FILE: &str = "history.jsonl";
const POLL: Duration = Duration::from_millis(25);

pub struct Plan {
    pub layout: Layout,
    pub load: load::Size,
    pub seed: u64,
    /// Whether connections go through the [`Network`]. It hides that a connection was refused.
    pub relayed: bool,
    /// The replicas' memory limit. Unset, it follows from the machine's memory.
    pub memory_limit_mib: Option<u64>,
    /// Whether trimming and compaction come round in seconds, and not as in production.
    pub hurried: bool,
    /// The first of the nodes' ports. Unset, free ones are found.
    pub base_port: Option<u16>,
}

pub struct Rig {
    pub nodes: LocalCluster,
    pub network: Network,
    pub cluster: Cluster,
    dir: PathBuf,
    relays: Option<BTreeMap<NodeId, AbortHandle>>,
    load: Load,
    /// The highest count of each note that each process has reported.
    counts: BTreeMap<(String, NodeId, u32), u64>,
    // Last, so that it outlives the tasks above.
    pub runtime: Runtime,
}

impl Rig {
    /// Starts a cluster in `dir` from the `gridlog` executable, and waits until it serves the load.
    pub fn launch(program: &Path, dir: &Path, plan: &Plan) -> Result<Rig> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let nodes =
            LocalCluster::open_with(program, dir, &plan.layout, plan.base_port, |config| {
                if plan.hurried {
                    hurry_housekeeping(config);
                }
                config.tuning.memory_limit_mib = plan.memory_limit_mib;
                if plan.load.splits {
                    Arc::make_mut(&mut config.first).settings.auto_split = AutoSplit::Stress as u64;
                }
            })?;
        let cluster = Cluster::new(nodes.config())?;
        let load = runtime.block_on(async { Load::start(&cluster, plan.load, plan.seed) });
        let (network, relays) = (Network::default(), plan.relayed.then(BTreeMap::new));
        let (dir, counts) = (dir.to_owned(), BTreeMap::new());
        let mut rig = Rig { nodes, network, cluster, dir, relays, load, counts, runtime };
        rig.relay(&rig.nodes.membership().clone())?;
        rig.recover()?;
        Ok(rig)
    }

    /// Asks every node for its status, and takes up any new membership.
    /// It fails if a node has crashed or a replica has diverged.
    pub fn survey(&mut self) -> Result<Survey> {
        let survey = self.runtime.block_on(admin::status(&self.cluster))?;
        self.relay(&survey.membership)?;
        self.nodes.follow(&survey.membership)?;
        // A node that has been removed leaves by itself, and may hear of that first.
        if let Some((name, status)) = self.nodes.reap().iter().find(|(_, exit)| !exit.success()) {
            bail!("{name} crashed ({status}), saying:\n{}", self.nodes.last_words(name));
        }
        for (id, member, status) in survey.up() {
            let diverged = status.replica.as_ref().is_some_and(|replica| replica.diverged);
            ensure!(!diverged, "{} has diverged: {:?}", member.name, status.waiting);
            for (note, &count) in &status.counts {
                self.counts.insert((note.clone(), id, status.process.pid), count);
            }
        }
        Ok(survey)
    }

    /// Surveys the cluster until `test` finds something.
    pub fn wait_for<T>(&mut self, what: &str, test: impl Fn(&Survey) -> Option<T>) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let survey = self.survey()?;
            if let Some(found) = test(&survey) {
                return Ok(found);
            }
            ensure!(Instant::now() < deadline, "waited in vain for {what}\n{}", describe(&survey));
            thread::sleep(POLL);
        }
    }

    /// Waits for something that a survey does not show.
    pub fn wait_until(&mut self, what: &str, test: impl Fn(&Rig) -> bool) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !test(self) {
            if Instant::now() > deadline {
                bail!("waited in vain for {what}\n{}", describe(&self.survey()?));
            }
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// Waits until every client has had a new write answered.
    pub fn wait_for_progress(&mut self) -> Result<()> {
        let Err(error) = self.runtime.block_on(self.load.wait_for_progress()) else {
            return Ok(());
        };
        bail!("{error:#}\n{}", describe(&self.survey()?))
    }

    /// Ends every fault, but does not wait for the cluster to get over them.
    pub fn heal(&mut self) -> Result<()> {
        self.network.heal();
        self.nodes.names().iter().for_each(|name| self.nodes.resume(name));
        self.survey()?;
        Ok(self.nodes.names().iter().try_for_each(|name| self.nodes.start(name))?)
    }

    /// Ends every fault, and waits until every node and every client is at work again.
    pub fn recover(&mut self) -> Result<()> {
        self.heal()?;
        self.wait_for("every node to recover", |survey| is_whole(survey).then_some(()))?;
        self.wait_for_progress()
    }

    /// Makes `faults`, and then judges what came of them. A failure leaves its evidence.
    pub fn trial(&mut self, faults: impl FnOnce(&mut Rig) -> Result<()>) -> Result<Summary> {
        faults(self).and_then(|()| self.finish()).inspect_err(|_| {
            if let Err(error) = self.keep_evidence() {
                eprintln!("could not keep all the evidence: {error:#}");
            }
        })
    }

    /// Recovers, reads everything back, compares the replicas' digests and judges the history.
    fn finish(&mut self) -> Result<Summary> {
        self.recover()?;
        self.runtime.block_on(self.load.finish())?;
        let verdict = self.runtime.block_on(admin::verify(&self.cluster, PATIENCE))?;
        let all_took_part =
            verdict.is_current() && verdict.shards.iter().all(|s| s.down.is_empty());
        ensure!(verdict.agrees() && all_took_part, "the replicas do not agree: {verdict:#?}");
        self.survey()?;
        if self.load.is_idle() {
            return Ok(Summary::default());
        }
        // The judge lets a record of no known format follow the laxer rules of format 4.
        let (format, mut records) = (self.nodes.config().first.format, self.load.records());
        ensure!(format == LogFormat::LATEST, "a new cluster began in {format:?}");
        let last = records.last().and_then(|record| record.format);
        ensure!(last == Some(format), "the load recorded the format {last:?}");
        // A client's first requests begin before it has learned the format.
        records.iter_mut().for_each(|record| record.format = Some(format));
        Ok(judge(&records)?)
    }

    /// Leaves the history, and what the nodes last said of themselves, beside their logs.
    fn keep_evidence(&mut self) -> Result<()> {
        history::save(&self.dir.join(HISTORY_FILE), &self.load.records())?;
        let survey = self.runtime.block_on(admin::status(&self.cluster))?;
        Ok(fs::write(self.dir.join("status.txt"), format!("{survey:#?}"))?)
    }

    /// How often the nodes have been seen to take each note, over all their runs.
    pub fn counts(&self) -> BTreeMap<&str, u64> {
        let mut totals = BTreeMap::new();
        for ((note, ..), count) in &self.counts {
            *totals.entry(note.as_str()).or_default() += count;
        }
        totals
    }

    pub fn dead_files(&self) -> usize {
        self.load.dead_files()
    }

    pub fn layout_changes(&self) -> LayoutChanges {
        self.load.layout_changes()
    }

    pub fn describe_counts(&self) -> String {
        let notes = self.counts().into_iter().filter(|&(_, count)| count > 0);
        notes.map(|(note, count)| format!("{note} {count}")).collect::<Vec<_>>().join(", ")
    }

    /// Where a copy of the node's disk may be kept, to be brought back later.
    pub fn old_disk(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.old"))
    }

    /// Puts a relay in front of each member that has none yet.
    fn relay(&mut self, membership: &Arc<Membership>) -> Result<()> {
        let Some(relays) = &mut self.relays else { return Ok(()) };
        relays
            .extract_if(.., |id, _| !membership.nodes.contains_key(id))
            .for_each(|(_, relay)| relay.abort());
        for (&id, member) in &membership.nodes {
            if relays.contains_key(&id) {
                continue;
            }
            let public = self.runtime.block_on(TcpListener::bind(&member.address));
            let public = public.with_context(|| format!("cannot relay for {}", member.name))?;
            // The public port is this cluster's, so it is free on every other address too.
            let private =
                format!("{}:{}", network::private_address(id), public.local_addr()?.port());
            self.nodes.set_args(&member.name, ["--listen", &private]);
            let relay = self.runtime.spawn(self.network.clone().relay(id, public, private));
            relays.insert(id, relay.abort_handle());
        }
        Ok(())
    }
}

/// Makes trimming and compaction, which usually take minutes to come round, happen in seconds.
fn hurry_housekeeping(config: &mut Config) {
    config.tuning.trim_slack_s = 1;
    config.tuning.journal_floor_kib = Some(512);
    config.tuning.lanes.get_or_insert(2);
}

fn is_whole(survey: &Survey) -> bool {
    let at_work = survey.up().filter(|(id, _, status)| {
        let is_seated = survey.membership.grid.column_of(*id).is_some();
        status.epoch == survey.membership.epoch
            && status.replica.as_ref().is_none_or(|replica| replica.serving)
            && status
                .acceptor
                .as_ref()
                .is_none_or(|it| !is_seated || it.standing == Standing::Voter)
    });
    at_work.count() == survey.nodes.len() && survey.leader().is_some()
}

fn describe(survey: &Survey) -> String {
    let mut text = format!("epoch {}, led by {:?}", survey.membership.epoch, survey.leader_name());
    for node in survey.nodes.values() {
        let _ = match &node.status {
            Ok(it) => write!(text, "\n  {}: epoch {} {:?}", node.member.name, it.epoch, it.waiting),
            Err(error) => write!(text, "\n  {}: down ({error})", node.member.name),
        };
    }
    text
}
