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
