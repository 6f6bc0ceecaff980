//! Offers load through the client library: from threads, and if need be from several processes.

mod alarm;
mod child;
mod packets;
mod team;
mod worker;

use std::path::Path;

use anyhow::Result;
use futures_util::future::try_join_all;
use gridlog_cluster::Config;
use serde::{Deserialize, Serialize};

use self::child::Child;
pub use self::child::serve;
use self::team::Team;
use crate::random::hash;
use crate::schedule::Disturbance;
use crate::tally::Tally;
use crate::workload::Workload;

/// A session has a socket to its batcher, and may have one to its unbatcher or a sidecar's bell.
const FILES_PER_CONNECTION: u64 = 2;

/// A generator, or a share of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    /// The number of its first connection, among those of all generators.
    pub first: u32,
    pub connections: u32,
    pub threads: u32,
    pub seed: u64,
}

/// One stretch of load at one rate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub rate: f64,
    /// When the warm-up ends, and counting begins.
    pub start_unix_ms: u64,
    pub warmup_ms: u64,
    pub length_ms: u64,
    /// Set if the trial is to show a recovery. Its tally then has a history.
    pub disturbance: Option<Disturbance>,
}

/// What falls to one of `among`, when `total` is split as evenly as it can be.
pub fn share(total: u32, index: u32, among: u32) -> u32 {
    total / among + u32::from(index < total % among)
}

/// What falls to those before it.
pub fn shares_before(total: u32, index: u32, among: u32) -> u32 {
    total / among * index + index.min(total % among)
}

impl Plan {
    /// Connections take the batchers in order, as frontends would that were given homes by rack.
    fn home_of(&self, connection: u32) -> u32 {
        let middle = 2 * u64::from(self.first + connection) + 1;
        ((middle << 31) / u64::from(self.workload.clients.connections)) as u32
    }

    /// Its share of the workload's further sessions, which goes by its connections.
    fn sessions(&self) -> u32 {
        let clients = &self.workload.clients;
        let before = |connection: u32| {
            u64::from(clients.sessions) * u64::from(connection) / u64::from(clients.connections)
        };
        (before(self.first + self.connections) - before(self.first)) as u32
    }

    fn split(&self, among: u32) -> impl Iterator<Item = Plan> {
        (0..among).map(move |index| Plan {
            workload: self.workload.clone(),
            first: self.first + shares_before(self.connections, index, among),
            connections: share(self.connections, index, among),
            threads: share(self.threads, index, among).max(1),
            seed: hash(self.seed, index.into()),
        })
    }
}

impl Trial {
    fn split(self, among: usize) -> Trial {
        Trial { rate: self.rate / among as f64, ..self }
    }

    fn sum(self, tallies: &[Tally]) -> Tally {
        let mut sum = Tally::new(self.length_ms);
        tallies.iter().for_each(|tally| sum.add(tally));
        sum
    }
}

/// Its connections, sessions and files last from one trial to the next.
pub struct Generator {
    team: Team,
    children: Vec<Child>,
    threads: u32,
}

impl Generator {
    /// Returns once every session is open. `program` is `gridlog`, which is run to hold the
    /// connections that this process has no room for.
    pub async fn start(config: &Config, plan: &Plan, program: &Path) -> Result<Generator> {
        let processes = plan.connections.div_ceil(connections_per_process());
        let threads = plan.threads.next_multiple_of(processes).min(plan.connections);
        let plans: Vec<Plan> = Plan { threads, ..plan.clone() }.split(processes).collect();
        let children = plans[1..].iter().map(|plan| Child::start(program, config, plan));
        let (team, children) =
            tokio::try_join!(Team::start(config, &plans[0]), try_join_all(children))?;
        Ok(Generator { team, children, threads })
    }

    pub fn processes(&self) -> usize {
        1 + self.children.len()
    }

    pub fn threads(&self) -> usize {
        self.threads as usize
    }

    pub async fn run(&mut self, trial: Trial) -> Result<Tally> {
        let each = trial.split(self.processes());
        let children = try_join_all(self.children.iter_mut().map(|child| child.run(each)));
        let (own, mut tallies) = tokio::try_join!(self.team.run(each), children)?;
        tallies.push(own);
        Ok(trial.sum(&tallies))
    }
}

/// Raises the limit on open files as far as is allowed, and leaves a quarter of it for sessions
/// that are moving between batchers.
fn connections_per_process() -> u32 {
    // If that is refused, more processes make up for it.
    let files = gridlog_cluster::raise_file_limit();
    (files / 4 * 3 / FILES_PER_CONNECTION).clamp(1, u32::MAX.into()) as u32
}
