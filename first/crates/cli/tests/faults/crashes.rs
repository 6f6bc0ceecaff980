//! Nodes that are killed.

use std::time::Duration;

use anyhow::{Result, ensure};
use gridlog_check::rig::Rig;
use gridlog_client::{Error, Failure, Namespace};
use gridlog_cluster::{Layout, Shape};
use gridlog_metadata::api::partition_of;
use gridlog_protocol::{Role, ShardId};
use strum::VariantArray;

use crate::trial::{leader, one_with, trial};

/// The cluster must serve while each is down, and not merely once it is back.
fn kill_each_role_and_then_all(rig: &mut Rig) -> Result<()> {
    for &role in Role::VARIANTS {
        let name = one_with(rig, role)?;
        kill_for_a_while(rig, &name)?;
    }
    rig.nodes.kill_all();
    Ok(())
}

fn kill_for_a_while(rig: &mut Rig, name: &str) -> Result<()> {
    rig.nodes.kill(name);
    rig.wait_for_progress().map_err(|error| error.context(format!("with {name} down")))?;
    rig.recover()
}

#[test]
fn the_default_layout_survives_losing_each_role_and_then_every_node() {
    trial(Layout::default(), kill_each_role_and_then_all);
}

#[test]
fn a_sharded_grid_survives_losing_each_role_and_then_every_node() {
    let grid = Some(Shape { rows: 3, columns: 2 });
    trial(Layout { shards: Some(2), grid, ..Layout::default() }, kill_each_role_and_then_all);
}

#[test]
fn plain_multipaxos_survives_losing_each_node_and_then_all() {
    trial(Layout { plain: true, ..Layout::default() }, |rig| {
        for name in [leader(rig)?].into_iter().chain(rig.nodes.names()) {
            kill_for_a_while(rig, &name)?;
        }
        rig.nodes.kill_all();
        Ok(())
    });
}

#[test]
fn a_dead_shard_stops_only_its_own_requests_and_says_that_it_is_unavailable() {
    trial(Layout { shards: Some(2), ..Layout::default() }, |rig| {
        let membership = rig.nodes.membership().clone();
        let [living, dead] = [0, 1].map(|shard| {
            let mut volumes = (0..).map(|number| format!("/volume-{number}"));
            volumes.find(|it| membership.placement.shard_of(partition_of(it)) == ShardId(shard))
        });
        let (living, dead) = (living.unwrap(), dead.unwrap());
        let client = rig.runtime.block_on(async { rig.cluster.client() });
        let patient = Namespace::from(client.with_timeout(gridlog_check::load::PATIENCE));
        let brief = Namespace::from(client.with_timeout(Duration::from_secs(2)));
        rig.runtime.block_on(patient.mkdir(&living))?;
        rig.runtime.block_on(patient.mkdir(&dead))?;
        for replica in membership.replicas_of(ShardId(1)) {
            rig.nodes.kill(&membership.nodes[&replica].name);
        }

        let unavailable = Err(Error::Failed(Failure::Unavailable));
        let (refused, kept) = (format!("{dead}/refused"), format!("{living}/kept"));
        rig.runtime.block_on(async {
            let read = brief.stat(&dead).await.map(|_| 0);
            ensure!(read == unavailable, "a read of the dead shard got {read:?}");
            let write = brief.create(&refused, 0).await;
            ensure!(write == unavailable, "a write to the dead shard got {write:?}");
            let id = patient.create(&kept, 0).await?;
            ensure!(patient.stat(&kept).await?.id == id);
            let newcomer = rig.cluster.client().with_timeout(gridlog_check::load::PATIENCE);
            Ok(Namespace::from(newcomer).create(&format!("{living}/new"), 0).await?)
        })?;

        rig.recover()?;
        // It could not be made again if the refusal had been untrue.
        Ok(rig.runtime.block_on(patient.create(&refused, 0)).map(drop)?)
    });
}
