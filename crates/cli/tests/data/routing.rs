//! The client library on a volume that is spread over two shards.

use std::collections::BTreeSet;

use gridlog_client::api::{self, Answer, Op};
use gridlog_client::routing::{CallerNumber, Limits, Operation, RouteCache, Step};
use gridlog_client::{Change, Cluster, Failure, Identity, Namespace, NamespacePipeline, Options};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::frontend::NO_FLOOR;
use gridlog_protocol::{PartitionId, Seq, Time};

use crate::site::{LONG, Site, sharded, small, succeed};

const FILES: u64 = 3000;

/// `/v` has ten ranges, one for each first digit of a name.
async fn spread_site() -> Site {
    let site = Site::new(&sharded(2)).await;
    site.files.mkdir("/v").await.unwrap();
    let split = Op::Split { path: "/v", most_split_directories: api::MAX_SPLIT_DIRECTORIES };
    site.files.execute(split).await.unwrap();
    for digit in 0..10 {
        move_names(&site, &digit.to_string(), None, 1 + 6001 * digit).await;
    }
    site
}

async fn move_names(site: &Site, start: &str, end: Option<&str>, to: u16) {
    site.files.execute(Op::Transfer { path: "/v", start, end, to: PartitionId(to) }).await.unwrap();
}

fn with_empty_cache(site: &Site) -> Cluster {
    site.cluster.clone().with_routes(RouteCache::default())
}

async fn names_in(files: &Namespace, path: &str) -> Vec<String> {
    let mut names = Vec::<String>::new();
    loop {
        let (entries, more) = files.list(path, names.last().map(String::as_str)).await.unwrap();
        names.extend(entries.into_iter().map(|entry| entry.name));
        if !more {
            return names;
        }
    }
}

fn sorted_numbers() -> Vec<String> {
    (0..FILES).map(|number| number.to_string()).collect::<BTreeSet<_>>().into_iter().collect()
}

#[tokio::test]
async fn a_pipeline_that_knows_no_routes_learns_them_once_and_answers_each_operation_once() {
    let site = spread_site().await;
    let cluster = with_empty_cache(&site);
    let options = Options { window: 500, timeout: LONG, ..Options::default() };
    let (mut pipeline, mut sent, mut answered) =
        (NamespacePipeline::new(&cluster, options), 0, BTreeSet::new());
    while sent < FILES || pipeline.in_flight() > 0 {
        while sent < FILES && pipeline.has_room() {
            let path = &format!("/v/{sent}");
            pipeline
                .submit(Op::Create { path, size: Some(1), mode: None, owner: None }, sent)
                .unwrap();
            sent += 1;
        }
        assert!(pipeline.in_flight() <= 500);
        pipeline
            .drive(|token, result| {
                let outcome = api::decode_outcome(result.unwrap()).unwrap();
                assert!(matches!(outcome, Ok(Answer::Created { .. })), "{outcome:?}");
                assert!(answered.insert(token));
            })
            .await;
    }
    assert!(answered.into_iter().eq(0..FILES));
    assert_eq!(cluster.routes().counts().redirected["misrouted"], 500, "only the first window");

    pipeline.submit(Op::QuotaGet { path: "/v" }, 0).unwrap();
    let mut outcome = None;
    pipeline.drive(|_, result| outcome = api::decode_outcome(result.unwrap()).ok()).await;
    assert!(matches!(outcome, Some(Ok(Answer::Quota(quota))) if quota.used_bytes == FILES));
    assert_eq!(
        names_in(&Namespace::from(with_empty_cache(&site).client()), "/v").await,
        sorted_numbers()
    );
}

#[tokio::test]
async fn a_numbered_write_runs_once_though_its_path_moves_between_the_repeats() {
    let site = spread_site().await;
    let client = site.files.client().open_session().await.unwrap();
    let op = Op::Create { path: "/v/5", size: None, mode: None, owner: None };
    let repeat = async || {
        let files = Namespace::from(with_empty_cache(&site).client());
        files.execute_as(Some(Identity { client, seq: Seq(1) }), op).await
    };
    let first = repeat().await.unwrap();
    move_names(&site, "5", Some("6"), 7).await;
    site.files.delete("/v/5").await.unwrap();
    assert_eq!(repeat().await, Ok(first));
    assert_eq!(site.files.stat("/v/5").await, Err(api::Error::NotFound.into()));
}

#[tokio::test]
async fn a_listing_is_imported_into_every_range_and_a_large_directory_moves_between_them() {
    let site = spread_site().await;
    let paths = (0..FILES).flat_map(|number| [format!("{number}"), format!("1big/{number:0>40}")]);
    let listing: String = paths.map(|path| format!("/v/{path}\0")).collect();
    std::fs::write(site.dir.path().join("listing"), listing).unwrap();
    succeed(site.command("import").arg(site.dir.path().join("listing")));
    assert_eq!(site.files.quota_get("/v").await.unwrap().used_names, 2 * FILES + 1);

    let files = Namespace::from(with_empty_cache(&site).client());
    files.rename("/v/1big", "/v/9big").await.unwrap();
    assert_eq!(files.routes().counts().redirected["needs_split"], 1);
    assert_eq!(names_in(&site.files, "/v/9big").await.len() as u64, FILES);
    assert_eq!(site.files.stat("/v/1big").await, Err(api::Error::NotFound.into()));
    site.check_replicas_agree().await;
}

/// Each owner has an empty range, and then one with more than a page of long names. Whole pages from
/// all of them would be more than a logged read may carry.
#[tokio::test]
async fn a_page_is_found_behind_the_empty_ranges_of_many_large_owners() {
    const OWNERS: u16 = 70;
    let site = Site::with_long_journals(&small()).await;
    site.files.mkdir("/v").await.unwrap();
    let split = Op::Split { path: "/v", most_split_directories: api::MAX_SPLIT_DIRECTORIES };
    site.files.execute(split).await.unwrap();
    for range in 0..2 * OWNERS {
        move_names(&site, &format!("{range:03}"), None, 1 + range % OWNERS).await;
    }
    let name = |range: u16, number: u16| format!("{range:03}{number:0>250}");
    for range in OWNERS..2 * OWNERS {
        for numbers in [0..500, 500..1001] {
            let mut batch = ImportBatch::new("/v");
            numbers.for_each(|it| assert!(batch.push("/v", NewEntry::file(&name(range, it), 0))));
            site.files.execute(batch.op()).await.unwrap();
        }
    }

    let (entries, more) = site.files.list("/v", None).await.unwrap();
    assert!(more && entries.into_iter().map(|it| it.name).eq((0..1000).map(|it| name(OWNERS, it))));
}

#[tokio::test]
async fn a_stale_route_to_a_dead_shard_does_not_stop_a_read() {
    let mut site = Site::new(&sharded(2)).await;
    site.run("split --pause");
    site.files.mkdir("/v").await.unwrap();
    site.files.create("/v/file", 0).await.unwrap();
    let (home, placement) = (api::partition_of("/v"), site.nodes.membership().placement.clone());
    let other = PartitionId(home.0 ^ 1);
    assert_ne!(placement.shard_of(home), placement.shard_of(other));
    site.files.execute(Op::Split { path: "/v", most_split_directories: 1 }).await.unwrap();
    move_names(&site, "a", None, other.0).await;

    let (stat, clusters) =
        (Op::Stat { path: "/v/file" }, [(); 2].map(|()| with_empty_cache(&site)));
    let files = |cluster: &Cluster| Namespace::from(cluster.client().with_timeout(LONG));
    for cluster in &clusters {
        files(cluster).execute(stat).await.unwrap();
    }
    move_names(&site, "a", None, home.0).await;
    site.replicas(placement.shard_of(other).0).iter().for_each(|name| site.nodes.kill(name));

    files(&clusters[0]).execute(stat).await.unwrap();
    let options = Options { timeout: LONG, ..Options::default() };
    let mut pipeline = NamespacePipeline::new(&clusters[1], options);
    pipeline.submit(stat, 0).unwrap();
    while pipeline.in_flight() > 0 {
        pipeline.drive(|_, outcome| assert!(outcome.is_ok(), "{outcome:?}")).await;
    }
}

#[tokio::test]
async fn a_large_directory_is_renamed_between_partitions_to_a_very_deep_path() {
    let site = spread_site().await;
    site.run("split --pause");
    let limits = Limits { most_carried_bytes: 0, ..Limits::default() };
    let files = Namespace::from(site.cluster.client().with_timeout(LONG)).with_limits(limits);
    let mut deep = "/v".to_owned();
    for _ in 0..200 {
        deep += "/9";
        files.mkdir(&deep).await.unwrap();
    }
    deep += "/moved";
    files.mkdir("/v/1").await.unwrap();
    files.create("/v/1/file", 0).await.unwrap();
    files.rename("/v/1", &deep).await.unwrap();
    let newcomer = Namespace::from(with_empty_cache(&site).client().with_timeout(LONG));
    assert_eq!(names_in(&newcomer, &deep).await, ["file"]);
}

#[tokio::test]
async fn no_step_of_a_numbered_import_runs_after_its_session_is_closed() {
    let site = spread_site().await;
    let (client, routes) = (site.files.client(), site.files.routes());
    let identity = Identity { client: client.open_session().await.unwrap(), seq: Seq(1) };
    let number = CallerNumber { identity, floor: NO_FLOOR, call: api::CallId(1) };
    // Two partitions take turns, so each has several steps.
    let mut batch = ImportBatch::new("/v");
    let names = ["1a", "2a", "1b", "2b", "1c", "2c"];
    assert!(names.iter().all(|name| batch.push("/v", NewEntry::file(name, 1))));

    let mut import = Operation::new(batch.op(), Some(number), Limits::default(), Time::NEVER);
    let outcome = loop {
        if names_in(&site.files, "/v").await.len() == 4 {
            client.close_session(identity.client).await.unwrap();
        }
        let outcome = match import.next(routes, Time(0)) {
            Step::Send(call) | Step::Try(call) => client.call(call).await,
            Step::Pause(_) => continue,
            Step::Done(outcome) => break outcome,
        };
        import.on_outcome(routes, outcome);
    };
    assert_eq!(names_in(&site.files, "/v").await, ["1a", "1b", "2a", "2b"]);
    assert_eq!(outcome, Err(Failure::SessionExpired));
}

#[tokio::test]
async fn a_repeat_of_a_numbered_import_does_not_bring_back_a_deleted_file() {
    let site = spread_site().await;
    let mut watch = site.files.watch("/v", None).await.unwrap();
    let client = site.files.client().open_session().await.unwrap();
    // The home partition keeps the names before "0". So it makes a part of the first import itself.
    for (seq, names) in [(1, ["!", "1", "2"]), (2, ["3", "4", "5"])] {
        let mut batch = ImportBatch::new("/v");
        assert!(names.iter().all(|name| batch.push("/v", NewEntry::file(name, 1))));
        let import = || site.files.execute_as(Some(Identity { client, seq: Seq(seq) }), batch.op());
        let whole = api::Imported { created: 3, ..Default::default() };
        assert_eq!(import().await, Ok(Answer::Imported(whole)));
        site.files.delete(&format!("/v/{}", names[1])).await.unwrap();
        assert_eq!(import().await, Err(Failure::ImportBegun.into()));

        let mut announced = 0;
        while let Change::Import { created, .. } = watch.next().await.unwrap().change {
            announced += created;
        }
        assert_eq!(announced, 3);
    }
    assert_eq!(names_in(&site.files, "/v").await, ["!", "2", "3", "5"]);
}
