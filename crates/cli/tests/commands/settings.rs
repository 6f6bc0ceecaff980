//! Settings that decide results are in the log, and no edit of a file changes a result.

use std::fs;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Pipe, Shell, Watched, eventually};

const CONFIG: &str = "gridlog-data/cluster.toml";
const REPLICAS: [&str; 2] = ["replica-0-0", "replica-0-1"];

/// Waits until `ms` of log time have passed, which a lease of that length measures.
fn let_log_time_pass(shell: &Shell, ms: u64) {
    let mut pipe = shell.pipe("--timeout 60");
    pipe.ask(json!({"op": "create", "path": "/v/clock"}));
    pipe.ok(json!({"op": "lease_acquire", "path": "/v/clock", "ttl_ms": ms}));
    let mut lease = || pipe.ok(json!({"op": "stat", "path": "/v/clock"}))["lease"].take();
    eventually("the lease has run out", || lease().is_null());
}

fn open_session(pipe: &mut Pipe) -> Value {
    pipe.ok(json!({"op": "open_session"}))["client"].take()
}

fn create_as(client: &Value, seq: u64, path: &str) -> Value {
    json!({"op": "create", "path": path, "client": client, "seq": seq})
}

/// Stops the cluster cleanly, writes `session_ttl_s` into its file, and starts it again. One
/// replica replays its journal, and the other has lost its disk and starts from slot 1.
fn restart_with_session_ttl_s(shell: &mut Shell, seconds: u64) {
    assert!(shell.end_up(Signal::TERM));
    let text = shell.read(CONFIG);
    let others: Vec<_> = text.lines().filter(|line| !line.starts_with("session_ttl_s")).collect();
    let edited = format!("\n[settings]\nsession_ttl_s = {seconds}\n");
    shell.write(CONFIG, others.join("\n").replace("\n[settings]\n", &edited));
    fs::remove_dir_all(shell.path(&format!("gridlog-data/{}", REPLICAS[1]))).unwrap();
    shell.up("");
    let is_serving = |name| shell.node(name)["replica"]["serving"] == true;
    eventually("both replicas serve", || REPLICAS.into_iter().all(is_serving));
}

#[test]
fn lowering_session_ttl_s_in_the_file_loses_no_acknowledged_write() {
    let mut shell = Shell::with_cluster("--replicas 2");
    shell.run("mkdir /v");
    let mut pipe = shell.pipe("--timeout 60");
    let client = open_session(&mut pipe);
    let_log_time_pass(&shell, 1500);
    let created = pipe.ok(create_as(&client, 1, "/v/kept"));

    restart_with_session_ttl_s(&mut shell, 1);
    let found = shell.pipe("--timeout 60").ok(json!({"op": "stat", "path": "/v/kept"}));
    assert_eq!(found["id"], created["id"]);
    shell.run("verify");
    let log = shell.read("gridlog-data/replica-0-0.log");
    assert!(log.contains("gridlog settings set session-ttl 1s"), "{log}");
}

#[test]
fn raising_the_session_ttl_never_runs_a_write_that_was_refused() {
    let mut shell = Shell::with_cluster("--replicas 2");
    shell.run("mkdir /v");
    shell.run("settings set session-ttl 1s");
    let mut pipe = shell.pipe("--timeout 60");
    let client = open_session(&mut pipe);
    let_log_time_pass(&shell, 1500);
    pipe.refused(create_as(&client, 1, "/v/refused"), "session_expired");

    shell.run("settings set session-ttl 2m");
    restart_with_session_ttl_s(&mut shell, 600);
    shell.fail("stat /v/refused", "no such");
    shell.run("verify");
    assert_eq!(shell.status()["settings"]["session_ttl_ms"], 120_000);
}

#[test]
fn lowering_the_session_ttl_spares_open_sessions_and_a_restore_keeps_it() {
    let mut shell = Shell::with_cluster("");
    shell.run("mkdir /v");
    let mut pipe = shell.pipe("--timeout 60");
    let earlier = open_session(&mut pipe);
    assert!(shell.run("settings").contains("session-ttl  90s"));
    shell.fail("settings set session-ttl 10ms", "session-ttl must be from 1s to 24h");
    shell.fail("settings set session-ttl 20", "a unit");
    shell.fail("settings set patience 1s", "the settings in the log are: session-ttl");
    assert!(shell.run("settings set session-ttl 1s").contains("session-ttl  1s"));

    let later = open_session(&mut pipe);
    pipe.ok(create_as(&earlier, 1, "/v/a"));
    let_log_time_pass(&shell, 1500);
    pipe.ok(create_as(&earlier, 2, "/v/b"));
    pipe.refused(create_as(&later, 1, "/v/c"), "session_expired");

    shell.run("backup --to backup");
    assert!(shell.end_up(Signal::TERM));
    fs::remove_dir_all(shell.path("gridlog-data")).unwrap();
    shell.run("restore --from backup --dir gridlog-data --generation 1");
    shell.up("");
    assert!(shell.run("status").contains("session-ttl 1s"));
    let mut pipe = shell.pipe("--timeout 60");
    pipe.ok(json!({"op": "stat", "path": "/v/b"}));
    let restored = open_session(&mut pipe);
    let_log_time_pass(&shell, 1500);
    pipe.refused(create_as(&restored, 1, "/v/c"), "session_expired");
}

#[test]
fn a_file_whose_starting_state_was_edited_is_refused_by_disks_and_by_peers() {
    let shell = Shell::with_cluster("--shards 2 --replicas 2");
    shell.run("mkdir /v");
    let (name, sound) = (REPLICAS[0], shell.read(CONFIG));
    let pid = shell.pid(name);
    let replica = Watched::new(pid);
    kill_process(pid, Signal::TERM).unwrap();
    eventually("the replica has stopped", || !replica.is_running());
    let start = format!("--config edited.toml node --name {name} --data gridlog-data/{name}");
    let edits = [
        sound.replace("shards = 2", "shards = 1"),
        sound.replace("write_quorum = 2", "write_quorum = 1"),
        format!("{sound}\n[[pin]]\nshard = 1\npartitions = [0]\n"),
        format!("{sound}\n[first_settings]\nsession_ttl_ms = 1000\n"),
        format!("{sound}\n[restored]\nbackup = \"0\"\nslot = 1\n"),
    ];
    for edited in &edits {
        shell.write("edited.toml", edited);
        shell.fail(&start, "its log begins from another state");
        shell.fail("--config edited.toml status", "begins from another state");
    }

    // With an empty disk there is only the peers' word. It needs time to arrive on a busy machine.
    fs::remove_dir_all(shell.path(&format!("gridlog-data/{name}"))).unwrap();
    shell.write("edited.toml", edits[0].replace("patience_ms = 100", "patience_ms = 5000"));
    shell.fail(&start, "does not match its peers");

    let harmless = sound.replace("patience_ms = 100", "patience_ms = 150\nlanes = 2");
    shell.write(CONFIG, harmless.replace("127.0.0.1", "localhost"));
    let _node = shell.start_node(name);
    eventually("the replica serves", || shell.node(name)["replica"]["serving"] == true);
    shell.run("verify");
}
