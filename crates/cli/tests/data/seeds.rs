//! A client that is made from seed addresses stays with the cluster that it first found.

use std::time::Duration;

use gridlog_client::{Cluster, Error, Failure, Namespace, admin, api};
use gridlog_cluster::{Config, LocalCluster, stock};
use gridlog_protocol::ClusterId;

use crate::site::*;

#[tokio::test]
async fn a_seeded_client_is_told_when_another_cluster_has_taken_its_addresses() {
    let mut site = Site::new(&small()).await;
    let config = site.nodes.config().clone();
    let seeded = || Cluster::from_seeds(stock::METADATA, config.seeds());
    let (writing, inspecting) = (seeded(), seeded());
    let files = Namespace::from(writing.client().with_timeout(LONG));
    files.mkdir("/acme").await.unwrap();
    while admin::membership(&inspecting).await.is_err() {}

    site.nodes.kill_all();
    let other = Config { cluster: ClusterId(!config.cluster.0), ..config.clone() };
    let folder = site.dir.path().join("other");
    let take_over = |config: &mut Config| *config = other.clone();
    let mut nodes = LocalCluster::open_with(GRIDLOG, folder, &small(), None, take_over).unwrap();
    nodes.start_all().unwrap();
    let theirs = Namespace::from(Cluster::new(&other).unwrap().client().with_timeout(LONG));
    theirs.mkdir("/theirs").await.unwrap();

    let named = Cluster::from_seeds_of(Some(config.cluster), stock::METADATA, config.seeds());
    for cluster in [&writing, &inspecting, &named, &site.cluster] {
        let files = Namespace::from(cluster.client().with_timeout(Duration::from_millis(200)));
        // On a busy machine, the time may be up before any node has answered.
        let refused = async {
            loop {
                match files.mkdir("/astray").await {
                    Err(Error::Failed(Failure::Unavailable)) => {}
                    outcome => break outcome,
                }
            }
        };
        let outcome = tokio::time::timeout(LONG, refused).await.unwrap();
        assert_eq!(outcome, Err(Failure::OtherCluster.into()));
        assert!(admin::membership(cluster).await.is_err());
    }
    assert_eq!(theirs.stat("/astray").await, Err(api::Error::NotFound.into()));
}

#[tokio::test]
async fn a_client_that_only_reads_is_told_when_its_cluster_has_been_formatted_again() {
    let mut site = Site::new(&small()).await;
    site.run("mkdir /acme");
    site.files.stat("/acme").await.unwrap();

    site.nodes.kill_all();
    let names = site.nodes.names();
    names.iter().for_each(|name| std::fs::remove_dir_all(site.nodes.data_dir(name)).unwrap());
    for name in &names {
        site.run(&format!("format --name {name} --data {}", site.nodes.data_dir(name).display()));
    }
    site.recover().await;
    let new = Cluster::new(site.nodes.config()).unwrap().client().with_timeout(LONG);
    assert_eq!(Namespace::from(new).stat("/acme").await, Err(api::Error::NotFound.into()));

    let old = Namespace::from(site.files.client().with_timeout(Duration::from_millis(200)));
    let refused = async {
        loop {
            match old.stat("/acme").await {
                Err(Error::Failed(Failure::Unavailable)) => {}
                outcome => break outcome,
            }
        }
    };
    assert_eq!(
        tokio::time::timeout(LONG, refused).await.unwrap(),
        Err(Failure::OtherCluster.into())
    );
}
