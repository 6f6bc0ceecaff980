//! The change feed and logged reads, for volumes that are spread over several partitions.

use std::cell::Cell;
use std::time::{Duration, Instant};

use gridlog_client::api::{Answer, Op, decode_outcome, partition_of};
use gridlog_client::{Change, Client, Cluster, Failure, Feed, Namespace, Reader};
use gridlog_cluster::Layout;
use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::{PartitionId, Position, codec};
use tokio::time::timeout;

use crate::feed::check_feed_through;
use crate::site::{LONG, Site, sharded};

/// On different shards of two.
const GUESTS: [PartitionId; 2] = [PartitionId(10), PartitionId(11)];

/// Only the test changes the layout of its volumes.
async fn site(layout: &Layout) -> Site {
    let site = Site::new(layout).await;
    site.run("settings set auto-split paused");
    site
}

async fn split(files: &Namespace, path: &str) {
    files.execute(Op::Split { path, most_split_directories: u32::MAX }).await.unwrap();
}

/// Gives the names before `middle` to one partition, and the rest to another.
async fn transfer(files: &Namespace, path: &str, middle: &str, to: [PartitionId; 2]) {
    for (start, end, to) in [("", Some(middle), to[0]), (middle, None, to[1])] {
        files.execute(Op::Transfer { path, start, end, to }).await.unwrap();
    }
}

async fn gather(files: &Namespace, path: &str, middle: &str) {
    transfer(files, path, middle, [partition_of(path); 2]).await;
    files.execute(Op::Merge { path }).await.unwrap();
}

/// Counts the questions that a watcher asks.
struct Counting<'a> {
    client: &'a Client,
    questions: &'a Cell<usize>,
}

impl Reader for Counting<'_> {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        self.questions.set(self.questions.get() + 1);
        self.client.read(partition, query).await
    }

    fn timeout(&self) -> Duration {
        self.client.timeout()
    }

    fn now(&self) -> Instant {
        Reader::now(self.client)
    }

    async fn sleep_until(&self, deadline: Instant) {
        self.client.sleep_until(deadline).await;
    }
}

/// Reads `count` changes, each of which must be a create, and returns their paths.
async fn created(feed: &mut Feed<Counting<'_>>, count: usize) -> Vec<String> {
    let mut paths = Vec::new();
    while paths.len() < count {
        let changes = timeout(LONG, feed.advance(|mut it| codec::take(&mut it).ok())).await;
        paths.extend(changes.unwrap().unwrap().into_iter().map(|(_, change)| match change {
            Change::Create { path, .. } => path,
            other => panic!("nobody made {other:?}"),
        }));
    }
    paths
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watchers_miss_nothing_while_a_volume_is_spread_moved_restarted_and_merged() {
    let mut site = site(&Layout { replicas: Some(2), ..sharded(2) }).await;
    check_feed_through(&mut site, async |site, writers| {
        let files = site.files.clone();
        for is_restarted in [false, true] {
            split(&files, "/v0").await;
            transfer(&files, "/v0", "d1", GUESTS).await;
            writers.advance(10).await;
            if is_restarted {
                site.nodes.kill_all();
                site.recover().await;
            }
            transfer(&files, "/v0", "d1", [PartitionId(13), PartitionId(12)]).await;
            writers.advance(10).await;
            gather(&files, "/v0", "d1").await;
            writers.advance(10).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_watcher_asks_every_lane_only_about_the_time_at_which_its_volume_was_spread() {
    let site = site(&sharded(2)).await;
    let (files, questions) = (&site.files, &Cell::new(0));
    let open = async |after| {
        let reader = Counting { client: files.client(), questions };
        Feed::open(reader, Scope::One(partition_of("/v")), "/v".into(), after).await.unwrap()
    };
    let cost_of_a_round = async |feed: &mut Feed<Counting<'_>>| {
        questions.set(0);
        assert_eq!(feed.advance(|_| Some(())).await, Ok(vec![]));
        questions.get()
    };
    let create = async |path| _ = files.create(path, 0).await.unwrap();
    files.mkdir("/v").await.unwrap();
    let mut feed = open(None).await;
    let start = feed.position();
    assert_eq!(cost_of_a_round(&mut feed).await, 1);

    create("/v/before").await;
    split(files, "/v").await;
    transfer(files, "/v", "m", GUESTS).await;
    create("/v/z").await;
    create("/v/a").await;
    assert_eq!(created(&mut feed, 3).await, ["/v/before", "/v/z", "/v/a"]);
    assert!(cost_of_a_round(&mut feed).await >= 4);

    gather(files, "/v", "m").await;
    create("/v/after").await;
    assert_eq!(created(&mut feed, 1).await, ["/v/after"]);
    assert_eq!(cost_of_a_round(&mut feed).await, 1);

    let mut resumed = open(Some(start)).await;
    assert_eq!(created(&mut resumed, 4).await, ["/v/before", "/v/z", "/v/a", "/v/after"]);
    assert_eq!(cost_of_a_round(&mut resumed).await, 1);
}

#[tokio::test]
async fn a_tenant_sees_only_its_own_volume_in_partitions_that_it_shares() {
    let site = site(&Layout { tls: true, ..sharded(2) }).await;
    site.run("certs client shop --volume acme");
    let mut config = site.nodes.config().clone();
    config.tls.as_mut().unwrap().client = Some("shop".into());
    let shop = Namespace::from(Cluster::new(&config).unwrap().client().with_timeout(LONG));
    let files = &site.files;
    for volume in ["/acme", "/rival"] {
        files.mkdir(volume).await.unwrap();
        split(files, volume).await;
        transfer(files, volume, "m", GUESTS).await;
    }
    files.mkdir("/rival/gift").await.unwrap();
    let mut ours = shop.watch("/acme", None).await.unwrap();
    let mut theirs = files.watch("/rival", None).await.unwrap();

    files.create("/rival/gift/secret", 0).await.unwrap();
    files.rename("/rival/gift", "/acme/present").await.unwrap();
    let (arrival, _) = (ours.next().await.unwrap(), theirs.next().await.unwrap());
    let departure = theirs.next().await.unwrap();
    assert_eq!(arrival.change, Change::Rename { from: None, to: Some("/acme/present".into()) });
    assert_eq!(departure.change, Change::Rename { from: Some("/rival/gift".into()), to: None });
    assert_eq!(arrival.position, departure.position);

    let (scope, after, until) = (Scope::Spread(partition_of("/rival")), None, Position(u64::MAX));
    let forged = Question::Changes { scope, filter: b"/acme", after, until, lacking: Vec::new() };
    assert_eq!(shop.client().read(GUESTS[0], &forged.encode()).await, Err(Failure::Denied));

    let stat = async |path| {
        shop.client().read_many(GUESTS.into(), &codec::encode(&Op::Stat { path })).await
    };
    assert_eq!(stat("/rival/gift").await, Err(Failure::Denied));
    let parts = stat("/acme/present").await.unwrap();
    assert!(parts.len() == 2 && matches!(decode_outcome(&parts[1]), Ok(Ok(Answer::Stat(_)))));
}
