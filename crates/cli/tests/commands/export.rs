//! `export` and `find` of a tree that changes while they read it.

use std::io::Read;
use std::process::{Output, Stdio};

use serde_json::json;

use crate::harness::Shell;

/// Far more than fit in a pipe and a batch, so that a walk of `/v/m` waits there for its reader.
const FILLERS: usize = 20_000;

fn shell_with(flags: &str, paths: &[&str]) -> Shell {
    let shell = Shell::with_cluster(flags);
    let fillers = (0..FILLERS).map(|number| format!("/v/m/filler-{number:040}\0"));
    let others = paths.iter().map(|path| format!("{path}\0"));
    shell.write("list", others.chain(fillers).collect::<String>());
    shell.run("import list");
    shell
}

/// Runs a command, and makes `changes` while it waits in `/v/m`.
fn interrupt(shell: &Shell, line: &str, changes: impl FnOnce()) -> Output {
    let mut command = shell.command(line);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut start = vec![0; 20_000];
    child.stdout.as_mut().unwrap().read_exact(&mut start).unwrap();
    changes();
    let output = child.wait_with_output().unwrap();
    Output { stdout: [start, output.stdout].concat(), ..output }
}

fn run_all(shell: &Shell, lines: &[&str]) {
    lines.iter().for_each(|line| drop(shell.run(line)));
}

fn sorted(listing: &[u8]) -> Vec<&str> {
    let mut records = Vec::from_iter(str::from_utf8(listing).unwrap().split_terminator('\0'));
    records.sort_unstable();
    records
}

#[test]
fn a_file_that_is_renamed_meanwhile_is_listed_once_at_its_first_path() {
    for (line, is_spread) in
        [("export /v", false), ("export /v", true), ("export /", true), ("find /v -print0", false)]
    {
        let paths = ["/v/a/1", "/v/a/2", "/v/y", "/v/z/3", "/v/z/4", "/v/z/5", "/v/z/6", "/w/"];
        let shell = shell_with("--shards 2", &paths);
        shell.run("set-attr /v/z/3 --data contents");
        if is_spread {
            shell.run("split /v --at n");
        }
        let before = shell.command(line).output().unwrap().stdout;
        let changes = [
            "mv /v/a/1 /v/z/ahead",
            "mv /v/a/2 /v/a/behind",
            "mv /v/y /v/a/read-early",
            "mv /v/z/3 /v/a/for-a-while",
            "mv /v/a/for-a-while /v/a/missed",
            "create /v/z/3",
            "mv /v/z/4 /v/z/still-ahead",
            "mv /v/z/5 /w/away",
            "mv /w/away /v/a/back",
            "mv /v/z /v/z --replace",
            "create /v/a/upload",
            "mv /v/a/upload /v/a/uploaded",
        ];
        let output = interrupt(&shell, line, || {
            run_all(&shell, &changes);
            let step = json!({"op": "rename", "from": "/v/z/6", "to": "/v/a/step"});
            shell.pipe("").ok(json!({"op": "txn", "ops": [step]}));
        });
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        let others = |listing| {
            Vec::from_iter(sorted(listing).into_iter().filter(|it| !it.contains("filler")))
        };
        assert_eq!(others(&output.stdout), others(&before), "{line}");
        assert_eq!(output.stdout.len(), before.len());
    }
}

#[test]
fn a_file_that_is_renamed_and_then_deleted_does_not_fail_the_listing() {
    let shell = shell_with("--plain", &["/v/a/", "/v/z/1", "/v/z/2"]);
    let changes = ["mv /v/z/1 /v/a/1", "mv /v/z/2 /v/2", "rm -r /v/a", "rm /v/2", "create /v/2"];
    let output = interrupt(&shell, "find /v -print0", || run_all(&shell, &changes));
    assert!(output.status.success());
    assert_eq!(sorted(&output.stdout).len(), ["/v", "/v/a", "/v/m", "/v/z"].len() + FILLERS);
}

#[test]
fn a_listing_fails_if_a_whole_directory_may_have_moved() {
    let shell = shell_with("--plain", &["/v/a/other/", "/v/z/job/part", "/w/"]);
    shell.run("trash set /v --keep 3600");
    let id = shell.pipe("").ok(json!({"op": "stat", "path": "/v/z/job"}))["id"].clone();
    let undelete = format!("undelete {id} /v/a/job");
    let (renamed, back) = ("a directory was renamed meanwhile", "mv /v/a/job /v/z/job");
    let exchange = "mv --exchange /v/z/job /v/a/other";
    for (line, changes, complaint, undo) in [
        ("export /v", &["mv /v/z/job /v/a/job"][..], renamed, back),
        ("export /", &["mv /v/z/job /v/a/job"], renamed, back),
        ("find /v", &["mv /v/z/job /v/a/job"], renamed, back),
        ("export /v", &["mv /v/z/job /w/job", "mv /w/job /v/a/job"], renamed, back),
        ("export /v/m", &["mv /v/m /v/n", "mv /v/n /v/m"], renamed, "stat /v/m"),
        ("export /v", &[exchange], "by an exchange", exchange),
        ("export /v", &["rm -r /v/z/job", &undelete], "from the trash", back),
    ] {
        let output = interrupt(&shell, line, || run_all(&shell, changes));
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(1) && said.contains(complaint), "{changes:?}: {said}");
        shell.run(undo);
    }
    let elsewhere = interrupt(&shell, "export /v/m", || run_all(&shell, &["mv /v/z /v/y"]));
    assert!(elsewhere.status.success());
}

#[test]
fn a_tenant_follows_renames_in_its_own_volume() {
    let shell = shell_with("--plain --tls", &["/v/a/", "/v/z/job/part"]);
    shell.run("certs client shop --volume v");
    let rename = |line| interrupt(&shell, "--as shop export /v", || run_all(&shell, &[line]));
    let output = rename("mv /v/z/job/part /v/a/part");
    assert!(output.status.success());
    assert!(sorted(&output.stdout).iter().any(|it| it.ends_with(" z/job/part//")));
    assert_eq!(rename("mv /v/z/job /v/a/job").status.code(), Some(1));
    shell.fail("--as shop export /", "denied");
}

#[test]
fn a_listing_stays_a_tree_with_each_file_once_beside_uploads_and_new_directories() {
    let shell = shell_with("--plain", &["/v/y", "/v/z/"]);
    let mut export = shell.command("export /v").stdout(Stdio::piped()).spawn().unwrap();
    let (mut out, mut listing) = (export.stdout.take().unwrap(), vec![0; 100]);
    out.read_exact(&mut listing).unwrap();
    let upload = format!("/v/m/filler-{:040}-upload", FILLERS * 3 / 4);
    run_all(
        &shell,
        &[&format!("create {upload} --size 777"), "mv /v/y /v/z/old", "mkdir -p /v/y/part"],
    );
    while !String::from_utf8_lossy(&listing).contains("-upload") {
        assert!(
            (&mut out).take(50_000).read_to_end(&mut listing).unwrap() > 0,
            "no upload is listed"
        );
    }
    shell.run(&format!("mv {upload} /v/z/new"));
    out.read_to_end(&mut listing).unwrap();
    assert!(export.wait().unwrap().success());

    assert_eq!(sorted(&listing).iter().filter(|it| it.starts_with("f 777 ")).count(), 1);
    shell.write("list", listing);
    shell.run("import list --into /copy");
    assert_eq!(shell.run("find /copy/y -type f"), "/copy/y");
}

#[test]
fn what_a_failed_export_has_written_is_refused_as_cut_off() {
    let mut shell = shell_with("--plain", &[]);
    let mut export = shell.command("export /v --timeout 1").stdout(Stdio::piped()).spawn().unwrap();
    let mut listing = vec![0; 100];
    export.stdout.as_mut().unwrap().read_exact(&mut listing).unwrap();
    shell.end_up(rustix::process::Signal::TERM);
    let Output { status, stdout, .. } = export.wait_with_output().unwrap();
    assert!(!status.success());

    shell.up("");
    shell.write("list", [listing, stdout].concat());
    shell.fail("import list --into /copy", "the listing is cut off");
}
