use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use gridlog_client::admin;
use gridlog_cluster::Layout;
use serde_json::Value;

use crate::site::*;

#[test]
fn a_node_that_waits_for_others_is_alive_but_not_ready() {
    let mut site = Site::formatted(&small());
    let member = site.member(0);
    site.nodes.start(&member.name).unwrap();
    eventually(|| get(&member, "/healthz").0 == 200);
    let (code, reasons) = get(&member, "/readyz");
    assert_eq!(code, 503);
    assert!(!reasons.trim().is_empty());
    assert_eq!(metric(&member, "gridlog_ready"), Some(0.0));

    site.nodes.start_all().unwrap();
    eventually(|| get(&member, "/readyz").0 == 200);
}

#[tokio::test]
async fn metrics_and_status_follow_the_work() {
    let site = Site::serving(&small()).await;
    let total = |name| (0..3).map(|index| metric(&site.member(index), name).unwrap()).sum::<f64>();
    let (files, before) = (namespace(&site.cluster()), total("gridlog_writes_admitted_total"));
    for volume in 0..10 {
        files.mkdir(&format!("/v{volume}")).await.unwrap();
    }
    assert!(total("gridlog_writes_admitted_total") >= before + 10.0);
    assert!(total("gridlog_network_sent_bytes_total") > 0.0);
    assert!(total("process_resident_memory_bytes") > 1e6);
    eventually(|| total("gridlog_leader_leading") == 1.0);

    let member = site.member(0);
    let status: Value = serde_json::from_str(&get(&member, "/status").1).unwrap();
    assert_eq!(status["name"], *member.name);
    assert_eq!(status["process"]["pid"], site.nodes.pid(&member.name).unwrap());
}

#[tokio::test]
async fn a_node_that_was_frozen_says_that_it_was_not_running() {
    const FROZEN_MS: u64 = 1500;
    let mut site = Site::serving(&small()).await;
    let member = site.member(0);
    site.nodes.pause(&member.name);
    tokio::time::sleep(Duration::from_millis(FROZEN_MS)).await;
    site.nodes.resume(&member.name);
    eventually(|| {
        let status: Value = serde_json::from_str(&get(&member, "/status").1).unwrap();
        let mut stalls = status["stalls"].as_array().unwrap().iter();
        stalls
            .any(|it| it["stage"] == "not_running" && it["took_ms"].as_u64() > Some(FROZEN_MS / 2))
    });
}

#[tokio::test]
async fn any_node_shows_the_whole_cluster_and_who_is_down_under_tls() {
    let mut site = Site::serving(&Layout { tls: true, ..small() }).await;
    let (watcher, victim) = (site.member(0), site.member(1).name);
    let (code, page) = get(&watcher, "/");
    assert!(code == 200 && page.contains("<title>gridlog"));
    let down = || {
        let survey: Value = serde_json::from_str(&get(&watcher, "/cluster").1).ok()?;
        let down = survey["nodes"].as_array()?.iter().filter(|node| node["status"].is_null());
        Some(down.map(|node| node["name"].clone()).collect::<Vec<_>>())
    };
    eventually(|| down() == Some(Vec::new()));
    site.nodes.kill(&victim);
    eventually(|| down() == Some(vec![victim.as_str().into()]));
}

#[tokio::test]
async fn watchers_share_surveys() {
    let site = Site::serving(&small()).await;
    let began = Instant::now();
    let answers =
        (0..50).map(|_| get(&site.member(0), "/cluster")).filter(|(code, _)| *code == 200);
    let surveys: BTreeSet<_> = answers.collect();
    // A slow machine sees more of them, but a node always rests for over half a second.
    let most = 1 + began.elapsed().as_millis() / 500;
    assert!((1..=most).contains(&(surveys.len() as u128)), "{} surveys", surveys.len());
}

#[tokio::test]
async fn every_metric_that_the_alerts_and_the_dashboard_use_exists() {
    let mut site = Site::formatted(&Layout { tls: true, ..small() });
    let mut config = site.nodes.config().clone();
    config.tuning.memory_limit_mib = Some(1024);
    config.save(site.nodes.config_path()).unwrap();
    site.nodes.start_all().unwrap();
    admin::wait_ready(&site.cluster(), LONG).await.unwrap();

    // Replicas pass on their counts of requests twice a second.
    eventually(|| (0..3).any(|it| metric(&site.member(it), "gridlog_requests_total").is_some()));
    let mut pages: String = (0..3).map(|index| get(&site.member(index), "/metrics").1).collect();
    // A cluster without a trouble has no sample of that metric.
    site.nodes.kill(&site.member(1).name);
    eventually(|| {
        pages += &get(&site.member(0), "/cluster/metrics").1;
        pages.contains(r#"gridlog_trouble{kind="node_down",severity="warning",subject="node-1","#)
    });
    // These come from `archive status`, which writes them even if it finds no archive.
    let folder = tempfile::tempdir().unwrap();
    let mut status = site.command("archive status vault --metrics archive.prom");
    assert!(!status.current_dir(&folder).output().unwrap().status.success());
    pages += &std::fs::read_to_string(folder.path().join("archive.prom")).unwrap();
    let served: BTreeSet<_> =
        pages.lines().filter_map(|line| line.split(['{', ' ']).next()).collect();
    for text in [
        include_str!("../../../../deploy/prometheus/alerts.yml"),
        include_str!("../../../../deploy/grafana/gridlog.json"),
    ] {
        let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        let used: BTreeSet<_> =
            words.filter(|it| it.starts_with("gridlog_") || it.starts_with("process_")).collect();
        assert!(used.len() >= 9);
        assert_eq!(&used - &served, BTreeSet::new());
    }
}

#[test]
fn logs_can_be_json() {
    let mut site = Site::formatted(&small());
    let name = site.member(0).name;
    site.nodes.set_args(&name, ["--log-json"]);
    site.nodes.start(&name).unwrap();
    eventually(|| site.log(&name).contains("started"));
    site.nodes.stop(&name);
    let log = site.log(&name);
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["message"] == "started" && line["node"] == *name));
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_directories_are_named_to_operators_and_not_on_the_page_under_tls() {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    let files = namespace(&site.cluster());
    for path in ["/acme", "/acme/secret"] {
        files.mkdir(path).await.unwrap();
    }
    let miss = |files: gridlog_client::Namespace| async move {
        loop {
            _ = files.delete("/acme/secret/none").await;
        }
    };
    let load: tokio::task::JoinSet<()> = (0..256).map(|_| miss(files.clone())).collect();
    eventually(|| {
        let status = site.command("status").output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("/acme/secret")
    });
    let pages = |path| (0..3).map(|node| get(&site.member(node), path).1).collect::<String>();
    for path in ["/cluster", "/status"] {
        eventually(|| {
            let pages = pages(path);
            assert!(!pages.contains("acme"), "{pages}");
            pages.contains(r#""hot_directories":[{"#)
        });
    }
    assert!(pages("/metrics").contains("gridlog_planner_transfers_total"));
    drop(load);
}
