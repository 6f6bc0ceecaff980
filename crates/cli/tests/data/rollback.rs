//! Rollbacks of a running cluster's subtrees to a backup.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use gridlog_client::Namespace;
use gridlog_client::api::{Fields, Guard, Kind, Op, Xattrs};

use crate::site::{Site, sharded, small};

/// Each entry with its attributes. Only a file must return with its ID.
fn listing(site: &Site, top: &str) -> Vec<Value> {
    let parse = |record| {
        let mut entry: Value = serde_json::from_str(record).unwrap();
        if entry["kind"] != "file" {
            entry["id"].take();
        }
        entry
    };
    site.run(&format!("export {top} --ids")).split_terminator('\0').map(parse).collect()
}

fn run_all(site: &Site, lines: &[&str]) {
    lines.iter().for_each(|line| drop(site.run(line)));
}

/// A volume with a trash, whose backup is `monday`.
async fn acme() -> Site {
    let site = Site::new(&small()).await;
    run_all(&site, &["mkdir -p /v/photos/old", "trash set /v --keep 3600", "create /v/outside"]);
    run_all(
        &site,
        &["create /v/photos/a --data one", "create /v/photos/b", "create /v/photos/old/c"],
    );
    site.run("backup --to monday");
    site
}

/// Random writes among so few names that they collide. Many are refused. Without `is_final`, all that they
/// drop goes to the trash, and no data changes.
async fn scramble(files: &Namespace, volume: &str, seed: u64, is_final: bool) {
    let (rng, guard) = (&mut SmallRng::seed_from_u64(seed), Guard::default());
    let path = |rng: &mut SmallRng| {
        let names =
            (0..rng.random_range(1..=3)).map(|_| *["/a", "/b", "/n", "/z"].choose(rng).unwrap());
        format!("{volume}{}", String::from_iter(names))
    };
    for step in 0..120 {
        let (path, to, data) = (&path(rng), &path(rng), format!("{seed} {step}"));
        let xattrs = Xattrs::from_iter([(["user.a", "user.b"][step % 2], Some(&data))]);
        let fields =
            Fields { mode: Some(step as u32), xattrs: xattrs.changes(), ..Fields::default() };
        let with_data = Fields { data: Some(data.as_bytes()), ..fields };
        let op = match rng.random_range(0..20) {
            0..=3 => Op::Make { path, kind: Kind::Directory, fields },
            4..=7 => Op::Make { path, kind: Kind::File, fields: with_data },
            8 => Op::Make { path, kind: Kind::Symlink, fields: with_data },
            9..=12 => Op::Move { from: path, to, replace: true, guard, to_guard: guard },
            13..=14 => Op::Exchange { from: path, to, guard, to_guard: guard },
            15..=17 => {
                Op::Update { path, fields: if is_final { with_data } else { fields }, guard }
            }
            18 => Op::Remove { path, guard },
            _ => Op::RemoveAll { path, guard, is_permanent: is_final },
        };
        let outcome = files.execute(op).await;
        assert!(outcome.as_ref().err().is_none_or(|it| it.is_definite()), "{outcome:?}");
    }
}

/// Every other volume is split. Each goes back to Monday, and then forward again to Tuesday.
async fn check_random_histories(setting: &str, is_final: bool) {
    let site = Site::new(&sharded(2)).await;
    let volumes = Vec::from_iter((0..12).map(|seed| (seed, format!("/v{seed}"))));
    for (seed, volume) in &volumes {
        run_all(&site, &[&format!("mkdir {volume}"), &format!("trash set {volume} --keep 3600")]);
        site.run(&setting.replace("VOLUME", volume));
        if seed % 2 == 1 {
            site.run(&format!("split {volume} --at m"));
        }
    }
    let mut days = Vec::new();
    for (day, offset) in [("monday", 0), ("tuesday", 100)] {
        for (seed, volume) in &volumes {
            scramble(&site.files, volume, seed + offset, is_final).await;
        }
        site.run(&format!("backup --to {day}"));
        days.push(Vec::from_iter(volumes.iter().map(|it| listing(&site, &it.1))));
    }
    for (index, (_, volume)) in volumes.iter().enumerate() {
        let [monday, tuesday] = [&days[0][index], &days[1][index]];
        assert_ne!(monday, tuesday);
        site.run(&format!("rollback {volume} --from monday"));
        assert_eq!(listing(&site, volume), *monday, "{volume}");
        assert_eq!(site.run(&format!("rollback {volume} --from monday --dry-run")), "");
        site.run(&format!("rollback {volume} --from tuesday"));
        assert_eq!(listing(&site, volume), *tuesday, "{volume}");
    }
    site.check_replicas_agree().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_history_is_undone_through_the_trash_and_a_second_rollback_brings_it_back() {
    check_random_histories("collect on VOLUME", false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_a_floor_so_are_permanent_deletes_and_overwrites() {
    check_random_histories("collect on VOLUME --overwrites --floor 1h", true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_remains_of_each_volume_are_shown_and_a_restore_warns_of_a_floor_that_is_too_low() {
    let site = acme().await;
    run_all(
        &site,
        &["mkdir /w", "collect on /v --floor 1h", "collect on /w", "backup --to tuesday"],
    );
    run_all(&site, &["rm /v/outside", "rm -r --permanent /v/photos"]);
    assert_eq!(site.run("collect list /v"), "");
    assert_eq!(site.run("remains --metrics remains.prom").lines().count(), 2);
    let metrics = std::fs::read_to_string(site.dir.path().join("remains.prom")).unwrap();
    for (name, value) in [("trash_records", 3), ("dead_files", 3), ("dead_floor_seconds", 3600)] {
        assert!(metrics.contains(&format!("_{name}{{volume=\"v\"}} {value}\n")), "{metrics}");
    }
    let said = site.command("restore --from tuesday --check").output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(
        said.contains("/w collects with a floor of 0 s") && !said.contains("/v collects"),
        "{said}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dry_run_changes_nothing_and_a_deleted_top_returns_without_touching_its_neighbours() {
    let site = acme().await;
    let then = listing(&site, "/v/photos");
    run_all(
        &site,
        &["create /v/photos/new", "mv --replace /v/photos/new /v/photos/b", "rm -r /v/photos/old"],
    );
    run_all(&site, &["mv /v/photos/a /v/photos/z", "create /v/later"]);
    let before = site.run("export /v --ids");
    let said = site.run("rollback /v/photos --from monday --dry-run");
    let mut lines = Vec::from_iter(said.lines());
    lines.sort_unstable();
    let expected = [
        "delete /v/photos/b",
        "move /v/photos/a",
        "undelete /v/photos/b",
        "undelete /v/photos/old",
    ];
    assert_eq!((&lines[..], site.run("export /v --ids")), (&expected[..], before));

    run_all(&site, &["rm -r /v/photos", "mkdir /v/photos", "create /v/photos/a"]);
    site.run("rollback /v/photos --from monday");
    assert_eq!(listing(&site, "/v/photos"), then);
    assert_eq!(site.run("ls /v").lines().count(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_cannot_return_is_named_and_nothing_that_stands_in_its_place_is_deleted() {
    let site = acme().await;
    run_all(
        &site,
        &["set-attr /v/photos/a --data two --mode 600", "rm -r --permanent /v/photos/b"],
    );
    run_all(&site, &["create /v/photos/b", "mv /v/outside /v/photos/in", "create /v/photos/held"]);
    run_all(&site, &["lease acquire /v/photos/held --ttl 3600", "mv /v/photos/old/c /v/c"]);
    let before = site.run("export /v --ids");
    for saying in [
        "cannot bring back /v/photos/a: its data has changed",
        "cannot bring back /v/photos/b: it has gone for good",
        "cannot bring back /v/photos/old/c: it has gone for good, or has been moved",
        "left /v/photos/b: it is newer",
        "left /v/photos/in: it is older",
        "left /v/photos/held: the file is leased",
    ] {
        site.refuses("rollback /v/photos --from monday", saying);
    }
    assert_eq!(site.run("export /v --ids"), before);

    site.run("collect on /v --overwrites");
    site.refuses("rollback /v/photos/a --from monday --assume-contents", "is refused");
    run_all(
        &site,
        &["collect off /v --force", "rollback /v/photos/a --from monday --assume-contents"],
    );
    assert_eq!(site.files.stat_full("/v/photos/a").await.unwrap().1.data, b"one");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_make_room_under_a_full_quota_and_a_file_that_replaced_another_stays() {
    let site = acme().await;
    let then = listing(&site, "/v/photos");
    run_all(&site, &["rm /v/photos/a", "create /v/photos/new", "quota set /v/photos --names 4"]);
    site.run("rollback /v/photos --from monday");
    assert_eq!(listing(&site, "/v/photos"), then);
    run_all(&site, &["rm /v/photos/a", "create /v/photos/a"]);
    site.run("rollback /v/photos --from monday");
    assert_eq!(listing(&site, "/v/photos"), then);
    // The old file waits at the volume's top, so only that quota must have room for both.
    run_all(&site, &["rm /v/photos/a", "create /v/photos/a", "quota set /v --names 6"]);
    site.refuses("rollback /v/photos --from monday", "/v/photos/a: a quota would be exceeded");
    site.run("stat /v/photos/a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newer_file_goes_once_the_one_that_it_replaced_has_found_room() {
    let site = acme().await;
    run_all(&site, &["create /v/f --size 60", "quota set /v --bytes 100", "backup --to tuesday"]);
    let then = listing(&site, "/v");
    run_all(&site, &["rm /v/f", "create /v/f --size 10", "create /v/big --size 80"]);
    site.run("rollback /v --from tuesday");
    assert_eq!(listing(&site, "/v"), then);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_data_returns_only_if_the_present_data_will_be_reported() {
    let site = acme().await;
    run_all(&site, &["collect on /v --overwrites --floor 1h", "set-attr /v/photos/a --data two"]);
    site.run("collect on /v --no-overwrites --floor 1h");
    site.refuses("rollback /v --from monday", "would not report the present data");
    run_all(&site, &["collect on /v --overwrites", "rollback /v --from monday"]);
    assert_eq!(site.files.stat_full("/v/photos/a").await.unwrap().1.data, b"one");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_directory_beyond_the_longest_path_is_named_and_stops_nothing_else() {
    let site = acme().await;
    site.run(&format!("mkdir -p /v/a{}", "/d".repeat(2040)));
    run_all(&site, &[&format!("mv /v/a /v/{}", "n".repeat(255)), "backup --to tuesday"]);
    let export = site.command("export / --from tuesday").output().unwrap();
    assert!(
        !export.status.success() && String::from_utf8(export.stdout).unwrap().contains("photos/b")
    );
    site.run("rm /v/photos/b");
    site.refuses("rollback /v --from tuesday", "over 4,096 bytes long");
    site.run("stat /v/photos/b");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_needs_a_trash_and_the_same_cluster_and_volume() {
    let site = acme().await;
    let restored =
        Site::restored(site.command("restore --from monday --generation 1"), "--lanes 1").await;
    let backup = site.dir.path().join("monday");
    restored.refuses(&format!("rollback /v --from {}", backup.display()), "another cluster");
    site.run("trash set /v --keep 0");
    site.refuses("rollback /v --from monday", "must keep a trash");
    site.refuses("rollback / --from monday", "one volume at a time");
    site.refuses("rollback /v/none --from monday", "at that moment");
    run_all(&site, &["rm -r /v", "mkdir /v", "trash set /v --keep 60", "create /v/file"]);
    site.refuses("rollback /v --from monday", "has been made again");
    site.run("stat /v/file");
}
