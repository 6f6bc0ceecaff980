//! Planned stops.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use gridlog_check::rig::Rig;
use gridlog_client::Namespace;
use gridlog_cluster::Layout;

use crate::trial::trial;

/// Uses the library as it comes, and fails at the first request that does.
async fn use_without_fail(files: Namespace, number: usize, stop: Arc<AtomicBool>) -> Result<()> {
    let [here, there] = ["a", "b"].map(|side| format!("/steady-{number}{side}"));
    files.mkdir(&here).await?;
    files.mkdir(&there).await?;
    let (here, there) = (here + "/file", there + "/file");
    while !stop.load(Relaxed) {
        let id = files.create(&here, 0).await.context("create")?;
        files.rename(&here, &there).await.context("rename")?;
        anyhow::ensure!(files.stat(&there).await.context("stat")?.id == id);
        files.delete(&there).await.context("delete")?;
    }
    Ok(())
}

fn restart_each_node_in_turn(rig: &mut Rig) -> Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    let users = (0..8).map(|number| {
        let (cluster, stop) = (rig.cluster.clone(), stop.clone());
        rig.runtime
            .spawn(async move { use_without_fail(cluster.client().into(), number, stop).await })
    });
    let users: Vec<_> = users.collect();
    for name in rig.nodes.names() {
        rig.nodes.stop(&name);
        rig.wait_for_progress().with_context(|| format!("with {name} stopped"))?;
        rig.recover()?;
    }
    stop.store(true, Relaxed);
    users.into_iter().try_for_each(|user| rig.runtime.block_on(user)?)
}

#[test]
fn a_rolling_restart_fails_no_request() {
    trial(Layout { shards: Some(2), ..Layout::default() }, restart_each_node_in_turn);
}

#[test]
fn a_rolling_restart_of_plain_multipaxos_fails_no_request() {
    trial(Layout { plain: true, ..Layout::default() }, restart_each_node_in_turn);
}
