//! A key or a volume that was taken away stays away.

use std::fs;
use std::process::Output;
use std::time::Instant;

use gridlog_client::tls::{Tls, TlsFiles};
use gridlog_client::{Cluster, admin};
use gridlog_cluster::Layout;

use crate::site::*;

/// The volumes /kept and /taken, and the clients `shop` and `web`, which have both. The configuration
/// `old.toml` has their first files.
async fn with_two_clients() -> Site {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    ["mkdir /kept", "mkdir /taken"].iter().for_each(|it| site.run(it));
    let mut config = site.patient_config();
    for name in ["shop", "web"] {
        site.run(&format!("certs client {name} --volume kept --volume taken"));
        config.tls.as_mut().unwrap().dir = site.copy_key(name);
    }
    config.save(site.dir.path().join("old.toml")).unwrap();
    site
}

fn old_key_works(site: &Site, name: &str) -> bool {
    let line = format!("--config old.toml --as {name} stat /taken --timeout 1");
    site.command(&line).output().unwrap().status.success()
}

fn health(site: &Site) -> String {
    let Output { stdout, .. } = site.command("health").output().unwrap();
    String::from_utf8(stdout).unwrap()
}

fn await_health(site: &Site) {
    eventually(|| site.command("health").output().unwrap().status.success());
}

fn append_lines(site: &Site, lines: &str) {
    let path = site.dir.path().join("certs/ca.pem");
    put_authorities(site, &(fs::read_to_string(path).unwrap() + lines));
}

fn put_authorities(site: &Site, text: &str) {
    let (draft, path) = (site.dir.path().join("draft"), site.dir.path().join("certs/ca.pem"));
    fs::write(&draft, text).unwrap();
    fs::rename(draft, path).unwrap();
}

async fn restart_all(site: &mut Site) {
    for name in site.nodes.names() {
        site.nodes.stop(&name);
        site.nodes.start(&name).unwrap();
        eventually(|| site.command("status").output().unwrap().status.success());
        admin::wait_ready(&site.cluster(), LONG).await.unwrap();
    }
}

#[tokio::test]
async fn a_volume_is_taken_from_a_key_of_which_the_operator_has_no_copy() {
    let site = with_two_clients().await;
    let path = |name: &str| site.dir.path().join("certs").join(name);
    ["shop.pem", "web.pem"].iter().for_each(|it| fs::remove_file(path(it)).unwrap());
    site.refuses("certs client shop --volume kept --read-only", "of another kind");
    site.run("certs client shop --volume kept");
    fs::remove_file(path("audit.jsonl")).unwrap();
    site.refuses("certs client web --volume kept --read-only --force", "would stay good");
    site.run("certs client web --volume kept --force");
    await_health(&site);
    assert!(!old_key_works(&site, "shop") && !old_key_works(&site, "web"));
    site.run("--as web stat /kept");
}

#[tokio::test]
async fn a_typed_grant_takes_its_volume_or_is_reported() {
    let site = with_two_clients().await;
    append_lines(&site, "granted: \"shop\" kept\ngranted: web kept   # lost taken on Monday\n");
    await_health(&site);
    assert!(!old_key_works(&site, "shop") && !old_key_works(&site, "web"));

    append_lines(&site, "granted: shpo kept\ngranted: web kept (lost taken on Monday)\n");
    let said = health(&site);
    assert!(said.contains("shpo") && said.contains("takes `(lost` for a volume"), "{said}");
}

#[tokio::test]
async fn an_older_file_undoes_nothing_even_after_a_restart_and_is_reported() {
    let mut site = with_two_clients().await;
    let path = site.dir.path().join("certs/ca.pem");
    let older = fs::read_to_string(&path).unwrap();
    site.run("certs revoke shop");
    site.run("certs client web --volume kept --force");
    let newer = fs::read_to_string(&path).unwrap();
    await_health(&site);

    put_authorities(&site, &older);
    restart_all(&mut site).await;
    assert!(!old_key_works(&site, "shop") && !old_key_works(&site, "web"));
    eventually(|| health(&site).contains("has lost revocations or grants"));
    let log = site.log(&site.member(0).name);
    assert!(
        log.contains("here: revoked: shop") && log.contains("here: granted: web kept"),
        "{log}"
    );

    put_authorities(&site, &newer);
    site.run("certs client web --volume kept --volume taken --force");
    await_health(&site);
    assert!(old_key_works(&site, "web"));
}

#[tokio::test]
async fn a_node_saves_nothing_from_a_refused_file_and_no_members_name() {
    let mut site = with_two_clients().await;
    let sound = fs::read_to_string(site.dir.path().join("certs/ca.pem")).unwrap();
    append_lines(&site, "revoked: shop\ntorn");
    for name in site.nodes.names() {
        eventually(|| site.log(&name).contains("is not understood"));
    }
    let mut revoked = sound.clone();
    // The first node does not accept a file with its own name.
    for (line, takers) in
        [("revoked: web\n".into(), 0), (format!("revoked: gone, {}\n", site.member(0).name), 1)]
    {
        let saved = |name: &str| fs::read(site.nodes.data_dir(name).join("revocations")).ok();
        let names = Vec::from_iter((takers..3).map(|index| site.member(index).name));
        let before = Vec::from_iter(names.iter().map(|it| saved(it)));
        revoked += &line;
        put_authorities(&site, &revoked);
        eventually(|| names.iter().zip(&before).all(|(name, before)| saved(name) != *before));
    }
    site.nodes.stop_all();

    put_authorities(&site, &sound);
    site.nodes.start_all().unwrap();
    eventually(|| old_key_works(&site, "shop"));
    for name in site.nodes.names() {
        // A node's key is a client's too, when it asks the others for their status.
        let tls = Tls::load(TlsFiles::in_folder(&site.dir.path().join("certs"), &name)).unwrap();
        let (cluster, deadline) =
            (Cluster::with_tls(site.nodes.config(), Some(tls)), Instant::now() + LONG);
        while admin::status(&cluster).await.unwrap().up().count() < 3 {
            assert!(Instant::now() < deadline, "{name} is still refused");
        }
    }
    assert!(!old_key_works(&site, "web"));
}

#[tokio::test]
async fn a_removed_key_is_refused_and_reported_though_nobody_has_revoked_it() {
    let layout = Layout { tls: true, lanes: Some(1), ..Layout::default() };
    let site = Site::serving(&layout).await;
    let mut config = site.nodes.config().clone();
    config.tls.as_mut().unwrap().dir = site.copy_key("admin");
    config.save(site.dir.path().join("own.toml")).unwrap();
    site.run("--config own.toml member remove proxy-1 --force");

    let tls = Tls::load(TlsFiles::in_folder(&site.dir.path().join("certs"), "proxy-1")).unwrap();
    let removed = Cluster::with_tls(site.nodes.config(), Some(tls));
    let deadline = Instant::now() + LONG;
    while !admin::membership(&removed).await.is_err_and(|it| it.is_removal()) {
        assert!(Instant::now() < deadline, "it is still answered");
    }
    let members = site.nodes.membership();
    let leader = &members.nodes[&members.id_of("leader-0").unwrap()];
    eventually(|| get(leader, "/cluster/metrics").1.contains("subject=\"proxy-1\""));
    eventually(|| get(leader, "/cluster/metrics").1.contains("kind=\"key_unrevoked\""));
    site.refuses("node --name proxy-1 --data empty", "removed");
}
