use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::thread;
use std::time::Duration;

use gridlog_transport::handshake::{Greeting, Rejection};
use gridlog_transport::tls::{Authority, Grant, Holder, Kind, Tls, TlsFiles};
use rustls::{ClientConnection, StreamOwned};
use tempfile::tempdir;

use crate::harness::*;

const DAY: Duration = Duration::from_secs(86_400);

fn issue(folder: &Path, name: &str, kind: Kind) -> TlsFiles {
    let holder = Holder { name: name.into(), kind };
    Authority::open_or_create(folder).unwrap().issue(&holder, DAY).unwrap()
}

fn certified(folder: &Path, name: &str, kind: Kind) -> Tls {
    Tls::load(issue(folder, name, kind)).unwrap()
}

/// Node 1, with whatever certificate, and node 2. Each knows the other.
fn pair(one: Tls, two: Tls) -> (Node, Node) {
    let (mut a, mut b) = (Node::with(1, limits(), Some(one)), Node::with(2, limits(), Some(two)));
    a.knows(b.id, b.address);
    b.knows(a.id, a.address);
    (a, b)
}

fn gets_through(from: &mut Node, to: &mut Node) -> bool {
    from.heard = Heard::default();
    from.endpoint.send(to.id, &urgent(1));
    both_until(from, to, |from, to| !from.heard.down.is_empty() || !to.heard.messages.is_empty());
    !to.heard.messages.is_empty()
}

/// Greets the node as a client, and returns whom the node took it for.
fn call(node: &mut Node, tls: &Tls) -> Option<Holder> {
    let session = ClientConnection::new(tls.client_config(), Tls::server_name()).unwrap();
    let mut stream = StreamOwned::new(session, TcpStream::connect(node.address).unwrap());
    let mut greeting = Vec::new();
    Greeting::client(None, None).append(&mut greeting);
    let caller = thread::spawn(move || stream.write_all(&greeting).map(|()| stream));
    node.until(|node| !node.heard.opened.is_empty());
    caller.join().unwrap().unwrap();
    node.heard.opened.pop().unwrap().1
}

#[test]
fn nodes_exchange_more_than_their_sockets_hold() {
    let dir = tempdir().unwrap();
    let node = |name| certified(dir.path(), name, Kind::Node);
    let (mut a, mut b) = pair(node("node-1"), node("node-2"));
    let sent: Vec<_> = (0..20).map(|number| (a.id, bulky(number, 1_000_000))).collect();
    sent.iter().for_each(|(_, envelope)| a.endpoint.send(b.id, envelope));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == sent.len());
    assert!(b.heard.messages == sent);
    assert!(gets_through(&mut b, &mut a));
}

#[test]
fn only_its_own_certificate_lets_a_node_speak_or_listen() {
    let dir = tempdir().unwrap();
    let impostors = [("node-1", Kind::Client(Grant::All)), ("node-1", Kind::Admin)];
    for (name, kind) in impostors {
        let honest = certified(dir.path(), "node-2", Kind::Node);
        let (mut impostor, mut b) = pair(certified(dir.path(), name, kind), honest);
        assert!(!gets_through(&mut impostor, &mut b));
        assert!(!gets_through(&mut b, &mut impostor));
    }
    let node = |name| certified(dir.path(), name, Kind::Node);
    let (mut other, mut b) = pair(node("node-3"), node("node-2"));
    assert!(!gets_through(&mut other, &mut b));
}

#[test]
fn a_certificate_from_another_authority_is_refused() {
    let (ours, theirs) = (tempdir().unwrap(), tempdir().unwrap());
    let honest = certified(ours.path(), "node-2", Kind::Node);
    // The intruder trusts both authorities, so that it is our side that must refuse.
    let files = issue(theirs.path(), "node-1", Kind::Node);
    let both = [&ours, &theirs].map(|dir| std::fs::read(dir.path().join("ca.pem")).unwrap());
    std::fs::write(&files.authorities, both.concat()).unwrap();
    let (mut intruder, mut b) = pair(Tls::load(files).unwrap(), honest);
    assert!(!gets_through(&mut intruder, &mut b));
    assert!(!gets_through(&mut b, &mut intruder));
}

#[test]
fn a_caller_in_the_clear_is_told_that_it_needs_tls() {
    let dir = tempdir().unwrap();
    let mut node = Node::with(1, limits(), Some(certified(dir.path(), "node-1", Kind::Node)));
    let mut caller = Caller::greet(node.address, Greeting::client(None, None));
    assert_eq!(caller.fate(&mut node), Some(Rejection::TlsRequired.into()));
}

#[test]
fn a_renewed_certificate_brings_its_new_grant_and_keeps_its_principal() {
    let dir = tempdir().unwrap();
    let mut node = Node::with(1, limits(), Some(certified(dir.path(), "node-1", Kind::Node)));
    let granting = |volume: &str| Kind::Client(Grant::Only([volume.into()].into()));
    let tls = certified(dir.path(), "shop", granting("acme"));
    let before = call(&mut node, &tls).unwrap();
    assert_eq!(before, Holder { name: "shop".into(), kind: granting("acme") });

    issue(dir.path(), "shop", granting("café: 100%"));
    assert!(tls.reload().unwrap());
    let after = call(&mut node, &tls).unwrap();
    assert_eq!(after.kind, granting("café: 100%"));
    assert_eq!(after.principal(), before.principal());
}

#[test]
fn a_botched_renewal_leaves_the_old_certificate_in_use() {
    let dir = tempdir().unwrap();
    let tls = certified(dir.path(), "node-1", Kind::Node);
    let mut node = Node::with(1, limits(), Some(tls.clone()));
    let files = issue(dir.path(), "node-1", Kind::Admin);
    assert!(tls.reload().unwrap_err().to_string().contains("another holder"));
    std::fs::write(files.identity, "rubbish").unwrap();
    assert!(tls.reload().is_err());
    assert!(call(&mut node, &certified(dir.path(), "admin", Kind::Admin)).is_some());
}

#[test]
fn an_expired_certificate_is_refused_by_name_when_it_is_loaded() {
    let dir = tempdir().unwrap();
    let holder = Holder { name: "old".into(), kind: Kind::Admin };
    let authority = Authority::open_or_create(dir.path()).unwrap();
    let files = authority.issue(&holder, Duration::ZERO).unwrap();
    eventually(|| {
        thread::sleep(Duration::from_millis(50));
        let error = Tls::load(files.clone()).err().map(|error| error.to_string());
        error.is_some_and(|error| error.contains("old.pem") && error.contains("expired"))
    });
}
