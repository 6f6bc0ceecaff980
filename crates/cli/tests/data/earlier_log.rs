//! Saving the data of replicas whose acceptors are gone.

use std::fs;
use std::path::Path;

use gridlog_client::admin::Survey;
use gridlog_client::{Cluster, Namespace};
use gridlog_metadata::api::{self, Op, partition_of};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{PartitionId, Role};

use crate::backup::{fill_bulk, wait_for_checkpoints};
use crate::health::expect;
use crate::moves::{begin_move, log_start_of_move};
use crate::salvage::{from_only, salvage};
use crate::site::{LONG, Site, eventually, sharded};

const VOLUMES: [&str; 4] = ["/a", "/b", "/c", "/d"];

/// For two shards, after [`leave_only_replicas_of`].
fn from_second_replicas(site: &Site, flags: &str) -> String {
    format!("{} {flags}", from_only(site, &["replica-0-1", "replica-1-1"]))
}

pub fn replicas(survey: &Survey) -> impl Iterator<Item = &ReplicaStatus> {
    survey.up().filter_map(|(.., status)| status.replica.as_ref())
}

/// Writes to both shards, waits until every replica has that on disk, and stops every node.
async fn stopped_with_data() -> Site {
    let mut site = Site::new(&sharded(2)).await;
    for volume in VOLUMES {
        site.files.mkdir(volume).await.unwrap();
    }
    // A late write that only one shard had saved would rightly stop a salvage.
    site.nodes.names_with(Role::Batcher).iter().for_each(|name| site.nodes.kill(name));
    wait_until_saved(&site).await;
    // So would a repeated vote, which needs no batcher. No replica repeats one that it has applied.
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    site
}

pub async fn wait_until_saved(site: &Site) {
    let end = site.wait_for("a replica", |it| replicas(it).map(|it| it.known).max()).await;
    site.wait_for("the writes to be saved", |it| {
        let end = end.max(it.membership.since);
        replicas(it).all(|it| it.durable >= end).then_some(())
    })
    .await;
}

/// Stops every node, and starts one replica of each of these shards.
async fn leave_only_replicas_of(shards: &[u16], site: &mut Site) {
    site.nodes.kill_all();
    for &shard in shards {
        site.nodes.start(&site.replicas(shard)[1]).unwrap();
    }
    site.wait_for("them to load", |it| {
        (replicas(it).flat_map(|it| it.log).count() == shards.len()).then_some(())
    })
    .await;
}

async fn check_restores(old: &Site, backup: &str) -> Site {
    let new = Site::restored(old.command(&format!("restore --from {backup}")), "--plain").await;
    for volume in VOLUMES {
        new.files.stat(volume).await.unwrap();
    }
    new
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_have_stopped_as_of_another_log_give_a_backup_of_theirs() {
    let mut site = stopped_with_data().await;
    let kept = [0, 1].map(|shard| site.replicas(shard)[0].clone());
    let others: Vec<_> = site.nodes.names().into_iter().filter(|it| !kept.contains(it)).collect();
    others.iter().for_each(|name| fs::remove_dir_all(site.nodes.data_dir(name)).unwrap());
    for name in site.nodes.names_with(Role::Acceptor) {
        site.run(&format!("format --name {name} --data new-disks/{name}"));
        let formatted = site.dir.path().join("new-disks").join(&name);
        fs::rename(formatted, site.nodes.data_dir(&name)).unwrap();
    }
    site.nodes.start_all().unwrap();
    let stopped = site.wait_for("both replicas to stop", |survey| {
        let logs: Vec<_> = replicas(survey).filter(|it| it.of_another_log).collect();
        logs.first().and_then(|it| it.log).filter(|_| logs.len() == kept.len())
    });
    let earlier = stopped.await;
    expect(&site, 2, &[("log_began_again", &kept[0])]).await;
    let client = Cluster::new(site.nodes.config()).unwrap().client().with_timeout(LONG);
    Namespace::from(client).mkdir("/new").await.unwrap();

    site.refuses(&salvage(&site, "--to earlier"), &earlier.to_string());
    site.run(&salvage(&site, &format!("--log {earlier} --to earlier")));
    site.run("backup --to running");
    site.nodes.kill_all();
    assert!(
        check_restores(&site, "earlier --generation 1").await.files.stat("/new").await.is_err()
    );
    let running =
        Site::restored(site.command("restore --from running --generation 2"), "--plain").await;
    running.files.stat("/new").await.unwrap();
    for volume in VOLUMES {
        assert!(running.files.stat(volume).await.is_err(), "{volume} is of the earlier log");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_replica_of_each_shard_gives_a_backup_with_no_other_node_running() {
    let mut site = stopped_with_data().await;
    leave_only_replicas_of(&[0, 1], &mut site).await;
    site.run(&from_second_replicas(&site, "--to saved"));
    check_restores(&site, "saved --generation 1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_with_no_slot_in_common_are_each_copied_to_their_own_end() {
    let mut site = Site::new(&sharded(2)).await;
    let ahead = site.nodes.membership().placement.shard_of(partition_of("/bulk")).0;
    let behind = 1 - ahead;
    site.files.mkdir("/behind").await.unwrap();
    site.move_volume("behind", behind);
    wait_until_saved(&site).await;
    site.replicas(behind).iter().for_each(|name| site.nodes.kill(name));
    let checkpoint = site.nodes.data_dir(&site.replicas(ahead)[1]).join("replica/base");
    let before = fs::read(&checkpoint).ok();
    fill_bulk(&site.files).await;
    eventually("a later checkpoint", || fs::read(&checkpoint).ok() != before).await;
    site.files.mkdir("/bulk/last").await.unwrap();
    let last = site.files.stat("/bulk/last").await.unwrap();
    wait_until_saved(&site).await;
    leave_only_replicas_of(&[0, 1], &mut site).await;

    site.refuses(&from_second_replicas(&site, "--to even"), "--uneven");
    let warning = format!("UNEVEN: shard {behind}");
    assert!(site.run(&from_second_replicas(&site, "--uneven --to saved")).contains(&warning));
    assert!(site.run("restore --from saved --check").contains(&warning));
    let new = Site::restored(site.command("restore --from saved --generation 2"), "--plain").await;
    assert_eq!(new.files.stat("/bulk/last").await.unwrap(), last);
    new.files.mkdir("/behind/new").await.unwrap();
    assert!(new.files.stat("/behind/new").await.unwrap().id > last.id);
}

/// The names of the files in which a replica has its manifest, its journal and the journal's end.
fn manifest_and_journal(folder: &Path) -> Vec<String> {
    let names = fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name());
    let names = names.map(|name| name.into_string().unwrap());
    names
        .filter(|name| name == "base" || name == "high-water" || name.starts_with("journal"))
        .collect()
}

/// Leaves the second replica as if power had failed during a checkpoint, with snapshots that
/// are ahead of its journal. The first replica is whole, but stopped before `/v/middle` was made.
async fn stopped_during_a_checkpoint() -> Site {
    let mut site = Site::new(&sharded(1)).await;
    let replicas = site.replicas(0);
    let folder = site.nodes.data_dir(&replicas[1]).join("replica");
    site.files.mkdir("/v").await.unwrap();
    // This is one command, so it causes one checkpoint.
    let mut batch = ImportBatch::new("/v");
    assert!((0..2000).all(|number| batch.push("/v", NewEntry::file(&format!("{number:040}"), 1))));
    site.files.execute(batch.op()).await.unwrap();
    wait_for_checkpoints(&site).await;
    wait_until_saved(&site).await;
    site.nodes.kill(&replicas[0]);
    site.files.mkdir("/v/middle").await.unwrap();
    wait_until_saved(&site).await;
    site.nodes.kill(&replicas[1]);
    let read = |name: String| (fs::read(folder.join(&name)).unwrap(), name);
    let earlier: Vec<_> = manifest_and_journal(&folder).into_iter().map(read).collect();
    let manifest = || fs::read(folder.join("base")).ok();
    let before = manifest();

    site.nodes.start(&replicas[1]).unwrap();
    site.files.mkdir("/v/late").await.unwrap();
    fill_bulk(&site.files).await;
    eventually("another checkpoint", || manifest() != before).await;
    site.nodes.kill_all();
    manifest_and_journal(&folder).iter().for_each(|it| fs::remove_file(folder.join(it)).unwrap());
    earlier.into_iter().for_each(|(bytes, name)| fs::write(folder.join(name), bytes).unwrap());
    site
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_stopped_during_a_checkpoint_is_passed_over_or_copied_unevenly() {
    let mut site = stopped_during_a_checkpoint().await;
    leave_only_replicas_of(&[0], &mut site).await;
    let backup = from_only(&site, &["replica-0-1"]);
    site.refuses(&format!("{backup} --to even"), "--uneven");
    assert!(site.run(&format!("{backup} --uneven --to uneven")).contains("UNEVEN: shard 0"));
    let mut new =
        Site::restored(site.command("restore --from uneven --generation 1"), "--plain").await;
    new.files.stat("/v/late").await.unwrap();
    // A snapshot that was still ahead of the new log would skip this write when it is replayed.
    new.files.mkdir("/v/new").await.unwrap();
    new.nodes.kill_all();
    new.nodes.start_all().unwrap();
    new.files.stat("/v/new").await.unwrap();

    site.nodes.start(&site.replicas(0)[0]).unwrap();
    site.wait_for("it to load", |it| {
        (replicas(it).flat_map(|it| it.log).count() == 2).then_some(())
    })
    .await;
    let backup = &salvage(&site, "--without replica-0-2 --to whole");
    site.refuses(backup, "would lack later writes that replica-0-1 has");
    assert!(!site.run(&format!("{backup} --allow-dropped")).contains("UNEVEN"));
    let new = Site::restored(site.command("restore --from whole --generation 2"), "--plain").await;
    new.files.stat("/v").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_that_was_under_way_is_abandoned() {
    let mut site = Site::new(&sharded(2)).await;
    for (volume, shard) in [("v", 0), ("w", 1)] {
        site.files.mkdir(&format!("/{volume}")).await.unwrap();
        site.move_volume(volume, shard);
    }
    begin_move(&site).await;
    for path in ["/v/late", "/w/late"] {
        site.files.mkdir(path).await.unwrap();
    }
    // The destination saves the volume by the first wait, and the source has that slot by the second.
    wait_until_saved(&site).await;
    wait_until_saved(&site).await;
    leave_only_replicas_of(&[0, 1], &mut site).await;

    // One of the replicas may have saved a checkpoint after the other's last slot.
    site.run(&from_second_replicas(&site, "--uneven --to saved"));
    let new = Site::restored(site.command("restore --from saved --generation 2"), "--plain").await;
    for path in ["/v/late", "/w/late"] {
        new.files.stat(path).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_volume_whose_shards_end_on_either_side_of_a_transfer_stops_no_replica() {
    let mut site = Site::new(&sharded(2)).await;
    site.run("split --pause");
    let (home, placement) = (partition_of("/v"), site.nodes.membership().placement.clone());
    let is_apart = |id: &PartitionId| placement.shard_of(*id) != placement.shard_of(home);
    let other = (1..).map(PartitionId).find(is_apart).unwrap();
    let transfer = |path, to| Op::Transfer { path, start: "m", end: None, to };
    for path in ["/v", "/w"] {
        site.files.mkdir(path).await.unwrap();
        site.files.create(&format!("{path}/x"), 0).await.unwrap();
        site.files.execute(Op::Split { path, most_split_directories: 1 }).await.unwrap();
        site.files.execute(transfer(path, other)).await.unwrap();
    }
    wait_until_saved(&site).await;
    site.nodes.kill(&site.replicas(placement.shard_of(other).0)[1]);
    site.files.execute(transfer("/v", home)).await.unwrap();
    wait_until_saved(&site).await;
    leave_only_replicas_of(&[0, 1], &mut site).await;
    site.run(&from_second_replicas(&site, "--uneven --to saved"));

    let said = site.run("restore --from saved --plain --dir unused --generation 1");
    assert!(said.contains("of volume v;") && !said.contains("of volume w;"), "{said}");
    let new = Site::restored(site.command("restore --from saved --generation 2"), "--plain").await;
    assert_eq!(new.files.execute(transfer("/v", other)).await, Err(api::Error::Invalid.into()));
    new.files.stat("/v/x").await.unwrap();
    new.files.rename("/w/x", "/w/a").await.unwrap();
    new.files.create("/w/y", 0).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_fails_if_its_only_replica_of_a_shard_has_missed_a_move() {
    let mut site = Site::new(&sharded(2)).await;
    site.files.mkdir("/v").await.unwrap();
    let to = 1 - site.nodes.membership().placement.shard_of(partition_of("/v")).0;
    wait_until_saved(&site).await;
    site.nodes.kill(&site.replicas(to)[1]);
    site.move_volume("v", to);
    wait_until_saved(&site).await;
    leave_only_replicas_of(&[0, 1], &mut site).await;
    let backup = from_second_replicas(&site, "--uneven --allow-dropped --to saved");
    site.refuses(&backup, "cannot be restored");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_fails_if_its_destination_of_one_move_lacks_the_volumes_of_an_earlier_one() {
    let mut site = Site::with_tuning(&sharded(2), |tuning| tuning.trim_slack_s = 3600).await;
    for volume in ["v", "w"] {
        site.files.mkdir(&format!("/{volume}")).await.unwrap();
        site.move_volume(volume, 0);
    }
    wait_until_saved(&site).await;
    let lacking = site.replicas(1).remove(1);
    site.nodes.kill(&lacking);
    site.move_volume("w", 1);
    log_start_of_move(&site).await;
    site.wait_for("the move", |it| it.membership.placement.target.as_ref().map(drop)).await;

    // It follows the log through both moves, with no replica to copy from.
    site.nodes.names_with(Role::Replica).iter().for_each(|name| site.nodes.kill(name));
    site.nodes.start(&lacking).unwrap();
    let has_followed = |survey: &Survey| {
        let is_moving = survey.membership.placement.target.is_some();
        replicas(survey).find(|it| is_moving && it.applied >= survey.membership.since).map(drop)
    };
    site.wait_for("it to follow the log", has_followed).await;
    site.nodes.names().iter().filter(|&name| *name != lacking).for_each(|it| site.nodes.kill(it));
    site.nodes.start(&site.replicas(0)[1]).unwrap();

    let backup = from_second_replicas(&site, "--uneven --allow-dropped --to saved");
    site.wait_for("both to answer", |it| (replicas(it).count() == 2).then_some(())).await;
    site.refuses(&backup, "cannot be restored");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_destination_that_ends_before_its_move_did_costs_writes_only_by_consent() {
    let mut site = Site::new(&sharded(2)).await;
    site.files.mkdir("/v").await.unwrap();
    site.move_volume("v", 0);
    begin_move(&site).await;
    wait_until_saved(&site).await;
    site.nodes.kill(&site.replicas(1)[1]);
    site.files.mkdir("/v/late").await.unwrap();
    site.run("shard finish");
    wait_until_saved(&site).await;
    leave_only_replicas_of(&[0, 1], &mut site).await;

    let backup = from_second_replicas(&site, "--uneven");
    site.refuses(&format!("{backup} --to refused"), "later writes to volumes that moved");
    site.run(&format!("{backup} --allow-dropped --to early"));

    site.nodes.start(&site.replicas(1)[0]).unwrap();
    site.wait_for("it to answer", |it| (replicas(it).count() == 3).then_some(())).await;
    site.run(&format!("{} --to saved", backup.replace("replica-1-0,", "")));
    let new = Site::restored(site.command("restore --from saved --generation 2"), "--plain").await;
    new.files.stat("/v/late").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_that_no_node_has_saved_as_its_membership_is_found_in_the_journals() {
    let mut site = Site::new(&sharded(2)).await;
    site.files.mkdir("/v").await.unwrap();
    site.move_volume("v", 0);
    site.nodes.kill_all();
    let file_of = |name: &String| site.nodes.data_dir(name).join("membership");
    let files = Vec::from_iter(site.nodes.names_with(Role::Replica).iter().map(file_of));
    let earlier = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    site.recover().await;
    begin_move(&site).await;
    site.files.mkdir("/v/late").await.unwrap();
    // As in `a_move_that_was_under_way_is_abandoned`.
    wait_until_saved(&site).await;
    wait_until_saved(&site).await;
    site.nodes.kill_all();
    files.iter().zip(earlier).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    leave_only_replicas_of(&[0, 1], &mut site).await;

    site.run(&from_second_replicas(&site, "--uneven --to saved"));
    let new = Site::restored(site.command("restore --from saved --generation 2"), "--plain").await;
    new.files.stat("/v/late").await.unwrap();
}
