//! Archives of clusters that are at work, and the clusters that are made from them.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use gridlog_client::admin::{self, ReplicaReader};
use gridlog_cluster::Layout;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::{ShardId, Slot};

use crate::backup::{fill_bulk, wait_for_checkpoints};
use crate::bucket::Bucket;
use crate::ledger::{Writers, check_is_a_moment};
use crate::site::{GRIDLOG, Site, eventually, refuses, sharded, small, succeed};

/// Dropping it kills the process, as a crash would.
pub struct Archiver(Child);

impl Archiver {
    pub fn start(mut command: Command) -> Archiver {
        Archiver(command.stdin(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[derive(Clone, Debug)]
pub struct Window {
    to: String,
    first: u64,
    pub last: u64,
}

fn windows(mut status: Command) -> Vec<Window> {
    let said = String::from_utf8(status.output().unwrap().stdout).unwrap();
    let parse = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, to, first, last] => {
            Some(Window { to: to.into(), first: first.parse().ok()?, last: last.parse().ok()? })
        }
        _ => None,
    };
    said.lines().filter_map(parse).collect()
}

/// A slot at or after every write so far.
async fn present(site: &Site) -> u64 {
    let applied = |survey: &gridlog_client::admin::Survey| {
        survey.up().filter_map(|(.., status)| Some(status.replica.as_ref()?.applied.0)).max()
    };
    site.wait_for("a replica", applied).await
}

/// Waits until the archive has every write so far, and returns its last window.
pub async fn catch_up(site: &Site, status: impl Fn() -> Command) -> Window {
    let (slot, mut last) = (present(site).await, None);
    eventually("the archive to catch up", || {
        last = windows(status()).pop().filter(|it| it.last > slot && it.to != "-");
        last.is_some()
    })
    .await;
    last.unwrap()
}

/// Whether some replica has not dropped the slot that follows. It asks as an archive that needs nothing.
async fn is_journal_kept_after(site: &Site, slot: u64) -> bool {
    let (membership, mut is_kept) = (admin::membership(&site.cluster).await.unwrap(), false);
    for node in membership.replicas_of(ShardId(0)) {
        let mut replica = ReplicaReader::call(&site.cluster, &membership, node).await.unwrap();
        let question = Question::Follow { archive: 0, stored: Slot::MAX, after: Some(Slot(slot)) };
        is_kept |=
            replica.ask(question, ReplicaReader::PATIENCE).await.unwrap() != Answer::Replaced;
    }
    is_kept
}

/// Whether both shards have a base from `slot` on.
fn has_bases_after(site: &Site, slot: u64) -> bool {
    let timeline = site.dir.path().join("vault").read_dir().unwrap().next().unwrap().unwrap();
    let folders = timeline.path().join("bases").read_dir().unwrap().map(|it| it.unwrap().path());
    let shards = folders.filter(|it| it.join("manifest.json").exists()).filter_map(|folder| {
        let mut words = folder.file_name()?.to_str()?.split('-').map(str::parse::<u64>);
        let (shard, at) = (words.next()?.ok()?, words.next()?.ok()?);
        (at >= slot).then_some(shard)
    });
    std::collections::BTreeSet::from_iter(shards).len() == 2
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_outlives_crashes_and_a_move_and_restores_each_moment_that_it_shows() {
    let mut old = Site::with_long_journals(&Layout { replicas: Some(3), ..sharded(2) }).await;
    let run = |site: &Site| Archiver::start(site.command("archive run --to vault"));
    let status = |site: &Site| site.command("archive status vault");
    let writers = Writers::start(&old.files).await;
    let archiver = run(&old);
    writers.advance(5).await;
    let early = (writers.steps(), catch_up(&old, || status(&old)).await);

    let rival = run(&old);
    fill_bulk(&old.files).await;
    drop(archiver);
    old.nodes.kill(&old.leader().await);
    old.nodes.kill(&old.replicas(1)[0]);
    writers.advance(5).await;
    let middle = (writers.steps(), catch_up(&old, || status(&old)).await);
    assert_eq!(middle.1.first, early.1.first, "there is a gap");

    old.move_volume("v0", 0);
    old.move_volume("v0", 1);
    let moved = present(&old).await;
    writers.advance(5).await;
    let late = writers.steps();
    let last = catch_up(&old, || status(&old)).await;
    assert_eq!(last.first, early.1.first, "a move has left a gap");
    // A restart gives every shard a base. Only then does a pruner delete what is from before the moves.
    drop(rival);
    let rival = run(&old);
    eventually("a new base of each shard", || has_bases_after(&old, moved)).await;
    catch_up(&old, || status(&old)).await;
    old.refuses("restore --from vault --at latest --dir new --generation 1", "still growing");
    old.refuses(
        &format!("restore --from vault --check --at slot:{}", last.first - 1),
        "cannot restore",
    );
    old.run("archive status vault --max-lag 1h");
    old.nodes.kill_all();
    drop((rival, writers));
    old.refuses("archive status vault --max-lag 1ms", "is late");
    old.refuses("restore --from vault --check", "give --at");
    old.run(&format!("restore --from vault --check --at slot:{moved}"));
    for slot in windows(status(&old)).iter().flat_map(|it| [it.first, it.last]) {
        old.run(&format!("restore --from vault --check --at slot:{slot}"));
    }

    let moments = [
        (early.0, format!("slot:{}", early.1.last)),
        (middle.0, middle.1.to),
        (late, "latest".into()),
    ];
    for (generation, (steps, at)) in (1..).zip(moments) {
        if at == "latest" {
            old.run("archive prune vault --keep 0s");
            old.refuses(
                &format!("restore --from vault --check --at slot:{}", early.1.last),
                "cannot restore",
            );
        }
        let restore =
            old.command(&format!("restore --from vault --at {at} --generation {generation}"));
        check_is_a_moment(&Site::restored(restore, "--plain").await.files, steps).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_key_archives_to_a_bucket_that_stalls_and_no_write_waits_or_is_missed() {
    let (old, bucket) = (Site::new(&Layout { tls: true, ..small() }).await, Bucket::start().await);
    old.run("certs backup nightly");
    let command = |words: &str| bucket.reach(old.command(words));
    let status = || command("archive status s3://vault/prod");
    bucket.uploads.add_permits(1 << 20);
    let archiver = Archiver::start(command("--as nightly archive run --to s3://vault/prod"));
    old.run("mkdir /v");
    let before = catch_up(&old, status).await;

    bucket.uploads.forget_permits(usize::MAX);
    bucket.is_holding.notified().await;
    old.run("create /v/during");
    bucket.refusals.add_permits(3);
    bucket.uploads.add_permits(1 << 20);
    let during = catch_up(&old, status).await;
    old.run("create /v/after");
    assert_eq!(catch_up(&old, status).await.first, before.first);
    drop(archiver);

    let restore = format!("restore --from s3://vault/prod --at {} --generation 1", during.to);
    let new = Site::restored(command(&restore), "--lanes 1").await;
    assert_eq!(new.files.stat("/v/during").await, old.files.stat("/v/during").await);
    new.refuses("stat /v/after", "not_found");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_keep_a_bounded_journal_for_an_absent_archiver_and_then_it_leaves_a_gap() {
    let site = Site::new(&small()).await;
    let status = || site.command("archive status vault");
    let archiver = Archiver::start(site.command("archive run --to vault"));
    site.run("mkdir /v");
    let before = catch_up(&site, status).await;
    drop(archiver);
    // Far more journal than state, so that no replica keeps it all once the base's hold has ended.
    let (stopped_at, began) = (present(&site).await, Instant::now());
    while is_journal_kept_after(&site, stopped_at).await {
        assert!(began.elapsed() < Duration::from_secs(60), "a replica keeps all its journal");
        fill_bulk(&site.files).await;
        site.files.delete_all("/bulk").await.unwrap();
    }
    wait_for_checkpoints(&site).await;
    let _archiver = Archiver::start(site.command("archive run --to vault"));
    let after = catch_up(&site, status).await;
    assert!(after.first > before.last, "{before:?} {after:?}");
    site.refuses(
        &format!("restore --from vault --check --at slot:{}", after.first - 1),
        "cannot restore",
    );
    for slot in [before.last, after.first, after.last] {
        site.run(&format!("restore --from vault --check --at slot:{slot}"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hosts_restore_the_slot_that_init_chose_and_a_restored_cluster_has_its_own_timeline() {
    let old = Site::new(&small()).await;
    let vault = old.dir.path().join("vault");
    let run = |site: &Site| {
        Archiver::start(site.command(&format!("archive run --to {}", vault.display())))
    };
    let status = || old.command("archive status vault");
    let _archiver = run(&old);
    old.run("mkdir /v");
    let slot = catch_up(&old, status).await.last;
    fs::write(old.dir.path().join("hosts"), "127.0.0.1").unwrap();
    let flags = "--hosts hosts --restore vault --generation 1 --lanes 1 --base-port 2000";
    old.run(&format!("init {flags} --output new.toml --at slot:{slot}"));
    old.run("create /v/later");
    catch_up(&old, status).await;

    let restore = old.command(&format!("restore --from vault --at slot:{slot} --generation 2"));
    let rehearsal = Site::restored(restore, "--lanes 1").await;
    let _second = run(&rehearsal);
    let timelines = || String::from_utf8(status().output().unwrap().stdout).unwrap();
    eventually("a second timeline", || timelines().matches("timeline").count() == 2).await;
    old.refuses("restore --from vault --check --at latest", "--timeline");
    // The rehearsal's archiver must not make the original's look well.
    old.refuses("archive status vault --max-lag 1h", "--timeline");
    let host = "restore --from vault --config new.toml --host 127.0.0.1 --data disks --unrecorded";
    assert!(old.run(host).contains(&format!("restored slot {slot} ")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn latest_is_refused_while_the_old_log_advances_and_not_for_a_survivor() {
    for tls in [false, true] {
        let mut old = Site::new(&Layout { tls, ..small() }).await;
        let archiver = Archiver::start(old.command("archive run --to vault"));
        let slot = catch_up(&old, || old.command("archive status vault")).await.last;
        drop(archiver);
        let restore = |at: &str| format!("restore --from vault --at {at} --generation 1 --force");
        old.refuses(
            &format!("{} --dir new", restore("latest")),
            "still serves, and the archive lacks",
        );
        old.run(&format!("{} --dir rehearsal", restore(&format!("slot:{slot}"))));
        if tls {
            let certs = old.nodes.config().tls.clone().unwrap().dir;
            let (key, away) = (certs.join("admin.pem"), certs.join("away"));
            fs::rename(&key, &away).unwrap();
            old.refuses(&format!("{} --dir new", restore("latest")), "may still serve");
            fs::rename(&away, &key).unwrap();
        }
        // Each node has every role.
        old.nodes.names()[1..].iter().for_each(|name| old.nodes.kill(name));
        old.run(&format!("{} --dir new", restore("latest")));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_base_is_passed_over_for_the_one_before() {
    let site = Site::with_long_journals(&small()).await;
    let caught_up = async |place: &str| {
        catch_up(&site, || site.command(&format!("archive status {place}"))).await.last
    };
    let first = Archiver::start(site.command("archive run --to vault"));
    caught_up("vault").await;
    site.run("mkdir /v");
    let second = Archiver::start(site.command("archive run --to other"));
    caught_up("other").await;
    let slot = caught_up("vault").await;
    drop((first, second));

    let only = |folder: std::path::PathBuf| {
        let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
        paths.filter(|it| it.is_dir()).min().unwrap()
    };
    let [vault, other] = ["vault", "other"].map(|it| only(site.dir.path().join(it)));
    let [base, parts] = ["bases", "parts"].map(|kind| {
        let from = only(other.join(kind));
        let to = vault.join(kind).join(from.file_name().unwrap());
        fs::rename(from, &to).unwrap();
        to
    });
    let part = only(parts).read_dir().unwrap().next().unwrap().unwrap().path();
    fs::write(&part, vec![0; part.metadata().unwrap().len() as usize]).unwrap();
    let restore = format!("restore --from vault --at slot:{slot} --generation 1");
    let said = site.command(&format!("{restore} --dir tried --force")).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("from an earlier base"), "{base:?}: {said}");
    let new = Site::restored(site.command(&restore), "--lanes 1").await;
    assert_eq!(new.files.stat("/v").await, site.files.stat("/v").await);
}

#[test]
fn a_time_in_minutes_or_months_must_say_which() {
    for words in ["archive prune v --keep", "archive status v --max-lag", "collect on /v --floor"] {
        for time in ["6m", "6M", "1h30m", "6 m"] {
            let output = Command::new(GRIDLOG).args(words.split(' ')).arg(time).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert!(!output.status.success() && said.contains("minutes or months"), "{said}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_segment_that_is_altered_or_missing_gives_no_state() {
    let site = Site::with_long_journals(&small()).await;
    let status = || site.command("archive status vault");
    let archiver = Archiver::start(site.command("archive run --to vault"));
    for volume in ["/a", "/b", "/c"] {
        site.files.mkdir(volume).await.unwrap();
        catch_up(&site, status).await;
    }
    drop(archiver);
    let last = windows(status()).pop().unwrap().last;
    let check = || site.command(&format!("restore --from vault --check --at slot:{last}"));
    succeed(&mut check());

    let list = |folder: std::path::PathBuf| {
        let mut paths = Vec::from_iter(folder.read_dir().unwrap().map(|it| it.unwrap().path()));
        paths.retain(|it| !it.to_str().unwrap().contains('#'));
        paths.sort();
        paths
    };
    let segments = list(list(site.dir.path().join("vault"))[0].join("journal/0"));
    let victim = &segments[segments.len() - 2];
    let mut bytes = fs::read(victim).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(victim, bytes).unwrap();
    refuses(&mut check(), "does not match its checksum");
    fs::remove_file(victim).unwrap();
    refuses(&mut check(), "cannot restore");
}

#[test]
fn each_place_has_its_own_metrics_even_if_it_cannot_be_opened() {
    let folder = tempfile::tempdir().unwrap();
    for place in ["nowhere", "gs://vault"] {
        let mut status = Command::new(GRIDLOG);
        status.args(["archive", "status", place, "--metrics", "archive.prom"]).current_dir(&folder);
        assert!(!status.output().unwrap().status.success());
        let metrics = fs::read_to_string(folder.path().join("archive.prom")).unwrap();
        let series = format!("gridlog_archive_newest_seconds{{place=\"{place}\"}} 0\n");
        assert!(metrics.contains(&series), "{metrics}");
    }
}
