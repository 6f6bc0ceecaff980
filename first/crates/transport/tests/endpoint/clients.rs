use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use gridlog_protocol::{ClusterId, codec};
use gridlog_transport::Limits;
use gridlog_transport::handshake::{Greeting, MAGIC, Rejection};

use crate::harness::*;

#[test]
fn a_client_is_heard_to_its_last_word_and_then_missed() {
    let mut node = Node::new(1);
    let mut caller = Caller::greet(node.address, Greeting::client(None, None));
    caller.say("goodbye");
    caller.socket.shutdown(Shutdown::Write).unwrap();
    node.until(|node| !node.heard.closed.is_empty());
    let conn = node.heard.opened[0].0;
    assert_eq!(node.heard.said, [(conn, "goodbye".into())]);
    assert_eq!(node.heard.closed, [conn]);
}

#[test]
fn answers_larger_than_the_socket_arrive_whole_and_in_order() {
    let mut node = Node::new(1);
    let (mut caller, conn) = node.admit();
    let answers: Vec<u8> = (0..12_000_000u32).map(|index| (index % 251) as u8).collect();
    for piece in answers.chunks(1_000_000) {
        piece.chunks(777).for_each(|answer| node.endpoint.answer(conn, answer));
        node.turn();
    }
    node.until(|_| caller.listen().received.len() == answers.len());
    assert!(caller.received == answers);
}

#[test]
fn a_bad_frame_closes_that_connection_only() {
    let mut node = Node::new(1);
    let (mut bystander, _) = node.admit();
    let mut garbled = framed(&codec::encode("hello"));
    garbled[10] ^= 1;
    let (oversized, undecodable) = (vec![0xff; 8], framed(&[0xff]));
    for bytes in [garbled, oversized, undecodable] {
        let (mut caller, conn) = node.admit();
        caller.write(&bytes);
        caller.fate(&mut node);
        assert_eq!(node.heard.closed.last(), Some(&conn));
    }
    bystander.say("still here");
    node.until(|node| !node.heard.said.is_empty());
    assert_eq!(node.heard.said[0].1, "still here");
}

#[test]
fn a_mistaken_caller_is_told_why() {
    let mut node = Node::new(1);
    let mut lost = Caller::greet(node.address, Greeting::client(Some(ClusterId(9)), None));
    assert_eq!(lost.fate(&mut node), Some(Rejection::OtherCluster(CLUSTER).into()));
    let mut newer = Caller::connect(node.address);
    newer.write(&[&MAGIC[..], &[0xff, 0]].concat());
    assert_eq!(newer.fate(&mut node), Some(Rejection::Unreadable.into()));
    assert!(node.heard.opened.is_empty());
}

#[test]
fn a_client_that_never_reads_is_cut_off() {
    let mut node = Node::with(1, Limits { client_queue_bytes: 1 << 20, ..limits() }, None);
    let (_caller, conn) = node.admit();
    let mut sent = 0;
    node.until(|node| {
        node.endpoint.answer(conn, &[0; 100_000]);
        sent += 100_000;
        node.heard.closed == [conn]
    });
    assert!(sent < limits().client_queue_bytes);
}

#[test]
fn when_clients_hold_too_much_in_all_the_largest_goes() {
    let mut node = Node::with(1, Limits { all_clients_bytes: 40_000, ..limits() }, None);
    let unfinished = framed(&[0; 100_000]);
    let (mut modest, _) = node.admit();
    let (mut hoarder, conn) = node.admit();
    hoarder.write(&unfinished[..35_000]);
    modest.write(&unfinished[..10_000]);
    hoarder.fate(&mut node);
    node.turn();
    assert_eq!(node.heard.closed, [conn]);
}

#[test]
fn a_flood_from_one_client_does_not_hold_up_another() {
    let mut node = Node::new(1);
    let ((flooder, _), (mut quiet, conn)) = (node.admit(), node.admit());
    let flood = framed(&codec::encode(&"x".repeat(1000))).repeat(1000);
    flooder.socket.set_nonblocking(true).unwrap();
    let queued = (&flooder.socket).write(&flood).unwrap() / 1010;
    quiet.say("me too");
    node.until(|node| node.heard.said.len() == queued + 1);
    let rank = node.heard.said.iter().position(|&(speaker, _)| speaker == conn).unwrap();
    assert!(rank < queued / 2, "it waited for {rank} of {queued} frames");
}

#[test]
fn a_silent_stranger_is_dropped_in_time() {
    let handshake = Duration::from_millis(50);
    let mut node = Node::with(1, Limits { handshake, ..limits() }, None);
    assert_eq!(Caller::connect(node.address).fate(&mut node), None);
}

#[test]
fn silent_strangers_give_way_to_a_real_client() {
    let mut node = Node::with(1, Limits { strangers: 4, ..limits() }, None);
    let mut silent: Vec<_> = (0..10).map(|_| Caller::connect(node.address)).collect();
    node.admit();
    eventually(|| silent.iter_mut().map(|it| it.listen().ended).filter(|ended| !ended).count() < 4);
}

#[test]
fn a_storm_of_callers_is_let_in_through_a_small_door() {
    let mut node = Node::with(1, Limits { strangers: 4, ..limits() }, None);
    let greet = |_| Caller::greet(node.address, Greeting::client(None, None));
    let _callers: Vec<_> = (0..120).map(greet).collect();
    node.until(|node| node.endpoint.client_count() == 120);
}

#[test]
fn a_full_node_refuses_clients_but_still_takes_links() {
    let mut full = Node::with(1, Limits { connections: 3, ..limits() }, None);
    let _clients: Vec<_> = (0..3).map(|_| full.admit()).collect();
    let mut late = Caller::greet(full.address, Greeting::client(None, None));
    assert_eq!(late.fate(&mut full), Some(Rejection::Full.into()));

    let mut peer = Node::new(2);
    peer.knows(full.id, full.address);
    peer.endpoint.send(full.id, &urgent(1));
    both_until(&mut peer, &mut full, |_, full| full.heard.messages.len() == 1);
    assert_eq!(full.endpoint.client_count(), 2);
}
