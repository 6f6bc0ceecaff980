use std::time::Duration;

use gridlog_client::tls::{Authority, Holder, Kind, Tls, TlsFiles};
use gridlog_client::{Cluster, Error, Failure, Identity, Namespace, admin};
use gridlog_cluster::{Layout, stock};
use gridlog_metadata::api::{Op, Redirect, partition_of, redirect_in};
use gridlog_protocol::{Route, Seq, codec};

use crate::site::*;

const DENIED: Error = Error::Failed(Failure::Denied);

fn secured() -> Layout {
    Layout { tls: true, ..small() }
}

fn cluster_as(site: &Site, holder: &str) -> Cluster {
    let mut config = site.nodes.config().clone();
    config.tls.as_mut().unwrap().client = Some(holder.into());
    Cluster::new(&config).unwrap()
}

#[tokio::test]
async fn a_client_reaches_only_the_volumes_granted_to_it() {
    let site = Site::serving(&secured()).await;
    site.run("certs client shop --volume acme --volume depot");
    ["/acme", "/depot", "/rival"].iter().for_each(|volume| site.run(&format!("mkdir {volume}")));
    site.run("create /rival/secret");

    let files = TlsFiles::in_folder(&site.dir.path().join("certs"), "shop");
    let seeded = Cluster::from_seeds(stock::METADATA, [site.member(0).address])
        .secured(Tls::load(files).unwrap());
    namespace(&seeded).stat("/acme").await.unwrap();

    let shop = namespace(&cluster_as(&site, "shop"));
    shop.create("/acme/a", 1).await.unwrap();
    shop.rename("/acme/a", "/depot/a").await.unwrap();
    assert_eq!(shop.stat("/rival/secret").await, Err(DENIED));
    assert_eq!(shop.delete("/rival/secret").await, Err(DENIED));
    assert_eq!(shop.rename("/rival/secret", "/acme/loot").await, Err(DENIED));
    assert_eq!(shop.rename("/depot/a", "/rival/a").await, Err(DENIED));
    assert_eq!(shop.mkdir("/acme2").await, Err(DENIED));
    assert_eq!(shop.list("/", None).await, Err(DENIED));
    assert!(shop.stat("/acme/../rival/secret").await.is_err());

    let own = codec::encode(&Op::Mkdir { path: "/acme/d", mode: None, owner: None });
    let astray = shop.client().write(Route::One(partition_of("/rival")), &own).await.unwrap();
    assert_eq!(redirect_in(&astray), Some(Redirect::Misrouted));
    site.refuses("stat /acme/d", "not_found");
    let theirs = codec::encode(&Op::Mkdir { path: "/rival/d", mode: None, owner: None });
    let at_home = shop.client().write(Route::One(partition_of("/acme")), &theirs).await;
    assert_eq!(at_home, Err(Failure::Denied));
    let to = partition_of("/rival");
    let transfer = codec::encode(&Op::Transfer { path: "/acme", start: "", end: None, to });
    let both = Route::two(partition_of("/acme"), to);
    assert_eq!(shop.client().write(both, &transfer).await, Err(Failure::Denied));
    site.refuses("--as shop stat /rival/secret", "denied");
    site.run("stat /rival/secret");
}

#[tokio::test]
async fn a_client_can_neither_give_orders_nor_use_anothers_session() {
    let site = Site::serving(&secured()).await;
    site.run("certs client owner --all-volumes");
    site.run("certs client thief --all-volumes");
    let (owner, thief) = (cluster_as(&site, "owner"), cluster_as(&site, "thief"));

    let membership = site.nodes.membership();
    for &node in membership.nodes.keys() {
        let next = (**membership).clone();
        let reconfigured = admin::reconfigure(&thief, membership, node, next, LONG).await;
        assert!(reconfigured.unwrap_err().to_string().contains("denied"));
        let vouched = admin::vouch(&thief, membership, node).await;
        assert!(vouched.unwrap_err().to_string().contains("denied"));
    }

    for command in ["status", "verify", "member add proxy"] {
        site.refuses(&format!("--as thief {command}"), "an operator's certificate");
    }

    let mut config = site.patient_config();
    config.tls.as_mut().unwrap().client = Some("thief".into());
    let (owner, thief) = (namespace(&owner), namespace(&Cluster::new(&config).unwrap()));
    let client = owner.client().open_session().await.unwrap();
    let identity = Some(Identity { client, seq: Seq(1) });
    let op = Op::Mkdir { path: "/acme", mode: None, owner: None };
    let answer = owner.execute_as(identity, op).await.unwrap();
    assert_eq!(thief.execute_as(identity, op).await, Err(DENIED));
    assert_eq!(owner.execute_as(identity, op).await, Ok(answer));
}

#[tokio::test]
async fn nodes_move_to_a_new_authority_without_a_restart() {
    let site = Site::serving(&secured()).await;
    let expiry = |index| metric(&site.member(index), "gridlog_certificate_expiry_seconds");
    let first = expiry(0).unwrap();
    site.run("certs renew --days 2");
    eventually(|| (0..3).all(|index| expiry(index).is_some_and(|it| it < first)));
    site.run("mkdir /renewed");

    let certs = site.dir.path().join("certs");
    std::fs::rename(&certs, site.dir.path().join("old")).unwrap();
    site.run("certs --days 999");
    eventually(|| (0..3).all(|index| expiry(index) > Some(first)));
    site.run("mkdir /rekeyed");
    std::fs::copy(site.dir.path().join("old/admin.pem"), certs.join("admin.pem")).unwrap();
    site.refuses("mkdir /stale", "admin.pem");
}

#[test]
fn a_certificate_is_good_for_one_holder_only() {
    let site = Site::formatted(&secured());
    let (name, other) = (site.member(0).name, site.member(1).name);
    site.refuses(&format!("certs client {name} --all-volumes"), "of another kind");
    site.refuses("certs admin ca", "cannot name a certificate");
    let path = |name| site.dir.path().join(format!("certs/{name}.pem"));
    std::fs::copy(path(&other), path(&name)).unwrap();
    site.refuses(&format!("node --name {name} --data {name}"), "is not that node's");
}

#[tokio::test]
async fn a_nodes_key_gives_no_orders_and_reads_no_files_unless_the_node_may_run_the_planner() {
    let layout = Layout { sidecars: Some(1), tls: true, lanes: Some(1), ..Layout::default() };
    let site = Site::serving(&layout).await;
    site.run("mkdir /secret");
    let orders =
        ["settings set session-ttl 1s", "member remove proxy-1 --force", "backup --to copy"];
    for node in ["sidecar-0", "leader-0"] {
        site.run(&format!("--as {node} status"));
        for order in orders {
            site.refuses(&format!("--as {node} {order}"), "denied");
        }
    }
    site.refuses("--as sidecar-0 stat /secret", "denied");
    site.refuses("--as replica-0-0 rm /secret --timeout 3", "denied");
    site.run("--as leader-1 split /secret --at m");

    let leader = namespace(&cluster_as(&site, "leader-1"));
    leader.stat("/secret").await.unwrap();
    // The revocations stay in the operator's own folder, so the nodes have only the removal to go by.
    let mut config = site.nodes.config().clone();
    config.tls.as_mut().unwrap().dir = site.copy_key("admin");
    config.save(site.dir.path().join("own.toml")).unwrap();
    for node in ["sidecar-0", "leader-1"] {
        site.run(&format!("--config own.toml member remove {node} --force"));
        let status = || site.command(&format!("--as {node} status")).output().unwrap();
        eventually(|| String::from_utf8_lossy(&status().stderr).contains("denied"));
    }
    // Its connection was open before it was removed.
    assert_eq!(leader.stat("/secret").await, Err(DENIED));
}

#[tokio::test]
async fn only_an_administrator_can_lift_a_volumes_limits() {
    let site = Site::serving(&secured()).await;
    site.run("certs client shop --volume acme");
    site.run("certs client frontend --all-volumes");
    site.run("--as shop mkdir /acme");
    site.run("quota set /acme --names 1");

    for holder in ["shop", "frontend", "node-0"] {
        let files = namespace(&cluster_as(&site, holder));
        assert_eq!(files.quota_set("/acme", Some(9), None).await, Err(DENIED), "{holder}");
        assert_eq!(files.quota_set("/acme", None, None).await, Err(DENIED), "{holder}");
        // A volume that is made again has no limits.
        assert_eq!(files.delete("/acme").await, Err(DENIED), "{holder}");

        files.mkdir("/acme/d").await.unwrap();
        files.quota_set("/acme/d", Some(9), None).await.unwrap();
        site.refuses(&format!("--as {holder} create /acme/d/f"), "quota_exceeded");
        files.delete("/acme/d").await.unwrap();
    }
    site.run("quota set /acme");
    site.run("rm /acme");
}

#[tokio::test]
async fn a_revoked_key_is_cut_off_at_every_node_and_the_others_go_on() {
    let site = Site::serving(&secured()).await;
    site.run("certs client shop --volume acme");
    let thiefs_folder = site.copy_key("shop");
    let tls = Tls::load(TlsFiles::in_folder(&thiefs_folder, "shop")).unwrap();
    let thief = Cluster::with_tls(site.nodes.config(), Some(tls));
    let open = thief.client();
    Namespace::from(open.clone().with_timeout(LONG)).mkdir("/acme").await.unwrap();

    site.refuses("certs revoke shpo", "check the name");
    site.refuses("certs revoke ca", "cannot name a certificate");
    site.run("certs revoke shop");
    // `health` compares the nodes' lists with the operator's.
    eventually(|| site.command("health").output().unwrap().status.success());
    let open = Namespace::from(open.with_timeout(Duration::from_millis(500)));
    assert!(open.create("/acme/loot", 1).await.is_err());
    assert!(admin::membership(&thief).await.is_err());

    site.refuses("stat /acme/loot", "not_found");
    site.refuses("--as shop stat /acme", "has been revoked");
    site.refuses("certs client shop --all-volumes --force", "has been revoked");
    site.refuses("member add proxy --name shop", "has been revoked");
    site.run("certs renew");
    site.run("create /acme/after");
}

#[tokio::test]
async fn a_client_drops_its_open_connections_to_the_nodes_that_it_knows_to_be_revoked() {
    let site = Site::serving(&secured()).await;
    let folder = site.copy_key("admin");
    let tls = Tls::load(TlsFiles::in_folder(&folder, "admin")).unwrap();
    let client = Cluster::with_tls(site.nodes.config(), Some(tls.clone())).client();
    Namespace::from(client.clone().with_timeout(LONG)).mkdir("/acme").await.unwrap();

    for index in 0..3 {
        gridlog_client::tls::revoke(&folder, &site.member(index).name).unwrap();
    }
    // Nothing makes the client dial again, so it must read the list unprompted.
    eventually(|| tls.revoked().count() == 3);
    let files = Namespace::from(client.with_timeout(Duration::from_millis(500)));
    assert!(files.stat("/acme").await.is_err());
}

#[test]
fn revoke_withdraws_the_holder_that_was_meant_or_fails() {
    let site = Site::formatted(&secured());
    let certs = site.dir.path().join("certs");
    site.run("certs client shop --volume acme");
    site.run("certs client depot-2027 --volume acme");
    std::fs::rename(certs.join("depot-2027.pem"), certs.join("depot.pem")).unwrap();

    let whole = certs.join("shop").display().to_string();
    for typed in ["./shop", "./shop --force", "certs/shop --force", "shop.pem --force", &whole] {
        site.refuses(&format!("certs revoke {typed}"), "give `shop`");
    }
    site.refuses("certs revoke depot", "give `depot-2027`");
    site.run("certs revoke depot-2027");
    assert_eq!(gridlog_client::tls::revoked_in(&certs).unwrap(), ["depot-2027".into()].into());
}

#[test]
fn a_renewal_takes_an_expired_certificate_but_not_one_of_another_authority() {
    let site = Site::formatted(&secured());
    let path = |name| site.dir.path().join(name);
    let late = Holder { name: "late".into(), kind: Kind::Admin };
    let files = Authority::open(&path("certs")).unwrap().issue(&late, Duration::ZERO).unwrap();
    eventually(|| Tls::load(files.clone()).is_err());
    site.run("certs renew");
    Tls::load(files).unwrap();

    site.run("certs --dir other admin shop");
    std::fs::copy(path("other/shop.pem"), path("certs/shop.pem")).unwrap();
    site.refuses("certs renew", "shop.pem cannot be read as a certificate");
}

/// A cluster with a sidecar, where `/acme` is split so that listing it is a logged read.
async fn with_a_split_volume() -> Site {
    let layout = Layout { sidecars: Some(1), tls: true, lanes: Some(1), ..Layout::default() };
    let site = Site::serving(&layout).await;
    ["mkdir /acme", "mkdir /rival", "create /acme/a", "create /acme/z"]
        .iter()
        .for_each(|line| site.run(line));
    let admin = namespace(&cluster_as(&site, "admin"));
    let (path, to) = ("/acme", partition_of("/rival"));
    admin.execute_as(None, Op::Split { path, most_split_directories: 8 }).await.unwrap();
    admin.execute_as(None, Op::Transfer { path, start: "m", end: None, to }).await.unwrap();
    site
}

const WRITES: [&str; 7] = [
    "create /acme/b",
    "mkdir -p /acme/d/e",
    "rm /acme/a",
    "rm -r --permanent /acme",
    "mv /acme/a /acme/y",
    "quota set /acme --names 5",
    "settings set session-ttl 77s",
];

#[tokio::test]
async fn a_read_only_key_reads_and_watches_its_volumes_and_changes_nothing() {
    let site = with_a_split_volume().await;
    site.run("certs client shop --volume acme");
    site.refuses("certs client shop --volume acme --read-only --force", "another name");
    site.run("certs client auditor --volume acme --volume rival --read-only");
    site.run("certs renew");
    site.run("--as auditor stat /rival");
    site.run("certs client auditor --volume acme --read-only --force");
    let grants = std::fs::read_to_string(site.dir.path().join("certs/ca.pem")).unwrap();
    assert!(grants.contains("granted: auditor acme\n"), "{grants}");

    let auditor = namespace(&cluster_as(&site, "auditor"));
    auditor.watch("/acme", None).await.unwrap();
    let others = ["stat /rival", "ls /", "status", "backup --to copy"];
    for line in WRITES.iter().chain(&others) {
        site.refuses(&format!("--as auditor {line}"), "denied");
    }
    let listing = site.command("--as auditor export /acme").output().unwrap();
    assert!(listing.status.success(), "{listing:?}");
    assert_eq!(listing.stdout, site.command("export /acme").output().unwrap().stdout);
    let listed = site.command("--as auditor ls /acme").output().unwrap().stdout;
    assert_eq!(String::from_utf8(listed).unwrap().lines().count(), 2);
}

#[tokio::test]
async fn a_backup_key_takes_backups_and_nothing_else() {
    let site = with_a_split_volume().await;
    site.run("certs backup nightly");
    site.run("certs renew");
    let backup = site.command("--as nightly backup --to monday").output().unwrap();
    assert!(backup.status.success() && backup.stderr.is_empty(), "{backup:?}");
    site.run("restore --from monday --check");
    site.run("--as nightly status");
    let nightly = cluster_as(&site, "nightly");
    assert_eq!(nightly.client().with_timeout(LONG).open_session().await, Err(Failure::Denied));
    for line in ["stat /acme/a", "ls /", "audit", "settings set session-ttl 77s"] {
        site.refuses(&format!("--as nightly {line}"), "denied");
    }
    site.refuses("--as nightly backup --from-replicas --to last", "this is a backup key");
}
