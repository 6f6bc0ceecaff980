//! A backup from replicas has every write that they have, or else fails.

use std::fs;
use std::time::SystemTime;

use chrono::{DateTime, SubsecRound, Utc};
use gridlog_backup::{Manifest, Place};
use gridlog_client::admin::Survey;
use gridlog_cluster::{Config, Layout, Process};
use gridlog_metadata::api::partition_of;
use serde_json::Value;

use crate::backup::{fill_bulk, wait_for_checkpoints};
use crate::earlier_log::{replicas, wait_until_saved};
use crate::generations::copy;
use crate::health::change;
use crate::site::{Site, eventually, sharded};

const BEHIND: &str = "replica-0-0";
const AHEAD: &str = "replica-0-1";
const BACKUP: &str = "--to saved";
/// For replicas that may have been killed during a checkpoint.
const LENIENT_BACKUP: &str = "--uneven --allow-dropped --to saved";

/// Only [`AHEAD`] has `/bulk/late`, and only [`BEHIND`] is running.
async fn with_one_replica_behind() -> Site {
    let mut site = Site::new(&Layout { replicas: Some(2), ..sharded(1) }).await;
    fill_bulk(&site.files).await;
    wait_for_checkpoints(&site).await;
    wait_until_saved(&site).await;
    site.nodes.kill(BEHIND);
    site.files.mkdir("/bulk/late").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    start_and_load(&mut site, &[BEHIND]).await;
    site
}

/// The command that copies every replica that runs.
pub fn salvage(site: &Site, flags: &str) -> String {
    let status: Value = serde_json::from_str(&site.run("status --json")).unwrap();
    let is_replica = |node: &&Value| node["roles"].as_array().unwrap().contains(&"replica".into());
    let nodes = status["nodes"].as_array().unwrap().iter();
    let running = nodes.filter(is_replica).filter(|node| node["up"] == true);
    let addresses = Vec::from_iter(running.map(|node| node["address"].as_str().unwrap()));
    format!("backup --from-replicas --replicas {} {flags}", addresses.join(","))
}

/// The command that copies these replicas, and does without all others.
pub fn from_only(site: &Site, names: &[&str]) -> String {
    let replicas = site.nodes.membership().nodes.values().filter(|it| it.shard.is_some());
    let (running, lost): (Vec<_>, Vec<_>) = replicas.partition(|it| names.contains(&&*it.name));
    let running = Vec::from_iter(running.iter().map(|it| &*it.address)).join(",");
    let lost = Vec::from_iter(lost.iter().map(|it| &*it.name)).join(",");
    format!("backup --from-replicas --replicas {running} --without {lost}")
}

pub async fn start_and_load(site: &mut Site, names: &[&str]) {
    names.iter().for_each(|name| site.nodes.start(name).unwrap());
    let has_loaded = |survey: &Survey| {
        let is_up = |name: &&str| survey.up().any(|(_, member, _)| member.name == *name);
        (names.iter().all(is_up) && replicas(survey).all(|it| !it.is_loading)).then_some(())
    };
    site.wait_for("the replicas to load", has_loaded).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_loading_is_waited_for() {
    // So many that the replica takes far longer to load them than a backup takes to begin.
    const NAMES: u64 = 1_000_000;
    let mut site = Site::with_long_journals(&Layout { replicas: Some(2), ..sharded(1) }).await;
    site.run("split --pause");
    site.files.mkdir("/v").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill(BEHIND);
    let listing: String = (0..NAMES).map(|number| format!("/v/{number}\0")).collect();
    fs::write(site.dir.path().join("list"), listing).unwrap();
    site.run("import list");
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    start_and_load(&mut site, &[BEHIND]).await;

    // Beforehand, so that the backup begins at once. The other replica is found through this one.
    let backup = salvage(&site, BACKUP);
    site.nodes.start(AHEAD).unwrap();
    site.wait_for("it to answer", |it| (replicas(it).count() == 2).then_some(())).await;
    site.run(&backup);
    let new = Site::restored(
        site.command("restore --from saved --generation 1"),
        "--replicas 1 --lanes 1",
    )
    .await;
    assert_eq!(new.files.quota_get("/v").await.unwrap().used_names, NAMES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_down_or_damaged_is_left_out_only_by_name() {
    let mut site = with_one_replica_behind().await;
    site.refuses(&salvage(&site, BACKUP), &format!("{AHEAD} does not answer"));

    let manifest = site.nodes.data_dir(AHEAD).join("replica/base");
    let mut bytes = fs::read(&manifest).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(manifest, bytes).unwrap();
    start_and_load(&mut site, &[AHEAD]).await;
    site.refuses(&salvage(&site, BACKUP), &format!("{AHEAD} has a damaged checkpoint"));
    site.refuses(&salvage(&site, &format!("{BACKUP} --without replica-01")), "no replica is named");
    assert!(
        site.run(&salvage(&site, &format!("{LENIENT_BACKUP} --without {AHEAD}")))
            .contains(&format!("{BEHIND} ends"))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_outvoted_is_left_out_only_by_name() {
    let mut site = with_one_replica_behind().await;
    let folder = site.nodes.data_dir(AHEAD).join("replica");
    fs::rename(folder.join("sound"), folder.join("outvoted-1")).unwrap();
    start_and_load(&mut site, &[AHEAD]).await;
    site.refuses(&salvage(&site, BACKUP), &format!("{AHEAD} has diverged"));
    site.run(&salvage(&site, &format!("{LENIENT_BACKUP} --without {AHEAD}")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_outvoted_is_copied_only_if_the_operator_trusts_it() {
    let mut site = with_one_replica_behind().await;
    let folder = site.nodes.data_dir(AHEAD).join("replica");
    fs::rename(folder.join("sound"), folder.join("outvoted-1")).unwrap();
    start_and_load(&mut site, &[AHEAD]).await;
    let alone = format!("{LENIENT_BACKUP} --without {BEHIND}");
    site.refuses(&salvage(&site, &alone), "--trust");
    site.run(&salvage(&site, &format!("{alone} --trust {AHEAD}")));
    let new = Site::restored(
        site.command("restore --from saved --generation 1"),
        "--replicas 1 --lanes 1",
    )
    .await;
    new.files.stat("/bulk/late").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_journal_that_is_damaged_before_its_end_is_copied_only_by_consent() {
    const PAGE_BYTES: usize = 4096;
    // The header, the start of a save, and the middle of the largest save.
    for place in ["header", "page", "bulk"] {
        let mut site = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(1) }).await;
        site.files.mkdir("/early").await.unwrap();
        wait_until_saved(&site).await;
        fill_bulk(&site.files).await;
        wait_until_saved(&site).await;
        site.files.mkdir("/late").await.unwrap();
        wait_until_saved(&site).await;
        site.nodes.kill_all();

        let files = fs::read_dir(site.nodes.data_dir(BEHIND).join("replica")).unwrap();
        let journal =
            files.map(|it| it.unwrap().path()).max_by_key(|it| it.metadata().unwrap().len());
        let journal = journal.unwrap();
        let mut bytes = fs::read(&journal).unwrap();
        let start = match place {
            "header" => 0,
            "page" => PAGE_BYTES,
            _ => bytes.len() / 2,
        };
        bytes[start..start + PAGE_BYTES].iter_mut().for_each(|byte| *byte = !*byte);
        fs::write(journal, bytes).unwrap();
        start_and_load(&mut site, &[BEHIND]).await;
        site.refuses(&salvage(&site, BACKUP), "damaged before its end");
        if place == "bulk" {
            site.run(&salvage(&site, &format!("{BACKUP} --allow-dropped")));
            let new =
                Site::restored(site.command("restore --from saved --generation 1"), "--plain")
                    .await;
            new.files.stat("/early").await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_with_an_empty_folder_does_not_stand_in_the_way() {
    let mut site = with_one_replica_behind().await;
    fs::remove_dir_all(site.nodes.data_dir(AHEAD)).unwrap();
    start_and_load(&mut site, &[AHEAD]).await;
    site.run(&salvage(&site, LENIENT_BACKUP));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_that_is_behind_costs_the_others_their_writes_only_by_consent() {
    let mut site = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(2) }).await;
    let ahead = site.nodes.membership().placement.shard_of(partition_of("/v")).0;
    let [ahead, behind] = [ahead, 1 - ahead].map(|shard| site.replicas(shard).remove(0));
    site.files.mkdir("/v").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill(&behind);
    site.files.mkdir("/v/late").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    start_and_load(&mut site, &[&ahead, &behind]).await;

    site.refuses(&salvage(&site, BACKUP), &format!("would lack later writes that {ahead} has"));
    site.run(&salvage(&site, "--allow-dropped --to early"));
    site.run(&salvage(&site, &format!("{BACKUP} --uneven")));
    let new = Site::restored(site.command("restore --from saved --generation 1"), "--plain").await;
    new.files.stat("/v/late").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_slots_without_writes_need_no_consent() {
    let mut site = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(2) }).await;
    site.wait_for("a slot", |it| replicas(it).all(|it| it.durable.0 > 0).then_some(())).await;
    site.nodes.kill("replica-1-0");
    let known = site.wait_for("a replica", |it| replicas(it).map(|it| it.known).max()).await;
    let has_gone_on = |it: &_| replicas(it).any(|it| it.durable > known.plus(10)).then_some(());
    site.wait_for("idle slots", has_gone_on).await;
    site.nodes.kill_all();
    start_and_load(&mut site, &["replica-0-0", "replica-1-0"]).await;
    site.run(&salvage(&site, BACKUP));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_journal_that_has_lost_its_end_is_copied_only_by_consent() {
    for fault in ["zeroed", "truncated", "removed"] {
        let mut site = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(1) }).await;
        site.files.mkdir("/early").await.unwrap();
        wait_until_saved(&site).await;
        site.files.mkdir("/the-last-write").await.unwrap();
        wait_until_saved(&site).await;
        site.nodes.kill_all();

        let files = fs::read_dir(site.nodes.data_dir(BEHIND).join("replica")).unwrap();
        let files = files.map(|it| it.unwrap().path());
        let journals: Vec<_> = files
            .filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("journal-"))
            .collect();
        let [journal] = &journals[..] else { panic!("{journals:?}") };
        let mut bytes = fs::read(journal).unwrap();
        let write = bytes.windows(14).position(|it| it == b"the-last-write").unwrap();
        bytes[write..].fill(0);
        match fault {
            "zeroed" => fs::write(journal, bytes),
            "truncated" => fs::write(journal, &bytes[..write - write % 4096]),
            _ => fs::remove_file(journal),
        }
        .unwrap();

        // A restart must not make the replica forget.
        for _ in 0..2 {
            site.nodes.kill_all();
            start_and_load(&mut site, &[BEHIND]).await;
            site.refuses(&salvage(&site, BACKUP), "has lost its end");
        }
        if fault != "removed" {
            site.run(&salvage(&site, &format!("{BACKUP} --allow-dropped")));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_has_just_been_acknowledged_is_waited_for() {
    let site = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(1) }).await;
    let backup = salvage(&site, "--to");
    // A replica saves a few times a second, so one try could pass by luck.
    for number in 0..8 {
        site.files.mkdir(&format!("/v{number}")).await.unwrap();
        let applied = site.wait_for("a replica", |it| replicas(it).map(|it| it.applied).max());
        let (applied, name) = (applied.await, format!("saved-{number}"));
        site.run(&format!("{backup} {name}"));
        let place = Place::new(site.dir.path().join(name).to_str().unwrap()).unwrap();
        let slot = Manifest::read(&place).await.unwrap().slot;
        assert!(slot >= applied, "the backup is of slot {slot}, and {applied} had been applied");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_salvage_says_when_its_last_slot_was_written() {
    let mut site = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(2) }).await;
    let now = || DateTime::<Utc>::from(SystemTime::now());
    let before = now().trunc_subsecs(0);
    site.files.mkdir("/v").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    let stopped = now();
    start_and_load(&mut site, &["replica-0-0", "replica-1-0"]).await;

    let said = site.run(&salvage(&site, LENIENT_BACKUP));
    let times = said.lines().filter_map(|line| line.split_once("which was written at "));
    let times = Vec::from_iter(times.map(|(_, time)| time.parse::<DateTime<Utc>>().unwrap()));
    assert!(times.len() == 2 && times.iter().all(|it| (before..=stopped).contains(it)), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_old_folders_of_a_whole_shard_are_not_taken_for_their_successors() {
    let mut site = Site::new(&Layout { replicas: Some(1), ..sharded(1) }).await;
    site.nodes.config().save(site.dir.path().join("first.toml")).unwrap();
    site.files.mkdir("/v").await.unwrap();
    wait_until_saved(&site).await;
    let first = site.replicas(0).remove(0);
    site.nodes.kill(&first);
    copy(&site.nodes.data_dir(&first), &site.dir.path().join("old"));
    start_and_load(&mut site, &[&first]).await;
    change(&mut site, &format!("member replace {first} --force")).await;
    site.files.mkdir("/v/late").await.unwrap();
    site.nodes.kill_all();

    let old = site.command(&format!("--config first.toml node --name {first} --data old"));
    let _old =
        Process::spawn(old, fs::File::create(site.dir.path().join("old.log")).unwrap()).unwrap();
    let backup = format!("--config first.toml backup --from-replicas {BACKUP}");
    eventually("the old folder is found", || {
        let outcome = site.command(&backup).output().unwrap();
        assert!(
            !outcome.status.success(),
            "salvage-misses-replicas-that-were-added: it was copied"
        );
        String::from_utf8_lossy(&outcome.stderr).contains("does not know its successors")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_folder_is_not_taken_for_the_replicas_that_have_replaced_it() {
    let mut site = Site::new(&Layout { replicas: Some(3), ..sharded(1) }).await;
    // On real machines, nothing adds later members to the file.
    site.nodes.config().save(site.dir.path().join("first.toml")).unwrap();
    site.files.mkdir("/v").await.unwrap();
    wait_until_saved(&site).await;
    let first = site.replicas(0);
    site.nodes.kill(&first[0]);
    copy(&site.nodes.data_dir(&first[0]), &site.dir.path().join("old"));
    for name in &first {
        change(&mut site, &format!("member replace {name}")).await;
    }
    site.files.mkdir("/v/late").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    let present = site.replicas(0);
    start_and_load(&mut site, &Vec::from_iter(present.iter().map(String::as_str))).await;

    let backup = format!("--config first.toml backup --from-replicas {BACKUP}");
    site.refuses(&backup, "give their addresses with --replicas");
    let old = site.command(&format!("--config first.toml node --name {} --data old", first[0]));
    let _old =
        Process::spawn(old, fs::File::create(site.dir.path().join("old.log")).unwrap()).unwrap();
    let old_address = &Config::load(site.dir.path().join("first.toml")).unwrap().first;
    let old_address = &old_address.nodes[&old_address.id_of(&first[0]).unwrap()].address;
    eventually("the old folder is found", || {
        let said =
            site.command(&format!("{backup} --replicas {old_address}")).output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("--without")
    })
    .await;
    site.refuses(
        &format!("{backup} --without {}", first[1..].join(",")),
        "does not know its successors",
    );

    let members = site.nodes.membership().nodes.values();
    let addresses = Vec::from_iter(members.filter(|it| it.shard.is_some()).map(|it| &*it.address));
    site.run(&format!("{backup} --replicas {}", addresses.join(",")));
    let new = Site::restored(site.command("restore --from saved --generation 1"), "--plain").await;
    new.files.stat("/v/late").await.unwrap();
}
