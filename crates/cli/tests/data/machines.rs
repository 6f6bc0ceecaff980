//! A cluster of a state machine that the `gridlog` program does not have, and what happens when
//! one machine's disks, backups or connections are offered to another.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use gridlog_backup::{
    GenerationChoice, Grounds, Manifest, Place, Reservation, latest_known_generation,
};
use gridlog_client::{Cluster, Error, Namespace, admin};
use gridlog_cluster::{CONFIG_FILE, Config, LocalCluster, Process, stock, terminate};
use gridlog_node::Options;
use gridlog_protocol::{MachineId, Moment, PartitionId, Route, StateMachine};
use indicatif::ProgressBar;

use crate::site::{LONG, Site, gridlog, refuses, small, succeed};

/// The command `+` adds `STEP`. Every version restores the backups of those before it.
#[derive(Clone)]
struct Counter<const VERSION: u32, const STEP: u64 = 1>(u64);

impl<const VERSION: u32, const STEP: u64> StateMachine for Counter<VERSION, STEP> {
    const NAME: &'static str = "counter";
    const VERSION: u32 = VERSION;

    fn restores(version: u32) -> bool {
        version <= VERSION
    }

    fn new(_: PartitionId) -> Self {
        Counter(0)
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        self.0 += STEP * u64::from(command == b"+");
        self.read(at.log_ms, &[], result);
    }

    fn read(&self, _: u64, _: &[u8], result: &mut Vec<u8>) {
        result.extend(self.0.to_string().bytes());
    }

    fn digest(&self) -> u64 {
        self.0
    }

    fn size_bytes(&self) -> u64 {
        8
    }

    fn checkpoint(&self, to: &mut dyn Write) -> io::Result<()> {
        to.write_all(&self.0.to_le_bytes())
    }

    fn restore(_: PartitionId, from: &mut dyn BufRead) -> io::Result<Self> {
        let mut count = [0; 8];
        from.read_exact(&mut count)?;
        Ok(Counter(u64::from_le_bytes(count)))
    }
}

/// A node takes over its process, so the test starts its own executable again for each one, with
/// this variable set to the node's folder.
const NODE_FOLDER: &str = "GRIDLOG_TEST_COUNTER_NODE";
const TEST_NAME: &str = "machines::a_custom_machine_is_backed_up_and_restored_only_as_itself";

fn run_node(data: &Path) {
    gridlog_cluster::exit_with_launcher();
    let config = Config::load(data.with_file_name(CONFIG_FILE)).unwrap();
    let options = Options::new(data.file_name().unwrap().to_str().unwrap(), data);
    match config.machine.version() {
        2 => gridlog_node::run::<Counter<2>>(&config, &options).unwrap(),
        3 => gridlog_node::run::<Counter<3>>(&config, &options).unwrap(),
        _ => gridlog_node::run::<Counter<4, 5>>(&config, &options).unwrap(),
    }
}

fn start_nodes(config: &Config, dir: &Path) -> Vec<Process> {
    config.save(dir.join(CONFIG_FILE)).unwrap();
    let start = |name: &str| {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", TEST_NAME]).env(NODE_FOLDER, dir.join(name));
        Process::spawn(command, fs::File::create(dir.join(format!("{name}.log"))).unwrap()).unwrap()
    };
    config.first.nodes.values().map(|member| start(&member.name)).collect()
}

async fn wait_until_ready(config: &Config, dir: &Path) {
    if admin::wait_ready(&Cluster::new(config).unwrap(), LONG).await.is_err() {
        let status = gridlog(dir, &format!("--config {CONFIG_FILE} status --json")).output();
        let log = |name| fs::read_to_string(dir.join(format!("{name}.log"))).unwrap();
        let logs: String = config.first.nodes.values().map(|member| log(&member.name)).collect();
        panic!("the cluster is not ready: {status:?}\n{logs}");
    }
}

async fn add_one(config: &Config) -> String {
    let cluster = Cluster::new(config).unwrap();
    let client = cluster.client().with_timeout(LONG);
    String::from_utf8(client.write(Route::One(PartitionId(7)), b"+").await.unwrap()).unwrap()
}

/// Restores the backup in `root/copy` to `root/new`, as a program with the machine `S` would.
async fn restore<S: StateMachine>(root: &Path, config: &mut Config) -> Result<(), String> {
    let place = Place::new(root.join("copy").to_str().unwrap()).unwrap();
    let manifest = Manifest::read(&place).await.unwrap();
    config.machine = MachineId::of::<S>();
    let next = latest_known_generation(&place, &manifest).await.next().unwrap();
    let reservation =
        Reservation::make(&place, &manifest, GenerationChoice::Unused(next)).await.unwrap();
    manifest.bequeath(config, reservation.generation);
    reservation.record(config.cluster).await.unwrap();
    let members: Vec<_> = config.first.nodes.values().collect();
    let (dir, progress) = (root.join("new"), ProgressBar::hidden());
    let restoring = gridlog_backup::restore::<S>(
        &place,
        &manifest,
        config,
        &members,
        &dir,
        Grounds::Recorded,
        &progress,
    );
    restoring.await.map(drop).map_err(|error| error.to_string())
}

#[test]
fn a_custom_machine_is_backed_up_and_restored_only_as_itself() {
    if let Some(data) = env::var_os(NODE_FOLDER) {
        return run_node(data.as_ref());
    }
    let root = tempfile::tempdir().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        serve_and_back_up(root.path()).await;
        restore_as_the_next_version(root.path()).await;
    });
}

async fn serve_and_back_up(root: &Path) {
    let (mut config, _ports) = LocalCluster::plan(&small(), None).unwrap();
    config.machine = MachineId::of::<Counter<2>>();
    for member in config.first.nodes.values() {
        gridlog_node::format(&config, &Options::new(&member.name, root.join(&member.name)))
            .unwrap();
    }
    let nodes = start_nodes(&config, root);
    wait_until_ready(&config, root).await;
    assert_eq!((add_one(&config).await, add_one(&config).await), ("1".into(), "2".into()));

    let command = |words: &str| gridlog(root, &format!("--config {CONFIG_FILE} {words}"));
    assert!(succeed(&mut command("status")).starts_with("counter cluster"));
    succeed(&mut command("member add proxy --no-wait"));
    succeed(&mut command("verify"));
    succeed(&mut command("backup --to copy"));
    succeed(&mut command("restore --from copy --check"));
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/larchmont.toml");
    fs::copy(workload, root.join("workload.toml")).unwrap();
    for needs_the_machine in [
        "node --name node-0 --data node-0",
        "host --host 127.0.0.1 --data .",
        "restore --from copy --dir new --generation 1",
        "ls /",
        "kv get key",
        "pipe",
        "bench --workload workload.toml",
        "gateway --listen 127.0.0.1:0",
    ] {
        refuses(&mut command(needs_the_machine), "counter@2");
    }
    terminate(nodes);
    refuses(&mut command("up --dir ."), "counter@2");
    refuses(&mut command("up --dir new --machine counter@2"), "counter@2");
}

async fn restore_as_the_next_version(root: &Path) {
    let (mut config, _ports) = LocalCluster::plan(&small(), None).unwrap();
    let as_kv = restore::<gridlog_kv::Store>(root, &mut config).await.unwrap_err();
    assert!(as_kv.contains("counter@2, not kv@1"), "{as_kv}");
    let as_older = restore::<Counter<1>>(root, &mut config).await.unwrap_err();
    assert!(as_older.contains("counter@2, not counter@1"), "{as_older}");
    let node = gridlog_node::run::<Counter<2>>(&config, &Options::new("node-0", root.join("new")));
    assert!(node.unwrap_err().to_string().contains("counter@1, not counter@2"));
    let relabel = async |folder: &Path| {
        let place = Place::new(folder.to_str().unwrap()).unwrap();
        let mut manifest = Manifest::read(&place).await.unwrap();
        manifest.assume_machine(config.machine).map(|()| manifest.machine())
    };
    assert!(relabel(&root.join("copy")).await.is_err(), "a backup's own word was overruled");
    let nameless = concat!(env!("CARGO_MANIFEST_DIR"), "/../log/backup/samples/0.1.0/backup");
    assert_eq!(relabel(nameless.as_ref()).await, Ok(config.machine));
    assert!(!root.join("new").exists(), "something was written before a refusal");

    let changed = restore::<Counter<2, 5>>(root, &mut config).await.unwrap_err();
    assert!(changed.contains("gave another state"), "{changed}");

    let changed = restore::<Counter<3, 5>>(root, &mut config).await.unwrap_err();
    assert!(changed.contains("other effects than they had"), "{changed}");

    restore::<Counter<3>>(root, &mut config).await.unwrap();
    let _nodes = start_nodes(&config, &root.join("new"));
    wait_until_ready(&config, &root.join("new")).await;
    let path = root.join("new").join(CONFIG_FILE);
    let outdated = Cluster::load_of(MachineId::of::<Counter<2>>(), &path).unwrap_err().to_string();
    assert!(outdated.contains("counter@3, not counter@2"), "{outdated}");
    Cluster::load_of(MachineId::of::<Counter<3>>(), &path).unwrap();

    // No client has written to this cluster, so a version with other effects can take its backup.
    let back_up = |to: &str| {
        succeed(&mut gridlog(root, &format!("--config new/{CONFIG_FILE} backup --to {to}/copy")))
    };
    let (mut later, _later_ports) = LocalCluster::plan(&small(), None).unwrap();
    back_up("unused");
    restore::<Counter<4, 5>>(&root.join("unused"), &mut later).await.unwrap();
    let _later_nodes = start_nodes(&later, &root.join("unused/new"));
    wait_until_ready(&later, &root.join("unused/new")).await;
    assert_eq!(add_one(&later).await, "7");

    // The backup's hash covers even a write that has only just been acknowledged.
    assert_eq!(add_one(&config).await, "3");
    back_up("used");
    let (mut last, _last_ports) = LocalCluster::plan(&small(), None).unwrap();
    restore::<Counter<4>>(&root.join("used"), &mut last).await.unwrap();
}

/// Every file below `folder`, with its contents.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => contents(&path),
    };
    paths.flat_map(read).collect()
}

#[tokio::test]
async fn a_configuration_that_names_the_wrong_machine_reaches_no_node_and_opens_no_folder() {
    let mut site = Site::new(&small()).await;
    site.run("mkdir /acme");
    let wrong = Config { machine: stock::KV, ..site.nodes.config().clone() };
    wrong.save(site.dir.path().join("wrong.toml")).unwrap();
    let refuses = |site: &Site, words: &str, saying| {
        site.refuses(&format!("--config wrong.toml {words}"), saying);
    };
    for words in ["kv put key value --timeout 2", "backup --to copy", "status", "verify"] {
        refuses(&site, words, "metadata@1, not kv@1");
    }
    let misused = Namespace::from(Cluster::new(&wrong).unwrap().client());
    assert!(matches!(misused.mkdir("/a").await, Err(Error::OtherMachine(_))));

    site.nodes.stop("node-0");
    let data = site.nodes.data_dir("node-0");
    let before = contents(&data);
    refuses(&site, "node --name node-0 --data cluster/node-0", "metadata@1, not kv@1");
    assert!(contents(&data) == before, "the folder was changed");

    // The checkpoint alone, moved into a folder of the other machine.
    site.nodes.stop_all();
    let other = site.dir.path().join("other");
    gridlog_node::format_with(
        &wrong,
        &Options::new("node-0", &other),
        Some(&data.join("replica")),
        &Default::default(),
    )
    .unwrap();
    let before = contents(&other);
    refuses(
        &site,
        "node --name node-0 --data other",
        "checkpoint is for the state machine metadata@1",
    );
    assert!(contents(&other) == before, "the folder was changed");
}

#[test]
fn a_client_that_names_no_machine_does_not_pass_for_one_of_the_files_version() {
    let (dir, machine) = (tempfile::tempdir().unwrap(), MachineId::of::<Counter<3>>());
    let (config, _ports) = LocalCluster::plan(&small(), None).unwrap();
    let path = dir.path().join(CONFIG_FILE);
    Config { machine, ..config }.save(&path).unwrap();
    let claimed = Cluster::load(&path).ok().and_then(|it| it.directory().machine);
    assert_ne!(claimed, Some(machine), "loaded-client-speaks-any-version");
}
