//! A restore refuses a generation that has been used, wherever the cluster's backups are kept.

use std::fs;
use std::process::Stdio;

use gridlog_backup::{Manifest, Place};
use gridlog_client::admin::{self, Survey};
use gridlog_cluster::Config;
use gridlog_protocol::Slot;

use crate::bucket::Bucket;
use crate::earlier_log::wait_until_saved;
use crate::generations::{copy, race, records, with_a_file};
use crate::salvage::{from_only, salvage, start_and_load};
use crate::site::{LONG, Site, gridlog, refuses, succeed};

const NOTED: &str = "generation 1 has been used by a restore on this machine";

fn generation_in(site: &Site, dir: &str) -> u8 {
    Config::load(site.dir.path().join(dir).join("cluster.toml")).unwrap().generation().0
}

/// Restores without starting the cluster, and returns its generation.
fn restore(site: &Site, words: &str) -> u8 {
    site.run(&format!("restore --dir new --from {words}"));
    let generation = generation_in(site, "new");
    fs::remove_dir_all(site.dir.path().join("new")).unwrap();
    generation
}

/// Demands that `place` is known to have used the generation before `next`, and restores it as `next`.
fn restore_above_the_last(site: &Site, place: &str, next: u8) {
    let last = next - 1;
    let again = format!("restore --dir new --from {place} --generation {last}");
    site.refuses(&again, &format!("generation {last} has been used"));
    assert_eq!(restore(site, &format!("{place} --generation {next}")), next);
}

#[tokio::test]
async fn generations_rise_through_restores_from_places_that_are_not_side_by_side() {
    let site = with_a_file().await;
    site.run("backup --to a/copy");
    restore_above_the_last(&site, "a/copy", 1);
    site.run("backup --to b/copy");
    site.run(&salvage(&site, "--to c/copy"));
    for (place, next) in ["b", "a", "c", "b"].into_iter().zip(2..) {
        restore_above_the_last(&site, &format!("{place}/copy"), next);
    }
}

#[tokio::test]
async fn a_place_that_is_out_of_reach_is_named() {
    let site = with_a_file().await;
    site.run("backup --to a/copy");
    site.run("backup --to b/copy");
    let (here, away) = (site.dir.path().join("b"), site.dir.path().join("unmounted"));
    fs::rename(&here, &away).unwrap();
    site.refuses("restore --from a/copy --dir new", "Give --generation");
    let said = site.command("restore --from a/copy --dir first --generation 1").output().unwrap();
    let said = String::from_utf8_lossy(&said.stderr);
    assert!(
        said.contains("It could not be recorded in") && said.contains("/b/generations-"),
        "{said}"
    );

    fs::rename(&away, &here).unwrap();
    restore_above_the_last(&site, "b/copy", 2);
}

#[tokio::test]
async fn records_that_were_deleted_are_missed_by_the_next_backup() {
    let site = with_a_file().await;
    site.run("backup --to vault/sunday");
    restore_above_the_last(&site, "vault/sunday", 1);
    fs::remove_dir_all(site.dir.path().join("vault")).unwrap();
    site.run("backup --to vault/monday");
    site.refuses("restore --from vault/monday --dir new", "Give --generation");
    let mut restore = site.command("restore --from vault/monday --dir new --generation 2");
    let said = String::from_utf8(restore.output().unwrap().stderr).unwrap();
    assert!(said.contains("could not be recorded in another folder named"), "{said}");
}

/// A snapshot of a file system keeps the older files' identities and times, so a rollback only takes
/// away the records that were written since.
#[tokio::test]
async fn a_generation_is_not_repeated_after_every_record_of_it_was_rolled_back() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let files = || fs::read_dir(records(&site)).unwrap().map(|it| it.unwrap().path());
    let in_snapshot: Vec<_> = files().collect();
    let roll_back = || {
        files().filter(|it| !in_snapshot.contains(it)).for_each(|it| fs::remove_file(it).unwrap())
    };
    let on = |machine: &str, words: &str| {
        let mut command = site.command(words);
        command.env("XDG_STATE_HOME", site.dir.path().join(machine));
        command
    };
    let from_desk = |dir, flags| on("desk", &format!("restore --from copy --dir {dir} {flags}"));
    succeed(&mut from_desk("first", "--generation 1"));
    succeed(&mut from_desk("rehearsal", "--generation 9 --force"));
    roll_back();
    refuses(&mut on("desk", "restore --from copy --dir second"), "a number above 1");
    refuses(&mut from_desk("second", "--generation 1"), NOTED);
    assert!(!site.dir.path().join("second").exists());
    succeed(&mut from_desk("second", "--generation 2"));
    roll_back();

    // Each configuration is made on a new machine, so only the host can tell.
    fs::write(site.dir.path().join("hosts"), "127.0.0.1").unwrap();
    let restore_host = |name: &str| {
        let init =
            "init --hosts hosts --restore copy --plain --lanes 1 --base-port 2000 --generation 1";
        succeed(&mut on(name, &format!("{init} --output {name}.toml")));
        on(
            "host",
            &format!("restore --from copy --config {name}.toml --host 127.0.0.1 --data {name}"),
        )
    };
    succeed(&mut restore_host("a"));
    roll_back();
    refuses(&mut restore_host("b"), "has restored another cluster as generation 1");

    roll_back();
    let init = "init --hosts hosts --restore copy --plain --base-port 2000 --generation 1";
    refuses(&mut on("host", init), NOTED);
    assert!(!site.dir.path().join("cluster.toml").exists());
}

#[tokio::test]
async fn every_step_of_a_restore_warns_if_it_can_keep_no_note() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    fs::write(site.dir.path().join("hosts"), "127.0.0.1").unwrap();
    // No folder can be made below the second home.
    for (home, first) in [(site.dir.path().join("home"), 1), ("/dev/null/gridlog".into(), 3)] {
        let (second, config) = (first + 1, format!("{first}.toml"));
        for words in [
            format!("restore --from copy --dir new-{first} --generation {first}"),
            format!(
                "init --hosts hosts --restore copy --base-port 2000 -o {config} --generation {second}"
            ),
            format!("restore --from copy --config {config} --host 127.0.0.1 --data disks-{first}"),
        ] {
            let mut command = site.command(&words);
            let said = command.env_remove("XDG_STATE_HOME").env("HOME", &home).output().unwrap();
            assert!(said.status.success(), "{said:?}");
            let warns =
                String::from_utf8_lossy(&said.stderr).contains("warning: this machine has no note");
            assert_eq!(warns, !home.exists(), "{words}: {said:?}");
        }
    }
}

#[tokio::test]
async fn a_backup_from_a_replica_that_never_heard_of_an_earlier_place_needs_a_generation() {
    let mut site = with_a_file().await;
    wait_until_saved(&site).await;
    site.nodes.kill("node-2");
    site.run("backup --to a/copy");
    site.nodes.kill_all();
    restore_above_the_last(&site, "a/copy", 1);

    start_and_load(&mut site, &["node-2"]).await;
    site.run(&format!("{} --to b/copy", from_only(&site, &["node-2"])));
    site.refuses("restore --from b/copy --dir new", "Give --generation");
    assert_eq!(restore(&site, "b/copy --generation 2"), 2);
}

#[tokio::test]
async fn a_cluster_that_descends_from_a_backup_of_release_0_1_needs_a_generation() {
    let dir = tempfile::tempdir().unwrap();
    copy(
        concat!(env!("CARGO_MANIFEST_DIR"), "/../log/backup/samples/0.1.0/backup").as_ref(),
        dir.path(),
    );
    let old = gridlog(dir.path(), "restore --from backup --generation 1 --session-ttl 4");
    let site = Site::restored(old, "--plain --lanes 1").await;
    site.run("backup --to copy");
    site.refuses("restore --from copy --dir new", "Give --generation");
}

#[tokio::test]
async fn a_backup_that_most_replicas_never_heard_of_does_not_have_its_generation_repeated() {
    let mut site = with_a_file().await;
    wait_until_saved(&site).await;
    for (nodes, place) in [(&["node-2"][..], "a"), (&["node-0", "node-1"], "b")] {
        site.nodes.kill_all();
        start_and_load(&mut site, nodes).await;
        site.run(&format!("{} --to {place}/copy", from_only(&site, nodes)));
    }
    assert_eq!(restore(&site, "a/copy --generation 1"), 1);
    site.refuses("restore --from b/copy --dir new", "Give --generation");
    assert_eq!(restore(&site, "b/copy --generation 2"), 2);
}

/// These restores keep no notes, as if each were on a new machine.
#[tokio::test]
async fn a_generation_is_not_repeated_on_new_machines_after_its_records_were_rolled_back() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let files = || fs::read_dir(records(&site)).unwrap().map(|it| it.unwrap().path());
    let in_snapshot: Vec<_> = files().collect();
    restore_above_the_last(&site, "copy", 1);
    files().filter(|it| !in_snapshot.contains(it)).for_each(|it| fs::remove_file(it).unwrap());

    site.refuses("restore --from copy --dir new", "Give --generation");
    assert_eq!(restore(&site, "copy --generation 2"), 2);
}

#[tokio::test]
async fn a_restore_from_a_copy_is_recorded_where_the_backup_was_taken() {
    let site = with_a_file().await;
    site.run("backup --to vault/copy");
    restore_above_the_last(&site, "vault/copy", 1);
    fs::create_dir(site.dir.path().join("fetched")).unwrap();
    copy(&site.dir.path().join("vault/copy"), &site.dir.path().join("fetched"));
    site.refuses("restore --from fetched/copy --dir new --generation 1", "has been used");
    assert_eq!(restore(&site, "fetched/copy --generation 2"), 2);
    fs::remove_dir_all(site.dir.path().join("fetched")).unwrap();
    restore_above_the_last(&site, "vault/copy", 3);
}

#[tokio::test]
async fn records_that_were_copied_go_on_refusing_what_is_used_from_there() {
    let site = with_a_file().await;
    site.run("backup --to a/copy");
    copy(&site.dir.path().join("a"), &site.dir.path().join("b"));
    site.run("backup --to b/later");
    site.refuses("restore --from b/later --dir new", "Give --generation");
    assert_eq!(restore(&site, "b/later --generation 2"), 2);
    restore_above_the_last(&site, "b/later", 3);
}

#[tokio::test]
async fn a_restore_that_reaches_one_folder_under_two_names_is_no_rival_of_itself() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let (alias, records) = (site.dir.path().join("alias"), records(&site));
    fs::create_dir(&alias).unwrap();
    copy(&site.dir.path().join("copy"), &alias);
    std::os::unix::fs::symlink(&records, alias.join(records.file_name().unwrap())).unwrap();
    assert_eq!(restore(&site, "alias/copy --generation 1"), 1);
    site.refuses("restore --from alias/copy --dir new --generation 1", "has been used");
    restore_above_the_last(&site, "copy", 2);
}

#[tokio::test]
async fn a_forged_place_leads_nobody_to_the_records_of_another_cluster() {
    let (site, victim) = (with_a_file().await, with_a_file().await);
    victim.run("backup --to copy");
    let objects = || fs::read_dir(records(&victim)).unwrap().count();
    let (before, membership) = (objects(), site.nodes.membership());
    let place = Place::new(victim.dir.path().join("copy").to_str().unwrap()).unwrap();
    let manifest = serde_json::to_value(Manifest::read(&place).await.unwrap()).unwrap();
    let forged = manifest["places"][0].as_str().unwrap();
    let node = membership.id_of("node-0").unwrap();
    let has_saved = async || {
        let places = admin::backup_places(&site.cluster, membership, node, Some(forged)).await;
        places.is_ok_and(|places| !places.is_empty())
    };
    tokio::time::timeout(LONG, async { while !has_saved().await {} }).await.unwrap();

    site.run("backup --to copy");
    assert_eq!(restore(&site, "copy --generation 31"), 31);
    assert_eq!(objects(), before);
}

#[tokio::test]
async fn a_restored_cluster_knows_the_places_of_its_original() {
    let first = with_a_file().await;
    first.run("backup --to a/copy");
    let second =
        Site::restored(first.command("restore --from a/copy --generation 1"), "--lanes 1").await;
    second.run("backup --to b/copy");
    restore_above_the_last(&first, "a/copy", 2);
    restore_above_the_last(&second, "b/copy", 3);
    restore_above_the_last(&first, "a/copy", 4);
}

#[tokio::test]
async fn a_node_that_missed_a_backup_hears_of_its_place_from_its_peers() {
    let mut site = with_a_file().await;
    site.nodes.kill("node-2");
    site.run("backup --to a/copy");
    site.recover().await;
    let membership = site.nodes.membership();
    let late = membership.id_of("node-2").unwrap();
    let has_heard = async || {
        let places = admin::backup_places(&site.cluster, membership, late, None).await;
        places.is_ok_and(|places| !places.is_empty())
    };
    tokio::time::timeout(LONG, async { while !has_heard().await {} }).await.unwrap();

    let has_saved = |survey: &Survey| {
        let (.., status) = survey.up().find(|&(node, ..)| node == late)?;
        status.replica.as_ref().filter(|replica| replica.durable > Slot(0)).map(drop)
    };
    site.wait_for("node-2 to save a slot", has_saved).await;
    site.nodes.names().iter().for_each(|name| site.nodes.kill(name));
    site.nodes.start("node-2").unwrap();
    site.wait_for("node-2", |survey| survey.up().next().map(drop)).await;
    site.run(&format!("{} --to b/copy", from_only(&site, &["node-2"])));
    restore_above_the_last(&site, "a/copy", 1);
    site.refuses("restore --from b/copy --dir new --generation 1", "generation 1 has been used");
    assert_eq!(restore(&site, "b/copy --generation 2"), 2);
    restore_above_the_last(&site, "a/copy", 3);
}

#[tokio::test]
async fn a_configuration_is_not_restored_after_a_later_restore_from_another_place() {
    let site = with_a_file().await;
    site.run("backup --to a/copy");
    site.run("backup --to b/copy");
    fs::write(site.dir.path().join("hosts"), "127.0.0.1").unwrap();
    site.run(
        "init --hosts hosts --restore a/copy --generation 1 --plain --lanes 1 --base-port 2000",
    );
    restore_above_the_last(&site, "b/copy", 2);
    let words = "restore --from a/copy --config cluster.toml --host 127.0.0.1 --data disks";
    site.refuses(words, "a later restore has taken 2");
}

#[tokio::test]
async fn backups_and_restores_that_race_in_different_places_share_no_generation() {
    let site = with_a_file().await;
    let places = ["a", "b", "c", "d"];
    let backup = |place| site.command(&format!("backup --to {place}/copy"));
    let racing = places.map(|place| backup(place).stdout(Stdio::null()).spawn().unwrap());
    assert!(racing.map(|mut it| it.wait().unwrap()).iter().all(|it| it.success()));
    race(&site, places.map(|place| (format!("{place}/copy"), format!("{place}/new"))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_and_a_bucket_know_of_each_other_though_one_backup_had_no_credentials() {
    let (site, bucket) = (with_a_file().await, Bucket::start().await);
    bucket.uploads.add_permits(1 << 20);
    let without_credentials = |words: &str| {
        let mut command = site.command(words);
        command.env_clear().env("GRIDLOG_CONFIG", site.nodes.config_path());
        command
    };
    succeed(&mut bucket.reach(site.command("backup --to s3://vault/copy")));
    succeed(&mut without_credentials("backup --to copy"));
    refuses(&mut without_credentials("restore --from copy --dir first"), "Give --generation");
    succeed(&mut bucket.reach(site.command("restore --from copy --dir first --generation 1")));
    let second = |generation| {
        let words =
            format!("restore --from s3://vault/copy --dir second --generation {generation}");
        bucket.reach(site.command(&words))
    };
    refuses(&mut second(1), "generation 1 has been used");
    succeed(&mut second(2));
    assert_eq!(["first", "second"].map(|dir| generation_in(&site, dir)), [1, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_waits_for_a_store_that_is_busy_for_some_seconds() {
    let (site, bucket) = (with_a_file().await, Bucket::start().await);
    refuses(bucket.reach(site.command("backup --to")).arg("s3://My Vault/copy"), "is not a place");
    bucket.uploads.add_permits(1 << 20);
    // One more than the library would send.
    bucket.refusals.add_permits(12);
    succeed(&mut bucket.reach(site.command("backup --to s3://vault/copy")));
    assert_eq!(bucket.refusals.available_permits(), 0);
}
