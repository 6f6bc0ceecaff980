use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use gridlog_client::{Cluster, Error, Failure, Namespace, admin};
use gridlog_cluster::Layout;
use gridlog_metadata::api::{Answer, Op};
use gridlog_transport::tls::{Authority, Grant, Holder, Kind, Tls, TlsFiles};

use super::*;

pub async fn secured() -> (Site, Gateway) {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    site.run("certs gateway");
    site.run("certs client shop --volume acme");
    let gateway = Gateway::start(&site);
    (site, gateway)
}

fn directly(site: &Site, holder: &str) -> Cluster {
    let mut config = site.patient_config();
    config.tls.as_mut().unwrap().client = Some(holder.into());
    Cluster::new(&config).unwrap()
}

#[tokio::test]
async fn a_caller_reaches_only_the_volumes_in_the_certificate_that_it_showed() {
    let (site, gateway) = secured().await;
    ["mkdir /acme", "mkdir /rival", "create /rival/secret"].iter().for_each(|it| site.run(it));
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    shop.create(request!(CreateRequest, "/acme/a")).await.unwrap();

    // A wider certificate of the same name does not widen the first one's connection.
    site.run("certs client shop --all-volumes --force");
    let mut wider = gateway.files_as(&site, Some("certs/shop"));
    wider.stat(request!(StatRequest, "/rival/secret")).await.unwrap();

    assert_eq!(error(shop.stat(request!(StatRequest, "/rival/secret")).await), "denied");
    assert_eq!(error(shop.delete(request!(DeleteRequest, "/rival/secret")).await), "denied");
    assert_eq!(error(shop.list(request!(ListRequest, "/")).await), "denied");
    for path in ["/", "/rival", "/rival/secret"] {
        assert_eq!(error(shop.watch(request!(WatchRequest, path)).await), "denied");
    }
    shop.watch(request!(WatchRequest, "/acme")).await.unwrap();
    for (from, to) in [("/rival/secret", "/acme/loot"), ("/acme/a", "/rival/a")] {
        assert_eq!(error(shop.rename(request!(RenameRequest, from, to: to)).await), "denied");
    }
    let kind = pb::Kind::File.into();
    let entry =
        pb::NewEntry { directory: "/rival".into(), name: "x".into(), kind, ..<_>::default() };
    let smuggled = request!(ImportRequest, "/acme", entries: [entry]);
    assert_eq!(error(shop.import(smuggled).await), "invalid");
}

#[tokio::test]
async fn a_session_is_its_owners_alone_by_any_way_in() {
    let (site, _) = secured().await;
    let path = site.dir.path().join("gateway.toml");
    let mut config = site.patient_config();
    config.tls.as_mut().unwrap().dir = site.dir.path().join("certs");
    config.save(&path).unwrap();
    let gateway =
        Gateway::spawn(site.command("gateway --listen 127.0.0.1:0").env("GRIDLOG_CONFIG", path));
    site.run("certs client thief --volume acme");
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    let identity = first_identity(&mut shop).await;
    let mkdir = request!(MkdirRequest, "/acme", identity: identity);
    let id = shop.mkdir(mkdir.clone()).await.unwrap().into_inner().id;

    for holder in ["certs/thief", "certs/admin"] {
        assert_eq!(
            error(gateway.files_as(&site, Some(holder)).mkdir(mkdir.clone()).await),
            "denied"
        );
    }
    let op = Op::Mkdir { path: "/acme", mode: None, owner: None };
    let repeat = async |cluster| namespace(&cluster).execute_as(Some(identity.into()), op).await;
    assert_eq!(repeat(directly(&site, "shop")).await, Ok(Answer::Made { id }));
    let owner = Holder { name: "shop".into(), kind: Kind::Client(Grant::All) }.principal();
    let pretending = directly(&site, "thief").acting_for(owner);
    assert_eq!(repeat(pretending).await, Err(Error::Failed(Failure::Denied)));
}

#[tokio::test]
async fn a_gateways_certificate_gives_no_orders() {
    let (site, _gateway) = secured().await;
    let membership = site.nodes.membership();
    let node = *membership.nodes.keys().next().unwrap();
    let vouched = admin::vouch(&directly(&site, "gateway"), membership, node).await;
    assert!(vouched.unwrap_err().to_string().contains("denied"));
}

#[tokio::test]
async fn strangers_get_no_answers_and_cannot_keep_a_caller_out() {
    let (site, gateway) = secured().await;
    site.run("certs --dir foreign admin mallory");
    let strangers = [None, Some("foreign/mallory")].map(|holder| gateway.files_as(&site, holder));
    for mut files in strangers.into_iter().chain([gateway.files()]) {
        assert_eq!(error(files.mkdir(request!(MkdirRequest, "/acme")).await), "");
    }

    let silent: Vec<_> = (0..600).map(|_| TcpStream::connect(&gateway.address).unwrap()).collect();
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    shop.mkdir(request!(MkdirRequest, "/acme")).await.unwrap();
    for mut socket in silent {
        socket.set_read_timeout(Some(LONG)).unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
}

#[tokio::test]
async fn a_gateway_moves_to_a_new_authority_without_a_restart() {
    let (site, gateway) = secured().await;
    std::fs::rename(site.dir.path().join("certs"), site.dir.path().join("old")).unwrap();
    site.run("certs");
    site.run("certs gateway");
    let stat =
        async |holder| gateway.files_as(&site, Some(holder)).stat(request!(StatRequest, "/")).await;
    let renewed = async { while stat("certs/admin").await.is_err() {} };
    tokio::time::timeout(LONG, renewed).await.unwrap();
    assert_eq!(error(stat("old/admin").await), "");
}

#[test]
fn a_gateway_does_not_start_unprotected() {
    Site::formatted(&small()).refuses("gateway --listen 0.0.0.0:0", "--insecure");
    let site = Site::formatted(&Layout { tls: true, ..small() });
    site.refuses("gateway --listen 127.0.0.1:0", "gridlog certs gateway");
    site.refuses("gateway --listen 127.0.0.1:0 --as admin", "not a gateway's certificate");
}

#[tokio::test]
async fn a_gateway_does_not_serve_a_nodes_key() {
    let (site, gateway) = secured().await;
    site.run("mkdir /acme");
    let mut node = gateway.files_as(&site, Some("certs/node-0"));
    assert_eq!(error(node.stat(request!(StatRequest, "/acme")).await), "");
}

#[tokio::test]
async fn only_an_administrator_can_lift_a_volumes_limits_through_a_gateway() {
    let (site, gateway) = secured().await;
    site.run("certs client frontend --all-volumes");
    site.run("mkdir /acme");
    let (lift, delete) = (request!(QuotaSetRequest, "/acme"), request!(DeleteRequest, "/acme"));
    for holder in ["certs/shop", "certs/frontend"] {
        let mut files = gateway.files_as(&site, Some(holder));
        assert_eq!(error(files.quota_set(lift.clone()).await), "denied");
        assert_eq!(error(files.delete(delete.clone()).await), "denied");
    }
    let mut admin = gateway.files_as(&site, Some("certs/admin"));
    admin.quota_set(lift).await.unwrap();
    admin.delete(delete).await.unwrap();
}

#[tokio::test]
async fn a_revoked_caller_loses_its_open_connection_and_gets_no_new_one() {
    let (site, gateway) = secured().await;
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    shop.mkdir(request!(MkdirRequest, "/acme")).await.unwrap();

    site.run("certs revoke shop");
    let deadline = std::time::Instant::now() + LONG;
    loop {
        // The nodes may deny it a moment before the gateway has read the list and hangs up.
        let outcome = shop.stat(request!(StatRequest, "/acme")).await;
        if outcome.is_err() && error(outcome).is_empty() {
            break;
        }
        assert!(std::time::Instant::now() < deadline, "it is still answered");
    }
    let mut again = gateway.files_as(&site, Some("certs/shop"));
    assert_eq!(error(again.stat(request!(StatRequest, "/acme")).await), "");
    let mut admin = gateway.files_as(&site, Some("certs/admin"));
    admin.stat(request!(StatRequest, "/acme")).await.unwrap();
}

#[tokio::test]
async fn nodes_deny_a_revoked_caller_although_its_gateway_lacks_the_list() {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    for words in ["certs gateway", "certs client shop --volume acme", "certs admin boss"] {
        site.run(words);
    }
    site.run("mkdir /acme");
    let (mut config, path) = (site.patient_config(), site.dir.path().join("gateway.toml"));
    config.tls.as_mut().unwrap().dir = site.copy_key("gateway");
    config.save(&path).unwrap();
    let gateway =
        Gateway::spawn(site.command("gateway --listen 127.0.0.1:0").env("GRIDLOG_CONFIG", path));

    for name in ["shop", "boss"] {
        let mut files = gateway.files_as(&site, Some(&format!("certs/{name}")));
        let write = request!(SetAttrRequest, "/acme");
        files.set_attr(write.clone()).await.unwrap();
        site.run(&format!("certs revoke {name}"));
        eventually(|| site.command("health").output().unwrap().status.success());
        assert_eq!(error(files.stat(request!(StatRequest, "/acme")).await), "denied");
        assert_eq!(error(files.set_attr(write).await), "denied");
    }
    let mut admin = gateway.files_as(&site, Some("certs/admin"));
    admin.stat(request!(StatRequest, "/acme")).await.unwrap();
}

/// Opens connections as `shop` to a node and to the gateway, and waits for `withdraw` to end both.
/// The holder keeps the files that it has now.
async fn assert_ends_open_connections(site: &Site, gateway: &Gateway, withdraw: impl FnOnce()) {
    let tls = Tls::load(TlsFiles::in_folder(&site.copy_key("shop"), "shop")).unwrap();
    let client = Cluster::with_tls(site.nodes.config(), Some(tls)).client();
    let mut through = gateway.files_as(site, Some("certs/shop"));
    Namespace::from(client.clone().with_timeout(LONG)).mkdir("/acme").await.unwrap();
    through.stat(request!(StatRequest, "/acme")).await.unwrap();

    withdraw();
    let direct = Namespace::from(client.with_timeout(Duration::from_secs(3)));
    let deadline = std::time::Instant::now() + LONG;
    while through.stat(request!(StatRequest, "/acme")).await.is_ok()
        || direct.stat("/acme").await.is_ok()
    {
        assert!(std::time::Instant::now() < deadline, "it is still answered");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    site.run("create /acme/by-another --timeout 60");
}

#[tokio::test]
async fn a_volume_that_is_taken_from_a_name_ends_its_wider_certificate() {
    let (site, gateway) = secured().await;
    let narrow = || site.run("certs client shop --volume other --force");
    assert_ends_open_connections(&site, &gateway, narrow).await;
    site.run("--as shop mkdir /other");
    site.run("certs client shop --all-volumes --force");
    eventually(|| site.command("--as shop ls /").output().unwrap().status.success());
}

#[tokio::test]
async fn a_replaced_authority_loses_its_open_connections() {
    let (site, gateway) = secured().await;
    let replace = || {
        std::fs::rename(site.dir.path().join("certs"), site.dir.path().join("old")).unwrap();
        site.run("certs");
        site.run("certs gateway");
    };
    assert_ends_open_connections(&site, &gateway, replace).await;
}

#[tokio::test]
async fn an_expired_certificate_loses_its_open_connections() {
    let (site, gateway) = secured().await;
    let shop = Holder { name: "shop".into(), kind: Kind::Client(Grant::All) };
    let authority = Authority::open(&site.dir.path().join("certs")).unwrap();
    authority.issue(&shop, Duration::from_secs(20)).unwrap();
    assert_ends_open_connections(&site, &gateway, || {}).await;
}

#[tokio::test]
async fn a_tenant_cannot_forget_its_own_dead_files() {
    let (site, gateway) = secured().await;
    for line in ["mkdir /acme", "collect on /acme", "create /acme/f", "rm /acme/f"] {
        site.run(line);
    }
    site.run("certs client collector --all-volumes");
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    let page = shop.collect_list(request!(CollectListRequest, "/acme")).await.unwrap().into_inner();
    let receipt = page.receipt;
    site.refuses(&format!("--as shop collect forget /acme {receipt}"), "denied");
    let forget = pb::CollectForgetRequest { receipt, ..request!(CollectForgetRequest, "/acme") };
    assert_eq!(error(shop.collect_forget(forget.clone()).await), "denied");
    gateway.files_as(&site, Some("certs/collector")).collect_forget(forget).await.unwrap();
}

#[tokio::test]
async fn a_read_only_caller_changes_nothing_and_a_backup_key_is_not_served() {
    let (site, gateway) = secured().await;
    site.run("certs client auditor --volume acme --read-only");
    site.run("certs backup nightly");
    ["mkdir /acme", "mkdir /rival", "create /acme/a"].iter().for_each(|it| site.run(it));
    let mut auditor = gateway.files_as(&site, Some("certs/auditor"));
    auditor.stat(request!(StatRequest, "/acme/a")).await.unwrap();
    auditor.list(request!(ListRequest, "/acme")).await.unwrap();
    auditor.watch(request!(WatchRequest, "/acme")).await.unwrap();
    let (from, to) = ("/acme/a", "/acme/b");
    for error in [
        error(auditor.stat(request!(StatRequest, "/rival")).await),
        error(auditor.create(request!(CreateRequest, to)).await),
        error(auditor.delete(request!(DeleteRequest, from)).await),
        error(auditor.rename(request!(RenameRequest, from, to: to)).await),
        error(auditor.lease_acquire(request!(LeaseAcquireRequest, from, ttl_ms: 9000_u64)).await),
    ] {
        assert_eq!(error, "denied");
    }

    let channel = gateway.channel_as(&site, Some("certs/auditor"));
    let (mut streams, stream) = (pb::streams_client::StreamsClient::new(channel), || "acme".into());
    for error in [
        error(streams.append(pb::AppendRequest { stream: stream(), ..<_>::default() }).await),
        error(streams.trim(pb::TrimRequest { stream: stream(), ..<_>::default() }).await),
        error(streams.retain(pb::RetainRequest { stream: stream(), ..<_>::default() }).await),
        error(
            streams
                .delete_stream(pb::DeleteStreamRequest { stream: stream(), ..<_>::default() })
                .await,
        ),
    ] {
        assert_eq!(error, "denied");
    }
    // It gets as far as learning that this cluster has no streams.
    assert_eq!(error(streams.info(pb::InfoRequest { stream: stream() }).await), "invalid");

    let mut nightly = gateway.files_as(&site, Some("certs/nightly"));
    assert_eq!(error(nightly.stat(request!(StatRequest, "/acme/a")).await), "");
}

#[tokio::test]
async fn a_denied_write_gets_no_advice_about_the_paths_of_another_tenant() {
    let (site, gateway) = secured().await;
    ["mkdir /rival", "split /rival --at merger-plans"].iter().for_each(|it| site.run(it));
    let is_advised = async |holder, path: &str| {
        let mut files = gateway.files_as(&site, Some(holder));
        let opened = files.open_session(pb::OpenSessionRequest { anchored: true }).await.unwrap();
        // No path is at this anchor, so every permitted write is told of a better one.
        let (client, seq) = (opened.get_ref().client, (1 << 17) + 999);
        let identity = pb::Identity { client, seq, ..Default::default() };
        let headers = match files.create(request!(CreateRequest, path, identity: identity)).await {
            Ok(response) => response.metadata().clone(),
            Err(refusal) => refusal.metadata().clone(),
        };
        headers.contains_key(gridlog_gateway::ANCHOR_HEADER)
    };
    assert!(is_advised("certs/admin", "/rival/own").await);
    assert!(!is_advised("certs/shop", "/rival/guess").await);
}

#[tokio::test]
async fn nodes_deny_a_volume_that_was_taken_although_the_gateway_lacks_the_line() {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    for words in ["certs gateway", "certs client shop --all-volumes", "mkdir /kept", "mkdir /taken"]
    {
        site.run(words);
    }
    let (mut config, path) = (site.patient_config(), site.dir.path().join("gateway.toml"));
    config.tls.as_mut().unwrap().dir = site.copy_key("gateway");
    config.save(&path).unwrap();
    let gateway =
        Gateway::spawn(site.command("gateway --listen 127.0.0.1:0").env("GRIDLOG_CONFIG", path));
    let mut files = gateway.files_as(&site, Some("certs/shop"));
    files.create(request!(CreateRequest, "/taken/a")).await.unwrap();

    site.run("certs client shop --volume kept --force");
    eventually(|| site.command("health").output().unwrap().status.success());
    assert_eq!(error(files.stat(request!(StatRequest, "/taken/a")).await), "denied");
    assert_eq!(error(files.create(request!(CreateRequest, "/taken/b")).await), "denied");
    let mut watch = files.watch(request!(WatchRequest, "/kept")).await.unwrap().into_inner();
    files.create(request!(CreateRequest, "/kept/a")).await.unwrap();
    while watch.message().await.unwrap().unwrap().changes.is_empty() {}

    site.run("certs client shop --all-volumes --force");
    eventually(|| site.command("health").output().unwrap().status.success());
    files.stat(request!(StatRequest, "/taken/a")).await.unwrap();
}
