//! The change feed.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use futures_util::future::try_join_all;
use gridlog_client::admin::Survey;
use gridlog_client::{Change, Cluster, Event, Failure, Namespace, Watch, WatchError};
use gridlog_cluster::Layout;
use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{PartitionId, Position};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::ledger::Writers;
use crate::site::{LONG, Site, sharded, small};

/// Made last, so that every watcher sees where to stop.
const END: &str = "/v0/d0/end";

/// Reads up to the end. Every `stint` events it starts again from the last one's position.
async fn follow(files: Namespace, path: &str, mut watch: Watch, stint: usize) -> Vec<Event> {
    let mut events = Vec::<Event>::new();
    loop {
        let event = timeout(LONG, watch.next()).await.unwrap().unwrap();
        if matches!(&event.change, Change::Mkdir { path, .. } if path == END) {
            return events;
        }
        if events.len().is_multiple_of(stint) {
            watch = files.watch(path, Some(event.position)).await.unwrap();
        }
        events.push(event);
    }
}

/// What a watcher of a directory in `/v0` should make of the events at `/`.
fn seen_in(directory: &str, all: &[Event]) -> Vec<Event> {
    let is_in = |path: &String| format!("{path}/").starts_with(&format!("{directory}/"));
    let near = |end: &Option<String>| end.clone().filter(|path| path.starts_with("/v0/"));
    let seen = all.iter().filter_map(|event| match &event.change {
        Change::Rename { from, to } => from.iter().chain(to).any(is_in).then(|| Event {
            position: event.position,
            change: Change::Rename { from: near(from), to: near(to) },
            written: event.written.clone(),
        }),
        Change::Create { path, .. } | Change::Mkdir { path, .. } => {
            is_in(path).then(|| event.clone())
        }
        other => panic!("nobody made {other:?}"),
    });
    seen.collect()
}

/// Watches three paths while writers work and `faults` strike, and checks all that was seen.
pub async fn check_feed_through(site: &mut Site, faults: impl AsyncFnOnce(&mut Site, &Writers)) {
    let mut watchers = Vec::new();
    for (path, stint) in [("/", usize::MAX), ("/", 97), ("/v0", 13), ("/v0/d0", usize::MAX)] {
        let watch = site.files.watch(path, None).await.unwrap();
        watchers.push(tokio::spawn(follow(site.files.clone(), path, watch, stint)));
    }
    let sleeper = site.files.watch("/", None).await.unwrap();
    let writers = Writers::start(&site.files).await;
    writers.advance(20).await;
    faults(site, &writers).await;
    writers.advance(20).await;
    let made = writers.stop().await;
    site.files.mkdir(END).await.unwrap();

    let seen = try_join_all(watchers).await.unwrap();
    let [all, resumed, volume, directory] = &seen[..] else { unreachable!() };
    assert!(all.is_sorted_by(|a, b| a.position < b.position));
    for (writer, made) in made.iter().enumerate() {
        let own = all.iter().map(|event| &event.change).filter(|change| match change {
            Change::Create { path, .. } | Change::Rename { from: Some(path), .. } => {
                path.contains(&format!("/{writer}-"))
            }
            _ => false,
        });
        assert!(own.eq(made), "the feed does not have what writer {writer} did");
    }
    assert!(resumed == all, "resuming made a difference");
    assert!(*volume == seen_in("/v0", all) && *directory == seen_in("/v0/d0", all));
    assert!(follow(site.files.clone(), "/", sleeper, usize::MAX).await == *all);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watchers_see_every_change_once_and_in_order_while_nodes_die() {
    let mut site = Site::new(&sharded(2)).await;
    check_feed_through(&mut site, async |site, writers| {
        let [killed, wiped, ..] = &site.replicas(0)[..] else { unreachable!() };
        for name in [&site.leader().await, killed, wiped] {
            site.nodes.kill(name);
            if name == wiped {
                std::fs::remove_dir_all(site.nodes.data_dir(name)).unwrap();
            }
            writers.advance(100).await;
            // Replicas of one shard then divide their partitions differently.
            let mut config = site.nodes.config().clone();
            config.tuning.lanes = Some(3);
            config.save(site.nodes.config_path()).unwrap();
            site.recover().await;
        }
        site.nodes.kill_all();
        site.recover().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_watcher_is_told_trimmed_only_once_no_live_replica_has_its_changes() {
    const FILES: usize = 4000;
    let mut site = Site::with_long_journals(&Layout { replicas: Some(3), ..sharded(1) }).await;
    let [roomy, limited @ ..] = &site.replicas(0)[..] else { unreachable!() };
    let mut config = site.nodes.config().clone();
    config.tuning.feed_mib = Some(1);
    config.save(site.nodes.config_path()).unwrap();
    limited.iter().for_each(|name| site.nodes.kill(name));
    site.recover().await;

    let files = site.files.clone();
    files.mkdir("/v").await.unwrap();
    let start = files.watch("/v", None).await.unwrap().position();
    let paths: Vec<_> = (0..FILES).map(|number| format!("/v/{number:0250}")).collect();
    for paths in paths.chunks(200) {
        try_join_all(paths.iter().map(|path| files.create(path, 0))).await.unwrap();
    }
    // A replica drops changes when it takes a mark.
    let written =
        site.wait_for("the log", |survey| replicas(survey).map(|it| it.known).max()).await;
    let has_dropped =
        |replica: &ReplicaStatus| replica.state_hashes.iter().any(|it| it.slot > written);
    site.wait_for("marks", |survey| replicas(survey).all(has_dropped).then_some(())).await;

    for _ in 0..5 {
        let mut watch = files.watch("/v", Some(start)).await.unwrap();
        for _ in 0..FILES {
            watch.next().await.unwrap();
        }
    }
    site.nodes.kill(roomy);
    let trimmed = WatchError::Trimmed { after: start };
    assert_eq!(files.watch("/v", Some(start)).await.err(), Some(trimmed));
}

fn replicas(survey: &Survey) -> impl Iterator<Item = &ReplicaStatus> {
    survey.up().filter_map(|(.., status)| status.replica.as_ref())
}

#[tokio::test]
async fn the_command_prints_each_kind_of_change_and_resumes_from_a_position() {
    let site = Site::new(&small()).await;
    site.run("mkdir /before");
    let mut watch = site.command("watch /acme --json --count 6");
    let mut watch = watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stderr = BufReader::new(watch.stderr.take().unwrap()).lines();
    assert!(stderr.next().unwrap().unwrap().starts_with("watching /acme"));

    let files = &site.files;
    let (volume, id) =
        (files.mkdir("/acme").await.unwrap(), files.create("/acme/a", 7).await.unwrap());
    files.mkdir("/acme2").await.unwrap();
    let token = files.lease_acquire("/acme/a", LONG).await.unwrap();
    files.delete("/acme/a").await.unwrap_err();
    files.lease_release("/acme/a", token).await.unwrap();
    files.quota_set("/acme", Some(9), None).await.unwrap();
    files.rename("/acme/a", "/acme2/a").await.unwrap();

    let output = watch.wait_with_output().unwrap();
    let lines = output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
    let mut lines: Vec<Value> = lines.collect();
    let positions = lines.iter_mut().map(|line| line.as_object_mut().unwrap().remove("position"));
    let positions: Vec<_> = positions.map(Option::unwrap).collect();
    let (directory, file) =
        (files.stat("/acme").await.unwrap(), files.stat("/acme2/a").await.unwrap());
    let expected = [
        json!({"op": "mkdir", "path": "/acme", "id": volume, "entry": directory}),
        json!({"op": "create", "path": "/acme/a", "id": id, "size": 7, "entry": file}),
        json!({"op": "lease_acquire", "path": "/acme/a", "token": token}),
        json!({"op": "lease_release", "path": "/acme/a", "token": token}),
        json!({"op": "quota_set", "path": "/acme", "names": 9}),
        json!({"op": "rename", "from": "/acme/a", "entry": file}),
    ];
    assert_eq!(lines, expected);
    assert_eq!(
        site.run(&format!("watch /acme --from {} --count 2", positions[3])),
        format!("{} quota_set /acme names=9\n{} rename from /acme/a\n", positions[4], positions[5])
    );

    site.refuses("watch /acme --from 0", "no longer kept");
    site.refuses("watch /acme --from 999999999", "beyond this cluster's log");
    site.refuses("watch acme", "not a path");
    let unwatched = files.watch("/before", Some(Position(id))).await;
    assert_eq!(unwatched.err(), Some(WatchError::Trimmed { after: Position(id) }));
}

#[tokio::test]
async fn a_watcher_sees_only_the_volumes_granted_to_it() {
    let site = Site::new(&Layout { tls: true, ..small() }).await;
    site.run("certs client shop --volume acme");
    let mut config = site.nodes.config().clone();
    config.tls.as_mut().unwrap().client = Some("shop".into());
    let shop = Namespace::from(Cluster::new(&config).unwrap().client().with_timeout(LONG));

    for path in ["/", "/rival", "/acme2"] {
        assert_eq!(shop.watch(path, None).await.err(), Some(WatchError::Failed(Failure::Denied)));
    }
    site.refuses("--as shop watch /rival", "denied");
    let (filter, after, until) = (&b"/acme"[..], None, Position(u64::MAX));
    let forged =
        Question::Changes { scope: Scope::All, filter, after, until, lacking: Vec::new() }.encode();
    assert_eq!(shop.client().read(PartitionId::of(b"acme"), &forged).await, Err(Failure::Denied));

    ["mkdir /acme", "mkdir /rival"].iter().for_each(|words| _ = site.run(words));
    let mut watch = shop.watch("/acme", None).await.unwrap();
    ["create /rival/secret", "mv /rival/secret /acme/gift"]
        .iter()
        .for_each(|words| _ = site.run(words));
    let arrival = Change::Rename { from: None, to: Some("/acme/gift".into()) };
    assert_eq!(watch.next().await.unwrap().change, arrival);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watchers_follow_a_volume_from_shard_to_shard() {
    let mut site = Site::new(&Layout { replicas: Some(2), ..sharded(2) }).await;
    check_feed_through(&mut site, async |site, writers| {
        for shard in [0, 1, 0] {
            site.move_volume("v0", shard);
            writers.advance(20).await;
        }
    })
    .await;
}
