//! Running a cluster, and looking at it.

use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::harness::{Shell, eventually, is_running, pid_of};

#[test]
fn a_cluster_stops_on_a_signal_and_resumes_with_its_data() {
    let mut shell = Shell::with_cluster("");
    shell.run("mkdir /kept");
    let nodes = shell.nodes();
    assert_eq!(nodes.len(), 14);
    assert_eq!(nodes.iter().filter(|node| node["leading"] == true).count(), 1);
    assert!(nodes.iter().all(|node| node["up"] == true && node["http"].is_string()));
    assert_eq!(shell.node("acceptor-0-1")["roles"], json!(["acceptor"]));

    assert!(shell.end_up(Signal::INT));
    assert!(!nodes.iter().map(pid_of).any(is_running));
    assert!(shell.nodes().iter().all(|node| node["up"] == false && node["pid"].is_null()));
    shell.fail("verify", "could not be compared");
    shell.fail("mkdir /lost --timeout 0.2", "[unavailable]");

    shell.up("");
    assert_eq!(shell.run("ls"), "kept/");
    assert!(shell.run("verify").contains("3 replicas agree"));
}

#[test]
fn nodes_do_not_outlive_a_killed_launcher() {
    let mut shell = Shell::with_cluster("--plain");
    let pids: Vec<_> = shell.nodes().iter().map(pid_of).collect();
    shell.end_up(Signal::KILL);
    eventually("the nodes are gone", || !pids.iter().copied().any(is_running));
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
    let status = shell.run("status --config cluster.toml");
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
    let output = shell
        .command("demo --seconds 2 --rate 1000")
        .env("TMPDIR", shell.path(""))
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(
        said.contains("took over") && said.contains("Wrong answers: 0.") && said.contains("agree"),
        "{said}"
    );
    assert_eq!(shell.path("").read_dir().unwrap().count(), 0);
}

#[test]
fn completions_name_the_commands() {
    assert!(Shell::new().run("completions bash").contains("set-attr"));
}
