//! Backups that cannot be taken, and backups that must not be restored.

use std::fs;

use gridlog_cluster::Layout;
use serde_json::Value;

use crate::site::{Site, small};

#[tokio::test]
async fn a_faulty_backup_is_refused_by_name_before_anything_is_written() {
    let site = Site::new(&small()).await;
    site.run("mkdir /acme");
    site.run("backup --to copy");
    site.refuses("backup --to copy", "is not empty");
    site.refuses("backup --to ftp://somewhere", "s3://BUCKET/PREFIX");
    site.refuses("restore --from copy --dir cluster", "overwrites nothing");
    site.refuses("restore --from copy --dir new --machine kv", "of a metadata cluster");

    let path = |name: &str| site.dir.path().join("copy").join(name);
    let text = fs::read_to_string(path("manifest.json")).unwrap();
    let manifest: Value = serde_json::from_str(&text).unwrap();
    let part = manifest["backup"]["shards"][0]["journal"][0]["name"].as_str().unwrap();
    let bytes = fs::read(path(part)).unwrap();
    let mut flipped = bytes.clone();
    flipped[bytes.len() / 2] ^= 1;
    let edited = |from, to| Some(text.replacen(from, to, 1).into_bytes());
    let faults = [
        (part, None, "is missing"),
        (part, Some(flipped), "does not match its checksum"),
        (part, Some(bytes[..9].to_vec()), "has 9 bytes"),
        ("manifest.json", None, "is missing"),
        ("manifest.json", Some(text.as_bytes()[..text.len() / 2].to_vec()), "cannot be read"),
        ("manifest.json", edited("\"slot\": ", "\"slot\": 1"), "does not match its checksum"),
        ("manifest.json", edited("\"version\": 2", "\"version\": 9"), "is of format version 9"),
    ];
    for (name, contents, complaint) in faults {
        let sound = fs::read(path(name)).unwrap();
        contents
            .map_or_else(|| fs::remove_file(path(name)), |bad| fs::write(path(name), bad))
            .unwrap();
        site.refuses("restore --from copy --dir new", &format!("copy/{name} {complaint}"));
        site.refuses("restore --from copy --check", complaint);
        assert!(!site.dir.path().join("new").exists());
        fs::write(path(name), sound).unwrap();
    }
    assert!(site.run("restore --from copy --check").contains("is a whole backup"));
}

#[tokio::test]
async fn only_an_operator_may_take_a_backup() {
    let site = Site::new(&Layout { tls: true, ..small() }).await;
    site.run("certs client frontend --all-volumes");
    site.run("certs client shop --volume acme");
    site.refuses("--as frontend backup --to copy", "denied");
    site.refuses("--as shop backup --to copy", "denied");
    assert!(!site.dir.path().join("copy").exists());
    site.run("backup --to copy");
}

#[tokio::test]
async fn a_backup_with_a_shard_down_fails_and_leaves_no_manifest() {
    let mut site = Site::new(&Layout { replicas: Some(1), ..crate::site::sharded(2) }).await;
    site.nodes.kill(&site.replicas(1)[0]);
    site.refuses("backup --to copy --timeout 3", "could not copy shard 1");
    site.refuses("restore --from copy --check", "never finished");
}
