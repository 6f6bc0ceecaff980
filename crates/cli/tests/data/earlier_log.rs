//! Saving the data of replicas whose acceptors are gone.

use std::fs;

use gridlog_client::admin::Survey;
use gridlog_client::{Cluster, Namespace};
use gridlog_protocol::Role;
use gridlog_protocol::wire::status::ReplicaStatus;

use crate::site::{LONG, Site, sharded};

const VOLUMES: [&str; 4] = ["/a", "/b", "/c", "/d"];

fn replicas(survey: &Survey) -> impl Iterator<Item = &ReplicaStatus> {
    survey.up().filter_map(|(.., status)| status.replica.as_ref())
}

/// Writes to both shards, waits until every replica has that on disk, and stops every node.
async fn stopped_with_data() -> Site {
    let mut site = Site::new(&sharded(2)).await;
    for volume in VOLUMES {
        site.files.mkdir(volume).await.unwrap();
    }
    let end = site.wait_for("a replica", |it| replicas(it).map(|it| it.known).max()).await;
    site.wait_for("the writes to be saved", |it| {
        replicas(it).all(|it| it.durable >= end).then_some(())
    })
    .await;
    site.nodes.kill_all();
    site
}

async fn check_restores(old: &Site, backup: &str) -> Site {
    let new = Site::restored(old.command(&format!("restore --from {backup}")), "--plain").await;
    for volume in VOLUMES {
        new.files.stat(volume).await.unwrap();
    }
    new
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_have_stopped_as_of_another_log_give_a_backup_of_theirs() {
    let mut site = stopped_with_data().await;
    let kept = [0, 1].map(|shard| site.replicas(shard)[0].clone());
    let others: Vec<_> = site.nodes.names().into_iter().filter(|it| !kept.contains(it)).collect();
    others.iter().for_each(|name| fs::remove_dir_all(site.nodes.data_dir(name)).unwrap());
    for name in site.nodes.names_with(Role::Acceptor) {
        site.run(&format!("format --name {name} --data new-disks/{name}"));
        let formatted = site.dir.path().join("new-disks").join(&name);
        fs::rename(formatted, site.nodes.data_dir(&name)).unwrap();
    }
    site.nodes.start_all().unwrap();
    let stopped = site.wait_for("both replicas to stop", |survey| {
        let logs: Vec<_> = replicas(survey).filter(|it| it.of_another_log).collect();
        logs.first().and_then(|it| it.log).filter(|_| logs.len() == kept.len())
    });
    let earlier = stopped.await;
    let client = Cluster::new(site.nodes.config()).unwrap().client().with_timeout(LONG);
    Namespace::from(client).mkdir("/new").await.unwrap();

    site.refuses("backup --from-replicas --to earlier", &earlier.to_string());
    site.run(&format!("backup --from-replicas --log {earlier} --to earlier"));
    site.run("backup --to running");
    site.nodes.kill_all();
    assert!(check_restores(&site, "earlier").await.files.stat("/new").await.is_err());
    let running = Site::restored(site.command("restore --from running"), "--plain").await;
    running.files.stat("/new").await.unwrap();
    for volume in VOLUMES {
        assert!(running.files.stat(volume).await.is_err(), "{volume} is of the earlier log");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_replica_of_each_shard_gives_a_backup_with_no_other_node_running() {
    let mut site = stopped_with_data().await;
    for shard in [0, 1] {
        site.nodes.start(&site.replicas(shard)[1]).unwrap();
    }
    site.wait_for("both to load", |it| {
        (replicas(it).flat_map(|it| it.log).count() == 2).then_some(())
    })
    .await;
    site.run("backup --from-replicas --to saved");
    check_restores(&site, "saved").await;
}
