//! What clients can make a replica hold: stored results and sessions.

use futures_util::{StreamExt, future, stream};
use gridlog_client::{Client, Error, Failure, Identity, Namespace, Options};
use gridlog_metadata::api::{Answer, Imported, MAX_SPLIT_DIRECTORIES, Op};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{ClientId, PartitionId, Seq, client_memory};

use crate::site::{LONG, Site, sharded};

const LIMIT_MIB: u64 = 16;
const RESULTS_PER_SESSION: u64 = 4000;
const DELETE_NOTHING: Op = Op::Delete { path: "/v/absent", if_version: None, token: None };

/// A client that reports the first refusal.
fn impatient(site: &Site) -> Client {
    Client::new(
        &site.cluster,
        Options { retry_refusals: false, timeout: LONG, ..Options::default() },
    )
}

async fn wait_for_replicas(site: &Site, what: &str, is_so: impl Fn(&ReplicaStatus) -> bool) {
    site.wait_for(what, |survey| {
        let replicas = survey.up().filter_map(|(.., status)| status.replica.as_ref());
        (replicas.filter(|it| it.serving && is_so(it)).count() == site.replicas(0).len())
            .then_some(())
    })
    .await;
}

/// Writes under one session with a floor that never rises, and says whether any write was refused.
async fn hoard(files: &Namespace, client: ClientId) -> bool {
    let write =
        |seq| files.execute_above(Seq(1), Some(Identity { client, seq: Seq(seq) }), DELETE_NOTHING);
    let outcomes = stream::iter(2..2 + RESULTS_PER_SESSION).map(write).buffer_unordered(1000);
    let refusals =
        outcomes.filter(|it| future::ready(*it == Err(Error::Failed(Failure::TooManyResults))));
    refusals.count().await > 0
}

#[tokio::test]
async fn a_tenant_that_never_collects_its_results_is_refused_long_before_the_shard_is_full() {
    let mut site = Site::with_memory_limit(&sharded(1), LIMIT_MIB).await;
    site.run("mkdir /v");
    let (hoarder, mut sessions) = (Namespace::from(impatient(&site)), Vec::new());
    loop {
        let client = *sessions.push_mut(site.files.client().open_session().await.unwrap());
        if hoard(&hoarder, client).await {
            break;
        }
        assert!(sessions.len() < 200, "it has stored more than the whole limit");
    }
    // An honest client of the same tenant still gets all its writes done, oldest first.
    let paths: Vec<_> = (0..8).map(|n| format!("/v/{n}")).collect();
    future::try_join_all(paths.iter().map(|path| site.files.create(path, 0))).await.unwrap();

    // A restart packs the results more tightly.
    let share = (LIMIT_MIB << 20) / 8;
    let is_counted = |it: &ReplicaStatus| (share * 3 / 4..4 * share).contains(&it.state_bytes);
    wait_for_replicas(&site, "the results to be counted", is_counted).await;
    site.replicas(0).iter().for_each(|name| site.nodes.kill(name));
    site.recover().await;
    wait_for_replicas(&site, "the results to be counted after a restart", is_counted).await;

    for client in sessions {
        site.files.client().close_session(client).await.unwrap();
    }
    wait_for_replicas(&site, "the results to be freed", |it| it.state_bytes < share / 10).await;
    site.check_replicas_agree().await;
}

#[tokio::test]
async fn a_numbered_import_goes_through_several_partitions_while_its_tenant_is_over_its_share() {
    let site = Site::with_memory_limit(&sharded(1), LIMIT_MIB).await;
    site.run("mkdir /v");
    let split = Op::Split { path: "/v", most_split_directories: MAX_SPLIT_DIRECTORIES };
    let transfer = Op::Transfer { path: "/v", start: "m", end: None, to: PartitionId(1) };
    site.files.execute(split).await.unwrap();
    site.files.execute(transfer).await.unwrap();
    let open = async || site.files.client().open_session().await.unwrap();
    let hoarder = Namespace::from(impatient(&site));
    while !hoard(&hoarder, open().await).await {}

    let mut batch = ImportBatch::new("/v");
    assert!(["a", "x", "b", "y"].iter().all(|name| batch.push("/v", NewEntry::file(name, 1))));
    let oldest = Identity { client: open().await, seq: Seq(1) };
    // Oldest writes are paced, and a refused one has had no effect.
    let outcome = loop {
        match site.files.execute_above(oldest.seq, Some(oldest), batch.op()).await {
            Err(Error::Failed(Failure::TooManyResults)) => {}
            outcome => break outcome,
        }
    };
    assert_eq!(outcome, Ok(Answer::Imported(Imported { created: 4, ..Imported::default() })));
}

#[tokio::test]
async fn clients_free_their_sessions_and_one_that_does_not_is_told_why_it_gets_no_more() {
    let site = Site::with_memory_limit(&sharded(1), 1).await;
    let capacity = client_memory::session_capacity(1 << 20, 2);
    wait_for_replicas(&site, "the capacity", |it| it.tenants.session_capacity == capacity).await;

    site.run("mkdir /v");
    site.refuses("mkdir /v", "exists");
    // Each round takes most of the tenant's share, so it needs the last one's sessions back.
    for round in 0..4 {
        let clients =
            (0..capacity / 3).map(|_| Namespace::from(site.cluster.client().with_timeout(LONG)));
        let visit = async |files: Namespace| {
            files.execute(Op::QuotaSet { path: "/v", names: None, bytes: None }).await.unwrap();
            if round % 2 == 0 {
                files.client().close().await;
            }
        };
        stream::iter(clients).for_each_concurrent(8, visit).await;
    }
    wait_for_replicas(&site, "every session to be closed", |it| it.tenants.sessions == 0).await;

    let greedy = impatient(&site);
    let mut opened = 0;
    loop {
        match greedy.open_session().await {
            Ok(_) => opened += 1,
            Err(Failure::TooManySessions) => break,
            Err(other) => assert!(other.is_definite()),
        }
    }
    assert!(opened <= capacity / 2, "{opened} of {capacity}");
    site.refuses("create /v/file --timeout 2", "too many open sessions");
}
