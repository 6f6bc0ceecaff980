//! Backups that cannot be taken, and backups that must not be restored.

use std::fs;

use gridlog_cluster::{Config, Layout};
use gridlog_protocol::Role;
use serde_json::Value;

use crate::bucket::Bucket;
use crate::site::{Site, gridlog, refuses, sharded, small, succeed};

#[tokio::test]
async fn a_faulty_backup_is_refused_by_name_before_anything_is_written() {
    let site = Site::new(&small()).await;
    site.run("mkdir /acme");
    site.run("backup --to copy");
    site.refuses("backup --to copy", "is not empty");
    site.refuses("backup --to ftp://somewhere", "s3://BUCKET/PREFIX");
    site.refuses("restore --from copy --dir cluster", "overwrites nothing");
    site.refuses("restore --from copy --dir new --machine kv", "of a metadata cluster");

    let path = |name: &str| site.dir.path().join("copy").join(name);
    let text = fs::read_to_string(path("manifest.json")).unwrap();
    let manifest: Value = serde_json::from_str(&text).unwrap();
    let part = manifest["backup"]["shards"][0]["journal"][0]["name"].as_str().unwrap();
    let bytes = fs::read(path(part)).unwrap();
    let mut flipped = bytes.clone();
    flipped[bytes.len() / 2] ^= 1;
    let edited = |from, to| Some(text.replacen(from, to, 1).into_bytes());
    let faults = [
        (part, None, "is missing"),
        (part, Some(flipped), "does not match its checksum"),
        (part, Some(bytes[..9].to_vec()), "has 9 bytes"),
        ("manifest.json", None, "is missing"),
        ("manifest.json", Some(text.as_bytes()[..text.len() / 2].to_vec()), "cannot be read"),
        ("manifest.json", edited("\"slot\": ", "\"slot\": 1"), "does not match its checksum"),
        ("manifest.json", edited("\"version\": 7", "\"version\": 9"), "is of format version 9"),
        (
            "manifest.json",
            edited("\"draft\": ", "\"draft\": 9"),
            "is in another draft of its log format",
        ),
    ];
    for (name, contents, complaint) in faults {
        let sound = fs::read(path(name)).unwrap();
        contents
            .map_or_else(|| fs::remove_file(path(name)), |bad| fs::write(path(name), bad))
            .unwrap();
        site.refuses(
            "restore --from copy --dir new --generation 1",
            &format!("copy/{name} {complaint}"),
        );
        site.refuses("restore --from copy --check", complaint);
        assert!(!site.dir.path().join("new").exists());
        fs::write(path(name), sound).unwrap();
    }
    assert!(site.run("restore --from copy --check").contains("is a whole backup"));
}

#[tokio::test]
async fn only_an_operator_may_take_a_backup() {
    let site = Site::new(&Layout { tls: true, ..small() }).await;
    site.run("certs client frontend --all-volumes");
    site.run("certs client shop --volume acme");
    site.refuses("--as frontend backup --to copy", "denied");
    site.refuses("--as shop backup --to copy", "denied");
    assert!(!site.dir.path().join("copy").exists());
    site.run("backup --to copy");
}

/// One dummy key is always set, so that not even a faulty program looks for credentials elsewhere.
#[tokio::test]
async fn a_bucket_without_full_credentials_is_refused_with_what_is_missing() {
    let (site, bucket) = (Site::new(&small()).await, Bucket::start().await);
    for words in ["backup --to s3://vault/monday", "restore --from s3://vault/monday --check"] {
        for missing in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            let complaint = format!("s3://vault/monday needs credentials; set {missing},");
            refuses(bucket.reach(site.command(words)).env_remove(missing), &complaint);
        }
    }
}

#[tokio::test]
async fn a_backup_with_a_shard_down_fails_and_leaves_no_manifest() {
    let mut site = Site::new(&Layout { replicas: Some(1), ..sharded(2) }).await;
    site.nodes.kill(&site.replicas(1)[0]);
    site.refuses("backup --to copy --timeout 3", "could not copy shard 1");
    site.refuses("restore --from copy --check", "never finished");
}

#[test]
fn a_machine_without_a_replica_is_not_formatted_from_a_damaged_backup() {
    let dir = tempfile::tempdir().unwrap();
    let command = |words: &str| gridlog(dir.path(), words);
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/../log/backup/samples/0.1.0/backup");
    fs::create_dir(dir.path().join("copy")).unwrap();
    fs::copy(format!("{sample}/manifest.json"), dir.path().join("copy/manifest.json")).unwrap();
    fs::write(dir.path().join("hosts"), "127.0.0.1\n127.0.0.2\n127.0.0.3").unwrap();
    succeed(&mut command(
        "init --hosts hosts --restore copy --shards 1 --replicas 2 --generation 1",
    ));

    let config = Config::load(dir.path().join("cluster.toml")).unwrap();
    let hosts_with = |role| {
        let members = config.first.nodes.values().filter(move |it| it.roles.contains(&role));
        members.map(|member| member.address.split(':').next().unwrap())
    };
    let host = hosts_with(Role::Acceptor)
        .find(|&host| hosts_with(Role::Replica).all(|other| other != host))
        .expect("two replicas leave one of three machines without");
    let restore = format!("restore --from copy --config cluster.toml --host {host} --data disk");
    refuses(&mut command(&restore), "the backup is incomplete");
    assert!(!dir.path().join("disk").exists());
}

#[test]
fn a_folder_that_cannot_be_listed_is_not_taken_for_empty() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("new"), "a file, which not even root can list").unwrap();
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/../log/backup/samples/0.1.0/backup");
    let restore = format!("restore --from {sample} --dir new");
    refuses(&mut gridlog(dir.path(), &restore), "cannot tell whether new is empty");
}

#[tokio::test]
async fn a_restore_keeps_the_latest_layout_and_gives_up_tls_only_by_force() {
    let mut old = Site::new(&Layout { tls: true, replicas: Some(2), ..sharded(2) }).await;
    old.files.mkdir("/acme").await.unwrap();
    old.run("member add proxy --no-wait");
    old.run("backup --to copy");
    old.nodes.kill_all();
    let outline = |config: &Config| {
        let count = |role| config.first.with_role(role).count();
        (
            config.tls.is_some(),
            config.first.shards().len(),
            count(Role::Replica),
            count(Role::Proxy),
        )
    };
    let outline_of = |path| outline(&Config::load(old.dir.path().join(path)).unwrap());

    let new = Site::restored(old.command("restore --from copy --generation 1"), "--lanes 1").await;
    assert_eq!(outline(new.nodes.config()), (true, 2, 4, 3));
    new.files.stat("/acme").await.unwrap();

    old.refuses("restore --from copy --dir open --no-tls", "used TLS");
    old.run("restore --from copy --dir open --no-tls --force --shards 3 --generation 2");
    assert_eq!(outline_of("open/cluster.toml"), (false, 3, 6, 3));

    fs::write(old.dir.path().join("hosts"), "127.0.0.1\n127.0.0.2\n127.0.0.3").unwrap();
    old.refuses("init --hosts hosts --restore copy --no-tls", "used TLS");
    old.run("init --hosts hosts --restore copy --generation 3");
    assert_eq!(outline_of("cluster.toml"), (true, 2, 4, 3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_two_backups_that_begin_in_one_place_only_one_succeeds() {
    let (site, bucket) = (Site::new(&small()).await, Bucket::start().await);
    let (uploads, backup) = (&bucket.uploads, "backup --to s3://vault/monday");
    let mut first = bucket.reach(site.command(backup));
    let first = tokio::task::spawn_blocking(move || refuses(&mut first, "is not empty"));
    // The first has found the place empty by the time that it uploads.
    bucket.is_holding.notified().await;
    let unhindered = bucket.second_server().await;
    unhindered.uploads.add_permits(1 << 20);
    let mut second = unhindered.reach(site.command(backup));
    tokio::task::spawn_blocking(move || succeed(&mut second)).await.unwrap();
    uploads.add_permits(1 << 20);
    first.await.unwrap();
    succeed(&mut bucket.reach(site.command("restore --from s3://vault/monday --check")));
}

#[tokio::test]
async fn a_restore_leaves_alone_a_folder_that_another_is_at_work_in() {
    let site = Site::new(&small()).await;
    site.run("backup --to copy");
    let (dir, work) = (site.dir.path().join("new"), site.dir.path().join("new/.restoring/nodes"));
    fs::create_dir_all(&work).unwrap();
    let other_restore = fs::File::open(dir).unwrap();
    other_restore.lock().unwrap();
    site.refuses("restore --from copy --dir new --generation 1", "in use by another restore");
    assert!(work.exists());
    other_restore.unlock().unwrap();
    site.run("restore --from copy --dir new --generation 1");
}

#[tokio::test]
async fn a_list_of_volumes_fails_if_it_cannot_locate_one() {
    let mut site = Site::new(&Layout { replicas: Some(1), ..sharded(2) }).await;
    site.run("mkdir /v");
    // The list of the volumes' names is on shard 0.
    site.move_volume("v", 1);
    site.nodes.kill(&site.replicas(1)[0]);
    site.refuses("volume list", "their home shard is not serving: v");
}
