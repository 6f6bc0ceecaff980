//! `gridlog health`, on clusters with TLS and a volume that is split over two shards.

use std::process::Output;
use std::time::{Duration, Instant};

use gridlog_client::Namespace;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use serde_json::Value;
use tokio::task::JoinSet;

use crate::site::{LONG, Site, sharded};

async fn site_with_split_volume(memory_limit_mib: u64) -> Site {
    let layout = Layout { tls: true, replicas: Some(2), lanes: Some(1), ..sharded(2) };
    let site = Site::with_memory_limit(&layout, memory_limit_mib).await;
    site.run("split --pause");
    site.run("mkdir /v");
    site.move_volume("v", 0);
    site.run("split /v --at m");
    expect(&site, 0, &[]).await;
    site
}

/// Waits until `gridlog health` exits with `code` and names these troubles, among any others. Each is
/// a kind and one of its subjects.
async fn expect(site: &Site, code: i32, troubles: &[(&str, &str)]) {
    let deadline = Instant::now() + LONG;
    loop {
        let Output { status, stdout, .. } = site.command("health --json").output().unwrap();
        let health: Value = serde_json::from_slice(&stdout).unwrap();
        let is_named = |&(kind, subject): &(&str, &str)| {
            health["troubles"].as_array().unwrap().iter().any(|it| {
                it["kind"] == kind && it["subjects"].as_array().unwrap().contains(&subject.into())
            })
        };
        if status.code() == Some(code) && troubles.iter().all(is_named) {
            return;
        }
        assert!(Instant::now() < deadline, "waited in vain for {troubles:?}: {status}: {health:#}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_shard_loses_its_redundancy_then_refuses_requests_and_recovers() {
    let mut site = site_with_split_volume(256).await;
    let replicas = site.replicas(1);
    site.nodes.kill(&replicas[0]);
    expect(&site, 1, &[("node_down", &replicas[0]), ("redundancy_lost", "shard 1")]).await;
    assert!(site.run("status").contains("shard 1: only one replica is serving"));

    site.nodes.kill(&replicas[1]);
    let insist = |files: Namespace| async move {
        loop {
            _ = files.create("/v/z", 0).await;
        }
    };
    let load: JoinSet<()> = (0..64).map(|_| insist(site.files.clone())).collect();
    expect(&site, 2, &[("shard_down", "shard 1"), ("requests_refused", "the cluster")]).await;
    drop(load);
    site.recover().await;
    expect(&site, 0, &[]).await;
}

#[tokio::test]
async fn health_and_status_follow_a_cluster_down_to_its_last_node() {
    let mut site = site_with_split_volume(256).await;
    site.nodes.names_with(Role::Acceptor).iter().skip(1).for_each(|name| site.nodes.kill(name));
    // With no quorum and no peer, a replica that has lost its disk has nowhere to catch up from.
    site.replicas(0).iter().for_each(|name| site.nodes.kill(name));
    let replica = site.replicas(0).remove(0);
    std::fs::remove_dir_all(site.nodes.data_dir(&replica)).unwrap();
    site.nodes.start(&replica).unwrap();
    expect(&site, 2, &[("no_quorum", "the acceptors"), ("replica_lagging", &replica)]).await;
    site.run("status");

    site.nodes.names().iter().for_each(|name| site.nodes.kill(name));
    expect(&site, 2, &[("no_answer", "the cluster")]).await;
    site.refuses("status", "no node answers");
    let Output { status, stdout, .. } = site.command("status --json").output().unwrap();
    let said: Value = serde_json::from_slice(&stdout).unwrap();
    assert!(!status.success() && said["nodes"][0]["up"] == false, "{status}: {said}");
}

#[tokio::test]
async fn a_full_shard_is_critical_until_files_are_deleted() {
    let site = site_with_split_volume(2).await;
    let path = |number| format!("/v/z{number:0200}");
    let create = async |number| site.files.create(&path(number), 0).await;
    let delete = async |number| site.files.delete(&path(number)).await;
    let mut files = 0;
    while all_succeed((files..files + 500).map(&create)).await {
        files += 500;
    }
    expect(&site, 2, &[("shard_full", "shard 1")]).await;
    for first in (0..files).step_by(500) {
        assert!(all_succeed((first..first + 500).map(&delete)).await);
    }
    expect(&site, 0, &[]).await;
}

async fn all_succeed<T, E>(requests: impl Iterator<Item: Future<Output = Result<T, E>>>) -> bool {
    futures_util::future::join_all(requests).await.iter().all(Result::is_ok)
}

#[tokio::test]
async fn certificates_that_are_about_to_expire_need_attention_until_they_are_renewed() {
    let site = site_with_split_volume(256).await;
    site.run("certs renew --days 2");
    expect(&site, 1, &[("certificate_expiring", "leader-0")]).await;
    site.run("certs renew");
    expect(&site, 0, &[]).await;

    // A caller that may not ask must not conclude that the cluster serves.
    site.run("certs client shop --volume v");
    assert_eq!(site.command("--as shop health").output().unwrap().status.code(), Some(2));
}
