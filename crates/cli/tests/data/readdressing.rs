//! A stopped cluster whose nodes all get new addresses, as "New addresses" in docs/changing.md has it.

use std::fs;
use std::sync::Arc;

use gridlog_client::Cluster;
use gridlog_cluster::{Config, Layout};
use gridlog_protocol::Role;

use crate::earlier_log::wait_until_saved;
use crate::health::{change, expect};
use crate::salvage::salvage;
use crate::site::{LONG, Site, eventually, sharded};

/// A cluster that has replaced two of its three acceptors, so that its first members are no quorum.
async fn with_later_members() -> Site {
    let mut site =
        Site::new(&Layout { tls: true, replicas: Some(2), lanes: Some(1), ..sharded(2) }).await;
    site.run("mkdir /v");
    site.move_volume("v", 0);
    site.move_volume("v", 1);
    for name in &site.nodes.names_with(Role::Acceptor)[..2] {
        change(&mut site, &format!("member replace {name}")).await;
        expect(&site, 0, &[]).await;
    }
    site.run("create /v/kept");
    wait_until_saved(&site).await;
    site
}

/// Stops every node, and writes new addresses for all of them into the file.
fn readdress(site: &mut Site) -> Config {
    site.nodes.kill_all();
    let mut config = Config::load(site.nodes.config_path()).unwrap();
    config.extra_seeds.clear();
    for name in site.nodes.names() {
        let [address, http] = [(); 2].map(|()| site.nodes.ports().take().unwrap());
        let mut first = Arc::make_mut(&mut config.first).nodes.values_mut();
        match first.find(|member| member.name == name) {
            Some(member) => (member.address, member.http) = (address, http),
            None => _ = config.addresses.insert(name, [address, http]),
        }
    }
    config.save(site.nodes.config_path()).unwrap();
    site.cluster = Cluster::new(&config).unwrap();
    site.files = site.cluster.client().with_timeout(LONG).into();
    config
}

async fn start_all(site: &mut Site) {
    site.recover().await;
    expect(site, 0, &[]).await;
    site.files.stat("/v/kept").await.unwrap();
}

#[tokio::test]
async fn a_cluster_serves_at_new_addresses_whatever_its_nodes_had_cached() {
    let mut site = with_later_members().await;
    // These two learn the old addresses again, from their votes and their journal.
    let behind = [site.nodes.names_with(Role::Acceptor).remove(0), site.replicas(0).remove(0)];
    let caches = behind.map(|name| site.nodes.data_dir(&name).join("membership"));
    let earlier = caches.each_ref().map(|cache| fs::read(cache).unwrap());
    site.run("settings set session-ttl 5m");
    site.run("verify");
    let mut config = readdress(&mut site);
    caches.iter().zip(earlier).for_each(|(cache, bytes)| fs::write(cache, bytes).unwrap());
    fs::remove_dir_all(site.nodes.data_dir("proxy-0")).unwrap();
    start_all(&mut site).await;

    let (listed, elsewhere) =
        (config.addresses.keys().next().unwrap(), site.nodes.ports().take().unwrap());
    site.refuses(&format!("member move {listed} --address {elsewhere}"), "[addresses]");
    site.nodes.kill_all();
    config.addresses.clear();
    config.save(site.nodes.config_path()).unwrap();
    start_all(&mut site).await;
    site.run("settings set session-ttl 6m");

    readdress(&mut site);
    start_all(&mut site).await;
}

/// The next leader proposes the last change again, with the addresses that it has corrected.
#[tokio::test]
async fn a_replica_that_missed_the_last_change_agrees_with_its_peer_at_new_addresses() {
    let mut site = Site::new(&Layout { replicas: Some(2), lanes: Some(1), ..sharded(1) }).await;
    site.run("mkdir /v");
    site.run("create /v/kept");
    let behind = site.replicas(0).remove(0);
    site.nodes.kill(&behind);
    site.run("settings set session-ttl 5m");
    site.run("create /v/later");
    wait_until_saved(&site).await;
    readdress(&mut site);
    start_all(&mut site).await;
    site.run("verify");
}

#[tokio::test]
async fn replicas_give_a_backup_at_new_addresses() {
    let mut site = with_later_members().await;
    readdress(&mut site);
    site.nodes.names_with(Role::Replica).iter().for_each(|name| site.nodes.start(name).unwrap());
    site.wait_for("the replicas", |survey| (survey.up().count() == 4).then_some(())).await;
    site.run(&salvage(&site, "--allow-dropped --to saved"));
    let new = Site::restored(site.command("restore --from saved --generation 1"), "--plain").await;
    new.files.stat("/v/kept").await.unwrap();
}

#[tokio::test]
async fn the_file_undoes_no_move_that_follows_its_edit() {
    let mut site = with_later_members().await;
    let membership = site.nodes.membership().clone();
    let old = &membership.nodes[&membership.id_of("proxy-0").unwrap()];
    readdress(&mut site);
    start_all(&mut site).await;
    site.run("settings set session-ttl 5m");
    let words = format!("member move proxy-0 --address {} --http {}", old.address, old.http);
    let mut command = site.command(&words).spawn().unwrap();
    // The node exits when it is moved, and the command waits for it to be started again.
    eventually("the move", || {
        site.nodes.start("proxy-0").unwrap();
        command.try_wait().unwrap().is_some()
    })
    .await;
    assert!(command.wait().unwrap().success());
    site.nodes.kill_all();
    start_all(&mut site).await;
    let now = site.wait_for("a survey", |survey| Some(survey.membership.clone())).await;
    assert_eq!(&now.nodes[&now.id_of("proxy-0").unwrap()], old);
}
