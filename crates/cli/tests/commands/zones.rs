//! A cluster in three zones, which heals itself.

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Shell, eventually, pid_of};
use crate::hosts::metrics;

const LAYOUT: &str = "--zones 3 --unbatchers 0 --lanes 1";

fn kill(shell: &Shell, is_victim: impl Fn(&Value) -> bool) {
    for node in shell.nodes().into_iter().filter(is_victim) {
        kill_process(pid_of(&node), Signal::KILL).unwrap();
    }
}

fn rows(shell: &Shell) -> usize {
    shell.status()["grid"]["columns"][0].as_array().unwrap().len()
}

fn is_member(shell: &Shell, name: &str) -> bool {
    shell.nodes().iter().any(|node| node["name"] == name)
}

#[test]
fn a_zone_and_then_an_acceptor_and_a_replica_are_lost_and_no_operator_is_needed() {
    let mut shell = Shell::with_cluster(LAYOUT);
    let mut pipe = shell.pipe("--timeout 60");
    pipe.ok(json!({"op": "mkdir", "path": "/v"}));
    let page = metrics(shell.node("leader-0")["http"].as_str().unwrap());
    let crossed =
        page.lines().find_map(|it| it.strip_prefix("gridlog_network_cross_zone_bytes_total"));
    assert!(crossed.is_some_and(|count| !count.ends_with(" 0")), "{page}");
    kill(&shell, |node| node["zone"] == "z1");
    shell.run("healing on --absence 2");
    eventually("the grid has shrunk", || rows(&shell) == 2);
    pipe.ok(json!({"op": "create", "path": "/v/a"}));

    kill(&shell, |node| node["name"] == "acceptor-0-1" || node["name"] == "replica-0-2");
    pipe.ok(json!({"op": "create", "path": "/v/b"}));
    eventually("the replica has been replaced", || !is_member(&shell, "replica-0-2"));
    assert_eq!(shell.node("spare-2")["roles"], json!(["replica"]));
    eventually("a spare has the seat", || shell.status()["grid"].to_string().contains("spare-1"));

    shell.end_up(Signal::TERM);
    shell.up(LAYOUT);
    eventually("the grid has grown", || rows(&shell) == 3);
    assert_eq!(pipe.ok(json!({"op": "quota_get", "path": "/v"}))["used_names"], 2);
    shell.run("verify");
}

fn host_of(node: &Value) -> String {
    node["address"].as_str().unwrap().split(':').next().unwrap().into()
}

#[test]
fn one_command_drains_a_machine_and_one_replaces_a_dead_one() {
    let shell = Shell::with_cluster(&format!("{LAYOUT} --spares 0 --tls"));
    shell.run("mkdir /v");
    let count_on = |host: &str| shell.nodes().iter().filter(|it| host_of(it) == host).count();
    let drained = host_of(&shell.node("replica-0-0"));
    shell.fail(&format!("member drain --host {drained}"), "no running spare");
    assert_eq!(shell.status()["epoch"], 0);
    shell.fail("member add-spare --host 127.0.1.9", "--zone");
    shell.run("member add-spare --host 127.0.1.9 --zone z1");
    shell.run(&format!("member drain --host {drained}"));
    assert_eq!(count_on(&drained), 0);

    let dead = host_of(&shell.node("replica-0-1"));
    let count = count_on(&dead);
    kill(&shell, |node| host_of(node) == dead);
    shell.run(&format!("member replace --host {dead} --with 127.0.2.9"));
    assert_eq!((count_on(&dead), count_on("127.0.2.9")), (0, count));
    eventually("the grid is whole", || rows(&shell) == 3);
    shell.run("stat /v");
    shell.run("verify");
}

#[test]
fn a_new_node_takes_the_zone_of_its_host() {
    let shell = Shell::with_cluster(&format!("{LAYOUT} --grid 3x1"));
    let (seat, spare_host) = (shell.node("acceptor-0-2"), "127.0.1.3");
    assert_eq!(seat["zone"], "z3");
    let order = format!("member replace --host {} --with {spare_host}", host_of(&seat));
    shell.fail(&order, "with zone z1, which would hold a whole write quorum");
    shell.fail(&format!("member add-spare --host {spare_host} --zone z3"), "is in zone z1");
    assert_eq!(shell.status()["epoch"], 0);

    shell.run("shard add");
    let new = shell.nodes().into_iter().filter(|it| it["shard"] == 1);
    assert_eq!(Vec::from_iter(new.map(|it| it["zone"].clone())), ["z1", "z2", "z3"]);

    shell.run("member move acceptor-0-2 --zone=");
    kill(&shell, |node| node["name"] == "acceptor-0-1");
    let verdict = shell.command("health --may-stop z3").output().unwrap();
    assert!(String::from_utf8_lossy(&verdict.stdout).contains("no working quorum"), "{verdict:?}");
}

#[test]
fn a_purchase_is_sized_without_a_hosts_file() {
    let shell = Shell::new();
    let said = shell.run("init --rate 3900000 --files 2000000000 --sidecars 24");
    assert!(said.contains("66 machines with 387 cores"), "{said}");
    assert!(said.contains("add 60 gateways with 2 cores"), "{said}");
    assert!(!shell.path("cluster.toml").exists());
    shell.fail("init", "--hosts");
}
