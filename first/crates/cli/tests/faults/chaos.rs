//! The commands that make faults and judge histories.

use std::process::Command;

use anyhow::ensure;
use gridlog_check::history::{self, Reply};
use gridlog_cluster::Layout;
use gridlog_metadata::api::Answer;

use crate::trial::{GRIDLOG, Turn, gridlog, trial};

#[test]
fn a_short_chaos_run_passes() {
    let _turn = Turn::wait();
    let ran = Command::new(GRIDLOG).args(["chaos", "--seed", "1", "--seconds", "12"]).output();
    let ran = ran.unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    assert!(String::from_utf8_lossy(&ran.stdout).contains("linearizable"));
}

#[test]
fn a_recorded_history_passes_its_check_until_it_is_falsified() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history.jsonl");
    let file = path.to_str().unwrap();
    trial(Layout::default(), |rig| {
        let recorded = gridlog(rig, &["history", "record", "--seconds", "2", "--out", file])?;
        ensure!(recorded.status.success(), "{recorded:?}");
        let checked = gridlog(rig, &["history", "check", file])?;
        ensure!(checked.status.success(), "{checked:?}");
        ensure!(String::from_utf8(checked.stdout)?.contains("longest gap in writes"));

        let mut records = history::load(&path)?;
        let quota = records.iter_mut().find_map(|record| match &mut record.reply {
            Reply::Answered(Ok(Answer::Quota(quota))) => Some(quota),
            _ => None,
        });
        quota.expect("reading back asks for every directory's use").used_names += 1_000;
        history::save(&path, &records)?;
        let checked = gridlog(rig, &["history", "check", file])?;
        ensure!(!checked.status.success(), "a false history passed");
        ensure!(String::from_utf8(checked.stderr)?.contains("not linearizable"));
        Ok(())
    });
}
