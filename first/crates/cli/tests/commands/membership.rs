//! Changing a cluster while it serves.

use std::thread;

use gridlog_cluster::Ports;
use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::harness::{Shell, eventually, is_running, pid_of};

/// Makes `change` while a client writes and reads. No request may fail, and no write may be lost.
fn while_serving(shell: &Shell, change: impl FnOnce() + Send) -> u64 {
    let mut pipe = shell.pipe("--timeout 60");
    pipe.ok(json!({"op": "mkdir", "path": "/v"}));
    let mut files = 0;
    thread::scope(|scope| {
        let changing = scope.spawn(change);
        while !changing.is_finished() {
            files += 1;
            pipe.ok(json!({"op": "create", "path": format!("/v/{files}")}));
            assert_eq!(pipe.ok(json!({"op": "quota_get", "path": "/v"}))["used_names"], files);
        }
    });
    shell.run("verify");
    files
}

#[test]
fn every_node_can_be_replaced_and_the_cluster_still_resumes() {
    let mut shell = Shell::with_cluster("");
    let originals = shell.nodes();
    let files = while_serving(&shell, || {
        for node in &originals {
            shell.run(&format!("member replace {}", node["name"].as_str().unwrap()));
        }
    });
    assert_eq!(shell.nodes().len(), originals.len());
    eventually("the first nodes are gone", || !originals.iter().map(pid_of).any(is_running));
    assert!(!shell.read("up.log").contains("died"), "{}", shell.read("up.log"));
    shell.end_up(Signal::TERM);
    shell.up("");
    assert!(shell.run("quota get /v").starts_with(&format!("names: {files} used")));
}

#[test]
fn dead_nodes_can_be_replaced() {
    let shell = Shell::with_cluster("--unbatchers 0");
    while_serving(&shell, || {
        for name in ["acceptor-0-0", "replica-0-1", "batcher-1"] {
            kill_process(shell.pid(name), Signal::KILL).unwrap();
            let heir = shell.run(&format!("member replace {name}"));
            assert_eq!(shell.node(&heir)["up"], true);
        }
    });
}

#[test]
fn a_node_of_the_plain_layout_can_be_replaced() {
    let shell = Shell::with_cluster("--plain");
    let leader = shell.status()["leader"].as_str().unwrap().to_owned();
    while_serving(&shell, || _ = shell.run(&format!("member replace {leader}")));
}

#[test]
fn the_grid_can_be_reshaped() {
    let shell = Shell::with_cluster("--unbatchers 0");
    while_serving(&shell, || {
        for (shape, columns) in [("2x2", 2), ("3x2 --write-quorum 3", 2), ("3x1", 1)] {
            assert_eq!(shell.run(&format!("grid reshape {shape}")).lines().count(), columns);
        }
    });
    assert_eq!(shell.status()["grid"]["write_quorum"], 2);
    assert_eq!(shell.run("status").matches("spare").count(), 3);
}

#[test]
fn nodes_can_be_added_moved_and_removed() {
    let (shell, mut ports) = (Shell::with_cluster(""), Ports::default());
    while_serving(&shell, || {
        assert_eq!(shell.run("member add batcher,unbatcher --name edge"), "edge");
        shell.run("member remove batcher-0");
        shell.run("member remove batcher-1");
        for name in ["acceptor-0-2", "replica-0-0", "edge"] {
            let (address, http) = (ports.take().unwrap(), ports.take().unwrap());
            shell.run(&format!("member move {name} --address {address} --http {http}"));
            assert_eq!(shell.node(name)["address"], address);
        }
    });
}

#[test]
fn an_unsafe_change_is_refused_with_the_reason_and_changes_nothing() {
    let shell = Shell::with_cluster("--leaders 1 --unbatchers 0");
    shell.fail("member remove leader-0", "at least one leader");
    shell.fail("member remove acceptor-0-0", "has a seat");
    shell.fail("member remove nobody", "no node is named");
    shell.fail("member add proxy --name proxy-0", "already");
    shell.fail("member add replica --shard 5", "--shard from 0 to 0");
    shell.fail("member replace acceptor-0-0 --with acceptor-0-1", "choose a spare");
    shell.fail("grid reshape 3x1 --write-quorum 4", "does not fit");
    shell.fail("vouch proxy-0", "not an acceptor");
    kill_process(shell.pid("proxy-1"), Signal::KILL).unwrap();
    eventually("its death is known", || shell.read("up.log").contains("proxy-1 died"));
    shell.fail("member remove proxy-0", "no running proxy would be left");
    assert_eq!(shell.status()["epoch"], 0);
}

#[test]
fn vouching_lets_a_column_go_on_without_its_third_acceptor() {
    let shell = Shell::with_cluster("--unbatchers 0");
    shell.run("mkdir /kept");
    let names = ["acceptor-0-0", "acceptor-0-1", "acceptor-0-2"];
    names
        .map(|name| shell.pid(name))
        .into_iter()
        .for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
    eventually("they are dead", || shell.read("up.log").matches("died").count() == 3);
    let _restarted: Vec<_> = names[..2].iter().map(|name| shell.start_node(name)).collect();
    eventually("status says for whom it waits", || {
        shell.nodes().iter().any(|node| node["waiting"].to_string().contains("acceptor-0-2"))
            && names[..2].iter().all(|name| shell.node(name)["up"] == true)
    });
    shell.fail("ls --timeout 0.5", "[unavailable]");
    shell.run("vouch acceptor-0-0 acceptor-0-1");
    assert_eq!(shell.run("ls --timeout 60"), "kept/");
}
