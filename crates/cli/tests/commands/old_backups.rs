//! Backups made by earlier releases restore with the same IDs, versions, leases and quotas.
//!
//! If this fails after you changed how a checkpoint, a log value, the manifest or `cluster.toml`
//! is encoded, leave the sample as it is. Copy the old type into the module `release_0_1`, and
//! convert from it there: in `crates/log/backup` for the log, and in `crates/log/execution` for a
//! checkpoint. If you changed what a logged command does, the old journal must still be replayed
//! with the old meaning.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::Shell;

const RESTORE: &str =
    "restore --from backup --dir gridlog-data --shards 3 --replicas 2 --lanes 1 --generation 1";

/// A shell in which the sample is the folder `backup`, and the sample's own folder.
fn beside(sample: &str) -> (Shell, PathBuf) {
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("../log/backup/samples").join(sample);
    let shell = Shell::new();
    // A copy, because a restore records its generation beside the backup.
    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-R").arg(sample.join("backup")).arg(shell.path("")).status().unwrap().success()
    );
    (shell, sample)
}

/// Restores and starts a sample, and checks that it answers as it did in its own release.
fn restore_and_compare(sample: &str, flags: &str) -> Shell {
    let (mut shell, sample) = beside(sample);
    shell.run(&format!("restore --from backup --check {flags}"));
    shell.run(&format!("{RESTORE} {flags}"));
    shell.up("");
    assert_eq!(shell.status()["format"], 7);
    compare_answers(&shell, &fs::read_to_string(sample.join("answers.jsonl")).unwrap());
    shell
}

/// Sends each recorded request again, and checks that it gets the recorded answer.
#[track_caller]
pub fn compare_answers(shell: &Shell, answers: &str) {
    let mut pipe = shell.pipe("--timeout 60");
    for line in answers.lines() {
        let Value::Object(recorded) = serde_json::from_str(line).unwrap() else { panic!("{line}") };
        let (request, then) = (&recorded["request"], &recorded["answer"]);
        let now = pipe.ask(request.clone());
        assert!(
            says_all_of(&now, then),
            "{request} was answered with\n{then}\nand now with\n{now}"
        );
    }
}

#[test]
fn a_backup_of_release_0_1_0_that_was_taken_amid_renames_has_each_file_once() {
    restore_and_compare("0.1.0-busy", "").run("verify");
}

#[test]
fn a_backup_of_release_0_1_0_restores_with_the_same_ids_and_versions() {
    let shell = restore_and_compare("0.1.0", "--session-ttl 4");
    let mut pipe = shell.pipe("--timeout 60");

    // The restored state also takes writes, under the old leases.
    let leased = "/east/checkpointed/leased";
    pipe.refused(json!({"op": "delete", "path": leased}), "lease_held");
    pipe.ok(json!({"op": "rename", "from": leased, "to": "/west/leased", "token": 20}));
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/west/leased"}))["id"], 14);
    shell.run("verify");
}

#[test]
fn a_backup_of_release_0_1_0_drops_no_write_because_of_the_ttl_in_the_operators_file() {
    let (shell, _) = beside("0.1.0-other-ttl");
    shell.fail("restore --from backup --check", "the replay refuses 3 writes");
    shell.fail(RESTORE, "with a session TTL of 2 s, the replay refuses 3 writes");
    assert!(!shell.path("gridlog-data/cluster.toml").exists());
    restore_and_compare("0.1.0-other-ttl", "--session-ttl 90");
}

#[test]
fn a_backup_of_format_2_restores_with_its_split_volume_imports_leases_and_settings() {
    let shell = restore_and_compare("format-2", "");
    assert!(shell.run("settings").contains("6m"));

    let mut pipe = shell.pipe("--timeout 60");
    let leased = "/east/journalled/leased";
    pipe.refused(json!({"op": "delete", "path": leased}), "lease_held");
    pipe.ok(json!({"op": "rename", "from": leased, "to": "/wide/x", "token": 1506}));
    assert_eq!(pipe.ok(json!({"op": "stat", "path": "/wide/x"}))["id"], 1501);
    shell.run("verify");
}

/// Whether `now` has every field of `then` with the same value. Later releases may add fields, and
/// the time left on a lease runs down.
fn says_all_of(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => then.iter().all(|(field, then)| {
            now.get(field).is_some_and(|now| field == "remaining_ms" || says_all_of(now, then))
        }),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len()
                && now.iter().zip(then).all(|(now, then)| says_all_of(now, then))
        }
        _ => now == then,
    }
}
