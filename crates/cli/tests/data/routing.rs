//! The client library on a volume that is spread over two shards.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::process::Output;
use std::time::Instant;

use gridlog_client::api::{self, Answer, Op};
use gridlog_client::routing::{CallerNumber, Limits, Operation, RouteCache, Step};
use gridlog_client::{
    Call, Change, Cluster, Error, Failure, Identity, Namespace, NamespacePipeline, Options,
};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::Route::Many;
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

/// Runs `import` until it is about to send a call that `is_held`, or else to its outcome.
async fn run_until(
    site: &Site,
    (import, routes): (&mut Operation, &RouteCache),
    is_held: impl Fn(&Call<'_>) -> bool,
) -> Option<Result<Vec<u8>, Failure>> {
    loop {
        let outcome = match import.next(routes, Time(0)) {
            Step::Send(call) | Step::Try(call) if is_held(&call) => return None,
            Step::Send(call) | Step::Try(call) => site.files.client().call(call).await,
            Step::Pause(_) => continue,
            Step::Done(outcome) => return Some(outcome),
        };
        import.on_outcome(routes, outcome);
    }
}

async fn first_number(site: &Site) -> CallerNumber {
    let client = site.files.client().open_session().await.unwrap();
    CallerNumber { identity: Identity { client, seq: Seq(1) }, floor: NO_FLOOR }
}

#[tokio::test]
async fn no_part_of_a_numbered_import_runs_after_its_session_is_closed() {
    let (site, routes) = (spread_site().await, RouteCache::default());
    let (number, batch) = (first_number(&site).await, files_named(["!", "1", "2"].map(Into::into)));
    let mut import = Operation::new(batch.op(), Some(number), Limits::default(), Time::NEVER);
    let is_transaction = |call: &Call<'_>| matches!(call, Call::WriteAs { route: Many(_), .. });
    assert_eq!(run_until(&site, (&mut import, &routes), is_transaction).await, None);
    site.files.client().close_session(number.identity.client).await.unwrap();
    let outcome = run_until(&site, (&mut import, &routes), |_| false).await;
    assert_eq!(outcome, Some(Err(Failure::SessionExpired)));
    assert_eq!(names_in(&site.files, "/v").await, [""; 0]);
}

/// Any import for several owners then counts as too wide for a transaction.
fn narrow() -> Limits {
    Limits { most_import_participants: 2, ..Limits::default() }
}

#[tokio::test]
async fn a_numbered_import_that_was_refused_never_runs_though_a_later_call_would_fit() {
    let (site, batch) = (spread_site().await, files_named(["!", "1", "2"].map(Into::into)));
    let identity = Some(first_number(&site).await.identity);
    for limits in [narrow(), Limits::default()] {
        let files = Namespace::from(site.cluster.client().with_timeout(LONG)).with_limits(limits);
        let outcome = files.execute_as(identity, batch.op()).await;
        assert_eq!(outcome, Err(Failure::ImportTooWide.into()));
    }
    assert_eq!(names_in(&site.files, "/v").await, [""; 0]);
}

#[tokio::test]
async fn a_numbered_import_is_not_refused_if_another_call_runs_it_before_it_is_withdrawn() {
    let (site, routes) = (spread_site().await, RouteCache::default());
    let (number, batch) = (first_number(&site).await, files_named(["!", "1", "2"].map(Into::into)));
    let mut import = Operation::new(batch.op(), Some(number), narrow(), Time::NEVER);
    let is_empty = |call: &Call<'_>| matches!(call, Call::WriteAs { width: 1, .. });
    assert_eq!(run_until(&site, (&mut import, &routes), is_empty).await, None);
    let other = site.files.execute_as(Some(number.identity), batch.op()).await;
    assert_eq!(other, Ok(all_created(&batch)));
    let result = run_until(&site, (&mut import, &routes), |_| false).await.unwrap().unwrap();
    assert_eq!(api::decode_reply(&result), Ok(api::Reply::Ok(all_created(&batch))));
}

fn files_named(names: impl IntoIterator<Item = String>) -> ImportBatch {
    let mut batch = ImportBatch::new("/v");
    assert!(names.into_iter().all(|name| batch.push("/v", NewEntry::file(&name, 1))));
    batch
}

fn all_created(batch: &ImportBatch) -> Answer {
    Answer::Imported(api::Imported { created: batch.len() as u32, ..Default::default() })
}

/// Imports `batch`, and returns the numbers of names that others saw meanwhile, but for none and all.
async fn states_between(site: &Site, batch: &ImportBatch) -> BTreeSet<u64> {
    let (has_ended, mut seen) = (Cell::new(false), BTreeSet::new());
    let import = async {
        let files = Namespace::from(with_empty_cache(site).client().with_timeout(LONG));
        assert_eq!(files.execute(batch.op()).await, Ok(all_created(batch)));
        has_ended.set(true);
    };
    let count = async {
        while !has_ended.get() {
            seen.insert(site.files.quota_get("/v").await.unwrap().used_names);
        }
    };
    tokio::join!(import, count);
    &seen - &[0, batch.len() as u64].into()
}

#[tokio::test]
async fn others_see_all_of_a_large_import_in_no_order_or_none_of_it() {
    let site = spread_site().await;
    let batch = files_named((0..16_000).map(|number| format!("{}{number}", number % 10)));
    assert_eq!(states_between(&site, &batch).await, BTreeSet::new());
    assert_eq!(names_in(&site.files, "/v").await.len(), 16_000);
    site.check_replicas_agree().await;
}

#[tokio::test]
async fn a_repeat_of_a_numbered_import_gets_the_first_answer_wherever_its_entries_have_gone() {
    let site = spread_site().await;
    let mut watch = site.files.watch("/v", None).await.unwrap();
    let client = site.files.client().open_session().await.unwrap();
    let batch = files_named(["!", "1", "2", "1a"].map(String::from));
    let import = async || {
        let files = Namespace::from(with_empty_cache(&site).client().with_timeout(LONG));
        files.execute_as(Some(Identity { client, seq: Seq(1) }), batch.op()).await
    };
    let first = Ok(all_created(&batch));
    assert_eq!(tokio::join!(import(), import()), (first.clone(), first.clone()));
    site.files.delete("/v/1").await.unwrap();
    assert_eq!(import().await, first);
    move_names(&site, "1", Some("2"), api::partition_of("/v").0).await;
    assert_eq!(import().await, first);

    assert_eq!(names_in(&site.files, "/v").await, ["!", "1a", "2"]);
    let path = "/v".to_owned();
    assert_eq!(watch.next().await.unwrap().change, Change::Import { path, created: 4 });
    assert_eq!(watch.next().await.unwrap().change, Change::Delete { path: "/v/1".into() });
}

/// With a nearly full batch, so many on one shard are more than a batcher admits in a transaction.
const VERY_MANY_OWNERS: u16 = 150;

fn widest_names() -> impl Iterator<Item = String> {
    (0..1000).map(|number| format!("{:03}{number:0>240}", number % VERY_MANY_OWNERS))
}

async fn site_with_volume() -> Site {
    let site = Site::new(&small()).await;
    site.run("split --pause");
    // Spreading takes hundreds of trips through the log, which a session must outlast.
    site.run("settings set session-ttl 24h");
    site.files.mkdir("/v").await.unwrap();
    site
}

/// A refusal is `Unknown` if the client has left a slow batcher that may have admitted an earlier attempt.
async fn import_until_known(
    files: &Namespace,
    identity: Option<Identity>,
    batch: &ImportBatch,
) -> Result<Answer, Error> {
    let began = Instant::now();
    loop {
        match files.execute_as(identity, batch.op()).await {
            Err(Error::Failed(Failure::Unknown)) if began.elapsed() < LONG => {}
            outcome => return outcome,
        }
    }
}

async fn spread_very_widely(site: &Site) {
    let split = Op::Split { path: "/v", most_split_directories: api::MAX_SPLIT_DIRECTORIES };
    site.files.execute(split).await.unwrap();
    for owner in 0..VERY_MANY_OWNERS {
        move_names(site, &format!("{owner:03}"), None, 1 + owner).await;
    }
}

#[tokio::test]
async fn others_see_all_of_an_import_for_very_many_owners_or_none_of_it() {
    let (site, batch) = (site_with_volume().await, files_named(widest_names()));
    spread_very_widely(&site).await;
    let mut watch = site.files.watch("/v", None).await.unwrap();
    for identity in [None, Some(first_number(&site).await.identity)] {
        let outcome = import_until_known(&site.files, identity, &batch).await;
        assert_eq!(outcome, Err(Failure::ImportTooWide.into()));
    }
    assert_eq!(site.files.quota_get("/v").await.unwrap().used_names, 0);

    let fewer = files_named(widest_names().take(VERY_MANY_OWNERS.into()));
    assert_eq!(states_between(&site, &fewer).await, BTreeSet::new());
    let all = Change::Import { path: "/v".into(), created: VERY_MANY_OWNERS.into() };
    assert_eq!(watch.next().await.unwrap().change, all);
}

#[tokio::test]
async fn a_repeat_of_a_numbered_import_for_very_many_owners_gets_the_first_answer() {
    let (site, batch) = (site_with_volume().await, files_named(widest_names()));
    let [ran, refused] = [first_number(&site).await, first_number(&site).await];
    let import = async |cluster: &Cluster, number: CallerNumber| {
        let files = Namespace::from(cluster.client().with_timeout(LONG));
        import_until_known(&files, Some(number.identity), &batch).await
    };
    assert_eq!(import(&site.cluster, ran).await, Ok(all_created(&batch)));
    site.files.delete(&format!("/v/{}", widest_names().next().unwrap())).await.unwrap();
    spread_very_widely(&site).await;
    for cluster in [&with_empty_cache(&site), &site.cluster] {
        assert_eq!(import(cluster, ran).await, Ok(all_created(&batch)));
        assert_eq!(import(cluster, refused).await, Err(Failure::ImportTooWide.into()));
    }
    assert_eq!(names_in(&site.files, "/v").await.len(), batch.len() - 1);
}

#[tokio::test]
async fn the_import_command_divides_a_batch_that_has_too_many_owners() {
    let site = site_with_volume().await;
    spread_very_widely(&site).await;
    let listing = String::from_iter(widest_names().map(|name| format!("/v/{name}\0")));
    std::fs::write(site.dir.path().join("listing"), listing).unwrap();
    // Its refusal may be unknown too, and then it asks to be run again.
    let began = Instant::now();
    while let Output { status, stderr, .. } = site.command("import listing").output().unwrap()
        && !status.success()
    {
        let said = String::from_utf8_lossy(&stderr);
        assert!(said.contains(&Failure::Unknown.to_string()) && began.elapsed() < LONG, "{said}");
    }
    assert!(names_in(&site.files, "/v").await.iter().eq(&BTreeSet::from_iter(widest_names())));
}

#[tokio::test]
#[should_panic(expected = "widest-import-is-refused")]
async fn a_full_batch_is_imported_however_many_owners_it_has() {
    let (site, batch) = (site_with_volume().await, files_named(widest_names()));
    spread_very_widely(&site).await;
    let outcome = import_until_known(&site.files, None, &batch).await;
    assert_ne!(outcome, Err(Failure::ImportTooWide.into()), "widest-import-is-refused");
    assert_eq!(outcome, Ok(all_created(&batch)));
}

/// Such transactions run one at a time, so hundreds of them once took minutes.
#[tokio::test]
async fn a_burst_of_imports_by_new_clients_into_empty_ranges_takes_no_transaction_with_entries() {
    let site = spread_site().await;
    let import = async |number: u32| {
        let files = Namespace::from(with_empty_cache(&site).client().with_timeout(LONG));
        let batch = files_named((0..5000).map(|it| format!("{}-{number}-{it}", number % 10)));
        assert_eq!(files.execute(batch.op()).await, Ok(all_created(&batch)));
        files.routes().counts()
    };
    let counts = futures_util::future::join_all((0..60).map(import)).await;
    assert!(counts.iter().any(|it| it.redirected["needs_home"] > 0), "no owner lacked escrow");
    assert_eq!(counts.iter().map(|it| it.transactions).sum::<u64>(), 0);
    assert_eq!(site.files.quota_get("/v").await.unwrap().used_names, 60 * 5000);
    site.check_replicas_agree().await;
}
