//! A cluster in three zones, which heals itself.

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Shell, eventually, pid_of};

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
