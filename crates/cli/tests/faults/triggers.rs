//! `gridlog drill triggers`. A recovery gets so much time that a slow machine makes no difference.

use std::process::{Command, Output};

use serde_json::Value;

use crate::trial::{GRIDLOG, Turn};

const SMALL: &str = "--highest-rate 1000 --files 2000 --connections 4 --watch 0 --json";
/// A cluster has failed to recover only if it goes on refusing requests, or holding them for seconds.
const PATIENT: &str = "--within 15 --tolerate-ms 5000";

fn drill(flags: &str) -> Output {
    let flags = SMALL.split_whitespace().chain(flags.split_whitespace());
    Command::new(GRIDLOG).args(["drill", "triggers"]).args(flags).output().unwrap()
}

/// Checks that the drill has a row for each trigger, and that it fails exactly if a row does.
fn rows(flags: &str, triggers: &[&str]) -> Vec<Value> {
    let _turn = Turn::wait();
    let ran = drill(flags);
    let [out, err] = [ran.stdout, ran.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    let rows: Vec<Value> = out.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["trigger"])), triggers, "{err}");
    assert_eq!(ran.status.success(), rows.iter().all(|row| row["recovered"] == true), "{err}");
    assert!(!err.contains("the history and logs are in"), "{err}");
    rows
}

/// Whether some second's writes were as slow as a stall of a second must make them.
fn felt_a_stall(row: &Value) -> bool {
    row["p99_worst"]["writes_ms"].as_f64().is_none_or(|ms| ms > 500.0)
}

#[test]
fn clients_feel_a_pause_and_a_frozen_role_and_recover_from_those_and_from_a_move() {
    let flags = &format!("{PATIENT} --trigger pause,freeze-role,move --role acceptor");
    let rows = rows(flags, &["pause", "freeze-role", "move"]);
    assert!(rows.iter().all(|row| row["recovered"] == true), "{rows:#?}");
    assert!(rows[..2].iter().all(felt_a_stall), "{rows:#?}");
    assert_eq!(rows[0]["offered"], 600.0);
}

#[test]
fn the_drill_fails_if_the_only_link_to_the_log_stays_cut() {
    let flags = "--trigger cut-one-way --link batcher:proxy --keep-cut --batchers 1 --proxies 1";
    let row = &rows(&format!("{PATIENT} {flags}"), &["cut-one-way"])[0];
    assert_eq!(row["recovered"], false);
    assert!(row["recovered_after_s"].is_null() && felt_a_stall(row), "{row:#}");
}

#[test]
fn a_link_to_an_unknown_node_is_refused() {
    let ran = drill("--trigger cut --link leader:nobody");
    assert!(!ran.status.success());
    assert!(String::from_utf8_lossy(&ran.stderr).contains("nobody is neither a role nor a node"));
}
