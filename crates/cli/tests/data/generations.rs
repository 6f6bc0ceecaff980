//! No restore gives out an ID or a fencing token that an earlier cluster may have given out.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use gridlog_client::{Failure, Namespace, admin};
use gridlog_cluster::{Config, Layout};
use gridlog_execution::GlobalState;
use gridlog_protocol::{Generation, Position};
use gridlog_storage::RealFs;
use gridlog_storage::checkpoint::{Files, Owner};

use crate::bucket::Bucket;
use crate::health::{expect, expect_gone};
use crate::site::{LONG, Site, small, succeed};

const PATH: &str = "/acme/file";

pub async fn with_a_file() -> Site {
    let site = Site::new(&small()).await;
    site.files.mkdir("/acme").await.unwrap();
    site.files.create(PATH, 0).await.unwrap();
    site
}

async fn new_token(site: &Site) -> u64 {
    let token = site.files.lease_acquire(PATH, LONG).await.unwrap();
    site.files.lease_release(PATH, token).await.unwrap();
    token
}

fn back_up_beside(first: &Site, site: &Site, name: &str) {
    site.run(&format!("backup --to {}", first.dir.path().join(name).display()));
}

async fn restored(first: &Site, name: &str, generation: u8) -> Site {
    let restore = first.command(&format!("restore --from {name} --generation {generation}"));
    Site::restored(restore, "--plain --lanes 1").await
}

pub fn records(site: &Site) -> PathBuf {
    site.dir.path().join(format!("generations-{:016x}", site.nodes.config().cluster.0))
}

pub fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").arg(from).arg(to));
}

/// Restores `copy` to the folder `dir` without starting it.
fn generation_of(site: &Site, dir: &str, flags: &str) -> u8 {
    site.run(format!("restore --from copy --dir {dir} {flags}").trim_end());
    let config = Config::load(site.dir.path().join(dir).join("cluster.toml")).unwrap();
    config.restored.unwrap().generation.0
}

#[tokio::test]
async fn tokens_rise_through_any_order_of_restores() {
    let first = with_a_file().await;
    first.run("backup --to sunday");
    first.run("backup --to monday");
    let mut tokens = vec![new_token(&first).await];

    let second = restored(&first, "monday", 1).await;
    back_up_beside(&first, &second, "tuesday");
    tokens.push(new_token(&second).await);
    drop(second);
    // The same backup again, an older one, one of a restored cluster, and the oldest after that.
    for (name, last) in ["monday", "sunday", "tuesday", "sunday"].into_iter().zip(1..) {
        let again = format!("restore --from {name} --dir new --generation {last}");
        first.refuses(&again, &format!("generation {last} has been used"));
        tokens.push(new_token(&restored(&first, name, last + 1).await).await);
    }
    assert!(tokens.is_sorted_by(|earlier, later| earlier < later), "{tokens:?}");
}

#[tokio::test]
async fn a_new_cluster_is_made_only_with_a_generation_and_a_check_needs_none() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    site.run("restore --from copy --check");
    fs::write(site.dir.path().join("hosts"), "127.0.0.1").unwrap();
    for words in ["restore --from copy --dir new", "init --hosts hosts --restore copy"] {
        site.refuses(words, "Give --generation a number above 0");
        site.refuses(&format!("{words} --force"), "divide it by 2^48");
    }
    assert!(["new", "cluster.toml"].iter().all(|it| !site.dir.path().join(it).exists()));
    assert_eq!(generation_of(&site, "first", "--generation 5"), 5);
    site.refuses("restore --from copy --dir new", "Give --generation a number above 5");
}

#[tokio::test]
async fn a_generation_is_used_twice_only_by_force() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    assert_eq!(generation_of(&site, "rehearsal", "--generation 31 --force"), 31);
    assert_eq!(generation_of(&site, "unsecured", "--generation 29 --no-tls --force"), 29);
    site.refuses("restore --from copy --dir a --generation 29", "generation 29 has been used");
    site.refuses("restore --from copy --dir a --generation 29 --no-tls --force", "has been used");
    assert_eq!(generation_of(&site, "unsecured-rehearsal", "--generation 0 --no-tls --force"), 0);
    assert_eq!(generation_of(&site, "a", "--generation 30"), 30);
    site.refuses("restore --from copy --dir b --generation 7", "generation 30 has been used");
    site.refuses("restore --from copy --dir b --generation 32", "from 0 to 31");

    // A restore that fails uses up no generation.
    let id = fs::read_dir(site.dir.path().join("copy")).unwrap().map(|it| it.unwrap().path());
    let (parts, aside) =
        (id.filter(|it| it.is_dir()).last().unwrap(), site.dir.path().join("aside"));
    fs::rename(&parts, &aside).unwrap();
    site.refuses("restore --from copy --dir b --generation 31", "is missing");
    fs::rename(&aside, &parts).unwrap();

    assert_eq!(generation_of(&site, "b", "--generation 31"), 31);
    site.refuses("restore --from copy --dir c", "the last generation has been used");
    assert_eq!(generation_of(&site, "c", "--generation 31 --force"), 31);
}

#[tokio::test]
async fn a_restore_that_cannot_record_its_generation_goes_on_and_says_so() {
    let site = with_a_file().await;
    fs::write(records(&site), "a file, in which not even root can make another").unwrap();
    site.run("backup --to copy");
    site.refuses("restore --from copy --dir new", "--generation");
    let said = site.command("restore --from copy --dir new --generation 1").output().unwrap();
    assert!(said.status.success(), "{said:?}");
    assert!(String::from_utf8_lossy(&said.stderr).contains("No record of that was made"));
}

#[tokio::test]
async fn a_configuration_is_restored_only_once_even_while_none_of_its_nodes_is_up() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    fs::write(site.dir.path().join("hosts"), "127.0.0.1").unwrap();
    let flags = "--hosts hosts --restore copy --plain --lanes 1 --base-port 2000";
    let init = |name: &str, generation: u8| {
        site.run(&format!("init {flags} --output {name} --generation {generation}"));
    };
    let restore = |config: &str, data: &str| {
        format!("restore --from copy --config {config} --host 127.0.0.1 --data {data}")
    };
    init("first.toml", 1);
    site.run(&restore("first.toml", "lost"));
    site.refuses(&restore("first.toml", "new"), "has been restored before");
    assert!(!site.dir.path().join("new").exists());

    init("second.toml", 2);
    site.run(&restore("second.toml", "new"));
}

/// Makes `cluster.toml` for one host, and returns the command that restores that host from `place`.
fn init_from_copy(site: &Site) -> impl Fn(&str) -> String {
    fs::write(site.dir.path().join("hosts"), "127.0.0.1").unwrap();
    site.run("init --hosts hosts --restore copy --generation 1 --plain --lanes 1 --base-port 2000");
    |place| format!("restore --from {place} --config cluster.toml --host 127.0.0.1 --data disks")
}

#[tokio::test]
async fn a_restore_that_fails_in_its_last_step_can_be_repeated_unless_a_node_has_started() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let (restore, disks) = (init_from_copy(&site)("copy"), site.dir.path().join("disks"));
    fs::create_dir(&disks).unwrap();
    std::os::unix::fs::symlink("unmounted/node-2", disks.join("node-2")).unwrap();
    for _ in 0..2 {
        site.refuses(&restore, "is a link to");
        assert!(disks.join("node-0/votes").exists());
    }
    fs::remove_file(disks.join("node-2")).unwrap();

    // Every start writes this file.
    let trace = disks.join("node-1/first-membership");
    fs::write(&trace, "").unwrap();
    site.refuses(&restore, "node-1 is not empty");
    assert!(disks.join("node-0/votes").exists());
    fs::remove_file(trace).unwrap();

    site.run(&restore);
    fs::remove_dir_all(disks).unwrap();
    site.refuses(&restore, "has been restored before");
}

#[tokio::test]
async fn formatting_is_no_way_around_the_record_of_restored_acceptors() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let restore = init_from_copy(&site)("copy");
    let format = "format --config cluster.toml --name node-0 --data disks/node-0";
    site.refuses(format, "gridlog restore --data");
    site.run(&restore);
    fs::remove_dir_all(site.dir.path().join("disks")).unwrap();
    site.refuses(format, "could repeat IDs and fencing tokens");
    assert!(!site.dir.path().join("disks").exists());
}

#[tokio::test]
async fn a_configuration_is_not_restored_after_a_later_restore() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let restore = init_from_copy(&site)("copy");
    assert_eq!(generation_of(&site, "later", "--generation 2"), 2);
    site.refuses(&restore, "a later restore has taken 2");
    assert!(!site.dir.path().join("disks").exists());
    site.run(&format!("{restore} --unrecorded"));
}

#[tokio::test]
async fn a_host_that_cannot_record_its_acceptors_is_restored_only_on_the_operators_word() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let restore = init_from_copy(&site)("copy");
    // A folder with a record's name is not listed, and keeps even root from making the record.
    let cluster = Config::load(site.dir.path().join("cluster.toml")).unwrap().cluster;
    fs::create_dir(records(&site).join(format!("1-{:016x}-node-0", cluster.0))).unwrap();
    site.refuses(&restore, "restored");
    assert!(!site.dir.path().join("disks/node-0").exists());

    fs::remove_dir_all(records(&site)).unwrap();
    fs::write(records(&site), "a file, in which not even root can make another").unwrap();
    site.refuses(&restore, "--unrecorded");
    site.run(&format!("{restore} --unrecorded"));
}

#[tokio::test]
async fn records_that_were_copied_or_lost_vouch_for_nothing() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    let restore_host_from = init_from_copy(&site);
    let (archive, records) = (site.dir.path().join("archive"), records(&site));
    fs::create_dir(&archive).unwrap();
    copy(&site.dir.path().join("copy"), &archive);
    site.refuses("restore --from archive/copy --dir new", "Give --generation");
    copy(&records, &archive);
    site.refuses("restore --from archive/copy --dir new", "a number above 1");
    site.refuses(&restore_host_from("archive/copy"), "is not where generation 1 was recorded");

    // The records are put back from the archive, which lacks this restore.
    assert_eq!(generation_of(&site, "second", "--generation 2"), 2);
    fs::rename(&records, site.dir.path().join("lost")).unwrap();
    copy(&archive.join(records.file_name().unwrap()), &records);
    site.run("backup --to another");
    site.refuses("restore --from copy --dir new", "Give --generation");
    assert_eq!(generation_of(&site, "new", "--generation 3"), 3);
}

/// Replaces what is in `records` by new files with the contents of those in `archive`.
async fn put_back(archive: &Path, records: &Path) {
    // A bucket gives times in whole seconds.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let files = |folder| fs::read_dir(folder).unwrap().map(Result::unwrap);
    // The old files stay, so that no new one gets an inode of theirs.
    let aside = tempfile::tempdir_in(records.parent().unwrap()).unwrap();
    files(records).for_each(|it| fs::rename(it.path(), aside.path().join(it.file_name())).unwrap());
    for file in files(archive) {
        fs::write(records.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_that_were_put_back_under_the_same_name_vouch_for_nothing() {
    let bucket = Bucket::start().await;
    bucket.uploads.add_permits(1 << 20);
    for place in ["s3://vault/copy", "copy"] {
        let (site, work) = (with_a_file().await, tempfile::tempdir().unwrap());
        let records = match place {
            "copy" => records(&site),
            _ => bucket.folder().join(records(&site).file_name().unwrap()),
        };
        let restore = |dir: &str| {
            let mut command = bucket.reach(site.command(&format!("restore --from {place} --dir")));
            command.arg(work.path().join(dir));
            command
        };
        succeed(&mut bucket.reach(site.command(&format!("backup --to {place}"))));
        let archive = work.path().join("archive");
        copy(&records, &archive);
        succeed(restore("first").args(["--generation", "1"]));
        put_back(&archive, &records).await;
        crate::site::refuses(&mut restore("second"), "Give --generation");
        succeed(restore("second").args(["--generation", "2"]));
    }
}

#[tokio::test]
async fn a_later_backup_does_not_vouch_for_records_that_were_put_back() {
    let site = with_a_file().await;
    site.run("backup --to sunday");
    let archive = site.dir.path().join("archive");
    copy(&records(&site), &archive);
    site.run("restore --from sunday --dir first --generation 1");
    put_back(&archive, &records(&site)).await;

    site.run("backup --to copy");
    site.refuses("restore --from copy --dir second", "Give --generation");
    assert_eq!(generation_of(&site, "rehearsal", "--generation 1 --force"), 1);
    site.refuses("restore --from copy --dir second", "Give --generation");
    assert_eq!(generation_of(&site, "second", "--generation 2"), 2);
    // The earlier folder of that name may live on, as on another host.
    site.refuses("restore --from copy --dir third", "a number above 2");
}

#[tokio::test]
async fn of_restores_that_race_for_a_generation_exactly_one_succeeds() {
    let site = with_a_file().await;
    site.run("backup --to copy");
    race(&site, ["a", "b", "c", "d"].map(|dir| ("copy".into(), dir.into())));
}

/// Restores each place to its folder, all at once and as generation 1. Only one may leave anything.
pub fn race(site: &Site, restores: [(String, String); 4]) {
    let racing = restores.map(|(place, dir)| {
        let mut restore =
            site.command(&format!("restore --from {place} --dir {dir} --generation 1"));
        (restore.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap(), dir)
    });
    let ended = racing.map(|(restore, dir)| (restore.wait_with_output().unwrap(), dir));
    assert_eq!(ended.iter().filter(|(it, _)| it.status.success()).count(), 1, "{ended:?}");
    for (outcome, dir) in ended.iter().filter(|(it, _)| !it.status.success()) {
        let said = String::from_utf8_lossy(&outcome.stderr);
        assert!(said.contains("generation 1 has been used"), "{said}");
        assert!(!site.dir.path().join(dir).exists());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_fails_uses_up_no_generation_even_if_nothing_may_be_deleted() {
    let (site, bucket) = (with_a_file().await, Bucket::start().await);
    bucket.uploads.add_permits(1 << 20);
    for day in ["sunday", "monday"] {
        succeed(&mut bucket.reach(site.command(&format!("backup --to s3://vault/{day}"))));
    }
    let monday = fs::read_dir(bucket.folder().join("monday")).unwrap().map(|it| it.unwrap().path());
    monday.filter(|it| it.is_dir()).for_each(|parts| fs::remove_dir_all(parts).unwrap());

    let restore = |day| {
        bucket.reach(
            site.command(&format!("restore --from s3://vault/{day} --dir new --generation 1")),
        )
    };
    crate::site::refuses(&mut restore("monday"), "is missing");
    succeed(&mut restore("sunday"));
    let config = Config::load(site.dir.path().join("new/cluster.toml")).unwrap();
    assert_eq!(config.generation(), Generation(1));
}

/// Moves a restored cluster that has never run on to `position`, which takes years of writes.
fn skip_to(dir: &Path, position: Position) {
    let config = Config::load(dir.join("cluster.toml")).unwrap();
    for member in config.first.nodes.values().filter(|member| member.shard.is_some()) {
        let owner = Owner { cluster: config.cluster, shard: member.shard.unwrap() };
        let files = Files::new(RealFs::new(dir.join(&member.name).join("replica")).unwrap(), owner);
        let mut manifest =
            files.read_manifest::<GlobalState>(&files.scan().unwrap()).unwrap().unwrap();
        manifest.global = manifest.global.reborn(&config.first, config.restored_at(), position);
        files.write_manifest(manifest, &mut |_| Ok(())).unwrap();
    }
}

#[tokio::test]
async fn writes_stop_at_the_end_of_a_generation_and_go_on_after_a_restore() {
    let first = with_a_file().await;
    first.run("split --pause");
    first.run("split /acme --at 2");
    first.run("backup --to young");
    let (dir, end) = (tempfile::tempdir().unwrap(), Generation(1).last_position());
    let folder = dir.path().join("cluster");
    first.run(&format!(
        "restore --from young --generation 1 --shards 2 --lanes 2 --dir {}",
        folder.display()
    ));
    skip_to(&folder, Position(end.0 - 50));
    let old = Site::start(dir, &Layout::default(), |_| {}).await;

    let brief = Namespace::from(old.files.client().with_timeout(Duration::from_secs(1)));
    let mut ids = Vec::new();
    for number in 0.. {
        ids.extend(brief.create(&format!("/acme/{number}"), 0).await);
        assert!(ids.iter().all(|&id| id <= end.0), "{ids:?} pass {end}");
        let survey = admin::status(&old.cluster).await.unwrap();
        let mut reasons = survey.up().flat_map(|(.., status)| &status.waiting);
        if reasons.any(|why| why.contains("generation has 0 positions left")) {
            break;
        }
    }
    assert!(brief.lease_acquire(PATH, LONG).await.is_err());
    // A write that reached its batcher before the news did is in doubt.
    let deadline = Instant::now() + LONG;
    while brief.lease_acquire(PATH, LONG).await != Err(Failure::Unavailable.into()) {
        assert!(Instant::now() < deadline, "writes time out, and are not refused");
    }
    assert!(old.files.list("/acme", None).await.unwrap().0.len() > ids.len());
    expect(&old, 2, &[("generation_ended", "the log")]).await;
    assert_eq!(old.files.stat(PATH).await.unwrap().lease, None);
    old.check_replicas_agree().await;

    back_up_beside(&first, &old, "aged");
    drop(old);
    let new = restored(&first, "aged", 2).await;
    assert!(new.files.list("/acme", None).await.unwrap().0.len() > ids.len());
    assert!(new_token(&new).await > end.0);
    expect_gone(&new, "generation_ended").await;
}
