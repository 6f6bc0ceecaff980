//! `gridlog stream`, as people and scripts use it.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::process::{Output, Stdio};

use gridlog_stream::{Batch, Cluster, Error, Identity, MAX_RECORD_BYTES, Rejection, Streams};
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::harness::{Shell, eventually, pid_of};

/// Returns what it printed, and what it complained of if it failed.
fn append(shell: &Shell, args: &str, input: impl AsRef<[u8]>) -> (String, Option<String>) {
    shell.write("input", input);
    let mut command = shell.command(&format!("stream append {args}"));
    let Output { status, stdout, stderr } =
        command.stdin(File::open(shell.path("input")).unwrap()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    (text(stdout), (!status.success()).then(|| text(stderr)))
}

#[track_caller]
fn refused(shell: &Shell, args: &str, input: impl AsRef<[u8]>, printed: &str, complaint: &str) {
    let (positions, said) = append(shell, args, input);
    assert_eq!(positions, printed);
    assert!(said.as_ref().is_some_and(|it| it.contains(complaint)), "{said:?}");
}

#[test]
fn lines_are_appended_read_and_trimmed_and_each_limit_has_its_error() {
    let shell = Shell::with_cluster("--machine stream --plain");
    shell.fail("stream read s", "no such stream");
    assert_eq!(
        append(&shell, "s", "\u{feff}one\r\n\n{\"a\\\":\t2}\nlast"),
        ("0\n1\n2\n3\n".into(), None)
    );
    assert_eq!(shell.run("stream read s"), "0\tone\n1\t\n2\t{\"a\\\":\t2}\n3\tlast");
    assert_eq!(append(&shell, "s --base64 --if-end 4", "YQpi\n"), ("4\n".into(), None));
    assert_eq!(shell.run("stream read s --from 4"), "4\ta\\nb");
    assert_eq!(shell.run("stream read s --from 3 --count 1 --base64"), "3\tbGFzdA==");
    assert_eq!(shell.run("stream read s --from 5"), "");

    refused(&shell, "s --if-end 4", "x\n", "", "its next position is 5");
    refused(&shell, "s --if-end 5 --base64", "YQ==\n?\n", "", "line 2, with 0 appended");
    let long = [b"ok\n", &vec![b'x'; MAX_RECORD_BYTES + 1][..], b"\nnever\n"].concat();
    refused(&shell, "s", long, "5\n", "line 2, with 1 appended before it: a record may have");
    shell.fail("stream read s --from 7", "beyond the stream, whose next position is 6");
    shell.run("stream trim s --before 4");
    shell.fail("stream read s --from 3", "trimmed: the stream now begins at 4");
    shell.fail("stream read s --from 3 --follow", "trimmed");

    let info = "first=4 end=6 bytes=7 max_bytes=10 when_full=refuse";
    assert_eq!(shell.run("stream retain s --max-bytes 10"), info);
    refused(&shell, "s", "abc\n", "", "the stream is full");
    shell.run("stream retain s --when-full trim");
    assert_eq!(append(&shell, "s", "abc\n"), ("6\n".into(), None));
    assert_eq!(shell.run("stream read s"), "5\tok\n6\tabc");

    let mut writer = shell.command("stream append t");
    let mut writer = writer.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writer.stdin.as_ref().unwrap().write_all(b"a\n").unwrap();
    let position = BufReader::new(writer.stdout.take().unwrap()).lines().next();
    assert_eq!(position.unwrap().unwrap(), "0", "it must not wait for more input");
    assert!(writer.wait().unwrap().success());
    shell.fail("ls /", "is of a stream cluster");
}

#[test]
fn input_is_taken_as_bytes_and_a_guard_holds_for_any_amount_of_it() {
    let shell = Shell::with_cluster("--machine stream --plain");
    assert_eq!(append(&shell, "s --if-end 0", ""), (String::new(), None));
    shell.fail("stream info s", "[not_found]");
    assert_eq!(append(&shell, "s", b"\xff\xfe\x01\na\n"), ("0\n1\n".into(), None));
    assert_eq!(shell.run("stream read s --base64"), "0\t//4B\n1\tYQ==");

    refused(&shell, "s --if-end 7", "", "", "[end_mismatch]");
    refused(&shell, &"s".repeat(5000), "", "", "[invalid]");
    // The length of such a record takes one byte more than its line's ending.
    let line = "x".repeat(128) + "\n";
    refused(&shell, "s --if-end 2", line.repeat((255 << 10) / 129), "", "with 0 appended");
    assert_eq!(append(&shell, "s --if-end 2", line.repeat(5000)).1, None);
    assert_eq!(append(&shell, "s --if-end 5002", ""), (String::new(), None));
}

#[test]
fn streams_are_listed_and_deleted_and_no_position_is_used_again() {
    let shell = Shell::with_cluster("--machine stream --plain");
    for name in ["acme/b", "acme", "acme2", "acme/a"] {
        append(&shell, name, "x\ny\n");
    }
    let names = |top: &str| {
        let listed = shell.run(format!("stream list {top}").trim());
        Vec::from_iter(listed.lines().map(|it| it.split('\t').next().unwrap())).join(" ")
    };
    assert_eq!(names(""), "acme acme/a acme/b acme2");
    shell.fail("stream delete acme/a --if-end 1", "its next position is 2");
    shell.run("stream delete acme/a --if-end 2");
    assert_eq!(names("acme/"), "acme acme/b");
    for order in ["delete acme/a", "info acme/a", "read acme/a", "read acme/a --from 1 --follow"] {
        shell.fail(&format!("stream {order}"), "has been deleted");
    }
    assert_eq!(append(&shell, "acme/a", "z\n"), ("2\n".into(), None));
    assert_eq!(shell.run("stream read acme/a"), "2\tz");
}

#[test]
fn a_follower_sees_every_record_through_crashes_and_a_restore_has_them_all() {
    let mut shell = Shell::with_cluster("--machine stream --restart");
    let spawn = |line| {
        let mut command = shell.command(line);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut follower = spawn("stream read s --follow --count 60000 --timeout 60");
    let mut writer = spawn("stream append s --timeout 60");
    let mut followed = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut positions = BufReader::new(writer.stdout.take().unwrap()).lines();
    let mut input = writer.stdin.take().unwrap();
    let record = |position| format!("{position}-{}", "x".repeat(position % 100));
    let mut all = Vec::new();
    for (round, role) in ["leader", "replica", "batcher"].into_iter().enumerate() {
        let is_victim = |node: &Value| {
            node["up"] == true
                && node["roles"][0] == role
                && (role != "leader" || node["leading"] == true)
        };
        let mut victim = None;
        eventually("a node can be killed", || {
            victim = shell.nodes().into_iter().find(is_victim);
            victim.is_some()
        });
        let (range, pid) = (round * 20_000..(round + 1) * 20_000, pid_of(&victim.unwrap()));
        std::thread::scope(|scope| {
            scope.spawn(|| range.clone().for_each(|it| writeln!(input, "{}", record(it)).unwrap()));
            for position in range.clone() {
                if position == range.start + 1000 {
                    kill_process(pid, Signal::KILL).unwrap();
                }
                assert_eq!(positions.next().unwrap().unwrap(), position.to_string());
                all.push(format!("{position}\t{}", record(position)));
                assert_eq!(followed.next().unwrap().unwrap(), all[position]);
            }
        });
    }
    drop(input);
    assert!(writer.wait().unwrap().success() && follower.wait().unwrap().success());

    shell.run("backup --to copy");
    shell.end_up(Signal::TERM);
    shell.run("restore --from copy --dir new --generation 1");
    shell.up("--dir new");
    assert!(shell.run("stream read s --config new/cluster.toml") == all.join("\n"));
    shell.run("stream bench --rate 1000 --seconds 1 --timeout 60 --config new/cluster.toml");
}

#[test]
fn the_workload_keeps_its_rate_and_fails_if_its_follower_misses_records() {
    let shell = Shell::with_cluster("--machine stream --plain");
    let line = "stream bench --streams 3 --writers 2 --rate 11000 --seconds 1 --json --timeout 60";
    let report: Value = serde_json::from_str(&shell.run(line)).unwrap();
    assert!((11_000..=11_006).contains(&report["records"].as_u64().unwrap()), "{report}");
    shell.fail("stream bench --rate 100000 --seconds 1 --max-bytes 100", "has been trimmed");
}

#[tokio::test]
async fn a_numbered_append_runs_once_and_a_certificate_covers_only_its_volumes_streams() {
    let shell = Shell::with_cluster("--machine stream --plain --tls");
    let cluster = Cluster::load(shell.path("gridlog-data/cluster.toml")).unwrap();
    let connect = || Streams::new(cluster.client()).unwrap();
    let client = connect().client().open_session().await.unwrap();
    let identity = Identity { client, seq: gridlog_protocol::Seq(1) };
    let batch = Batch::of(["a", "b"]).unwrap();
    for _ in 0..2 {
        assert_eq!(connect().with_identity(identity).append("acme/s", &batch).await, Ok(0..2));
    }
    let mismatch = Error::Rejected(Rejection::EndMismatch { end: 2 });
    assert_eq!(connect().append_if("acme/s", Some(0), &batch).await, Err(mismatch));

    shell.run("certs client shop --volume acme");
    assert_eq!(shell.run("stream read acme/s --as shop"), "0\ta\n1\tb");
    refused(&shell, "rival/s --as shop", "x\n", "", "do not permit");
}

#[test]
fn a_command_says_that_its_write_may_yet_run_while_it_cannot_settle_it() {
    let shell = Shell::with_cluster("--machine stream --plain");
    shell.run("stream retain s --max-bytes 100");
    let pids = Vec::from_iter(shell.nodes().iter().map(pid_of));
    let mut writer = shell.command("stream append s --timeout 5");
    writer.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut writer = writer.spawn().unwrap();
    writeln!(writer.stdin.as_ref().unwrap(), "first").unwrap();
    BufReader::new(writer.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();

    pids.iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    writeln!(writer.stdin.as_ref().unwrap(), "second").unwrap();
    let said = String::from_utf8(writer.wait_with_output().unwrap().stderr).unwrap();
    pids.iter().for_each(|&pid| kill_process(pid, Signal::CONT).unwrap());
    assert!(said.contains("a read cannot tell") && said.contains("[unknown]"), "{said}");
}
