//! Backups of clusters that are at work, and the clusters that are made from them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use gridlog_client::{Cluster, Error, Failure, Namespace, WatchError, admin};
use gridlog_cluster::{Config, Layout, Ports, Process, stock};
use gridlog_metadata::{ImportBatch, NewEntry, api};
use gridlog_protocol::{Position, Role, ShardId};

use crate::bucket::Bucket;
use crate::ledger::{Writers, check_is_a_moment};
use crate::site::{LONG, Site, gridlog, sharded, small, succeed};

const BULK_FILES: u64 = 60_000;

/// Makes a volume so large that it gets a checkpoint file of its own.
pub async fn fill_bulk(files: &Namespace) {
    files.mkdir("/bulk").await.unwrap();
    for first in (0..BULK_FILES).step_by(2000) {
        let mut batch = ImportBatch::new("/bulk");
        for number in first..first + 2000 {
            assert!(batch.push("/bulk", NewEntry::file(&format!("{number:032}"), 1)));
        }
        files.execute(batch.op()).await.unwrap();
    }
}

pub async fn wait_for_checkpoints(site: &Site) {
    site.wait_for("every replica to compact", |survey| {
        let mut replicas = survey.up().filter(|(.., status)| status.replica.is_some());
        let has_base = |name| site.nodes.data_dir(name).join("replica/base").exists();
        replicas.all(|(_, member, _)| has_base(&member.name)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_is_of_one_moment_and_restores_to_any_number_of_shards() {
    let mut old = Site::new(&sharded(2)).await;
    let writers = Writers::start(&old.files).await;
    writers.advance(5).await;
    let early = writers.steps();
    old.run("backup --to early");
    fill_bulk(&old.files).await;
    wait_for_checkpoints(&old).await;
    old.nodes.kill(&old.leader().await);
    old.nodes.kill(&old.replicas(1)[0]);
    let late = writers.steps();
    old.run("backup --to late");
    writers.stop().await;
    old.nodes.kill_all();

    let new = Site::restored(old.command("restore --from early --generation 1"), "--plain").await;
    check_is_a_moment(&new.files, early).await;
    drop(new);
    let new = Site::restored(
        old.command("restore --from late --generation 2"),
        "--shards 3 --replicas 2 --lanes 1",
    )
    .await;
    assert_ne!(new.nodes.config().cluster, old.nodes.config().cluster);
    check_is_a_moment(&new.files, late).await;
    assert_eq!(new.files.quota_get("/bulk").await.unwrap().used_names, BULK_FILES);
    new.check_replicas_agree().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_to_a_bucket_outlives_the_replica_that_it_reads_and_the_leader() {
    let (mut old, bucket) = (Site::new(&sharded(1)).await, Bucket::start().await);
    fill_bulk(&old.files).await;
    let writers = Writers::start(&old.files).await;
    wait_for_checkpoints(&old).await;
    let steps = writers.steps();

    let mut backup = bucket.reach(old.command("backup --to s3://vault/monday"));
    let backup = tokio::task::spawn_blocking(move || succeed(&mut backup));
    bucket.uploads.add_permits(1);
    bucket.is_holding.notified().await;
    old.nodes.kill(&old.replicas(0)[0]);
    old.nodes.kill(&old.leader().await);
    writers.advance(20).await;
    bucket.uploads.add_permits(1 << 20);
    backup.await.unwrap();
    writers.stop().await;
    old.nodes.kill_all();

    let restore = || bucket.reach(old.command("restore --from s3://vault/monday"));
    let stranger = restore().arg("--check").env("AWS_SECRET_ACCESS_KEY", "guess").output().unwrap();
    assert!(String::from_utf8_lossy(&stranger.stderr).contains("cannot use s3://vault/monday"));
    let new = Site::restored(restore(), "--shards 2 --replicas 1 --lanes 1 --generation 1").await;
    check_is_a_moment(&new.files, steps).await;
    assert_eq!(new.files.quota_get("/bulk").await.unwrap().used_names, BULK_FILES);
}

#[tokio::test]
async fn a_restored_cluster_repeats_no_id_or_token_and_its_leases_run_on() {
    let old = Site::new(&small()).await;
    old.files.mkdir("/acme").await.unwrap();
    for path in ["/acme/held", "/acme/lapsed", "/acme/free"] {
        old.files.create(path, 0).await.unwrap();
    }
    let held = old.files.lease_acquire("/acme/held", LONG * 10).await.unwrap();
    old.files.lease_acquire("/acme/lapsed", Duration::from_millis(300)).await.unwrap();
    while old.files.stat("/acme/lapsed").await.unwrap().lease.is_some() {
        old.files.quota_set("/acme", None, None).await.unwrap();
    }
    let left = async |site: &Site| {
        site.files.stat("/acme/held").await.unwrap().lease.unwrap().remaining_ms
    };
    let left_before = left(&old).await;
    old.files.watch("/acme", None).await.unwrap();
    old.run("backup --to copy");
    let unsaved = old.files.lease_acquire("/acme/free", LONG).await.unwrap();

    let new = Site::restored(old.command("restore --from copy --generation 1"), "--plain").await;
    assert!(left(&new).await <= left_before, "log time has gone back");
    assert_eq!(new.files.delete("/acme/held").await, Err(api::Error::LeaseHeld.into()));
    assert_eq!(new.files.stat("/acme/lapsed").await.unwrap().lease, None);
    assert!(new.files.lease_acquire("/acme/free", LONG).await.unwrap() > unsaved);
    assert!(new.files.create("/acme/new", 0).await.unwrap() > unsaved);
    let left_now = left(&new).await;
    while left(&new).await == left_now {
        new.files.quota_set("/acme", None, None).await.unwrap();
    }
    new.files.lease_release("/acme/held", held).await.unwrap();

    new.files.watch("/acme", None).await.unwrap();
    let resumed = new.files.watch("/acme", Some(Position(unsaved))).await;
    assert!(matches!(resumed, Err(WatchError::Trimmed { .. })));
}

#[tokio::test]
async fn a_restored_node_that_loses_its_disk_copies_a_peer_or_else_waits() {
    let old = Site::new(&small()).await;
    let id = old.files.mkdir("/acme").await.unwrap();
    old.run("backup --to copy");
    let mut new =
        Site::restored(old.command("restore --from copy --generation 1"), "--replicas 2 --lanes 1")
            .await;
    drop(old);

    let wipe = |site: &mut Site, name: &str| {
        site.nodes.kill(name);
        fs::remove_dir_all(site.nodes.data_dir(name)).unwrap();
    };
    for name in [new.nodes.names_with(Role::Acceptor), new.replicas(0)].concat() {
        wipe(&mut new, &name);
        new.recover().await;
    }
    assert_eq!(new.files.stat("/acme").await.unwrap().id, id);
    new.check_replicas_agree().await;

    let replicas = new.replicas(0);
    replicas.iter().for_each(|name| wipe(&mut new, name));
    replicas.iter().for_each(|name| new.nodes.start(name).unwrap());
    new.wait_for("the replicas to find the log trimmed", |survey| {
        let waits =
            survey.up().filter(|(.., it)| it.waiting.iter().any(|why| why.contains("trimmed")));
        (waits.count() == replicas.len()).then_some(())
    })
    .await;
    let brief = Namespace::from(new.files.client().with_timeout(Duration::from_millis(500)));
    assert_eq!(brief.stat("/acme").await, Err(Error::Failed(Failure::Unavailable)));
}

/// Rewrites `new.toml` in `folder`.
fn give_free_ports(folder: &Path, ports: &mut Ports) -> Config {
    let mut config = Config::load(folder.join("new.toml")).unwrap();
    for member in std::sync::Arc::make_mut(&mut config.first).nodes.values_mut() {
        for address in [&mut member.address, &mut member.http] {
            *address =
                ports.take().unwrap().replace("127.0.0.1", address.split(':').next().unwrap());
        }
    }
    config.save(folder.join("new.toml")).unwrap();
    config
}

/// Alters one byte in each part of a shard, or alters it back.
fn flip_shard(backup: &Path, shard: ShardId) {
    let parts = fs::read_dir(backup).unwrap().map(|it| it.unwrap().path()).find(|it| it.is_dir());
    for part in fs::read_dir(parts.unwrap().join(format!("shard-{shard}"))).unwrap() {
        let (path, mut bytes) = part.map(|it| (it.path(), fs::read(it.path()).unwrap())).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_reads_only_its_own_shards_and_the_hosts_together_restore_one_moment() {
    let old = Site::new(&Layout { replicas: Some(2), ..sharded(3) }).await;
    let writers = Writers::start(&old.files).await;
    writers.advance(5).await;
    old.move_volume("v0", 0);
    old.move_volume("v0", 2);
    crate::moves::wait_until_all_know(&old).await;
    let steps = writers.steps();
    old.run("backup --to copy");
    writers.stop().await;
    assert!(old.run("restore --from copy --check").contains("any ID from"));

    let (folder, hosts) = (old.dir.path(), ["127.0.0.1", "127.0.0.2", "127.0.0.3"]);
    fs::write(folder.join("hosts"), hosts.join("\n")).unwrap();
    old.run("init --hosts hosts --restore copy --lanes 1 --output new.toml --generation 1");
    let (mut ports, copy) = (Ports::default(), &folder.join("copy"));
    let config = give_free_ports(folder, &mut ports);
    let running = hosts.map(|host| {
        let members = config.first.nodes.values().filter(|it| it.address.starts_with(host));
        let own = Vec::from_iter(members.filter_map(|it| it.shard));
        let other = (0..3).map(ShardId).find(|it| !own.contains(it)).expect("it has two of three");
        let flags = format!("--config new.toml --host {host} --data disks-{host}");
        flip_shard(copy, own[0]);
        old.refuses(&format!("restore --from copy {flags}"), "does not match its checksum");
        [own[0], other].into_iter().for_each(|shard| flip_shard(copy, shard));
        assert!(old.run(&format!("restore --from copy {flags}")).contains("restore --check"));
        old.refuses("restore --from copy --check", "does not match its checksum");
        flip_shard(copy, other);
        let log = fs::File::create(folder.join(format!("{host}.log"))).unwrap();
        Process::spawn(gridlog(folder, &format!("host {flags}")), log).unwrap()
    });
    let new = Cluster::new(&config).unwrap();
    admin::wait_ready(&new, LONG).await.unwrap();
    check_is_a_moment(&Namespace::from(new.client().with_timeout(LONG)), steps).await;
    old.run("--config new.toml verify");
    gridlog_cluster::terminate(running.into());
}

#[tokio::test]
async fn hosts_restore_their_own_nodes_and_keep_the_kind_of_machine() {
    let old = Site::new(&Layout { machine: Some(stock::KV), ..small() }).await;
    old.run("kv put greeting hello");
    old.run("backup --to copy");
    old.refuses("restore --from copy --data disks", "gridlog init --restore");

    let (folder, hosts) = (old.dir.path(), ["127.0.0.1", "127.0.0.2", "127.0.0.3"]);
    fs::write(folder.join("hosts"), hosts.join("\n")).unwrap();
    old.run(
        "init --hosts hosts --restore copy --shards 2 --replicas 2 --lanes 1 --output new.toml --generation 1",
    );
    let mut ports = Ports::default();
    let config = give_free_ports(folder, &mut ports);

    let running = hosts.map(|host| {
        let flags = format!("--config new.toml --host {host} --data disks-{host}");
        old.run(&format!("restore --from copy {flags}"));
        old.refuses(&format!("restore --from copy {flags}"), "overwrites nothing");
        let log = fs::File::create(folder.join(format!("{host}.log"))).unwrap();
        Process::spawn(gridlog(folder, &format!("host {flags}")), log).unwrap()
    });
    admin::wait_ready(&Cluster::new(&config).unwrap(), LONG).await.unwrap();
    assert_eq!(old.run("--config new.toml kv get greeting").trim(), "hello");
    gridlog_cluster::terminate(running.into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_has_the_volumes_that_were_moved_before_it() {
    let old = Site::with_long_journals(&Layout { replicas: Some(2), ..sharded(2) }).await;
    let writers = Writers::start(&old.files).await;
    writers.advance(5).await;
    [("v0", 0), ("v0", 1), ("v1", 1), ("v1", 0)].iter().for_each(|it| old.move_volume(it.0, it.1));
    let steps = writers.steps();
    old.run("backup --to copy");
    writers.stop().await;
    let new = Site::restored(old.command("restore --from copy --generation 1"), "--plain").await;
    check_is_a_moment(&new.files, steps).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_with_as_many_shards_keeps_the_balance() {
    let old = Site::with_long_journals(&Layout { replicas: Some(1), ..sharded(3) }).await;
    old.files.mkdir("/v").await.unwrap();
    old.run("shard drain 0");
    let map = async || admin::status(&old.cluster).await.unwrap().membership.placement.map.clone();
    old.move_volume("v", 3 - map().await.shard_of(api::partition_of("/v")).0);
    old.run("backup --to copy");

    let new = Site::restored(old.command("restore --from copy --generation 1"), "--lanes 1").await;
    let (before, after) = (map().await, &new.nodes.config().first.placement.map);
    for shard in [0, 1] {
        assert!(after.held_by(ShardId(shard)) == before.held_by(ShardId(shard + 1)));
    }
    new.files.stat("/v").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_with_more_shards_parts_large_volumes_that_would_be_dealt_to_one() {
    let old = Site::new(&Layout { replicas: Some(1), ..sharded(1) }).await;
    old.run("split --pause");
    let is_even = |name: &String| api::partition_of(name).0.is_multiple_of(2);
    let volumes: Vec<_> =
        (0..).map(|number| format!("/v{number}")).filter(is_even).take(2).collect();
    let listing: String = (0..BULK_FILES).map(|number| format!("/{number:064}\0")).collect();
    fs::write(old.dir.path().join("list"), listing).unwrap();
    for volume in &volumes {
        old.run(&format!("import list --into {volume}"));
    }
    let folder = old.nodes.data_dir("replica-0-0").join("replica");
    let file_of =
        |volume: &String| folder.join(format!("image-{:05}", api::partition_of(volume).0));
    // Each run lengthens the journal, until a checkpoint has given both volumes their own files.
    while !volumes.iter().all(|volume| file_of(volume).exists()) {
        old.run(&format!("import list --into {}", volumes[1]));
    }
    wait_for_checkpoints(&old).await;
    old.run("backup --to copy");
    old.run("restore --from copy --dir new --shards 2 --generation 1");
    let first = Config::load(old.dir.path().join("new/cluster.toml")).unwrap().first;
    let shard_of = |volume: &str| first.placement.shard_of(api::partition_of(volume));
    assert_ne!(shard_of(&volumes[0]), shard_of(&volumes[1]));
}
