//! Changing a cluster while it serves.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread;

use gridlog_cluster::{Config, Ports};
use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::harness::{Shell, Watched, eventually};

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
    let processes: Vec<_> = originals.iter().map(Watched::node).collect();
    let files = while_serving(&shell, || {
        for node in &originals {
            shell.run(&format!("member replace {}", node["name"].as_str().unwrap()));
        }
    });
    assert_eq!(shell.nodes().len(), originals.len());
    eventually("the first nodes are gone", || !processes.iter().any(Watched::is_running));
    assert!(!shell.read("up.log").contains("died"), "{}", shell.read("up.log"));
    shell.end_up(Signal::TERM);
    shell.up("");
    assert!(shell.run("quota get /v").starts_with(&format!("names: {files} used")));
}

/// `up` records the membership a moment after each change, and may be killed before it has.
fn check_resumes_from_an_old_membership(change: &str) {
    let mut shell = Shell::with_cluster("");
    shell.run("mkdir /kept");
    let batcher = Watched::new(shell.pid("batcher-0"));
    shell.run(change);
    eventually("the node has stopped", || !batcher.is_running());
    shell.end_up(Signal::TERM);
    _ = std::fs::remove_file(shell.path("gridlog-data/members.json"));
    shell.up("");
    shell.run("stat /kept");
}

#[test]
fn a_cluster_resumes_although_its_launcher_missed_a_removal() {
    check_resumes_from_an_old_membership("member remove batcher-0 --force");
}

#[test]
fn a_cluster_resumes_although_its_launcher_missed_a_move() {
    let mut ports = Ports::default();
    let (address, http) = (ports.take().unwrap(), ports.take().unwrap());
    let change = format!("member move batcher-0 --address {address} --http {http}");
    check_resumes_from_an_old_membership(&change);
}

/// Stops the cluster, and gives every node new ports as "New addresses" in docs/changing.md says.
fn readdress(shell: &mut Shell, ports: &mut Ports) -> Config {
    shell.end_up(Signal::TERM);
    let path = shell.path("gridlog-data/cluster.toml");
    let mut config = Config::from_toml(&shell.read("gridlog-data/cluster.toml")).unwrap();
    let mut take = || [(); 2].map(|()| ports.take().unwrap());
    for member in Arc::make_mut(&mut config.first).nodes.values_mut() {
        [member.address, member.http] = take();
    }
    config.addresses.insert("extra".into(), take());
    config.extra_seeds.clear();
    config.save(path).unwrap();
    config
}

#[test]
fn a_cluster_resumes_after_each_edit_of_its_addresses() {
    let (mut shell, mut ports) = (Shell::with_cluster("--plain"), Ports::default());
    shell.run("mkdir /kept");
    shell.run("member add proxy --name extra");
    for is_old_port_taken in [false, true] {
        let old = shell.node("node-0")["address"].as_str().unwrap().to_owned();
        let config = readdress(&mut shell, &mut ports);
        let _squatter = is_old_port_taken.then(|| TcpListener::bind(old));
        shell.up("");
        shell.run("stat /kept");
        assert_eq!(shell.node("extra")["address"], config.addresses["extra"][0]);
        eventually("all is well", || shell.command("health").output().unwrap().status.success());
    }

    let sound = readdress(&mut shell, &mut ports);
    let (path, mut config) = (shell.path("gridlog-data/cluster.toml"), sound.clone());
    let taken = config.first.nodes.values().next().unwrap();
    config.addresses.insert("extra".into(), [taken.address.clone(), taken.http.clone()]);
    config.save(&path).unwrap();
    shell.fail("up", "do not fit the present members");
    sound.save(&path).unwrap();
    shell.up("");
    shell.run("stat /kept");
}

#[test]
fn a_cluster_with_no_node_on_this_machine_is_not_launched() {
    let shell = Shell::new();
    shell.write("hosts", "db1.invalid");
    shell.run("init --hosts hosts --plain");
    shell.fail("up --dir .", "has a loopback address");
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
        for (shape, columns) in [("2x2", 2), ("3x2 --write-quorum 3 --force", 2), ("3x1", 1)] {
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
        shell.run("member remove batcher-1 --force");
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
fn giving_up_redundancy_needs_force() {
    let shell = Shell::with_cluster("--replicas 2 --unbatchers 0");
    shell.fail("member remove replica-0-1", "shard 0 would be left with one copy");
    shell.fail("member replace replica-0-1 --with replica-0-0", "one copy");
    shell.fail("shard add --replicas 1", "shard 1 would be left with one copy");
    shell.fail("member remove leader-1", "would stop serving without node leader-0");
    shell.fail("grid reshape 3x1 --write-quorum 3", "would stop serving without node acceptor");
    shell.fail("grid reshape 1x1", "could lose data with node acceptor");
    assert_eq!(shell.status()["epoch"], 0);

    shell.run("member remove replica-0-1 --force");
    // This passes through two copies, and leaves as many as there were.
    shell.run("member replace replica-0-0");
}

#[test]
fn putting_a_write_quorum_in_one_zone_needs_force_and_is_a_trouble_until_it_is_undone() {
    let shell = Shell::with_cluster("--unbatchers 0");
    for (row, zone) in ["north", "east", "west"].into_iter().enumerate() {
        shell.run(&format!("member move acceptor-0-{row} --zone {zone}"));
    }
    let refusal = "with zone east, which would hold a whole write quorum";
    shell.fail("member replace acceptor-0-0 --zone east", refusal);
    shell.fail("member move acceptor-0-0 --zone east", refusal);
    assert_eq!(shell.status()["epoch"], 3);

    let is_named = || shell.status()["health"].to_string().contains("copies_in_one_place");
    let heir = shell.run("member replace acceptor-0-0 --zone east --force");
    assert!(is_named());
    shell.run(&format!("member replace {heir} --zone north"));
    assert!(!is_named());
}

#[test]
fn vouching_lets_a_column_go_on_without_its_third_acceptor() {
    let shell = Shell::with_cluster("--unbatchers 0");
    shell.run("mkdir /kept");
    let names = ["acceptor-0-0", "acceptor-0-1", "acceptor-0-2"];
    let acceptors = names.map(|name| shell.pid(name));
    let leaders = ["leader-0", "leader-1"].map(|name| shell.pid(name));
    let signal = |pids: &[_], signal| pids.iter().for_each(|&it| kill_process(it, signal).unwrap());
    // A plain word does not count for an acceptor that was still catching up. Nor does it for one that
    // took partners while another was slow to start, and has not yet given them up.
    eventually("all vote, and none has partners", || {
        let acceptors = names.map(|name| shell.node(name)["acceptor"].clone());
        acceptors.iter().all(|it| it["standing"] == "voter" && it["has_partners"] == false)
    });
    // A leader that saw only some of them die would make partners of the rest.
    signal(&leaders, Signal::STOP);
    signal(&acceptors, Signal::KILL);
    eventually("they are dead", || shell.read("up.log").matches("died").count() == 3);
    signal(&leaders, Signal::CONT);
    shell.forget_resume_records();
    let _restarted: Vec<_> = names[..2].iter().map(|name| shell.start_node(name)).collect();
    eventually("status says for whom it waits", || {
        shell.nodes().iter().any(|node| node["waiting"].to_string().contains("acceptor-0-2"))
            && names[..2].iter().all(|name| shell.node(name)["up"] == true)
    });
    shell.fail("ls --timeout 0.5", "[unavailable]");
    eventually("health names the cause first", || {
        let first = &shell.status()["health"]["troubles"][0];
        first["kind"] == "disk_in_doubt" && first["subjects"] == serde_json::json!(names[..2])
    });
    shell.run("vouch acceptor-0-0 acceptor-0-1");
    assert_eq!(shell.run("ls --timeout 60"), "kept/");
}

fn kill(shell: &Shell, name: &str) {
    kill_process(shell.pid(name), Signal::KILL).unwrap();
    eventually("its death is known", || shell.read("up.log").contains(&format!("{name} died")));
}

#[test]
fn an_acceptor_that_the_quorum_cannot_spare_is_not_moved() {
    let (shell, mut ports) = (Shell::with_cluster("--unbatchers 0"), Ports::default());
    let (address, http) = (ports.take().unwrap(), ports.take().unwrap());
    let order = |name| format!("member move {name} --address {address} --http {http} --timeout 60");
    kill(&shell, "acceptor-0-0");
    shell.fail(&order("acceptor-0-1"), "could elect no leader");
    shell.run("mkdir /v --timeout 60");
    let away = order("acceptor-0-0").replace("127.0.0.1", "0.0.0.0");
    shell.fail(&away, "acceptor-0-0 does not answer whether 0.0.0.0 is an address of its machine");
    shell.run(&order("acceptor-0-0"));
}

#[test]
fn the_last_running_node_of_a_role_is_removed_or_sent_away_only_by_force() {
    let shell = Shell::with_cluster("--batchers 3 --unbatchers 3 --leaders 1 --replicas 1");
    for role in ["batcher", "unbatcher"] {
        (0..2).for_each(|number| kill(&shell, &format!("{role}-{number}")));
        shell.fail(&format!("member remove {role}-2"), &format!("no running {role} would be left"));
    }
    for (name, what) in [("leader-0", "leader"), ("replica-0-0", "replica of shard 0")] {
        let order = format!("member move {name} --address 0.0.0.0:7400");
        shell.fail(&order, &format!("no running {what} would be left"));
    }
    assert_eq!(shell.status()["epoch"], 0);
    shell.run("mkdir /v --timeout 60");
}

#[test]
fn what_a_cluster_survives_is_reported_without_the_nodes_that_are_down() {
    let shell = Shell::with_cluster("--batchers 3 --unbatchers 0");
    kill(&shell, "batcher-0");
    let said = shell.command("member remove batcher-1").output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("It STOPS serving without node batcher-2"), "{said}");
}
