//! Nodes whose membership is too old for gossip to mend.

use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, SystemTime};

use gridlog_client::admin::health::{Health, Kind};
use gridlog_client::{Cluster, admin};
use gridlog_cluster::{Config, Layout};
use gridlog_protocol::Member;

use crate::site::*;

/// Runs a command that changes the membership, and starts and stops the nodes as `gridlog up` would.
async fn change(site: &mut Site, words: &str) {
    let mut command =
        site.command(&format!("{words} --timeout {}", LONG.as_secs())).spawn().unwrap();
    let cluster = site.cluster();
    loop {
        let outcome = command.try_wait().unwrap();
        // The first survey fails if no node answers within a second.
        let Ok(survey) = admin::status(&cluster).await else {
            assert!(outcome.is_none(), "no node answers after {words}");
            continue;
        };
        site.nodes.follow(&survey.membership).unwrap();
        site.nodes.names().iter().for_each(|name| site.nodes.start(name).unwrap());
        if let Some(status) = outcome {
            return assert!(status.success(), "{words}");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn wait_until_well(site: &Site) {
    eventually(|| site.command("health").output().unwrap().status.success());
}

#[tokio::test]
async fn a_node_that_was_moved_while_it_was_down_starts_at_its_new_address_with_its_own_folder() {
    let mut site = Site::serving(&Layout { tls: true, ..small() }).await;
    wait_until_well(&site);
    let old = site.member(2);
    site.nodes.stop(&old.name);
    // As if the address had gone with the machine.
    let mut squatter = None;
    eventually(|| {
        squatter = TcpListener::bind(&old.address).ok();
        squatter.is_some()
    });
    let [address, http] = [(); 2].map(|()| site.nodes.ports().take().unwrap());
    change(&mut site, &format!("member move {} --address {address} --http {http}", old.name)).await;
    wait_until_well(&site);
}

#[tokio::test]
async fn a_node_whose_http_port_is_taken_starts_once_it_has_been_given_another() {
    let mut site = Site::serving(&small()).await;
    wait_until_well(&site);
    let Member { name, address, http: old, .. } = site.member(2);
    site.nodes.stop(&name);
    let mut squatter = None;
    eventually(|| {
        squatter = TcpListener::bind(&old).ok();
        squatter.is_some()
    });
    let http = site.nodes.ports().take().unwrap();
    change(&mut site, &format!("member move {name} --address {address} --http {http}")).await;
    wait_until_well(&site);
}

#[tokio::test]
async fn a_node_whose_servers_have_all_been_replaced_finds_the_cluster_through_its_seeds() {
    let mut site = Site::serving(&Layout { tls: true, ..small() }).await;
    let [first, second, last] = [0, 1, 2].map(|index| site.member(index).name);
    let (folder, old_disk) = (site.nodes.data_dir(&last), site.dir.path().join("old-disk"));
    let config = site.nodes.config_path();
    let without_seeds = std::fs::read(&config).unwrap();
    wait_until_well(&site);
    site.nodes.stop(&last);
    assert!(Command::new("cp").arg("-a").args([&folder, &old_disk]).status().unwrap().success());
    site.nodes.start(&last).unwrap();
    for name in [first, second] {
        wait_until_well(&site);
        change(&mut site, &format!("member replace {name}")).await;
    }
    wait_until_well(&site);

    site.nodes.stop(&last);
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(&old_disk, &folder).unwrap();
    let with_seeds = std::fs::read(&config).unwrap();
    std::fs::write(&config, without_seeds).unwrap();
    site.nodes.start(&last).unwrap();
    site.nodes.wait_listening(&last, LONG).unwrap();
    // The only first node that answers knows no present server, and must not mislead an operator.
    let (operator, epoch) = (site.cluster(), site.nodes.membership().epoch);
    let is_found =
        async || admin::status(&operator).await.is_ok_and(|it| it.membership.epoch >= epoch);
    let finding = async { while !is_found().await {} };
    tokio::time::timeout(LONG, finding).await.unwrap();

    std::fs::write(&config, with_seeds).unwrap();
    site.nodes.restart(&last).unwrap();
    wait_until_well(&site);
}

#[tokio::test]
async fn health_warns_of_a_seed_that_is_no_server_and_a_local_cluster_keeps_none() {
    let mut site = Site::serving(&Layout { tls: true, ..small() }).await;
    wait_until_well(&site);
    change(&mut site, "member add proxy --name extra").await;
    let [retired] = site.nodes.config().extra_seeds.clone().try_into().unwrap();
    change(&mut site, "member remove extra").await;
    assert!(Config::load(site.nodes.config_path()).unwrap().extra_seeds.is_empty());
    wait_until_well(&site);

    let alias = site.member(0).address.replace("127.0.0.1", "localhost");
    let config =
        Config { extra_seeds: vec![alias, retired.clone()], ..site.nodes.config().clone() };
    let survey = admin::status(&Cluster::new(&config).unwrap()).await.unwrap();
    let troubles = Health::of(&survey, SystemTime::now()).troubles;
    let stray = troubles.into_iter().find(|it| it.kind == Kind::StraySeed).unwrap();
    assert_eq!(stray.subjects, [retired]);
}
