//! Running a cluster, and looking at it.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use gridlog_cluster::{CONFIG_FILE, Config, resume_records};
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Shell, Watched, eventually, pid_of};

/// When no node answers, `status` fails, and still lists them.
fn status_of_stopped(shell: &Shell, flags: &str) -> String {
    let output = shell.command(&format!("status {flags}")).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_cluster_stops_on_a_signal_and_resumes_with_its_data() {
    let mut shell = Shell::with_cluster("");
    shell.run("mkdir /kept");
    let nodes = shell.nodes();
    assert_eq!(nodes.len(), 14);
    assert_eq!(nodes.iter().filter(|node| node["leading"] == true).count(), 1);
    assert!(nodes.iter().all(|node| node["up"] == true && node["http"].is_string()));
    assert_eq!(shell.node("acceptor-0-1")["roles"], json!(["acceptor"]));

    let processes: Vec<_> = nodes.iter().map(Watched::node).collect();
    assert!(shell.end_up(Signal::INT));
    assert!(!processes.iter().any(Watched::is_running));
    let status: Value = serde_json::from_str(&status_of_stopped(&shell, "--json")).unwrap();
    let nodes = status["nodes"].as_array().unwrap();
    assert!(nodes.iter().all(|node| node["up"] == false && node["pid"].is_null()));
    shell.fail("verify", "could not be compared");
    shell.fail("mkdir /lost --timeout 0.2", "[unavailable]");

    shell.up("");
    assert_eq!(shell.run("ls"), "kept/");
    assert!(shell.run("verify").contains("3 replicas agree"));
}

#[test]
fn nodes_do_not_outlive_a_killed_launcher() {
    let mut shell = Shell::with_cluster("--plain");
    let processes: Vec<_> = shell.nodes().iter().map(Watched::node).collect();
    shell.end_up(Signal::KILL);
    eventually("the nodes are gone", || !processes.iter().any(Watched::is_running));
}

#[test]
fn a_dead_node_is_reported_and_left_dead() {
    let shell = Shell::with_cluster("--unbatchers 0");
    kill_process(shell.pid("batcher-0"), Signal::KILL).unwrap();
    eventually("it is reported", || shell.read("up.log").contains("batcher-0 died"));
    shell.run("mkdir /a");
    assert!(shell.run("status").contains("batcher-0: down"));
}

#[test]
fn a_dead_node_is_restarted_when_that_is_asked_for() {
    let shell = Shell::with_cluster("--plain --restart");
    let old = shell.node("node-1");
    kill_process(pid_of(&old), Signal::KILL).unwrap();
    eventually("it is back", || {
        let node = shell.node("node-1");
        node["up"] == true && node["pid"] != old["pid"]
    });
}

#[test]
fn status_answers_while_a_node_is_frozen() {
    let shell = Shell::with_cluster("--plain");
    let pid = shell.pid("node-2");
    kill_process(pid, Signal::STOP).unwrap();
    assert_eq!(shell.node("node-2")["error"], "no answer in time");
    kill_process(pid, Signal::CONT).unwrap();
}

#[test]
fn status_of_a_thousand_nodes_fits_on_a_screen() {
    let shell = Shell::new();
    shell.write("hosts", "127.0.0.1");
    shell.run("init --hosts hosts --base-port 2000 --batchers 400 --unbatchers 293 --shards 100");
    let status = status_of_stopped(&shell, "--config cluster.toml");
    assert!(status.contains("0 of 1000 nodes up") && status.lines().count() < 24, "{status}");
}

#[test]
fn init_says_what_is_tolerated_and_overwrites_nothing() {
    let shell = Shell::new();
    shell.write("hosts", "a1 a\na2 a\nb1 b\nb2 b");
    let said = shell.run("init --hosts hosts");
    assert!(
        said.contains("any one host is lost") && said.contains("STOPS serving without zone"),
        "{said}"
    );
    let written = shell.read("cluster.toml");
    shell.fail("init --hosts hosts", "exists");
    assert_eq!(shell.read("cluster.toml"), written);
}

#[test]
fn the_demo_survives_its_leader_and_cleans_up() {
    let shell = Shell::new();
    let mut demo = shell.command("demo --seconds 2 --rate 1000");
    demo.env("TMPDIR", shell.path("")).stdout(Stdio::piped()).stderr(Stdio::piped());
    let (demo, mut config) = (demo.spawn().unwrap(), None);
    eventually("the demo has made its cluster", || {
        let mut folders = shell.path("").read_dir().unwrap().flatten();
        config = folders.find_map(|folder| Config::load(folder.path().join(CONFIG_FILE)).ok());
        config.is_some()
    });
    let output = demo.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(
        said.contains("took over") && said.contains("Wrong answers: 0.") && said.contains("agree"),
        "{said}"
    );
    assert_eq!(shell.path("").read_dir().unwrap().count(), 0);
    assert_eq!(resume_records::list(config.unwrap().cluster), Vec::<PathBuf>::new());
}

#[test]
fn completions_name_the_commands() {
    assert!(Shell::new().run("completions bash").contains("set-attr"));
}

#[test]
fn a_cluster_outlives_the_reader_of_its_output() {
    let mut shell = Shell::new();
    shell.up_unheard("--plain");
    eventually("it serves", || shell.command("mkdir /a").output().unwrap().status.success());
    assert!(shell.end_up(Signal::TERM));
}

/// The files at or below `path` that others than their owner can reach and read.
fn open_to_others(path: &Path) -> Vec<PathBuf> {
    let metadata = path.metadata().unwrap();
    match (metadata.permissions().mode() & 0o077, metadata.is_dir()) {
        (0, _) => Vec::new(),
        (_, false) => vec![path.into()],
        (_, true) => {
            path.read_dir().unwrap().flat_map(|it| open_to_others(&it.unwrap().path())).collect()
        }
    }
}

#[test]
fn data_logs_and_backups_are_for_their_owner_alone() {
    let shell = Shell::new();
    // The umask is set in a shell, since it would affect every other test in this process.
    let script = "umask 022; mkdir -p open/ours open/restored; cd open
        $0 up --plain > ../ready & up=$!; trap 'kill $up; wait' EXIT
        until test -s ../ready; do kill -0 $up; sleep 0.05; done
        $0 mkdir /secret; $0 backup --to new; $0 backup --to ours
        $0 restore --from new --dir restored --generation 1";
    let mut sh = Command::new("sh");
    sh.args(["-ec", script, env!("CARGO_BIN_EXE_gridlog")]).env_remove("GRIDLOG_CONFIG");
    assert!(sh.current_dir(shell.path("")).status().unwrap().success());

    let mut open = open_to_others(&shell.path("open"));
    open.retain(|file| {
        !["cluster.toml", "members.json", "manifest.json"].iter().any(|it| file.ends_with(it))
    });
    assert_eq!(open, [] as [PathBuf; 0]);
}

#[test]
fn init_gives_a_cluster_no_other_clusters_keys() {
    let shell = Shell::new();
    shell.write("hosts", "127.0.0.1");
    let init = "init --hosts hosts --plain --tls --output";
    shell.run(&format!("{init} staging.toml"));
    let authority = shell.read("certs/ca.pem");
    for flags in ["", "--certs certs"] {
        shell.fail(&format!("{init} production.toml {flags}"), "another cluster's keys");
    }
    assert!(!shell.path("production.toml").exists() && shell.read("certs/ca.pem") == authority);

    shell.run(&format!("{init} production.toml --certs production"));
    assert_ne!(shell.read("production/ca.pem"), authority);
    assert!(shell.read("production.toml").contains("dir = \"production\""));

    // An authority alone is taken if it is asked for.
    for name in ["admin", "node-0", "node-1", "node-2"] {
        std::fs::remove_file(shell.path(&format!("certs/{name}.pem"))).unwrap();
    }
    shell.fail(&format!("{init} third.toml"), "another cluster's keys");
    shell.run(&format!("{init} third.toml --certs certs"));
    assert_eq!(shell.read("certs/ca.pem"), authority);
    shell.fail("init --hosts hosts --certs unused", "add --tls");
}
