//! A link that opens beside many callers without a key, which are on another host.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};

use gridlog_transport::Limits;
use gridlog_transport::tls::{Kind, Tls};
use rustls::ClientConnection;
use socket2::{Domain, Socket, Type};
use tempfile::tempdir;

use crate::harness::*;
use crate::tls::{certified, gets_through};

const CALLERS: usize = 120;

fn call_from_another_host(node: &Node, opening: &[u8]) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
    socket.connect(&node.address.into()).unwrap();
    let mut socket = TcpStream::from(socket);
    socket.write_all(opening).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

/// Each caller begins a handshake, and never ends it. Returns how many had been answered by the time that
/// a link which came after them was open.
fn handshakes_before_a_link(limits_of_node: Limits) -> usize {
    let dir = tempdir().unwrap();
    let tls = |name| certified(dir.path(), name, Kind::Node);
    let mut node = Node::with(1, limits_of_node, Some(tls("node-1")));
    let mut peer = Node::with(2, limits(), Some(tls("node-2")));
    node.knows(peer.id, peer.address);
    peer.knows(node.id, node.address);
    let (config, mut hello) = (tls("stranger").client_config(), Vec::new());
    ClientConnection::new(config, Tls::server_name()).unwrap().write_tls(&mut hello).unwrap();

    let callers = Vec::from_iter((0..CALLERS).map(|_| call_from_another_host(&node, &hello)));
    assert!(gets_through(&mut peer, &mut node));
    callers.iter().filter(|it| it.peek(&mut [0]).is_ok_and(|bytes| bytes > 0)).count()
}

#[test]
fn a_link_does_not_wait_for_the_handshakes_of_another_host() {
    let answered = handshakes_before_a_link(Limits { strangers: 2 * CALLERS, ..limits() });
    assert!(answered < CALLERS / 3, "it waited for {answered}");
}

#[test]
fn a_link_does_not_wait_for_room_behind_the_callers_of_another_host() {
    let answered = handshakes_before_a_link(Limits { strangers: 4, ..limits() });
    assert!(answered < CALLERS / 3, "it waited for {answered}");
}

#[test]
fn a_host_with_more_callers_than_can_wait_keeps_no_link_out() {
    let answered = handshakes_before_a_link(Limits { strangers: 4, connections: 140, ..limits() });
    assert!(answered < CALLERS / 3, "it waited for {answered}");
}
