//! Mistakes get an error that names the fault and the remedy, and destroy nothing.

use std::fs;
use std::net::TcpListener;

use gridlog_cluster::{Layout, LocalCluster};
use rustix::process::Signal;

use crate::harness::Shell;

#[test]
fn bad_flags_are_explained_and_leave_no_files() {
    let shell = Shell::new();
    shell.fail("up --grid 3", "RxC");
    shell.fail("up --write-quorum 4", "choose one from 1 to 3");
    shell.fail("up --batchers 0", "--batchers");
    shell.fail("up --plain --shards 2", "cannot be used with");
    shell.fail("up --shards 60000", "at most");
    shell.fail("up --base-port 65530", "lower --base-port");
    shell.fail("pipe --timeout 0", "above zero");
    shell.fail("stat acme", "a path is");
    shell.fail("create /a/b --mode 9", "octal");
    shell.fail("create /a/b --mode +111", "octal");
    shell.fail("member add cook", "not a role");
    shell.fail("init --hosts nowhere", "cannot read nowhere");
    assert_eq!(shell.path("gridlog-data").read_dir().into_iter().flatten().count(), 0);
}

#[test]
fn a_missing_or_garbled_configuration_is_explained() {
    let shell = Shell::new();
    shell.fail("ls", "start a cluster with `gridlog up`");
    shell.write("bad.toml", "cluster = ");
    shell.fail("status --config bad.toml", "bad.toml needs mending");
    let output = shell.command("status").env("GRIDLOG_CONFIG", "bad.toml").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 1"));
}

#[test]
fn a_port_in_use_is_refused_before_anything_is_formatted() {
    let shell = Shell::new();
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = squatter.local_addr().unwrap();
    shell.fail(
        &format!("up --base-port {}", address.port()),
        &format!("cannot listen on {address}"),
    );
    assert!(!shell.path("gridlog-data/cluster.toml").exists());
}

#[test]
fn a_folder_with_other_files_is_left_alone() {
    let shell = Shell::new();
    shell.write("thesis", "years of work");
    shell.fail("up --dir .", "choose a new or empty --dir");
    assert_eq!(shell.path("").read_dir().unwrap().count(), 1);
}

#[test]
fn a_folder_that_is_in_use_or_foreign_or_of_another_layout_is_refused() {
    let mut shell = Shell::with_cluster("--plain");
    shell.run("mkdir /kept");
    shell.fail("up", "in use by a running cluster");
    shell.fail("node --name node-0 --data gridlog-data/node-0", "node-0");
    shell.fail("kv get key", "--machine kv");
    shell.end_up(Signal::TERM);
    shell.fail("up --grid 3x2", "made with other flags");

    let (ours, aside) = (shell.path("gridlog-data/node-0"), shell.path("aside"));
    let mut other = Shell::with_cluster("--plain");
    other.end_up(Signal::TERM);
    fs::rename(&ours, &aside).unwrap();
    fs::rename(other.path("gridlog-data/node-0"), &ours).unwrap();
    shell.fail("up", "cluster");
    fs::rename(&ours, other.path("gridlog-data/node-0")).unwrap();
    fs::rename(&aside, &ours).unwrap();

    shell.up("--plain");
    assert_eq!(shell.run("ls"), "kept/");
}

#[test]
fn a_format_that_was_cut_short_starts_afresh() {
    let mut shell = Shell::new();
    shell.write("hosts", "127.0.0.1");
    fs::create_dir_all(shell.path("gridlog-data/.formatting/node-0")).unwrap();
    shell.run("init --hosts hosts --plain --output gridlog-data/.formatting/draft.toml");
    shell.write("gridlog-data/.formatting/node-0/half-written", "");
    shell.up("--plain");
    shell.run("mkdir /a");
}

#[test]
fn a_format_that_was_cut_short_in_its_last_step_is_finished() {
    let mut shell = Shell::new();
    let (dir, layout) = (shell.path("gridlog-data"), Layout { plain: true, ..Layout::default() });
    drop(LocalCluster::open(env!("CARGO_BIN_EXE_gridlog"), &dir, &layout, None).unwrap());
    fs::create_dir(dir.join(".formatting")).unwrap();
    for name in ["node-1", "node-2", "cluster.toml"] {
        fs::rename(dir.join(name), dir.join(".formatting").join(name)).unwrap();
    }
    shell.up("--plain");
    shell.run("mkdir /a");
}

#[test]
fn up_deletes_no_folder_of_a_cluster_whatever_its_configuration_is_called() {
    let mut shell = Shell::with_cluster("--plain");
    shell.run("mkdir /kept");
    shell.end_up(Signal::TERM);
    let dir = shell.path("gridlog-data");
    (0..3).for_each(|node| fs::remove_file(dir.join(format!("node-{node}.log"))).unwrap());
    fs::create_dir(dir.join(".formatting")).unwrap();
    for name in ["cluster.toml.new", ".formatting/draft.toml"] {
        fs::rename(dir.join("cluster.toml"), dir.join(name)).unwrap();
        shell.fail("up", "has files in it but no cluster.toml");
        fs::rename(dir.join(name), dir.join("cluster.toml")).unwrap();
    }
    shell.up("");
    assert_eq!(shell.run("ls"), "kept/");
}

#[test]
fn a_key_is_overwritten_only_by_force() {
    let shell = Shell::new();
    for (name, order) in [
        ("shop", "client shop --volume acme"),
        ("n", "node n"),
        ("root", "admin root"),
        ("g", "gateway g"),
    ] {
        let (order, key) = (format!("certs --dir certs {order}"), format!("certs/{name}.pem"));
        shell.run(&order);
        let first = shell.read(&key);
        shell.fail(&order, "overwrite it with --force");
        assert_eq!(shell.read(&key), first);
        shell.run(&format!("{order} --force"));
        assert_ne!(shell.read(&key), first);
    }
}

#[test]
fn a_renewal_passes_over_no_certificate() {
    let shell = Shell::new();
    shell.run("certs --dir certs node sound");
    shell.run("certs --dir certs node cut");
    shell.write("certs/cut.pem", &shell.read("certs/cut.pem")[..100]);
    shell.fail("certs --dir certs renew", "certs/cut.pem cannot be read");
    shell.run("certs --dir certs node cut --force");
    assert_eq!(shell.run("certs --dir certs renew"), "certs/cut.pem\ncerts/sound.pem");
}

#[test]
fn a_cluster_is_not_resumed_with_other_volumes_than_it_was_made_with() {
    let mut shell = Shell::new();
    shell.write("first", "9 9 acme\n1 1 other\n");
    shell.write("second", "1 1 acme\n9 9 other\n");
    let flags = |file| format!("--shards 2 --replicas 1 --lanes 1 --volumes {file}");
    shell.up(&flags("first"));
    shell.end_up(Signal::TERM);
    // Not `up` itself, which would run for ever if it did not refuse.
    let resume = |file| {
        let (volumes, replicas) = (Some(shell.path(file)), Some(1));
        let layout = Layout { shards: Some(2), replicas, volumes, ..Layout::default() };
        let dir = shell.path("gridlog-data");
        let opened = LocalCluster::open(env!("CARGO_BIN_EXE_gridlog"), dir, &layout, None);
        opened.map(drop).expect_err(file).to_string()
    };
    assert!(resume("second").contains("made with other flags"));
    assert!(resume("missing").contains("cannot use the volumes"));
    shell.up(&flags("first"));
}
