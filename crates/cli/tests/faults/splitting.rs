//! Nodes that are killed while volumes are being split, moved and merged.

use anyhow::Result;
use gridlog_check::rig::Rig;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;

use crate::trial::{one_with, splitting_trial};

/// Transfers follow each other without a pause, so the next fault is likely to cut one short.
fn wait_for_layout_changes(rig: &mut Rig) -> Result<()> {
    let before = rig.layout_changes();
    rig.wait_until("splits, transfers and merges", |rig| {
        let now = rig.layout_changes();
        now.splits > before.splits && now.transfers > before.transfers + 10 && now.merges > 0
    })
}

#[test]
fn volumes_that_keep_splitting_and_merging_survive_kills_during_their_transfers() {
    splitting_trial(Layout { shards: Some(2), ..Layout::default() }, |rig| {
        for role in [Role::Replica, Role::Leader] {
            wait_for_layout_changes(rig)?;
            let name = one_with(rig, role)?;
            rig.nodes.kill(&name);
            wait_for_layout_changes(rig)?;
            rig.recover()?;
        }
        wait_for_layout_changes(rig)?;
        rig.nodes.kill_all();
        rig.recover()?;
        wait_for_layout_changes(rig)
    });
}
