//! A shard that reaches its memory limit.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, future, stream};
use gridlog_client::Error::Rejected;
use gridlog_cluster::Layout;
use gridlog_metadata::api::Error::NoSpace;
use gridlog_metadata::api::{Answer, Op, partition_of};
use gridlog_metadata::{ImportBatch, NewEntry};

use crate::site::{LONG, Site, eventually, sharded};

const LIMIT_MIB: u64 = 256;
/// A machine of this size, of which the limit is 70%, must be enough.
const MOST_RESIDENT_MIB: u64 = 365;
const VOLUMES: usize = 8;
const WRITERS: usize = 32;

/// The planner would move parts of a large volume from a full shard to the other one.
async fn two_shards_that_keep_their_volumes(limit_mib: u64) -> Site {
    let site = Site::with_memory_limit(&sharded(2), limit_mib).await;
    site.run("split --pause");
    site
}

#[tokio::test]
async fn a_full_shard_refuses_to_grow_stays_within_its_memory_and_grows_again_after_deletes() {
    let mut site = two_shards_that_keep_their_volumes(LIMIT_MIB).await;
    for volume in 0..VOLUMES {
        site.run(&format!("mkdir /v{volume}"));
        site.move_volume(&format!("v{volume}"), 0);
    }
    site.run("mkdir /other");
    site.move_volume("other", 1);
    site.run("create /other/file");

    // One replica meets the limit only later, in the log, and must refuse the same files.
    let replicas = site.replicas(0);
    site.nodes.kill(&replicas[0]);
    let counts = future::join_all((0..WRITERS).map(|writer| fill(&site, writer))).await;
    site.recover().await;
    site.check_replicas_agree().await;
    check_memory(&site).await;

    // A restart forgets neither that the shard is full, nor a file.
    replicas.iter().for_each(|name| site.nodes.kill(name));
    site.recover().await;
    assert_eq!(site.files.create("/v0/more", 0).await, Err(Rejected(NoSpace)));
    assert_eq!(site.files.mkdir("/v0/more").await, Err(Rejected(NoSpace)));
    assert_eq!(site.files.rename("/other/file", "/v0/more").await, Err(Rejected(NoSpace)));
    for (writer, &count) in counts.iter().enumerate() {
        let quota = site.files.quota_get(&directory(writer)).await.unwrap();
        assert_eq!(quota.used_names, count);
    }
    site.run("create /other/more");
    site.files.rename(&path(0, 0), "/other/left").await.unwrap();

    // Growth resumes a tenth below the limit.
    let doomed = counts.iter().enumerate().flat_map(|(writer, &count)| {
        (count - count / 7..count).map(move |file| path(writer, file))
    });
    let delete = async |path: String| site.files.delete(&path).await.unwrap();
    stream::iter(doomed).for_each_concurrent(512, delete).await;
    let create = || site.command("create /v0/more").output().unwrap().status.success();
    eventually("the shard grows again", create).await;
    future::join_all((WRITERS..2 * WRITERS).map(|writer| fill(&site, writer))).await;
    site.check_replicas_agree().await;
    check_memory(&site).await;
}

/// Its writers all import at once, so that the volume overshoots as far as it can.
async fn fill_one_volume(site: &Site) {
    future::join_all((0..WRITERS).map(|writer| fill(site, writer * VOLUMES))).await;
}

async fn one_volume_fills_its_shard_and_another_still_grows(limit_mib: u64) {
    let mut site = Site::with_memory_limit(&sharded(1), limit_mib).await;
    site.run("mkdir /v0");
    site.run("mkdir /quiet");
    site.nodes.kill(&site.replicas(0)[0]);
    fill_one_volume(&site).await;
    site.recover().await;
    assert_eq!(site.files.create("/v0/more", 0).await, Err(Rejected(NoSpace)));

    let create = async |file| _ = site.files.create(&format!("/quiet/{file}"), 0).await.unwrap();
    stream::iter(0..1000).for_each_concurrent(64, create).await;
    site.run("mkdir /new");
    site.check_replicas_agree().await;
    let most_resident_mib = site.nodes.config().settings().most_resident_bytes() >> 20;
    for name in site.replicas(0) {
        wait_for_a_full_state(&site, &name, limit_mib).await;
        let peak_mib = peak_resident_mib(site.nodes.pid(&name).unwrap());
        assert!(peak_mib <= most_resident_mib, "{name} was resident in {peak_mib} MiB");
    }
}

#[tokio::test]
async fn one_volume_cannot_take_all_of_16_mib() {
    one_volume_fills_its_shard_and_another_still_grows(16).await;
}

#[tokio::test]
async fn one_volume_cannot_take_all_of_64_mib() {
    one_volume_fills_its_shard_and_another_still_grows(64).await;
}

#[tokio::test]
async fn one_volume_cannot_take_all_of_256_mib() {
    one_volume_fills_its_shard_and_another_still_grows(256).await;
}

/// Splits `/v0` at `name`, and returns the partition that gets the names from there on.
fn split_at(site: &Site, name: &str) -> u16 {
    let said = site.run(&format!("split /v0 --at {name}"));
    said.split([' ', ',']).find_map(|word| word.parse().ok()).unwrap()
}

#[tokio::test]
async fn a_spread_volume_stops_as_a_whole_and_one_that_shares_its_partition_does_not() {
    let site = Site::with_memory_limit(&sharded(1), 16).await;
    site.run("mkdir /v0");
    let [largest, _, _] = ["d0", "d8", "z"].map(|name| split_at(&site, name));
    let mut volumes = (0..).map(|number| format!("/quiet{number}"));
    let quiet = volumes.find(|it| partition_of(it).0 == largest).unwrap();
    site.files.mkdir(&quiet).await.unwrap();

    fill(&site, 0).await;
    assert_eq!(fill(&site, VOLUMES).await, 0);
    assert_eq!(site.files.create("/v0/z", 0).await, Err(Rejected(NoSpace)));
    let create = async |file| _ = site.files.create(&format!("{quiet}/{file}"), 0).await.unwrap();
    stream::iter(0..1000).for_each_concurrent(64, create).await;
    assert_eq!(site.files.rename(&format!("{quiet}/0"), "/v0/z").await, Err(Rejected(NoSpace)));
    site.check_replicas_agree().await;
}

#[tokio::test]
async fn a_volume_that_the_planner_spreads_leaves_room_on_every_shard() {
    let site = Site::with_memory_limit(&sharded(2), 16).await;
    for shard in 0..2 {
        site.run(&format!("mkdir /quiet{shard}"));
        site.move_volume(&format!("quiet{shard}"), shard);
    }
    site.run("mkdir /v0");
    // An import into a split directory takes a trip each time that its names change owners.
    let fill = |writer| fill_with(&site, writer * VOLUMES, |file| format!("{file:0240}"));
    fill(0).await;
    let (deadline, holders) = (Instant::now() + LONG, Op::Holders { path: "/v0" });
    while !matches!(site.files.execute(holders).await, Ok(Answer::Holders(all)) if all.len() > 1) {
        assert!(Instant::now() < deadline, "the planner did not spread the volume");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    future::join_all((1..WRITERS).map(fill)).await;

    let paths = (0..1000).map(|file| format!("/quiet{}/{file}", file % 2));
    let create = async |path: String| _ = site.files.create(&path, 0).await.unwrap();
    stream::iter(paths).for_each_concurrent(64, create).await;
    site.check_replicas_agree().await;
}

#[tokio::test]
async fn a_move_is_refused_if_the_volume_has_only_just_become_too_large() {
    let site = two_shards_that_keep_their_volumes(16).await;
    for shard in 0..2 {
        site.run(&format!("mkdir /v{shard}"));
        site.move_volume(&format!("v{shard}"), shard);
    }
    future::join_all([0, 1].map(|writer| fill(&site, writer))).await;
    site.refuses("volume move v0 1", "its limit is 16.00 MiB");
}

#[tokio::test]
async fn reports_that_a_frozen_proxy_leader_logs_late_do_not_stop_an_empty_shard() {
    let mut site = Site::with_memory_limit(&Layout { proxies: Some(3), ..sharded(1) }, 16).await;
    site.run("mkdir /v0");
    // Neighbouring replicas report through different proxies, so this one is sent a report.
    site.nodes.pause("proxy-1");
    let count = fill(&site, 0).await;
    let delete = async |file| site.files.delete(&path(0, file)).await.unwrap();
    stream::iter(0..count).for_each_concurrent(512, delete).await;
    let create = || site.command("create /v0/more").output().unwrap().status.success();
    eventually("the shard grows again", create).await;

    site.nodes.resume("proxy-1");
    site.recover().await;
    for file in 0..200 {
        site.files.create(&path(0, file), 0).await.unwrap();
    }
}

#[tokio::test]
async fn renames_to_longer_names_do_not_grow_a_stopped_volume() {
    let site = Site::with_memory_limit(&sharded(1), 16).await;
    site.run("mkdir /v0");
    site.run("create /v0/a");
    fill(&site, 0).await;
    assert_eq!(site.files.rename("/v0/a", "/v0/longer").await, Err(Rejected(NoSpace)));
    site.files.rename("/v0/a", "/v0/b").await.unwrap();
    site.check_replicas_agree().await;
}

/// Imports files into a directory of the writer's own until one is refused, and says how many fit.
async fn fill(site: &Site, writer: usize) -> u64 {
    fill_with(site, writer, name).await
}

async fn fill_with(site: &Site, writer: usize, name: fn(u64) -> String) -> u64 {
    let (directory, mut count) = (directory(writer), 0);
    match site.files.mkdir(&directory).await {
        Err(Rejected(NoSpace)) => return 0,
        made => made.unwrap(),
    };
    loop {
        let mut batch = ImportBatch::new(&format!("/v{}", writer % VOLUMES));
        let mut next = count;
        while batch.push(&directory, NewEntry::file(&name(next), 0)) {
            next += 1;
        }
        let answer = site.files.execute(batch.op()).await;
        let Ok(Answer::Imported(imported)) = answer else { panic!("{answer:?}") };
        count += u64::from(imported.created);
        if let Some(why) = imported.stopped {
            assert_eq!(why, NoSpace);
            return count;
        }
        let bytes = count * WRITERS as u64 * name(0).len() as u64;
        assert!(bytes >> 20 < 4 * LIMIT_MIB, "the shard never refused");
    }
}

/// Each replica's state is at the limit, and the process has never needed much more.
async fn check_memory(site: &Site) {
    for name in site.replicas(0) {
        let state_mib = wait_for_a_full_state(site, &name, LIMIT_MIB).await;
        let peak_mib = peak_resident_mib(site.nodes.pid(&name).unwrap());
        assert!(state_mib <= LIMIT_MIB * 11 / 10, "{name} has a state of {state_mib} MiB");
        assert!(peak_mib <= MOST_RESIDENT_MIB, "{name} was resident in {peak_mib} MiB");
    }
}

/// Returns the size of the replica's state in MiB, once that is at least nine tenths of the limit.
async fn wait_for_a_full_state(site: &Site, name: &str, limit_mib: u64) -> u64 {
    site.wait_for("the state to be at its limit", |survey| {
        let (.., status) = survey.up().find(|(_, member, _)| member.name == name)?;
        Some(status.replica.as_ref()?.state_bytes >> 20).filter(|&mib| mib >= limit_mib * 9 / 10)
    })
    .await
}

fn peak_resident_mib(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

fn directory(writer: usize) -> String {
    format!("/v{}/d{writer}", writer % VOLUMES)
}

/// Long, so that few files fill the shard, and scattered, so that every page keeps changing.
fn name(file: u64) -> String {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(file);
    format!("{hash:016x}{file:-<224}")
}

fn path(writer: usize, file: u64) -> String {
    format!("{}/{}", directory(writer), name(file))
}
