//! `gridlog health`, on clusters with TLS and a volume that is split over two shards.

use std::iter::repeat;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use gridlog_client::Namespace;
use gridlog_client::admin::Survey;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use serde_json::Value;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::moves::{begin_move, wait_until_all_know};
use crate::site::{LONG, Site, eventually, sharded, succeed};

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
pub async fn expect(site: &Site, code: i32, troubles: &[(&str, &str)]) {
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

/// Waits until the cluster serves, and `gridlog health` no longer names this kind of trouble.
pub async fn expect_gone(site: &Site, kind: &str) {
    eventually(&format!("{kind} to end"), || {
        let Output { status, stdout, .. } = site.command("health --json").output().unwrap();
        status.code() < Some(2) && !String::from_utf8_lossy(&stdout).contains(&format!("{kind:?}"))
    })
    .await;
}

/// Runs a command that adds or removes nodes, and starts and stops them as `gridlog up` would.
pub async fn change(site: &mut Site, words: &str) {
    let mut command =
        site.command(&format!("{words} --timeout {}", LONG.as_secs())).spawn().unwrap();
    loop {
        let outcome = command.try_wait().unwrap();
        let membership = site.wait_for("a survey", |it| Some(it.membership.clone())).await;
        let started = site.nodes.follow(&membership).unwrap().started;
        started.iter().for_each(|name| site.nodes.start(name).unwrap());
        if let Some(status) = outcome {
            return assert!(status.success(), "{words}");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn starting_what_is_down_mends_each_outage() {
    let mut site = site_with_split_volume(256).await;
    for (role, kind, subject) in [
        (Role::Leader, "no_leader", "the leaders"),
        (Role::Proxy, "role_down", "the proxy leaders"),
        (Role::Batcher, "role_down", "the batchers"),
        (Role::Acceptor, "no_quorum", "the acceptors"),
    ] {
        site.nodes.names_with(role).iter().for_each(|name| site.nodes.kill(name));
        expect(&site, 2, &[(kind, subject)]).await;
        site.nodes.start_all().unwrap();
        expect(&site, 0, &[]).await;
        site.files.create(&format!("/v/after-{role}"), 0).await.unwrap();
    }
    site.nodes.kill_all();
    expect(&site, 2, &[("no_answer", "the cluster")]).await;
    site.nodes.start_all().unwrap();
    expect(&site, 0, &[]).await;
}

#[tokio::test]
async fn a_lost_machine_is_mended_by_adding_a_member_and_replacing_its_own() {
    let mut site = site_with_split_volume(256).await;
    let lost = site.replicas(1).remove(0);
    site.nodes.kill(&lost);
    expect(&site, 1, &[("node_down", &lost), ("redundancy_lost", "shard 1")]).await;
    change(&mut site, "member add replica --shard 1").await;
    expect_gone(&site, "redundancy_lost").await;
    change(&mut site, &format!("member replace {lost}")).await;
    expect(&site, 0, &[]).await;
}

/// Waits until `gridlog health --may-stop` exits with `code` and says these words.
async fn expect_stop(site: &Site, names: &str, code: i32, words: &str) {
    eventually(&format!("{words:?} for {names}"), || {
        let output = site.command(&format!("health --may-stop {names}")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        output.status.code() == Some(code) && said.contains(words)
    })
    .await;
}

#[tokio::test]
async fn a_zone_may_stop_and_is_then_one_trouble_during_which_no_other_acceptor_may() {
    let mut site = Site::new(&Layout { tls: true, replicas: Some(3), ..sharded(1) }).await;
    let zone = ["acceptor-0-0", "leader-0", "proxy-0", "batcher-0", "replica-0-0"];
    zone.iter().for_each(|name| _ = site.run(&format!("member move {name} --zone east")));
    expect_stop(&site, "acceptor-9", 2, "no node named acceptor-9").await;
    expect_stop(&site, &zone.join(" "), 0, "Safe to stop").await;
    expect_stop(&site, "east", 0, "Safe to stop").await;
    expect_stop(&site, "east acceptor-0-1", 2, "no working quorum of acceptors").await;
    expect_stop(&site, "127.0.0.1", 2, "Not safe to stop").await;

    zone.iter().for_each(|name| site.nodes.kill(name));
    expect(&site, 1, &[("zone_down", "zone east")]).await;
    site.run("mkdir /served");
    expect_stop(&site, "acceptor-0-1", 2, "no working quorum of acceptors").await;
    expect_stop(&site, "replica-0-1", 1, "once the log is full").await;

    site.nodes.start_all().unwrap();
    expect_stop(&site, "acceptor-0-1 replica-0-1", 0, "Safe to stop").await;
    expect(&site, 0, &[]).await;
}

#[tokio::test]
async fn an_abandoned_move_needs_attention_until_it_is_cancelled_or_finished() {
    let site = site_with_split_volume(256).await;
    for ending in ["cancel", "finish"] {
        begin_move(&site).await;
        site.wait_for("the copies", |it| {
            it.up().all(|(.., status)| status.waiting.is_empty()).then_some(())
        })
        .await;
        expect(&site, 1, &[("move_unfinished", "the shards")]).await;
        site.refuses(&format!("backup --to refused-{ending}"), "gridlog shard finish");
        site.run(&format!("shard {ending}"));
        expect(&site, 0, &[]).await;
        wait_until_all_know(&site).await;
        site.run(&format!("backup --to after-{ending}"));
    }
}

/// Each node is restarted as soon as `health` allows it, while a client keeps writing and reading.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_that_waits_only_for_health_loses_no_request() {
    let mut site = site_with_split_volume(256).await;
    let (files, (stop, mut stopped)) = (site.files.clone(), oneshot::channel());
    let load = tokio::spawn(async move {
        for size in (0..).take_while(|_| stopped.try_recv().is_err()) {
            let path = format!("/v/{}{size}", ["a", "z"][size as usize % 2]);
            files.create(&path, size).await.unwrap();
            assert_eq!(files.stat(&path).await.unwrap().size, size);
        }
    });
    for name in site.nodes.names() {
        site.nodes.stop(&name);
        // If the last node had not been ready to stand in, this would never be answered.
        for path in ["a", "z"].map(|side| format!("/v/{side}-without-{name}")) {
            site.files.create(&path, 0).await.unwrap();
            site.files.stat(&path).await.unwrap();
        }
        site.nodes.start(&name).unwrap();
        expect(&site, 0, &[]).await;
    }
    stop.send(()).unwrap();
    load.await.unwrap();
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

#[tokio::test]
async fn a_full_shard_is_mended_by_a_higher_limit() {
    let mut site = site_with_split_volume(2).await;
    fill(&site, "/v/z").await;
    expect(&site, 2, &[("shard_full", "shard 1")]).await;
    raise_limit(&mut site, 1).await;
    expect(&site, 0, &[]).await;
    site.files.create("/v/zz", 0).await.unwrap();
}

#[tokio::test]
async fn a_full_shard_is_mended_by_adding_a_shard_and_rebalancing() {
    let layout = Layout { replicas: Some(2), lanes: Some(1), ..sharded(1) };
    let mut site = Site::with_memory_limit(&layout, 64).await;
    site.run("split --pause");
    let volumes = Vec::from_iter('a'..='h');
    volumes.iter().for_each(|volume| _ = site.run(&format!("mkdir /{volume}")));
    for first in (0..).step_by(500) {
        let path = |number: usize| format!("/{}/{number:0200}", volumes[number % volumes.len()]);
        let create = async |number| site.files.create(&path(number), 0).await;
        if !all_succeed((first..first + 500).map(&create)).await {
            break;
        }
    }
    expect(&site, 2, &[("shard_full", "shard 0")]).await;
    change(&mut site, "shard add").await;
    change(&mut site, "shard rebalance").await;
    expect(&site, 0, &[]).await;
}

/// A busy volume is to be cut, on a shard that has no room for the pieces. Under `stress` a light load
/// is busy, and a move that has failed is soon tried again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_planner_that_keeps_failing_is_mended_by_mending_the_shard_that_is_full() {
    let mut site = Site::with_memory_limit(&Layout { replicas: Some(2), ..sharded(1) }, 2).await;
    site.run("split --pause");
    site.run("mkdir /v");
    site.run("mkdir /v/hot");
    let hot = Vec::from_iter((0..64).map(|number| format!("{number:0200}")));
    let create = async |name| site.files.create(&format!("/v/hot/{name}"), 0).await;
    assert!(all_succeed(hot.iter().map(&create)).await);
    fill(&site, "/v/").await;
    // The planner goes by the reads' estimated cost, which grows with their answers. These answers
    // are long, so that even the few reads of a slow machine make the volume busy.
    let read = |(name, files): (String, Namespace)| async move {
        loop {
            _ = files.list("/v/hot", Some(&name)).await;
        }
    };
    let readers = hot.iter().take(32).cloned().zip(repeat(site.files.clone()));
    let load = JoinSet::<()>::from_iter(readers.map(read));
    site.run("settings set auto-split stress");
    // Each cut needs samples of the load, which may take long on a busy machine.
    for count in 1..=3 {
        let failures = |survey: &Survey| Some(survey.planner()?.failing.first()?.failures);
        site.wait_for("a failure", |survey| failures(survey).filter(|&it| it >= count)).await;
    }
    expect(&site, 2, &[("planner_failing", "the planner"), ("shard_full", "shard 0")]).await;

    drop(load);
    raise_limit(&mut site, 0).await;
    site.wait_for("a move", |survey| (survey.planner()?.counts.transfers > 0).then_some(())).await;
    site.run("settings set auto-split on");
    expect(&site, 0, &[]).await;
}

async fn raise_limit(site: &mut Site, shard: u16) {
    let mut config = site.nodes.config().clone();
    config.tuning.memory_limit_mib = Some(64);
    config.save(site.nodes.config_path()).unwrap();
    for name in site.replicas(shard) {
        site.nodes.stop(&name);
        site.recover().await;
    }
}

/// Creates files whose paths begin with `prefix` until one is refused.
async fn fill(site: &Site, prefix: &str) {
    let create = async |number| site.files.create(&format!("{prefix}{number:0200}"), 0).await;
    let mut files = 0;
    while all_succeed((files..files + 500).map(&create)).await {
        files += 500;
    }
}

#[tokio::test]
async fn a_revocation_is_missing_until_the_nodes_have_the_operators_list() {
    let site = site_with_split_volume(256).await;
    let mut config = site.nodes.config().clone();
    let own = site.dir.path().join("own");
    let shared = std::mem::replace(&mut config.tls.as_mut().unwrap().dir, own.clone());
    succeed(Command::new("cp").arg("-a").args([&shared, &own]));
    config.save(site.dir.path().join("own.toml")).unwrap();
    site.run("certs --dir own revoke --force stolen");
    let health = || site.command("--config own.toml health --json").output().unwrap();
    eventually("the trouble", || {
        String::from_utf8_lossy(&health().stdout).contains("revocation_missing")
    })
    .await;
    std::fs::copy(own.join("ca.pem"), shared.join("ca.pem")).unwrap();
    eventually("all to be well", || health().status.success()).await;
}

#[tokio::test]
async fn a_removal_revokes_its_key_and_health_names_a_key_that_still_works() {
    let site = site_with_split_volume(256).await;
    let certs = site.nodes.config().tls.as_ref().unwrap().dir.clone();
    let (list, original) =
        (certs.join("ca.pem"), std::fs::read_to_string(certs.join("ca.pem")).unwrap());
    let said = || String::from_utf8(site.command("health").output().unwrap().stdout).unwrap();
    site.run("certs client gateway-1 --all-volumes");
    for name in ["web-1", "web-2", "gateway-1"] {
        site.run(&format!("member add sidecar --name {name} --no-wait"));
    }
    site.run("member remove web-1 web-2 gateway-1");
    let revoked = gridlog_client::tls::revoked_in(&certs).unwrap();
    assert_eq!(Vec::from_iter(revoked), ["web-1", "web-2"], "a client's name must be left alone");
    site.refuses("member add sidecar --name web-1 --no-wait", "has been revoked");
    assert!(said().contains("warning: gateway-1: it has been removed"), "{}", said());

    std::fs::write(&list, format!("{original}revoked: gateway-1, web-1, wbe-2\n")).unwrap();
    assert!(said().contains("warning: web-2: it has been removed"), "{}", said());
    assert!(said().contains("warning: wbe-2: ca.pem revokes this name, but no"), "{}", said());
    // The nodes may have read the mistyped name, and would then miss it.
    std::fs::write(&list, format!("{original}revoked: gateway-1, web-1, web-2, 'wbe-2'\n"))
        .unwrap();
    eventually("all to be well", || said().starts_with("All is well")).await;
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
