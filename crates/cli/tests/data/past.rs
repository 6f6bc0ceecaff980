//! Listings of one moment, from a backup.

use serde_json::Value;

use crate::backup::fill_bulk;
use crate::site::{Site, sharded};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_from_a_backup_is_what_the_cluster_gave_then_however_the_tree_was_split() {
    let mut site = Site::new(&sharded(3)).await;
    fill_bulk(&site.files).await;
    for line in [
        "mkdir -p /v/a/deep/er",
        "mkdir -p /v/n/below",
        "mkdir /w",
        "create /v/a/deep/file --data contents",
        "create /v/n/below/file",
        "create /v/n/z",
        "create /v/t",
        "create /v/z",
        "split /v --at m",
        "split /v --at t",
        "split /v/n --at c",
        "split /bulk --at 5",
    ] {
        site.run(line);
    }
    let tops = ["/", "/bulk", "/v", "/v/n", "/v/n/below", "/v/n/z", "/w"];
    let listings = tops.map(|top| site.run(&format!("export {top} --ids")));
    let (plain, id) = (site.run("export /v"), site.files.stat("/v/n/z").await.unwrap().id);
    site.run("backup --to monday");
    site.run("rm -r /v/n");

    std::fs::write(site.dir.path().join("list"), &listings[2]).unwrap();
    site.run("import list --into /copy");
    assert_eq!(site.run("export /copy"), plain);
    site.nodes.kill_all();
    for (top, listing) in tops.iter().zip(&listings) {
        assert!(site.run(&format!("export {top} --ids --from monday")) == *listing, "{top}");
    }
    assert_eq!(site.run("export /v --from monday"), plain);
    let record: Value = serde_json::from_str(listings[5].trim_end_matches('\0')).unwrap();
    assert_eq!(record["id"], id);
    for missing in ["/v/none", "/none"] {
        site.refuses(&format!("export {missing} --from monday"), "no such file");
    }
}
