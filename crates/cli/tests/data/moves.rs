//! A backup never spans a move of a volume, whichever comes first. A move leaves
//! no part of its volume behind.

use std::fs;
use std::process::Output;
use std::time::{Duration, Instant};

use gridlog_client::admin;
use gridlog_cluster::Layout;
use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::{Membership, PartitionId, ShardId};

use crate::backup::fill_bulk;
use crate::bucket::Bucket;
use crate::site::{LONG, Site, eventually, sharded, succeed};

const REFUSAL: &str = "volumes were moving";

/// The volume `v` is on shard 0, with all the rest. Shard 1 is vacant, so a backup leaves it out.
async fn with_a_vacant_shard() -> Site {
    let site = Site::new(&Layout { replicas: Some(1), ..sharded(2) }).await;
    site.run("shard drain 1 --keep");
    site.run("mkdir /v");
    site
}

/// Takes only the first of a move's two steps.
pub async fn begin_move(site: &Site) {
    log_start_of_move(site).await;
    wait_until_all_know(site).await;
}

/// The same without waiting for every node.
pub async fn log_start_of_move(site: &Site) {
    let find = |survey: &admin::Survey| {
        Some((survey.membership.clone(), survey.membership.id_of(survey.leader_name()?)?))
    };
    let (now, leader) = site.wait_for("a leader", find).await;
    let mut next = Membership::clone(&now);
    next.epoch.0 += 1;
    next.placement.target.insert(now.placement.map.clone()).put(partition_of("/v"), ShardId(1));
    // A leader that has just started may not have heard from a proxy. The commands repeat their order too.
    let deadline = Instant::now() + LONG;
    while let Err(error) = admin::reconfigure(&site.cluster, &now, leader, next.clone(), LONG).await
    {
        let is_early = matches!(&error, admin::Error::Refused(it) if it.contains("running proxy"));
        assert!(is_early && Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// A backup may ask any node for the membership.
pub async fn wait_until_all_know(site: &Site) {
    site.wait_for("every node to reach the epoch", |survey| {
        let current = survey.up().filter(|(.., status)| status.epoch == survey.membership.epoch);
        (current.count() == survey.nodes.len()).then_some(())
    })
    .await;
}

/// Holds up a backup's first upload until `interruption` is over.
async fn back_up_during(
    site: &Site,
    flags: &str,
    interruption: impl Future<Output = ()>,
) -> (Bucket, Output) {
    let bucket = Bucket::start().await;
    let mut backup = bucket.reach(site.command(&format!("backup --to s3://vault/monday {flags}")));
    let backup = tokio::task::spawn_blocking(move || backup.output().unwrap());
    bucket.is_holding.notified().await;
    interruption.await;
    bucket.uploads.add_permits(1 << 20);
    (bucket, backup.await.unwrap())
}

#[tokio::test]
async fn a_backup_waits_for_a_move_to_end() {
    let site = with_a_vacant_shard().await;
    begin_move(&site).await;
    let mut backup = site.command("backup --to copy --timeout 600").spawn().unwrap();
    site.run("shard finish");
    assert!(backup.wait().unwrap().success());
    let new = Site::restored(site.command("restore --from copy --generation 1"), "--plain").await;
    assert_eq!(new.files.stat("/v").await.unwrap(), site.files.stat("/v").await.unwrap());
}

#[tokio::test]
async fn no_backup_is_taken_until_a_move_has_ended() {
    let site = with_a_vacant_shard().await;
    begin_move(&site).await;
    site.refuses("backup --to copy --timeout 5", REFUSAL);
    site.refuses("restore --from copy --check", "never finished");
    site.run("shard finish");
    wait_until_all_know(&site).await;
    site.run("backup --to copy");
    let new = Site::restored(site.command("restore --from copy --generation 1"), "--plain").await;
    assert_eq!(new.files.stat("/v").await.unwrap(), site.files.stat("/v").await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_fails_if_a_move_begins_meanwhile_and_stands_still() {
    let site = with_a_vacant_shard().await;
    let (bucket, ended) = back_up_during(&site, "--timeout 10", begin_move(&site)).await;
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(1) && said.contains(REFUSAL), "{}: {said}", ended.status);

    let check = bucket.reach(site.command("restore --from s3://vault/monday --check")).output();
    assert!(String::from_utf8_lossy(&check.unwrap().stderr).contains("never finished"));
}

/// The placement is then as it was, and a later checkpoint hides the slots that changed it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_begins_again_if_a_volume_goes_and_comes_back_meanwhile() {
    let site = with_a_vacant_shard().await;
    // The drain has left a checkpoint of one file. A backup would have read all of that before its
    // first upload, and would rightly succeed.
    let manifest = site.nodes.data_dir(&site.replicas(0)[0]).join("replica/base");
    let before = fs::read(&manifest).ok();
    fill_bulk(&site.files).await;
    eventually("a later checkpoint", || fs::read(&manifest).ok() != before).await;
    let there_and_back = async {
        site.move_volume("v", 1);
        site.run("create /v/made-elsewhere");
        site.move_volume("v", 0);
        wait_until_all_know(&site).await;
    };
    let (bucket, ended) = back_up_during(&site, "--timeout 60", there_and_back).await;
    assert!(ended.status.success(), "{ended:?}");
    let restore = bucket.reach(site.command("restore --from s3://vault/monday --generation 1"));
    let new = Site::restored(restore, "--plain").await;
    let path = "/v/made-elsewhere";
    assert_eq!(new.files.stat(path).await.unwrap(), site.files.stat(path).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_takes_along_a_range_that_is_transferred_meanwhile() {
    let mut site = Site::new(&Layout { replicas: Some(2), ..sharded(2) }).await;
    site.run("split --pause");
    let (home, placement) = (partition_of("/v"), site.nodes.membership().placement.clone());
    let (from, to) = (placement.shard_of(home), 1 - placement.shard_of(home).0);
    let other = (1..).map(PartitionId).find(|&it| it != home && placement.shard_of(it) == from);
    let other = other.unwrap();
    site.files.mkdir("/v").await.unwrap();
    site.files.create("/v/x", 0).await.unwrap();
    site.files.execute(Op::Split { path: "/v", most_split_directories: 1 }).await.unwrap();

    // The move cannot end until this replica is back.
    site.nodes.kill(&site.replicas(to)[1]);
    let mut command = site.command(&format!("volume move v {to}"));
    let moving = tokio::task::spawn_blocking(move || succeed(&mut command));
    site.wait_for("the move", |it| it.membership.placement.target.as_ref().map(drop)).await;
    let transfer = Op::Transfer { path: "/v", start: "m", end: None, to: other };
    site.files.execute(transfer).await.unwrap();
    site.recover().await;
    moving.await.unwrap();
    let placement = &admin::status(&site.cluster).await.unwrap().membership.placement;
    assert_eq!([home, other].map(|it| placement.shard_of(it)), [ShardId(to); 2]);
}
