//! A tenant with a certificate for one volume cannot make any node exceed its stated memory.

use std::time::Duration;

use futures_util::future::join_all;
use gridlog_client::Cluster;
use gridlog_client::tls::{Tls, TlsFiles};
use gridlog_cluster::Layout;
use gridlog_cluster::memory::{Hostile, most_resident_bytes};
use gridlog_metadata::api::{Answer, Op};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::frontend::{MAX_REQUEST_FRAME_BYTES, Request};
use gridlog_protocol::{Member, Role, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::Greeting;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::site::*;

async fn site_with_tenant() -> (Site, Tls) {
    let site = Site::serving(&Layout { tls: true, lanes: Some(1), ..Layout::default() }).await;
    site.run("certs client shop --volume acme");
    site.run("mkdir /acme");
    let tls = Tls::load(TlsFiles::in_folder(&site.dir.path().join("certs"), "shop")).unwrap();
    (site, tls)
}

fn first_with(site: &Site, role: Role) -> Member {
    let membership = site.nodes.membership();
    membership.nodes[&membership.with_role(role).next().unwrap()].clone()
}

async fn connect(member: &Member, tls: &Tls) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(&member.address).await.unwrap();
    let connecting = TlsConnector::from(tls.client_config()).connect(Tls::server_name(), socket);
    let (mut stream, mut greeting) = (connecting.await.unwrap(), Vec::new());
    Greeting::client(None, None).append(&mut greeting);
    stream.write_all(&greeting).await.unwrap();
    stream
}

/// The largest frame, full of requests of two bytes whose answers have about a thousand.
fn membership_requests() -> Vec<u8> {
    let (one, mut bytes) = (codec::encode(&Request::Membership { tag: Tag(0) }), Vec::new());
    frame::append(&one.repeat(MAX_REQUEST_FRAME_BYTES / one.len()), &mut bytes);
    bytes
}

#[track_caller]
fn assert_within_stated_memory(site: &Site, member: &Member, connections: usize) {
    let settings = site.nodes.config().settings();
    let stated = most_resident_bytes(member, &settings, Hostile::OneTenant, connections);
    let peak = peak_resident_bytes(site.nodes.pid(&member.name).unwrap());
    assert!(peak <= stated, "{} took {} MiB of {}", member.name, peak >> 20, stated >> 20);
}

#[tokio::test]
async fn frames_full_of_membership_requests_leave_a_node_within_its_stated_memory() {
    const CONNECTIONS: usize = 3;
    let ((site, tls), requests) = (site_with_tenant().await, membership_requests());
    for role in [Role::Acceptor, Role::Leader, Role::Batcher, Role::Unbatcher] {
        let member = first_with(&site, role);
        // Each connection reads a few answers, which shows that its frame is being served.
        let attack = async |_| {
            let mut stream = connect(&member, &tls).await;
            stream.write_all(&requests).await.unwrap();
            stream.flush().await.unwrap();
            _ = stream.read_exact(&mut [0; 64 << 10]).await;
            stream
        };
        let _held = timeout(LONG, join_all((0..CONNECTIONS).map(attack))).await.unwrap();
        namespace(&site.cluster()).create(&format!("/acme/{role}"), 0).await.unwrap();
        assert_within_stated_memory(&site, &member, CONNECTIONS);
    }
}

#[tokio::test]
async fn unfinished_frames_on_many_connections_leave_a_node_within_its_stated_memory() {
    const CONNECTIONS: usize = 400;
    let ((site, tls), requests) = (site_with_tenant().await, membership_requests());
    let (member, mut held) = (first_with(&site, Role::Unbatcher), Vec::new());
    for _ in 0..CONNECTIONS {
        let stream = held.push_mut(connect(&member, &tls).await);
        _ = stream.write_all(&requests[..requests.len() - 1]).await;
        _ = stream.flush().await;
    }
    let dropped = || metric(&member, "gridlog_network_dropped_callers_total").unwrap_or(0.0);
    eventually(|| dropped() >= (CONNECTIONS - 100) as f64);
    assert_within_stated_memory(&site, &member, CONNECTIONS);
}

#[tokio::test]
async fn the_largest_imports_all_finish_beside_another_tenant() {
    let (site, tls) = site_with_tenant().await;
    let (other, shop) = (site.cluster(), Cluster::with_tls(site.nodes.config(), Some(tls)));
    let (other, shop) = (namespace(&other), namespace(&shop));
    let import = async |number| {
        let mut batch = ImportBatch::new("/acme");
        while batch.push("/acme", NewEntry::file(&format!("{number}.{}", batch.len()), 0)) {}
        let answer = shop.execute(batch.op()).await;
        assert!(matches!(answer, Ok(Answer::Imported(_))), "{answer:?}");
    };
    let keep_reading = async {
        loop {
            other.execute(Op::Stat { path: "/" }).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    other.stat("/").await.unwrap();
    tokio::select! {
        _ = join_all((0..8).map(import)) => {}
        _ = keep_reading => {}
    }
}
