//! Formatting is refused for an acceptor that has run, and allowed for one that starts late.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use gridlog_client::admin::{self, Survey};
use gridlog_client::{Cluster, Namespace};
use gridlog_cluster::{Config, Layout, Ports, Process, terminate};
use gridlog_protocol::Role;
use gridlog_protocol::grid::Standing;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::site::{LONG, Site, eventually, gridlog, refuses, small, succeed};

const HOSTS: [&str; 3] = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];

/// Three machines, each with an acceptor and a replica, as `gridlog init` and `gridlog host` run.
struct Machines {
    running: BTreeMap<usize, Process>,
    config: Config,
    dir: TempDir,
    _ports: Ports,
}

impl Machines {
    /// Disks are trusted, so that two machines serve without the third.
    fn new(flags: &str) -> Machines {
        let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
        fs::write(dir.path().join("hosts"), HOSTS.join("\n")).unwrap();
        succeed(&mut gridlog(dir.path(), &format!("init --hosts hosts {flags}")));
        let mut config = Config::load(dir.path().join("cluster.toml")).unwrap();
        config.tuning.trust_disks = true;
        for member in Arc::make_mut(&mut config.first).nodes.values_mut() {
            for address in [&mut member.address, &mut member.http] {
                let host = address.split(':').next().unwrap();
                *address = ports.take().unwrap().replace("127.0.0.1", host);
            }
        }
        config.save(dir.path().join("cluster.toml")).unwrap();
        Machines { running: BTreeMap::new(), config, dir, _ports: ports }
    }

    fn command(&self, host: usize, words: &str) -> Command {
        let flags = format!("--config cluster.toml --host {} --data disk-{host}", HOSTS[host]);
        gridlog(self.dir.path(), &format!("{words} {flags}"))
    }

    fn start(&mut self, host: usize, words: &str) {
        let log = fs::File::create(self.dir.path().join(format!("{host}.log"))).unwrap();
        self.running.insert(host, Process::spawn(self.command(host, words), log).unwrap());
    }

    /// Unlike [`refuses`], this does not wait for ever if the host starts its nodes.
    async fn refuses(&mut self, host: usize, words: &str, saying: &str) {
        self.start(host, words);
        let mut process = self.running.remove(&host).unwrap();
        let said = || fs::read_to_string(self.dir.path().join(format!("{host}.log"))).unwrap();
        eventually("it decides", || process.exit_status().is_some() || said().contains("started"))
            .await;
        let has_failed = process.exit_status().is_some_and(|status| !status.success());
        assert!(has_failed && said().contains(saying), "{words}: {}", said());
    }

    fn stop(&mut self, host: usize) {
        terminate(self.running.remove(&host).into_iter().collect());
    }

    fn wipe(&self, folder: &str) {
        fs::remove_dir_all(self.dir.path().join(folder)).unwrap();
    }

    fn files(&self) -> Namespace {
        Cluster::new(&self.config).unwrap().client().with_timeout(LONG).into()
    }

    async fn wait_for_voters(&self, count: usize) {
        let (cluster, deadline) = (Cluster::new(&self.config).unwrap(), Instant::now() + LONG);
        while count_of(&admin::status(&cluster).await.unwrap(), Standing::Voter) < count {
            assert!(Instant::now() < deadline, "fewer than {count} acceptors vote");
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    }
}

fn count_of(survey: &Survey, standing: Standing) -> usize {
    let acceptors = survey.up().filter_map(|(.., status)| status.acceptor.as_ref());
    acceptors.filter(|acceptor| acceptor.standing == standing).count()
}

#[tokio::test]
async fn a_host_may_format_late_but_only_once() {
    let mut machines = Machines::new("--plain --lanes 1 --tls");
    (0..2).for_each(|host| machines.start(host, "host --format"));
    let id = machines.files().mkdir("/acme").await.unwrap();
    machines.start(2, "host --format");
    machines.wait_for_voters(3).await;

    machines.stop(2);
    machines.refuses(2, "host --format", "has been in a cluster before").await;
    machines.wipe("disk-2");
    let (certificate, aside) =
        (machines.dir.path().join("certs/node-2.pem"), machines.dir.path().join("aside"));
    fs::rename(&certificate, &aside).unwrap();
    machines.refuses(2, "host --format", "without asking whether it has run").await;
    fs::rename(&aside, &certificate).unwrap();
    machines.refuses(2, "host --format", "remembers that it has run before").await;

    // A supervisor that keeps trying gains nothing when the peers go down.
    (0..2).for_each(|host| machines.stop(host));
    machines.refuses(2, "host --format", "will not format").await;

    (0..3).for_each(|host| machines.start(host, "host"));
    machines.wait_for_voters(3).await;
    assert_eq!(machines.files().stat("/acme").await.unwrap().id, id);
}

#[tokio::test]
async fn a_format_that_failed_at_a_hosts_second_acceptor_can_be_repeated() {
    let mut machines = Machines::new("--lanes 1 --grid 3x2");
    let mut acceptors = machines.config.first.nodes.values().filter(|member| {
        member.roles.contains(&Role::Acceptor) && member.address.starts_with(HOSTS[0])
    });
    let second = format!("disk-0/{}", acceptors.next_back().unwrap().name);
    fs::create_dir_all(machines.dir.path().join(&second).join("stray")).unwrap();
    machines.refuses(0, "host --format", "formatted acceptor").await;

    machines.wipe(&second);
    (0..3).for_each(|host| machines.start(host, "host --format"));
    machines.wait_for_voters(6).await;
    machines.stop(0);
    machines.refuses(0, "host --format", "has been in a cluster before").await;
}

#[tokio::test]
async fn hosts_that_first_started_unformatted_are_told_how_to_begin_the_cluster() {
    const ADVICE: &str = "If the cluster has never served";
    let mut machines = Machines::new("--plain --lanes 1");
    machines.start(0, "host --format");
    (1..3).for_each(|host| machines.start(host, "host"));
    let status = || gridlog(machines.dir.path(), "status --config cluster.toml").output().unwrap();
    eventually("status advises", || String::from_utf8_lossy(&status().stdout).contains(ADVICE))
        .await;

    for host in 1..3 {
        machines.stop(host);
        machines.refuses(host, "host --format", ADVICE).await;
        let node =
            format!("--config cluster.toml --name node-{host} --data disk-{host}/node-{host}");
        refuses(&mut gridlog(machines.dir.path(), &format!("format {node}")), ADVICE);
        machines.wipe(&format!("disk-{host}"));
    }
    (1..3).for_each(|host| machines.start(host, "host --format"));
    machines.wait_for_voters(3).await;
    machines.files().mkdir("/acme").await.unwrap();
}

#[tokio::test]
async fn a_host_says_that_a_node_was_stopped_and_starts_it_again() {
    let mut machines = Machines::new("--plain --lanes 1");
    (0..3).for_each(|host| machines.start(host, "host --format"));
    machines.wait_for_voters(3).await;
    let said = || fs::read_to_string(machines.dir.path().join("0.log")).unwrap();
    let pid = said().split_whitespace().last().unwrap().parse().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::TERM).unwrap();
    eventually("it is started again", || said().matches("started node-0").count() == 2).await;
    assert!(said().contains("node-0 was stopped"), "{}", said());
    machines.wait_for_voters(3).await;
}

#[tokio::test]
async fn a_host_may_restore_late_but_only_once() {
    // A copy, because a restore records its generation beside the backup.
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/../log/backup/samples/0.1.0/backup");
    let vault = tempfile::tempdir().unwrap();
    succeed(std::process::Command::new("cp").arg("-R").arg(sample).arg(vault.path()));
    let backup = vault.path().join("backup").display().to_string();
    let mut machines =
        Machines::new(&format!("--plain --lanes 1 --restore {backup} --generation 1"));
    let restore = format!("restore --from {backup} --session-ttl 4");
    for host in 0..3 {
        succeed(&mut machines.command(host, &restore));
        machines.start(host, "host");
        if host > 0 {
            machines.wait_for_voters(host + 1).await;
        }
    }
    machines.stop(2);
    machines.wipe("disk-2");
    refuses(&mut machines.command(2, &restore), "remembers that it has run before");
    assert!(!machines.dir.path().join("disk-2").exists());
}

#[test]
fn the_service_file_refuses_a_format_among_its_arguments() {
    let unit = include_str!("../../../../deploy/systemd/gridlog.service");
    let words =
        unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/gridlog "));
    let words = words.unwrap().replace("$GRIDLOG_HOST_ARGS", "--format");
    let output = gridlog("/".as_ref(), &words).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot be used with '--format'"));
    assert!(unit.contains(&format!("RestartPreventExitStatus={}", output.status.code().unwrap())));
}

#[tokio::test]
async fn a_replica_shows_that_the_cluster_has_run_whether_it_is_up_or_down() {
    let mut site = Site::with_long_journals(&Layout { lanes: Some(1), ..Layout::default() }).await;
    site.files.mkdir("/acme").await.unwrap();
    site.check_replicas_agree().await;
    for acceptor in site.nodes.names_with(Role::Acceptor) {
        site.nodes.kill(&acceptor);
        fs::remove_dir_all(site.nodes.data_dir(&acceptor)).unwrap();
    }
    let format = "format --name acceptor-0-0 --data elsewhere/acceptor-0-0";
    site.refuses(format, "shows that the cluster has run");
    site.nodes.stop_all();
    let format = "format --name acceptor-0-0 --data cluster/acceptor-0-0";
    site.refuses(format, "cluster/replica-0-0 shows that the cluster has run");

    // A file in a folder's place fails a listing for any user, as permissions do not for root.
    for replica in site.nodes.names_with(Role::Replica) {
        let checkpoint = site.nodes.data_dir(&replica).join("replica");
        fs::remove_dir_all(&checkpoint).unwrap();
        fs::write(checkpoint, "").unwrap();
    }
    let format = "format --name acceptor-0-1 --data cluster/acceptor-0-1";
    site.refuses(
        format,
        "cluster/replica-0-0 may show that the cluster has run, but cannot be read",
    );
}

#[tokio::test]
async fn acceptors_that_were_formatted_again_while_nobody_could_object_are_not_believed() {
    let mut site = Site::new(&small()).await;
    site.files.mkdir("/acme").await.unwrap();
    site.nodes.stop_all();
    for name in ["node-1", "node-2"] {
        site.run(&format!("format --name {name} --data new-disks/{name}"));
        fs::remove_dir_all(site.nodes.data_dir(name)).unwrap();
        let formatted = site.dir.path().join("new-disks").join(name);
        fs::rename(formatted, site.nodes.data_dir(name)).unwrap();
    }
    site.nodes.start_all().unwrap();
    let survey = site.wait_for("the acceptors to be judged", |survey| {
        let (lost, voters) = (count_of(survey, Standing::Lost), count_of(survey, Standing::Voter));
        (lost == 2 || voters > 0).then_some((lost, voters))
    });
    assert_eq!(survey.await, (2, 0));
    site.refuses("vouch node-1", "empty or damaged");
}
