//! Mistakes get an error that names the fault and the remedy, and destroy nothing.

use std::fs;
use std::net::TcpListener;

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
    fs::create_dir_all(shell.path("gridlog-data/node-0")).unwrap();
    shell.run("init --hosts hosts --plain --output gridlog-data/cluster.toml.new");
    shell.write("gridlog-data/node-0/half-written", "");
    shell.up("--plain");
    shell.run("mkdir /a");
}
