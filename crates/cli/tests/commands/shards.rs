//! Adding, filling and draining shards while a client works across them.

use std::process::Stdio;
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Shell, Watched, eventually};

const VOLUMES: u64 = 6;

/// Makes `change` while a client creates files and renames each into the next volume. No request
/// may fail. Returns how many files there are.
fn while_serving(shell: &Shell, change: impl FnOnce() + Send) -> u64 {
    let mut pipe = shell.pipe("--timeout 60");
    (0..VOLUMES).for_each(|it| drop(pipe.ok(json!({"op": "mkdir", "path": format!("/v{it}")}))));
    let mut files = 0;
    thread::scope(|scope| {
        let changing = scope.spawn(change);
        while !changing.is_finished() {
            let [from, to] = [files, files + 1].map(|it| format!("/v{}/{files}", it % VOLUMES));
            pipe.ok(json!({"op": "create", "path": from}));
            pipe.ok(json!({"op": "rename", "from": from, "to": to}));
            pipe.ok(json!({"op": "stat", "path": to}));
            files += 1;
        }
    });
    assert_eq!(count_files(shell), files);
    shell.run("verify");
    files
}

fn count_files(shell: &Shell) -> u64 {
    let mut pipe = shell.pipe("--timeout 60");
    let used = |it| pipe.ok(json!({"op": "quota_get", "path": format!("/v{it}")}));
    (0..VOLUMES).map(used).map(|quota| quota["used_names"].as_u64().unwrap()).sum()
}

/// The words after `first` on the line that starts with it.
fn row(table: &str, first: &str) -> Vec<String> {
    let mut rows = table.lines().map(str::split_whitespace);
    let row = rows.find_map(|mut words| (words.next() == Some(first)).then_some(words));
    row.unwrap_or_else(|| panic!("no {first} in {table}")).map(String::from).collect()
}

fn shard_of(shell: &Shell, volume: &str) -> String {
    row(&shell.run("volume list"), volume).remove(0)
}

#[test]
fn every_volume_can_leave_the_first_shard_and_the_cluster_still_resumes() {
    let mut shell = Shell::with_cluster("");
    let first = ["replica-0-0", "replica-0-1"].map(|name| Watched::new(shell.pid(name)));
    let files = while_serving(&shell, || {
        shell.fail("shard drain 0", "only shard");
        assert_eq!(shell.run("shard add"), "1");
        for shard in ["1", "0", "1"] {
            shell.run(&format!("volume move v3 {shard}"));
            assert_eq!(shard_of(&shell, "v3"), shard);
        }
        shell.run("shard rebalance");
        assert_eq!(row(&shell.run("shard list"), "1").last().unwrap(), "50%");
        shell.run("shard drain 0");
    });
    assert_eq!(shell.run("shard list").lines().count(), 2);
    eventually("the first shard is gone", || !first.iter().any(Watched::is_running));
    let processes: Vec<_> = shell.nodes().iter().map(Watched::node).collect();
    shell.end_up(Signal::KILL);
    eventually("the nodes are gone", || !processes.iter().any(Watched::is_running));
    shell.up("");
    assert_eq!(count_files(&shell), files);
}

#[test]
fn a_move_that_is_cut_short_can_be_cancelled_or_finished() {
    let shell = Shell::with_cluster("--shards 2 --replicas 2");
    shell.run("mkdir /v");
    shell.run("create /v/kept");
    let from = shard_of(&shell, "v");
    let to = if from == "0" { "1" } else { "0" };
    let laggard = shell.pid(&format!("replica-{to}-0"));
    for (ending, home) in [("cancel", from.as_str()), ("finish", to)] {
        kill_process(laggard, Signal::STOP).unwrap();
        shell.fail(&format!("volume move v {to} --timeout 5"), "and 2 must");
        shell.fail(&format!("volume move v {to}"), "under way");
        kill_process(laggard, Signal::CONT).unwrap();
        shell.run(&format!("create /v/before-{ending}"));
        shell.run(&format!("shard {ending}"));
        assert_eq!(shard_of(&shell, "v"), home);
    }
    shell.fail("shard cancel", "nothing is moving");
    assert_eq!(shell.run("ls /v"), "before-cancel\nbefore-finish\nkept");
    shell.run("verify");
}

/// `member replace` is frozen as soon as it has added its node, and a whole drain runs meanwhile.
/// Any timing must pass. The tests of `gridlog_cluster::change` go through the orders one by one.
#[test]
fn a_replace_that_a_drain_overtakes_does_not_bring_the_shard_back() {
    let shell = Shell::with_cluster("--shards 2 --replicas 2");
    shell.run("shard drain 1 --keep");
    let mut replace = shell.command("member replace replica-1-0 --name new --timeout 30");
    let mut replace = replace.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    eventually("the node is added", || shell.run("status --json").contains("\"new\""));
    kill_process(Pid::from_child(&replace), Signal::STOP).unwrap();
    shell.run("shard drain 1");
    kill_process(Pid::from_child(&replace), Signal::CONT).unwrap();
    replace.wait().unwrap();
    assert_eq!(shell.status()["shards"], 1, "{}", shell.run("shard list"));
    assert_eq!(shell.run("shard add"), "2");
}

#[test]
fn a_move_of_what_is_not_there_is_refused() {
    let shell = Shell::with_cluster("");
    shell.run("mkdir /v");
    shell.fail("volume move w 0", "no volume is named");
    shell.fail("volume move v 7", "no shard 7");
}
