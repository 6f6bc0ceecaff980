//! An import that is run again never gives a file's data twice.

use std::fs;
use std::process::{Output, Stdio};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::json;

use crate::harness::{Shell, eventually};

const IMPORT: &str = "import list --into /v";

fn shell_with_listing(files: usize) -> Shell {
    shell_with_data(files, 0)
}

fn shell_with_data(files: usize, digits: usize) -> Shell {
    let shell = Shell::with_cluster("--plain");
    let record = |number: usize| {
        let (path, data) =
            (path_of(number), BASE64_STANDARD.encode(format!("blob-{number:0digits$}")));
        let record = json!({"path": path, "kind": "file", "mode": 0o644, "owner": 0, "mtime_ms": 1, "data": data});
        format!("{record}\0")
    };
    shell.write("list", (0..files).map(record).collect::<String>());
    shell.run("mkdir /v");
    shell
}

fn path_of(number: usize) -> String {
    format!("{:03}/{number:06}", number / 1000)
}

fn files_in(shell: &Shell) -> usize {
    shell.run("find /v -type f").lines().count()
}

/// Imports again, and returns the paths that were withheld.
fn withheld(shell: &Shell) -> Vec<String> {
    let Output { status, stderr, .. } = shell.command(IMPORT).output().unwrap();
    let said = String::from_utf8(stderr).unwrap();
    let lines = said.lines().filter(|it| it.ends_with("see --remake"));
    let paths = Vec::from_iter(lines.map(|it| it["dropped /v/".len()..][..10].to_owned()));
    assert_eq!(status.success(), paths.is_empty(), "{said}");
    paths
}

#[test]
fn a_stopped_import_goes_on_and_leaves_out_what_the_tenant_has_renamed_or_deleted() {
    let shell = shell_with_listing(50_000);
    shell.run("quota set /v --names 3000");
    shell.fail(IMPORT, "a quota would be exceeded");
    let made = shell.run("find /v -type f");
    let [first, last] = [made.lines().next(), made.lines().last()].map(Option::unwrap);
    shell.run(&format!("mv {first} /v/renamed"));
    shell.run(&format!("rm {last}"));
    shell.run("quota set /v");

    for _ in 0..2 {
        assert_eq!(withheld(&shell), [&first[3..], &last[3..]]);
        assert_eq!(files_in(&shell), 49_999);
    }
    assert!(shell.run(&format!("{IMPORT} --remake")).contains("created 2 entries"));
}

#[test]
fn a_killed_import_goes_on_although_its_last_commands_had_no_answer() {
    const FILES: usize = 300_000;
    let shell = shell_with_listing(FILES);
    let mut import = shell.command("import - --into /v").stdin(Stdio::piped()).spawn().unwrap();
    // Half of the listing, so that the import cannot end. It is killed with commands in flight.
    let listing = fs::read(shell.path("list")).unwrap();
    std::io::Write::write_all(import.stdin.as_mut().unwrap(), &listing[..listing.len() / 2])
        .unwrap();
    import.kill().unwrap();
    import.wait().unwrap();
    let mut counts = [0, 1];
    eventually("its commands have run", || {
        counts = [counts[1], files_in(&shell)];
        counts[0] == counts[1]
    });
    let last = shell.run("find /v -type f").lines().last().unwrap().to_owned();
    shell.run(&format!("rm {last}"));

    assert_eq!(withheld(&shell), [&last[3..]]);
    assert_eq!(files_in(&shell), FILES - 1);
}

#[test]
fn without_the_notes_of_an_earlier_import_no_missing_file_with_data_is_made() {
    let shell = shell_with_listing(10);
    shell.run(IMPORT);
    fs::remove_dir_all(shell.path(".state")).unwrap();
    assert_eq!(withheld(&shell), [""; 0]);
    shell.run("rm /v/000/000007");
    assert_eq!(withheld(&shell), ["000/000007"]);

    // Another volume of that name has never had the files.
    shell.run("rm -r /v");
    assert!(shell.run(IMPORT).contains("created 12 entries"));
}

#[test]
fn without_notes_it_looks_beyond_its_first_command() {
    let shell = shell_with_data(3000, 1000);
    shell.run(IMPORT);
    fs::remove_dir_all(shell.path(".state")).unwrap();
    shell.run("mv /v/000 /v/renamed");
    assert_eq!(withheld(&shell), Vec::from_iter((0..1000).map(path_of)));
}

#[test]
fn the_notes_of_a_stopped_import_do_not_hide_one_that_went_on_elsewhere() {
    let shell = shell_with_listing(30_000);
    shell.run("quota set /v --names 10000");
    shell.fail(IMPORT, "a quota would be exceeded");
    shell.run("quota set /v");
    let mut elsewhere = shell.command(&format!("{IMPORT} --remake"));
    assert!(
        elsewhere.env("XDG_STATE_HOME", shell.path("other")).output().unwrap().status.success()
    );
    shell.run("mv /v/029/029999 /v/renamed");
    assert_eq!(withheld(&shell), ["029/029999"]);
}
