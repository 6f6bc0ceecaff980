//! Coming back when every acceptor has restarted, as docs/troubleshooting.md says to after a power cut.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use gridlog_client::admin;
use gridlog_cluster::{Layout, Process};
use gridlog_protocol::disk::{DiskJob, Record, Recovered};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Member, Membership, Role, Slot, Ticket};
use gridlog_storage::{DataDir, Identity, RealFs, VoteLog, VoteLogOptions, VoteLogOwner};

use crate::site::{Site, eventually, small, succeed};

fn open_folder(site: &Site, name: &str) -> DataDir {
    let path = site.nodes.data_dir(name);
    let (cluster, machine) = (site.nodes.config().cluster, site.nodes.config().machine);
    DataDir::open(&path, &Identity { cluster, machine, node: name.into() }).unwrap()
}

fn open_votes(site: &Site, name: &str) -> (VoteLog<RealFs>, Recovered) {
    let node = site.nodes.membership().id_of(name).unwrap();
    let owner = VoteLogOwner { cluster: site.nodes.config().cluster, node };
    VoteLog::open(open_folder(site, name).fs(), owner, VoteLogOptions::default(), 1).unwrap()
}

/// Leaves the stopped acceptors as a power cut would just after they had voted for `next`.
fn vote_for(site: &Site, mut next: Membership) -> Membership {
    let acceptors = site.nodes.names_with(Role::Acceptor);
    let (logs, disks): (Vec<_>, Vec<_>) = acceptors.iter().map(|it| open_votes(site, it)).unzip();
    let ballot = disks.iter().map(|it| it.promised).max().unwrap();
    let is_chosen = |slot: Slot| {
        let votes = disks.iter().flat_map(|it| &it.votes).filter(|it| it.slot == slot);
        votes.count() >= next.grid.write_quorum
    };
    let mut slot = disks.iter().map(|it| it.progress.committed).max().unwrap().next();
    while is_chosen(slot) {
        slot = slot.next();
    }
    next.since = slot;
    let vote = Vote { slot, ballot, value: Value::reconfigure(Arc::new(next.clone())) };
    for mut log in logs {
        log.run([DiskJob::Write(Ticket(1), vec![Record::Vote(vote.clone())])]).unwrap();
        log.close().unwrap();
    }
    next
}

fn start_alone(site: &Site, name: &str) -> Process {
    let mut command = site.command(&format!("node --name {name} --data"));
    command.arg(site.nodes.data_dir(name));
    Process::spawn(command, fs::File::create(site.nodes.log_path(name)).unwrap()).unwrap()
}

fn status_says(site: &Site, words: &str) -> bool {
    let output = site.command("status").output().unwrap();
    String::from_utf8_lossy(&output.stdout).contains(words)
}

/// The servers believe neither a sidecar nor a node that the change adds, and those keep saying that
/// the epoch has ended. Only the fingerprint in their frames lets the election go ahead.
async fn find_a_change_known_only_to(knower: &str) {
    let (sidecars, unbatchers, lanes) = (Some(1), Some(0), Some(1));
    let mut site =
        Site::new(&Layout { tls: true, sidecars, unbatchers, lanes, ..Layout::default() }).await;
    site.run("mkdir /kept");
    // It does not hear of its removal, and so starts again.
    site.nodes.kill("proxy-1");
    site.run("member remove proxy-1 --force --timeout 60");
    let present = admin::membership(&site.cluster).await.unwrap();
    site.nodes.follow(&present).unwrap();
    site.wait_for("every node to know of the removal", |survey| {
        let knowing = survey.up().filter(|(.., status)| status.epoch == present.epoch);
        (knowing.count() == present.nodes.len()).then_some(())
    })
    .await;
    site.recover().await;
    site.nodes.stop_all();

    let mut next = Membership::clone(&present);
    let [address, http] = [(); 2].map(|()| site.nodes.ports().take().unwrap());
    let proxy = present.nodes[&present.id_of("proxy-0").unwrap()].clone();
    next.nodes.insert(next.next_id, Member { name: "new".into(), address, http, ..proxy });
    (next.epoch.0, next.next_id.0) = (next.epoch.0 + 1, next.next_id.0 + 1);
    let next = vote_for(&site, next);
    site.run("certs node new");
    open_folder(&site, knower).cache_membership(&next).unwrap();

    // The new member is no seed, so no server fetches the change from it.
    let _running = ["proxy-1", knower].map(|name| start_alone(&site, name));
    site.nodes.names_with(Role::Acceptor).iter().for_each(|it| site.nodes.start(it).unwrap());
    eventually("the epoch is disputed", || status_says(&site, "shows a later membership")).await;
    let others = site.nodes.names().into_iter().filter(|name| name != knower);
    others.for_each(|name| site.nodes.start(&name).unwrap());
    site.files.mkdir("/kept/after").await.unwrap();
    assert_eq!(admin::membership(&site.cluster).await.unwrap().epoch, next.epoch);
}

#[tokio::test]
async fn a_change_that_only_a_sidecar_knows_of_is_found() {
    find_a_change_known_only_to("sidecar-0").await;
}

#[tokio::test]
async fn a_change_that_only_a_new_member_knows_of_is_found() {
    find_a_change_known_only_to("new").await;
}

/// `node-1` has served with `node-2` while `node-0` was down. All three are then killed.
async fn with_node_2_as_the_partner_of_node_1() -> Site {
    let mut site = Site::new(&small()).await;
    // Only the disk shows whether an acceptor has noticed that another is down.
    for attempt in 1.. {
        assert!(attempt < 10, "node-1 never records its partners");
        site.nodes.kill("node-0");
        site.files.mkdir(&format!("/{attempt}")).await.unwrap();
        tokio::time::sleep(Duration::from_millis(500) * attempt).await;
        site.nodes.kill("node-1");
        if open_votes(&site, "node-1").1.partners.is_some() {
            break;
        }
        site.recover().await;
    }
    site.nodes.kill("node-2");
    site
}

#[tokio::test]
async fn an_acceptor_serves_without_its_partner_once_it_is_vouched_for_as_the_only_copy() {
    let mut site = with_node_2_as_the_partner_of_node_1().await;
    start_and_vouch(&mut site).await;
    eventually("status names the flag", || status_says(&site, "vouch --only-copy node-1")).await;
    site.refuses("mkdir /early --timeout 1", "");

    site.run("vouch --only-copy node-1");
    site.files.mkdir("/1/after").await.unwrap();
}

#[tokio::test]
async fn a_moved_folder_serves_without_its_partner_once_the_original_is_deleted() {
    let mut site = with_node_2_as_the_partner_of_node_1().await;
    let (folder, original) = (site.nodes.data_dir("node-1"), site.dir.path().join("original"));
    fs::rename(&folder, &original).unwrap();
    succeed(Command::new("cp").arg("-a").args([&original, &folder]));

    start_and_vouch(&mut site).await;
    eventually("status names the flag", || status_says(&site, "--only-copy")).await;
    assert!(status_says(&site, "served with node-2"));
    site.refuses("mkdir /early --timeout 1", "");

    site.nodes.stop("node-1");
    fs::remove_dir_all(original).unwrap();
    site.nodes.set_args("node-1", ["--only-copy"]);
    start_and_vouch(&mut site).await;
    site.files.mkdir("/1/after").await.unwrap();
}

async fn start_and_vouch(site: &mut Site) {
    ["node-0", "node-1"].iter().for_each(|name| site.nodes.start(name).unwrap());
    site.wait_for("both to answer", |survey| (survey.up().count() == 2).then_some(())).await;
    site.run("vouch node-0 node-1");
}
