use std::cell::Cell;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use futures_util::future::join_all;
use gridlog_cluster::Layout;
use gridlog_transport::handshake::Greeting;
use tokio::task::spawn_blocking;

use crate::site::*;

#[test]
fn a_node_that_cannot_start_says_why() {
    let mut site = Site::formatted(&small());
    let (member, other) = (site.member(0), site.member(1).name);
    let name = &member.name;
    let start = format!("node --name {name} --data {name}");
    for address in [&member.address, &member.http] {
        let squatter = TcpListener::bind(address).unwrap();
        site.refuses(&start, &format!("cannot listen on {address}"));
        drop(squatter);
        // A process that another test is starting holds a copy of the listener for a moment.
        eventually(|| TcpStream::connect(address).is_err());
    }
    site.refuses(&format!("{start} --listen 0.0.0.0:0"), "--insecure");
    site.refuses(&format!("node --name {name} --data {other}"), "belongs to node");
    site.refuses(&format!("format --name {name} --data {name}"), "formatted only once");
    site.refuses("format --name nobody --data nobody", "not among the cluster's first nodes");
    site.nodes.start_all().unwrap();
    site.refuses(&start, "locked by another process");
}

#[tokio::test]
async fn a_node_joins_by_asking_and_exits_for_good_when_it_is_removed() {
    let mut site = Site::serving(&Layout { lanes: Some(1), ..Layout::default() }).await;
    let [address, http] = [(); 2].map(|()| site.nodes.ports().take().unwrap());
    site.run(&format!("member add proxy --name late --no-wait --address {address} --http {http}"));
    let start = "node --name late --data late";
    let mut late = site.command(start);
    // The lifeline ends it even if this test fails.
    late.env("GRIDLOG_LIFELINE", "1").stdin(Stdio::piped()).stderr(Stdio::null());
    let mut late = late.spawn().unwrap();
    eventually(|| TcpStream::connect(&address).is_ok());

    site.run("member remove late");
    eventually(|| late.try_wait().unwrap().is_some());
    assert!(late.wait().unwrap().success());
    site.refuses(start, "has been removed");
    assert_eq!(site.command(start).output().unwrap().status.code(), Some(3));
}

#[tokio::test]
async fn a_rolling_restart_under_load_fails_no_request() {
    let mut site = Site::serving(&Layout { lanes: Some(1), ..Layout::default() }).await;
    let (files, finished) = (&namespace(&site.cluster()), &Cell::new(false));
    files.mkdir("/acme").await.unwrap();
    let load = join_all((0..8).map(|worker| async move {
        for size in (0..).take_while(|_| !finished.get()) {
            let path = format!("/acme/{worker}-{size}");
            files.create(&path, size).await.unwrap();
            assert_eq!(files.stat(&path).await.unwrap().size, size);
        }
    }));
    let restarts = spawn_blocking(move || {
        for member in site.nodes.membership().clone().nodes.values() {
            site.nodes.stop(&member.name);
            assert!(site.log(&member.name).contains("stopping: handing over"));
            site.nodes.start(&member.name).unwrap();
            eventually(|| get(member, "/readyz").0 == 200);
        }
        site
    });
    let restarts = async {
        let site = restarts.await.unwrap();
        finished.set(true);
        site
    };
    let (_, site) = tokio::join!(load, restarts);
    site.run("verify");
}

#[test]
fn a_node_short_of_file_descriptors_turns_clients_away_and_still_joins_the_cluster() {
    let mut site = Site::formatted(&small());
    let member = site.member(0);
    let script = format!("ulimit -n 128 && exec {GRIDLOG} node --name {0} --data {0}", member.name);
    let mut limited = Command::new("sh");
    limited.args(["-c", &script]).current_dir(site.dir.path()).stdin(Stdio::piped());
    limited.env("GRIDLOG_CONFIG", site.nodes.config_path()).env("GRIDLOG_LIFELINE", "1");
    let mut limited = limited.stderr(Stdio::null()).spawn().unwrap();
    eventually(|| get(&member, "/healthz").0 == 200);

    let mut greeting = Vec::new();
    Greeting::client(None, None).append(&mut greeting);
    let call = |_| {
        let mut socket = TcpStream::connect(&member.address).unwrap();
        std::io::Write::write_all(&mut socket, &greeting).unwrap();
        socket
    };
    let _crowd: Vec<_> = (0..200).map(call).collect();
    eventually(|| metric(&member, "gridlog_network_dropped_callers_total") > Some(100.0));

    // The first election needs every acceptor, so this takes its links and its disk.
    (1..3).for_each(|index| site.nodes.start(&site.member(index).name).unwrap());
    eventually(|| metric(&member, "gridlog_replica_durable_slot") > Some(0.0));
    assert_eq!(metric(&member, "gridlog_acceptor_voting"), Some(1.0));
    limited.kill().unwrap();
    limited.wait().unwrap();
}
