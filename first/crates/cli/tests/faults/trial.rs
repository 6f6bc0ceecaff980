//! Runs one trial, when the machine has room for another cluster.

use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};

use anyhow::Result;
use gridlog_check::load::Size;
use gridlog_check::rig::{Plan, Rig};
use gridlog_client::admin::Survey;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use gridlog_protocol::status::Status;

pub const GRIDLOG: &str = env!("CARGO_BIN_EXE_gridlog");
const CORES_PER_CLUSTER: usize = 4;

static CLUSTERS: Mutex<usize> = Mutex::new(0);
static CLUSTER_ENDED: Condvar = Condvar::new();

/// Leave to run one cluster.
pub struct Turn;

impl Turn {
    pub fn wait() -> Turn {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let is_full = |clusters: &mut usize| *clusters * CORES_PER_CLUSTER >= cores;
        *CLUSTER_ENDED.wait_while(CLUSTERS.lock().unwrap(), is_full).unwrap() += 1;
        Turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *CLUSTERS.lock().unwrap() -= 1;
        CLUSTER_ENDED.notify_one();
    }
}

pub fn trial(layout: Layout, faults: impl FnOnce(&mut Rig) -> Result<()>) {
    run(layout, false, faults);
}

/// A trial in which `rig.network` can cut links.
pub fn relayed_trial(layout: Layout, faults: impl FnOnce(&mut Rig) -> Result<()>) {
    run(layout, true, faults);
}

fn run(layout: Layout, relayed: bool, faults: impl FnOnce(&mut Rig) -> Result<()>) {
    let (_turn, dir) = (Turn::wait(), tempfile::TempDir::with_prefix("gridlog-trial-").unwrap());
    let plan = Plan { layout, load: Size { teams: 2, counters: 2 }, seed: 1, relayed };
    let launched = Rig::launch(Path::new(GRIDLOG), dir.path(), &plan);
    if let Err(error) = launched.and_then(|mut rig| rig.trial(faults)) {
        panic!("{error:#}\nthe history and logs are in {}", dir.keep().display());
    }
}

pub fn leader(rig: &mut Rig) -> Result<String> {
    rig.wait_for("a leader", |survey| survey.leader_name().map(String::from))
}

/// A node with this role: for a leader, the active one.
pub fn one_with(rig: &mut Rig, role: Role) -> Result<String> {
    if role == Role::Leader { leader(rig) } else { Ok(rig.nodes.names_with(role).remove(0)) }
}

pub fn status_of<'a>(survey: &'a Survey, name: &str) -> Option<&'a Status> {
    survey.up().find(|(_, member, _)| member.name == name).map(|(.., status)| status)
}

pub fn gridlog(rig: &Rig, args: &[&str]) -> Result<Output> {
    Ok(Command::new(GRIDLOG).args(args).env("GRIDLOG_CONFIG", rig.nodes.config_path()).output()?)
}
