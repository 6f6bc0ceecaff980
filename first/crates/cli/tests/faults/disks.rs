//! Nodes that come back with an empty, an old or a damaged disk.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gridlog_check::rig::{Rig, disks};
use gridlog_client::Namespace;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::trial::{gridlog, status_of, trial};

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Old,
    Empty,
    Damaged,
}

/// Keeps a copy of the node's disk, and waits until the log is trimmed past all that it holds.
fn keep_old_disk(rig: &mut Rig, name: &str) -> Result<()> {
    rig.nodes.kill(name);
    disks::copy(&rig.nodes.data_dir(name), &rig.old_disk(name))?;
    rig.recover()?;
    let survey = rig.survey()?;
    let acceptors = survey.up().filter_map(|(.., status)| status.acceptor.as_ref());
    let end = acceptors.map(|acceptor| acceptor.watermark).max().context("no acceptor is up")?;
    rig.wait_for("the log to be trimmed", |survey| {
        let mut acceptors = survey.up().filter_map(|(.., status)| status.acceptor.as_ref());
        acceptors.all(|acceptor| acceptor.trimmed > end).then_some(())
    })
}

/// After each mishap `others` are killed, so that the cluster depends on the node that had it.
fn spoil_and_then_depend_on(rig: &mut Rig, name: &str, others: &[&str]) -> Result<()> {
    keep_old_disk(rig, name)?;
    for mishap in [Mishap::Old, Mishap::Empty, Mishap::Damaged] {
        rig.nodes.kill(name);
        let disk = rig.nodes.data_dir(name);
        match mishap {
            Mishap::Old => disks::copy(&rig.old_disk(name), &disk)?,
            Mishap::Empty => disks::wipe(&disk)?,
            Mishap::Damaged => _ = disks::damage(&disk, usize::MAX, &mut StdRng::seed_from_u64(1))?,
        }
        rig.recover().with_context(|| format!("{mishap:?}"))?;
        others.iter().for_each(|other| rig.nodes.kill(other));
        rig.wait_for_progress().with_context(|| format!("{mishap:?}, without {others:?}"))?;
        rig.recover()?;
    }
    Ok(())
}

#[test]
fn an_acceptor_catches_up_from_an_old_an_empty_and_a_damaged_disk() {
    trial(Layout::default(), |rig| {
        spoil_and_then_depend_on(rig, "acceptor-0-0", &["acceptor-0-1"])
    });
}

#[test]
fn a_replica_catches_up_from_an_old_an_empty_and_a_damaged_disk() {
    trial(Layout { shards: Some(2), ..Layout::default() }, |rig| {
        spoil_and_then_depend_on(rig, "replica-0-0", &["replica-0-1", "replica-0-2"])
    });
}

/// Writes are chosen by `a` and `b` alone. Then `a` forgets them, and with `c` makes a majority
/// that has never heard of them.
#[test]
fn a_majority_with_an_old_disk_waits_for_the_third_and_status_names_it() {
    let [a, b, c] = ["acceptor-0-0", "acceptor-0-1", "acceptor-0-2"];
    trial(Layout::default(), |rig| {
        keep_old_disk(rig, a)?;
        rig.nodes.kill(c);
        rig.wait_for_progress()?;
        rig.nodes.kill_all();
        disks::copy(&rig.old_disk(a), &rig.nodes.data_dir(a))?;
        for name in rig.nodes.names().iter().filter(|&name| name != b) {
            rig.nodes.start(name)?;
        }

        let (leaders, reason) = (rig.nodes.names_with(Role::Leader), format!("waiting for {b},"));
        rig.wait_for("a leader to say what it is waiting for", |survey| {
            let statuses = leaders.iter().filter_map(|name| status_of(survey, name));
            statuses.flat_map(|status| &status.waiting).find(|it| it.contains(&reason)).map(drop)
        })?;
        let read = rig.runtime.block_on(async {
            let client = rig.cluster.client().with_timeout(Duration::from_secs(1));
            Namespace::from(client).stat("/").await
        });
        ensure!(read.is_err(), "a read was answered without a quorum that can be trusted");
        let said = String::from_utf8(gridlog(rig, &["status"])?.stdout)?;
        ensure!(said.contains(&reason), "status does not say for whom it waits:\n{said}");
        Ok(())
    });
}
