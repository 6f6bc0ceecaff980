//! Volumes that are spread over partitions, by an operator, by the planner and by an import.

use std::collections::BTreeSet;
use std::thread;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Pipe, Shell, eventually};

/// Imports `directories` directories of `files` files each into `/v`. Returns how many names.
fn import(shell: &Shell, directories: u64, files: u64, name_bytes: usize) -> u64 {
    let path =
        |n: u64| format!("/v/d{:03}/{:0name_bytes$}\0", n / files * 37 % directories, n % files);
    shell.write("listing", (0..directories * files).map(path).collect::<String>());
    shell.run("import listing");
    directories * (files + 1)
}

fn used_names(pipe: &mut Pipe) -> u64 {
    pipe.ok(json!({"op": "quota_get", "path": "/v"}))["used_names"].as_u64().unwrap()
}

/// The volume's shards, and its home partition with the number of others.
fn location(shell: &Shell) -> (String, String) {
    let list = shell.run("volume list");
    let row: Vec<_> = list.lines().nth(1).unwrap().split_whitespace().collect();
    (row[1].into(), row[2].into())
}

fn planner(shell: &Shell) -> Value {
    shell.status()["planner"].clone()
}

/// Makes `change` while a client creates files, renames each to another directory and lists that.
/// No request may fail. Returns how many files it made.
fn while_serving(shell: &Shell, directories: u64, change: impl FnOnce() + Send) -> u64 {
    let (mut pipe, mut files) = (shell.pipe("--timeout 60"), 0);
    thread::scope(|scope| {
        let changing = scope.spawn(change);
        while !changing.is_finished() {
            let [from, to] =
                [files, files * 7 + 3].map(|it| format!("/v/d{:03}", it % directories));
            let (from, moved) = (format!("{from}/new-{files}"), format!("{to}/moved-{files}"));
            let id = pipe.ok(json!({"op": "create", "path": from}))["id"].clone();
            pipe.ok(json!({"op": "rename", "from": from, "to": moved}));
            assert_eq!(pipe.ok(json!({"op": "stat", "path": moved}))["id"], id);
            pipe.refused(json!({"op": "stat", "path": from}), "not_found");
            let page = pipe.ok(json!({"op": "list", "path": "/v"}));
            assert_eq!(page["entries"].as_array().unwrap().len() as u64, directories);
            files += 1;
        }
    });
    files
}

#[test]
fn an_operator_splits_a_serving_volume_and_then_moves_and_drains_all_of_it() {
    let shell = Shell::with_cluster("--shards 2 --replicas 2");
    let names = import(&shell, 4, 10_000, 40);
    shell.fail("split /v/none --at m", "no such file");
    shell.fail("split /v --at a/b", "makes no sense");
    let files = while_serving(&shell, 4, || {
        let said = shell.run("split /v --at d002");
        assert_eq!(shell.run("split /v --at d002"), said);
        let (shards, partitions) = location(&shell);
        assert!(shards == "0,1" && partitions.ends_with("+1"), "{shards} {partitions}");
        eventually("the status shows it", || shell.run("status").contains("SPLIT VOLUME"));
        shell.run("volume move v 1");
        assert_eq!(location(&shell), ("1".into(), partitions));
        shell.run("split /v/d000 --at 5");
        assert_eq!(location(&shell).0, "0,1");
        shell.run("shard drain 1");
        assert_eq!(location(&shell).0, "0");
    });
    assert_eq!(used_names(&mut shell.pipe("--timeout 60")), names + files);
    shell.run("verify");
}

#[test]
fn under_tls_the_planner_splits_and_merges_across_a_failover_until_it_is_paused() {
    let shell = Shell::with_cluster("--shards 2 --replicas 2 --tls");
    let names = import(&shell, 8, 20, 10);
    let has_worked = || {
        let counts = &planner(&shell)["counts"];
        ["splits", "transfers", "merges"].iter().all(|count| counts[count].as_u64() > Some(2))
    };
    let files = while_serving(&shell, 8, || {
        shell.run("settings set auto-split stress");
        eventually("the planner has worked", has_worked);
        let leader = shell.status()["leader"].as_str().unwrap().to_owned();
        kill_process(shell.pid(&leader), Signal::KILL).unwrap();
        eventually("another leads", || {
            shell.status()["leader"].as_str().is_some_and(|it| it != leader)
        });
        eventually("the next planner has worked", has_worked);
        shell.run("split --pause");
        eventually("it has paused", || planner(&shell)["is_paused"] == true);
    });
    assert_eq!(used_names(&mut shell.pipe("--timeout 60")), names + files);
    shell.run("verify");
    shell.run("split --resume");
    eventually("it has resumed", || planner(&shell)["is_paused"] == false);
}

/// The replicas' limit makes a partition 16 MiB.
fn small_shards(flags: &str) -> Shell {
    let mut shell = Shell::with_cluster(flags);
    shell.end_up(Signal::TERM);
    let config = shell.read("gridlog-data/cluster.toml");
    shell.write(
        "gridlog-data/cluster.toml",
        config.replace("[settings]\n", "[settings]\nmemory_limit_mib = 64\n"),
    );
    shell.up("");
    shell
}

fn shards_of(volume: &Value) -> BTreeSet<u64> {
    volume["places"]
        .as_array()
        .into_iter()
        .flatten()
        .map(|it| it["shard"].as_u64().unwrap())
        .collect()
}

#[test]
fn a_volume_outgrows_its_shard_once_another_has_been_added() {
    let shell = small_shards("--replicas 2");
    let names = import(&shell, 100, 1200, 200);
    assert_eq!(location(&shell).0, "0");
    let files = while_serving(&shell, 100, || {
        shell.run("shard add");
        shell.run("shard rebalance");
        eventually("it is on both shards", || {
            let volume = &planner(&shell)["volumes"][0];
            shards_of(volume).len() == 2 && volume["is_moving"] == false
        });
    });
    assert_eq!(used_names(&mut shell.pipe("--timeout 60")), names + files);
    shell.run("verify");
}

#[test]
fn an_import_that_no_one_shard_could_hold_is_spread_as_it_loads() {
    let shell = small_shards("--shards 3 --replicas 2");
    let names = import(&shell, 3, 100_000, 200);
    assert_eq!(location(&shell).0, "0,1,2");
    assert_eq!(used_names(&mut shell.pipe("--timeout 60")), names);
    eventually("the planner has seen it", || planner(&shell)["split_volumes"] == 1);
    assert_eq!(planner(&shell)["counts"]["moved_bytes"], 0);
}
