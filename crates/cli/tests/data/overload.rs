//! The remedies of `gridlog health` that add machines to a cluster which has too much to do.
//!
//! The state machine sleeps for each request, so a replica's capacity is the same on any computer.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use gridlog_client::{Cluster, admin};
use gridlog_cluster::{CONFIG_FILE, Config, Layout, LocalCluster, Ports, Process};
use gridlog_node::Options;
use gridlog_protocol::{MachineId, Moment, PartitionId, Role, Route, StateMachine};
use tempfile::TempDir;
use tokio::task::JoinSet;

use crate::site::{LONG, gridlog};

/// A replica answers 100 requests a second, and the load is 160.
const WORK: Duration = Duration::from_millis(10);
const PERIOD: Duration = Duration::from_micros(6250);
/// A smaller one would run on the node's main thread, which must not sleep.
const REQUEST: &[u8] = &[0; 3000];

/// A request that begins so lasts for as long as the file that it names exists.
const STALL: &str = "stall ";

#[derive(Clone)]
struct Sleeper;

impl StateMachine for Sleeper {
    const NAME: &'static str = "sleeper";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Sleeper
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        self.read(at.log_ms, command, result);
    }

    fn read(&self, _: u64, query: &[u8], _: &mut Vec<u8>) {
        if query == REQUEST {
            thread::sleep(WORK);
        }
        let file = str::from_utf8(query).ok().and_then(|it| it.trim_end().strip_prefix(STALL));
        while file.is_some_and(|path| Path::new(path).exists()) {
            thread::sleep(WORK);
        }
    }

    fn digest(&self) -> u64 {
        0
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn checkpoint(&self, _: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }

    fn restore(_: PartitionId, _: &mut dyn BufRead) -> io::Result<Self> {
        Ok(Sleeper)
    }
}

/// A node takes over its process, so the test starts its own executable again for each one, with
/// this variable set to the node's folder.
const NODE_FOLDER: &str = "GRIDLOG_TEST_SLEEPER_NODE";
const TEST_NAME: &str =
    "overload::more_replicas_end_an_overload_of_reads_and_more_shards_one_of_writes";

fn run_node(data: &Path) {
    gridlog_cluster::exit_with_launcher();
    let config = Config::load(data.with_file_name(CONFIG_FILE)).unwrap();
    let options = Options::new(data.file_name().unwrap().to_str().unwrap(), data);
    gridlog_node::run::<Sleeper>(&config, &options).unwrap();
}

struct Sleepers {
    nodes: BTreeMap<String, Process>,
    cluster: Cluster,
    ports: Ports,
    dir: TempDir,
}

impl Sleepers {
    /// One shard, with one replica of one lane. A request costs far more than its price, so it is the
    /// smallest window, of one quantum, that decides how many wait at the replica.
    async fn new(quantum_us: u64) -> Sleepers {
        let (replicas, lanes, unbatchers) = (Some(1), Some(1), Some(0));
        let layout = Layout { replicas, lanes, unbatchers, ..Layout::default() };
        let (mut config, ports) = LocalCluster::plan(&layout, None).unwrap();
        config.machine = MachineId::of::<Sleeper>();
        config.tuning.quantum_us = quantum_us;
        let (dir, cluster) = (tempfile::tempdir().unwrap(), Cluster::new(&config).unwrap());
        config.save(dir.path().join(CONFIG_FILE)).unwrap();
        for name in config.first.with_role(Role::Acceptor).map(|id| config.first.name_of(id)) {
            gridlog_node::format(&config, &Options::new(name, dir.path().join(name))).unwrap();
        }
        cluster.directory().learn(config.membership());
        let mut sleepers = Sleepers { nodes: BTreeMap::new(), cluster, ports, dir };
        sleepers.start_new_members();
        admin::wait_ready(&sleepers.cluster, LONG).await.unwrap();
        sleepers
    }

    fn start_new_members(&mut self) {
        for member in self.cluster.directory().membership().unwrap().nodes.values() {
            let data = self.dir.path().join(&member.name);
            self.nodes.entry(member.name.clone()).or_insert_with(|| {
                let mut command = Command::new(env::current_exe().unwrap());
                command.args(["--exact", TEST_NAME]).env(NODE_FOLDER, &data);
                Process::spawn(command, fs::File::create(data.with_extension("log")).unwrap())
                    .unwrap()
            });
        }
    }

    fn command(&self, words: &str) -> Command {
        gridlog(self.dir.path(), &format!("--config {CONFIG_FILE} {words}"))
    }

    /// Runs a command that changes the membership, and starts the nodes that it adds.
    async fn change(&mut self, words: &str) {
        let words = format!("{words} --timeout {}", LONG.as_secs());
        let mut command = self.command(&words).spawn().unwrap();
        while command.try_wait().unwrap().is_none() {
            _ = admin::membership(&self.cluster).await;
            self.start_new_members();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert!(command.wait().unwrap().success(), "{words}");
    }

    /// Sends requests at a steady rate, whether or not they are answered, until it is dropped.
    fn load(&self, is_writing: bool) -> JoinSet<()> {
        let client = self.cluster.client();
        JoinSet::from_iter([async move {
            let (mut ticks, mut requests) = (tokio::time::interval(PERIOD), JoinSet::new());
            for partition in (0..=u16::MAX).step_by(37).cycle().map(PartitionId) {
                ticks.tick().await;
                while requests.try_join_next().is_some() {}
                let client = client.clone();
                requests.spawn(async move {
                    _ = match is_writing {
                        true => client.write(Route::One(partition), REQUEST).await,
                        false => client.read(partition, REQUEST).await,
                    };
                });
            }
        }])
    }

    /// Waits until `test` holds of the exit status of `gridlog health` and of what it says.
    async fn wait_for_health(&self, test: impl Fn(i32, &str) -> bool) {
        let deadline = Instant::now() + LONG;
        loop {
            let output = self.command("health --json").output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            if test(output.status.code().unwrap(), &said) {
                return;
            }
            assert!(Instant::now() < deadline, "waited in vain, and health says {said}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Refusals are counted over the last ten seconds, so a lull in an overload does not pass for its end.
fn is_relieved(code: i32, said: &str) -> bool {
    code < 2 && !said.contains("replica_lagging")
}

async fn add_replicas() {
    let mut sleepers = Sleepers::new(50).await;
    let _load = sleepers.load(false);
    sleepers.wait_for_health(|_, said| said.contains("requests_refused")).await;
    for _ in 0..4 {
        let [address, http] = [(); 2].map(|()| sleepers.ports.take().unwrap());
        sleepers.change(&format!("member add replica --address {address} --http {http}")).await;
    }
    sleepers.wait_for_health(is_relieved).await;
}

async fn add_shards() {
    let mut sleepers = Sleepers::new(1000).await;
    let _load = sleepers.load(true);
    sleepers.wait_for_health(|_, said| said.contains("replica_lagging")).await;
    sleepers.wait_for_health(|_, said| said.contains("requests_refused")).await;
    for _ in 0..4 {
        sleepers.change("shard add").await;
    }
    sleepers.change("shard rebalance").await;
    sleepers.wait_for_health(is_relieved).await;
}

#[test]
fn more_replicas_end_an_overload_of_reads_and_more_shards_one_of_writes() {
    if let Some(data) = env::var_os(NODE_FOLDER) {
        return run_node(data.as_ref());
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(add_replicas()));
        scope.spawn(|| runtime.block_on(add_shards()));
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebalance_waits_for_a_shard_that_has_fallen_behind() {
    let mut sleepers = Sleepers::new(1000).await;
    sleepers.change("shard add").await;
    let file = sleepers.dir.path().join("stall");
    fs::write(&file, "").unwrap();
    let request = format!("{STALL}{:1$}", file.display().to_string(), REQUEST.len());
    let client = sleepers.cluster.client();
    tokio::spawn(async move { client.write(Route::One(PartitionId(1)), request.as_bytes()).await });

    sleepers.wait_for_health(|_, said| said.contains("shard_down")).await;

    let mut rebalance = sleepers.command("shard rebalance --dry-run --timeout 60").spawn().unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    fs::remove_file(file).unwrap();
    assert!(rebalance.wait().unwrap().success());
}
