//! Background work goes on whatever `patience_ms` is set to.

use gridlog_cluster::Layout;

use crate::site::{Site, eventually, sharded};

/// A move ends only when the replicas that gain the volume have taken a checkpoint.
async fn a_volume_moves_there_and_back(patience_ms: u64) {
    let layout = Layout { replicas: Some(1), lanes: Some(1), ..sharded(2) };
    let site = Site::with_tuning(&layout, |tuning| tuning.patience_ms = patience_ms).await;
    site.files.mkdir("/v").await.unwrap();
    site.files.create("/v/file", 0).await.unwrap();
    for shard in [0, 1, 0] {
        let mut moving = site.command(&format!("volume move v {shard}")).spawn().unwrap();
        eventually("the move ends", || moving.try_wait().unwrap().is_some()).await;
        assert!(moving.wait().unwrap().success());
    }
    site.files.stat("/v/file").await.unwrap();
}

#[tokio::test]
async fn volumes_move_with_a_timeout_of_10_ms() {
    a_volume_moves_there_and_back(10).await;
}

#[tokio::test]
async fn volumes_move_with_a_timeout_of_300_ms() {
    a_volume_moves_there_and_back(300).await;
}
