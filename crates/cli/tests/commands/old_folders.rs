//! What was stored in formats 3 to 6 opens with every write that was acknowledged: the folders of a
//! cluster that was killed, and two backups. `crates/log/backup/samples/README.md` describes them.
//!
//! If this fails, leave the sample as it is: users have folders like it. A replica that reports "another
//! state" has run an old slot under a new rule, or hashed it in a new way. Put that change behind the
//! format, as "Changing what is stored" in `docs/internals/architecture.md` says.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use gridlog_client::api::{EndedLeases, Guard, Op};
use gridlog_client::{Cluster, NamespacePipeline};
use gridlog_cluster::{Config, Ports};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Draft, Formats, LogFormat, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{Identity, Reply};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Shell, Watched, eventually};
use crate::old_backups::compare_answers;

const REPLICAS: [&str; 4] = ["replica-0-0", "replica-0-1", "replica-1-0", "replica-1-1"];

fn unpack(format: u8) -> Shell {
    let shell = Shell::new();
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../log/backup/samples");
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xf"])
        .arg(samples.join(format!("format-{format}/sample.tar.xz")));
    assert!(tar.current_dir(shell.path("")).status().unwrap().success(), "it needs tar and xz");
    shell
}

/// Gives the cluster ports that no other test has, and leaves the rest of its file as it was written.
fn move_to_free_ports(shell: &Shell) -> Ports {
    let (name, mut ports) = ("gridlog-data/cluster.toml", Ports::default());
    let mut text = shell.read(name);
    for member in Config::load(shell.path(name)).unwrap().first.nodes.values() {
        for old in [&member.address, &member.http] {
            text = text.replace(&format!("{old:?}"), &format!("{:?}", ports.take().unwrap()));
        }
    }
    shell.write(name, text);
    ports
}

/// Starts the cluster, and waits until every node is well. If one cannot start, this shows its log.
#[track_caller]
fn start(shell: &mut Shell, format: u8) {
    shell.up_unheard("");
    let deadline = Instant::now() + Duration::from_secs(60);
    let is_well = |node: &serde_json::Value| {
        let is_serving = node["replica"].is_null() || node["replica"]["serving"] == true;
        node["format"] == format && node["waiting"] == json!([]) && is_serving
    };
    loop {
        let status = shell.command("status --json").output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        if status["nodes"].as_array().is_some_and(|nodes| nodes.iter().all(is_well)) {
            return;
        }
        let logs = REPLICAS
            .map(|name| fs::read_to_string(shell.path(&format!("gridlog-data/{name}.log"))));
        let logs = logs.map(Result::unwrap_or_default).concat();
        let is_hopeless = logs.contains("another state") || Instant::now() > deadline;
        assert!(!is_hopeless, "{}\n{logs}", status["health"]);
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A replica that cannot read its files would copy a peer's, which hides the fault.
#[track_caller]
fn assert_no_file_seemed_damaged(shell: &Shell) {
    for node in shell.nodes() {
        for note in ["checkpoints_damaged", "damaged_files_found", "divergences", "rebuilds"] {
            assert_eq!(node["counts"][note], 0, "{note} on {}", node["name"]);
        }
    }
}

#[track_caller]
fn compare(shell: &Shell, answers: &str) {
    compare_answers(shell, &shell.read(answers));
}

/// Uses what the old release left, in the ways that have changed since.
fn go_on_writing(shell: &Shell) {
    let mut pipe = shell.pipe("--timeout 60");
    pipe.refused(json!({"op": "delete", "path": "/wide/late/leased"}), "lease_held");
    pipe.refused(json!({"op": "create", "path": "/wide/late/full"}), "quota_exceeded");
    shell.write("listing", "/wide/a-new\0/wide/k-new\0/wide/z-new\0");
    shell.run("import listing");
    let id = pipe.ok(json!({"op": "stat", "path": "/wide/z-new"}))["id"].clone();
    pipe.ok(json!({"op": "rename", "from": "/wide/z-new", "to": "/there/new"}));
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/there/new"}))["id"], id);
    shell.run("verify");
}

fn restore(from: &Path) -> Shell {
    let (mut shell, from) = (Shell::new(), from.display());
    shell.run(&format!("restore --from {from} --check"));
    let layout = "--shards 3 --replicas 2 --lanes 1 --generation 1";
    // Some of their volumes collect without a floor.
    shell.run(&format!("restore --from {from} --dir gridlog-data {layout} --assume-contents"));
    shell.up("");
    assert_eq!(shell.status()["format"], 7);
    shell
}

#[test]
fn folders_of_format_3_that_were_killed_under_load_open_and_serve() {
    let mut shell = unpack(3);
    let _ports = move_to_free_ports(&shell);
    start(&mut shell, 6);
    assert_no_file_seemed_damaged(&shell);
    let (version, draft) = (env!("CARGO_PKG_VERSION"), Draft::OURS);
    let status = format!("log format 6, version {version}");
    assert!(shell.run("status").contains(&status));
    assert_eq!(
        shell.run("--version"),
        format!("gridlog {version} (log formats 6 to 7, draft {draft})")
    );
    compare(&shell, "folders.jsonl");
    go_on_writing(&shell);
    assert!(!shell.run("shard finish").contains("nothing is moving"));
    assert_eq!(shell.run("upgrade finish"), "the log is in format 7");
    compare(&shell, "folders.jsonl");

    // Journals now span both seams. A replica with an empty disk begins in format 3 too.
    let nodes = Vec::from_iter(shell.nodes().iter().map(Watched::node));
    shell.end_up(Signal::KILL);
    eventually("the nodes have ended", || !nodes.iter().any(Watched::is_running));
    fs::remove_dir_all(shell.path("gridlog-data/replica-0-0")).unwrap();
    start(&mut shell, 7);
    compare(&shell, "folders.jsonl");
    shell.run("verify");
}

/// Starts an acceptor of the sample while `leader-1` gives every caller these bytes.
#[track_caller]
fn assert_left_alone(format: u8, answer: impl FnOnce(Identity) -> Vec<u8>, complaint: &str) {
    let shell = unpack(format);
    let _ports = move_to_free_ports(&shell);
    let config = Config::load(shell.path("gridlog-data/cluster.toml")).unwrap();
    let (node, genesis) = (config.first.id_of("leader-1").unwrap(), config.genesis());
    let answer =
        answer(Identity { cluster: config.cluster, machine: config.machine, genesis, node });
    let old_node = TcpListener::bind(&config.first.nodes[&node].address).unwrap();
    std::thread::spawn(move || {
        for mut caller in old_node.incoming().map_while(Result::ok) {
            _ = caller.write_all(&answer);
            _ = caller.read_to_end(&mut Vec::new());
        }
    });

    let identity = || fs::read(shell.path("gridlog-data/acceptor-0-0/identity")).unwrap();
    let before = identity();
    shell.fail("node --name acceptor-0-0 --data gridlog-data/acceptor-0-0", complaint);
    assert!(identity() == before);
    shell.fail("node --name acceptor-0-0 --data empty", complaint);
    assert!(!shell.path("empty").exists());
}

#[test]
fn a_folder_is_left_to_the_old_release_while_a_node_of_that_release_runs() {
    assert_left_alone(3, |_| b"gridlog\0\x06\0".into(), "leader-1 still runs the earlier release");
}

#[test]
fn a_node_does_not_join_a_running_cluster_of_format_4_or_5() {
    // Releases 0.2.0, 0.3.0 before and after its `upgrade finish`, and 0.4.0 before its own.
    for (format, oldest, newest) in [(4, 4, 4), (4, 4, 5), (5, 4, 5), (5, 5, 6)] {
        let answer = |identity| {
            let formats = Formats { oldest: LogFormat(oldest), newest: LogFormat(newest) };
            let status = Status { format: LogFormat(format), formats, ..Status::default() }.into();
            let mut bytes = b"gridlog\0\x07\0".to_vec();
            frame::append(&codec::encode(&(Reply(Ok(identity)), formats)), &mut bytes);
            frame::append(&codec::encode(&Response::Status { tag: Tag(0), status }), &mut bytes);
            bytes
        };
        assert_left_alone(format, answer, "Go through each release up to 0.4.0 first");
    }
}

#[test]
fn a_backup_whose_journal_spans_the_seam_restores() {
    let mut old = unpack(3);
    let _ports = move_to_free_ports(&old);
    let bases = |old: &Shell| {
        let base = |name| old.path(&format!("gridlog-data/{name}/replica/base"));
        ["replica-0-0", "replica-0-1"].map(|name| fs::read(base(name)).unwrap())
    };
    let before = bases(&old);
    start(&mut old, 6);
    go_on_writing(&old);
    old.run("shard cancel");
    old.run("backup --to backup");
    assert!(bases(&old) == before, "shard 0 has taken a checkpoint since the seam");
    old.end_up(Signal::TERM);

    let restored = restore(&old.path("backup"));
    compare_answers(&restored, &old.read("backups.jsonl"));
    restored.run("stat /there/new");
}

#[test]
fn backups_of_format_3_restore() {
    for backup in ["backup-of-journals", "backup-of-checkpoints"] {
        let sample = unpack(3);
        let restored = restore(&sample.path(backup));
        compare_answers(&restored, &sample.read("backups.jsonl"));
        go_on_writing(&restored);
    }
}

/// Uses a lease, the trash and a receipt of the sample of format 4, 5 or 6.
fn go_on_storing(shell: &Shell) {
    let mut pipe = shell.pipe("--timeout 60");
    pipe.refused(json!({"op": "delete", "path": "/wide/late/leased"}), "lease_held");
    let id = pipe.ok(json!({"op": "trash_list", "path": "/wide"}))["entries"][0]["id"].clone();
    pipe.ok(json!({"op": "undelete", "id": id, "to": "/wide/back"}));
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/wide/back"}))["id"], id);
    let list = json!({"op": "collect_list", "path": "/wide"});
    let receipt = pipe.ok(list.clone())["receipt"].clone();
    pipe.ok(json!({"op": "collect_forget", "path": "/wide", "receipt": receipt}));
    assert_ne!(pipe.ok(list)["receipt"], receipt);
    shell.run("verify");
}

#[test]
fn folders_of_format_4_that_were_killed_in_a_transaction_open_and_serve() {
    open_and_serve(4);
}

#[test]
fn folders_of_format_5_that_were_killed_in_a_transaction_open_and_serve() {
    open_and_serve(5);
}

#[test]
fn folders_of_format_6_that_were_killed_in_a_transaction_open_and_serve() {
    open_and_serve(6);
}

fn open_and_serve(format: u8) {
    for is_upgraded in [false, true] {
        let mut shell = unpack(format);
        let _ports = move_to_free_ports(&shell);
        start(&mut shell, 6);
        assert_no_file_seemed_damaged(&shell);
        assert_eq!(shell.status()["format"], 6);
        assert!(shell.run("status").contains("gridlog upgrade finish"));
        compare(&shell, "folders.jsonl");
        if is_upgraded {
            assert_eq!(shell.run("upgrade finish"), "the log is in format 7");
            compare(&shell, "folders.jsonl");
        }
        go_on_storing(&shell);
        break_leases_in_a_pipeline(&shell);
    }
}

/// The client's `cluster.toml` may name a format that lacks this operation.
#[tokio::main(flavor = "current_thread")]
async fn break_leases_in_a_pipeline(shell: &Shell) {
    shell.run("mkdir /wide/tree");
    let cluster = Cluster::load(shell.path("gridlog-data/cluster.toml")).unwrap();
    let (mut pipeline, mut outcomes) = (NamespacePipeline::new(&cluster, Default::default()), 0);
    let delete = Op::RemoveAll { path: "/wide/tree", guard: Guard::default(), is_permanent: false };
    pipeline.submit(delete.ending_leases(EndedLeases::All), 0).unwrap();
    while outcomes == 0 {
        pipeline.drive(|_, _| outcomes += 1).await;
    }
    shell.fail("stat /wide/tree", "no such file");
}

#[test]
fn backups_of_format_4_restore() {
    restore_backups(4);
}

#[test]
fn backups_of_format_5_restore() {
    restore_backups(5);
}

#[test]
fn backups_of_format_6_restore() {
    restore_backups(6);
}

fn restore_backups(format: u8) {
    for backup in ["backup-of-journals", "backup-of-checkpoints"] {
        let sample = unpack(format);
        let restored = restore(&sample.path(backup));
        compare_answers(&restored, &sample.read("backups.jsonl"));
        go_on_storing(&restored);
    }
}
