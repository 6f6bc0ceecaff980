use gridlog_client::Cluster;
use gridlog_cluster::{Layout, audit_file};
use serde_json::Value;

use crate::site::*;

/// Each record as `BY ORDER DETAIL: OUTCOME`.
fn trail(site: &Site) -> Vec<String> {
    let output = site.command("audit --json").output().unwrap().stdout;
    let describe = |line| {
        let record: Value = serde_json::from_str(line).unwrap();
        let [by, order, detail, outcome] =
            ["by", "order", "detail", "outcome"].map(|it| record[it].as_str().unwrap());
        format!("{by} {order} {detail}: {outcome}")
    };
    String::from_utf8(output).unwrap().lines().map(describe).collect()
}

#[tokio::test]
async fn orders_and_backups_are_recorded_by_name_and_outlast_a_restart() {
    let mut site = Site::serving(&Layout { tls: true, ..small() }).await;
    let members = [0, 1, 2].map(|index| site.member(index));
    let is_backed_up =
        || members.iter().any(|it| metric(it, "gridlog_last_backup_seconds") > Some(0.0));
    assert!(!is_backed_up());
    for line in [
        "certs admin ops",
        "certs client shop --all-volumes",
        "--as ops settings set session-ttl 77s",
        "backup --to monday",
        "mkdir -p /shop/old",
        "--as ops quota set /shop --names 5",
        "--as shop rm /shop/old",
        "--as ops rm /shop",
        "certs client gone --volume v",
        "certs revoke gone",
    ] {
        site.run(line);
    }
    site.refuses("--as shop audit", "denied");

    let check = |site: &Site| {
        for (start, end) in [
            ("ops change epoch 1: session-ttl 77s", ""),
            (" membership epoch 1: session-ttl 77s", "done"),
            ("admin copy open the files of node-", "done"),
            ("admin backup slot", "monday: done"),
            ("ops write limit /shop to 5 names and any bytes", "asked"),
            ("ops write delete /shop", "asked"),
            ("", "certs issue ops for 365 days, as an administrator: done"),
            ("", "certs revoke gone: done"),
        ] {
            eventually(|| trail(site).iter().any(|it| it.starts_with(start) && it.ends_with(end)));
        }
        assert_eq!(trail(site).iter().filter(|it| it.contains("monday")).count(), 1);
        assert!(!trail(site).iter().any(|it| it.contains("/shop/old")));
        eventually(is_backed_up);
    };
    check(&site);
    site.nodes.stop_all();
    site.nodes.start_all().unwrap();
    check(&site);

    site.run("restore --from monday --dir again --generation 1");
    let restored = audit_file::read_tail(&site.dir.path().join("again").join(&members[0].name));
    let [record] = &restored.unwrap()[..] else { panic!("a restore leaves one record") };
    assert!(record.order == "restore" && record.detail.ends_with("monday"), "{record:?}");
}

#[tokio::test]
async fn each_delete_of_a_volume_is_recorded_however_many_other_orders_came_before() {
    let site = Site::serving(&Layout { tls: true, batchers: Some(1), ..small() }).await;
    let files = namespace(&Cluster::new(&site.patient_config()).unwrap());
    files.mkdir("/busy").await.unwrap();
    for names in 1..=510 {
        files.quota_set("/busy", Some(names), None).await.unwrap();
    }
    for _ in 0..2 {
        files.mkdir("/shop").await.unwrap();
        files.delete("/shop").await.unwrap();
    }
    eventually(|| trail(&site).iter().filter(|it| it.contains("delete /shop")).count() >= 2);
}

#[tokio::test]
async fn a_recursive_delete_is_recorded_at_any_depth_and_by_any_key() {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    for line in [
        "certs client shop --volume shop",
        "mkdir -p /shop/a/b/c",
        "mkdir -p /shop/leased/c",
        "mkdir -p /shop/plain/c",
        "rm -r /shop/plain",
        "rm -r --permanent /shop/a/b",
        "--as shop rm -r --permanent /shop/a",
        "--as shop rm -r --permanent --break-leases /shop/leased",
    ] {
        site.run(line);
    }
    for (by, path) in [
        ("admin", "/shop/plain"),
        ("admin", "/shop/a/b"),
        ("shop", "/shop/a"),
        ("shop", "/shop/leased"),
    ] {
        let record = format!("{by} write delete {path} and all in it: asked");
        eventually(|| trail(&site).contains(&record));
    }
}
