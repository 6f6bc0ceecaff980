use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use gridlog_protocol::NodeId;
use gridlog_protocol::wire::message::MAX_MESSAGE_BYTES;
use gridlog_protocol::{Draft, LogFormat, codec};
use gridlog_transport::Limits;
use gridlog_transport::frame;
use gridlog_transport::handshake::{Edition, Identity, Reply};
use socket2::{Domain, SockRef, Socket, Type};

use crate::harness::*;

fn pair() -> (Node, Node) {
    let (mut a, b) = (Node::new(1), Node::new(2));
    a.knows(b.id, b.address);
    (a, b)
}

#[test]
fn a_node_that_is_not_in_the_book_is_heard_and_answered() {
    let (mut a, mut b) = pair();
    a.endpoint.send(b.id, &urgent(1));
    both_until(&mut a, &mut b, |_, b| !b.heard.messages.is_empty());
    b.endpoint.send(a.id, &urgent(2));
    both_until(&mut a, &mut b, |a, _| !a.heard.messages.is_empty());
    assert_eq!(b.heard.messages, [(a.id, urgent(1))]);
    assert_eq!(a.heard.messages, [(b.id, urgent(2))]);
}

#[test]
fn a_host_name_is_looked_up_without_losing_the_first_message() {
    let (mut a, mut b) = pair();
    // A form of 127.0.0.1 that only the system's resolver understands.
    a.knows(b.id, format!("127.1:{}", b.address.port()));
    a.endpoint.send(b.id, &urgent(1));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1);
}

#[test]
fn each_end_of_a_new_connection_reads_the_others_opening_before_its_own_messages_leave() {
    let (mut a, mut b) = pair();
    a.endpoint.set_opening(b.id, vec![urgent(1)]);
    b.endpoint.set_opening(a.id, vec![urgent(2)]);
    a.endpoint.send(b.id, &bulky(3, 10));
    both_until(&mut a, &mut b, |_, b| !b.heard.messages.is_empty());
    assert_eq!(b.heard.messages, [(a.id, urgent(1))]);
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 2);
    assert_eq!(a.heard.messages, [(b.id, urgent(2))]);
}

#[test]
fn a_round_of_messages_takes_one_write() {
    let (mut a, mut b) = pair();
    a.endpoint.send(b.id, &urgent(0));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1);
    let before = a.endpoint.traffic().writes;
    (1..=1000).for_each(|number| a.endpoint.send(b.id, &urgent(number)));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1001);
    assert_eq!(a.endpoint.traffic().writes, before + 1);
    assert!(b.heard.messages.iter().map(|(_, envelope)| envelope.epoch.0).eq(0..=1000));
}

#[test]
fn an_urgent_message_overtakes_the_largest_bulky_one() {
    let (mut a, mut b) = pair();
    let largest = bulky(1, MAX_MESSAGE_BYTES - 16);
    a.endpoint.send(b.id, &largest);
    a.endpoint.send(b.id, &urgent(2));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 2);
    assert!(b.heard.messages == [(a.id, urgent(2)), (a.id, largest)]);
}

#[test]
fn nodes_that_call_each_other_at_once_lose_nothing() {
    let (mut a, mut b) = pair();
    b.knows(a.id, a.address);
    for number in 0..20 {
        a.endpoint.send(b.id, &urgent(number));
        b.endpoint.send(a.id, &urgent(number));
        a.turn();
        b.turn();
    }
    both_until(&mut a, &mut b, |a, b| a.heard.messages.len() + b.heard.messages.len() == 40);
    assert!(a.heard.down.is_empty() && b.heard.down.is_empty());
}

#[test]
fn a_full_link_drops_whole_messages_and_then_carries_on() {
    let mut a = Node::with(1, Limits { bulky_queue_bytes: 1 << 20, ..limits() }, None);
    let mut b = Node::new(2);
    a.knows(b.id, b.address);
    a.until(|a| {
        a.endpoint.send(b.id, &bulky(1, 100_000));
        a.endpoint.traffic().messages_dropped > 0
    });
    let queued = a.endpoint.traffic().messages_out as usize;
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == queued);
    a.endpoint.send(b.id, &bulky(2, 1));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == queued + 1);
}

#[test]
fn a_dead_peer_is_reported_and_found_again_where_the_membership_says() {
    let (mut a, mut b) = pair();
    a.endpoint.send(b.id, &urgent(1));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1);
    drop(b);
    a.until(|a| a.heard.down == [NodeId(2)]);

    let mut b = Node::new(2);
    a.knows(b.id, b.address);
    a.endpoint.send(b.id, &urgent(2));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1);
}

#[test]
fn a_restarted_peer_replaces_its_half_open_connection() {
    let (mut old, mut b) = pair();
    old.endpoint.send(b.id, &urgent(1));
    both_until(&mut old, &mut b, |_, b| b.heard.messages.len() == 1);

    let mut new = Node::new(1);
    new.knows(b.id, b.address);
    new.endpoint.send(b.id, &urgent(2));
    both_until(&mut new, &mut b, |_, b| b.heard.messages.len() == 2);
    b.endpoint.send(new.id, &urgent(3));
    both_until(&mut new, &mut b, |new, _| new.heard.messages.len() == 1);
    assert!(b.heard.down.is_empty());
}

#[test]
fn another_node_at_the_same_address_gets_none_of_the_messages() {
    let (mut a, mut other) = (Node::new(1), Node::new(3));
    a.knows(NodeId(2), other.address);
    a.endpoint.send(NodeId(2), &urgent(1));
    both_until(&mut a, &mut other, |a, _| !a.heard.down.is_empty());
    assert!(other.heard.messages.is_empty());
}

/// Has the kernel discard every packet for a socket, as a partition would. No packet has so
/// high a time to live. A socket filter would do too, but newer kernels allow that only to root.
fn deafen(socket: SockRef<'_>) {
    socket.set_min_ttl_v4(255).unwrap();
}

fn pick_up(listener: &TcpListener, caller: &mut Node) -> TcpStream {
    let mut socket = None;
    caller.until(|caller| {
        caller.endpoint.send(NodeId(2), &urgent(0));
        socket = listener.accept().ok();
        socket.is_some()
    });
    socket.unwrap().0
}

#[test]
fn a_link_whose_packets_vanish_is_dialled_afresh_until_they_get_through() {
    let (connect, stall) = (Duration::from_millis(100), Duration::from_millis(300));
    let mut a = Node::with(1, Limits { connect, stall, ..limits() }, None);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    a.knows(NodeId(2), listener.local_addr().unwrap());
    let mut first = pick_up(&listener, &mut a);
    let mut reply = Vec::new();
    Reply(Ok(Identity {
        cluster: CLUSTER,
        machine: MACHINE,
        genesis: Default::default(),
        node: NodeId(2),
    }))
    .append(&mut reply);
    first.write_all(&reply).unwrap();

    deafen(SockRef::from(&first));
    deafen(SockRef::from(&listener));
    // Once for the stall, and then for calls that nobody picks up. TCP alone would take minutes.
    a.until(|a| {
        a.endpoint.send(NodeId(2), &urgent(0));
        a.heard.down.len() >= 3
    });

    SockRef::from(&listener).set_min_ttl_v4(0).unwrap();
    let mut second = pick_up(&listener, &mut a);
    second.set_nonblocking(true).unwrap();
    a.until(|_| second.read(&mut [0]).is_ok());
}

#[test]
fn two_nodes_that_are_in_different_drafts_of_format_7_make_no_link() {
    for (format, is_linked) in [(LogFormat::V6, true), (LogFormat::V7, false)] {
        let (mut a, listener) = (Node::new(1), TcpListener::bind("127.0.0.1:0").unwrap());
        listener.set_nonblocking(true).unwrap();
        a.knows(NodeId(2), listener.local_addr().unwrap());
        let (mut call, mut reply) = (pick_up(&listener, &mut a), Vec::new());
        let (genesis, node) = (Default::default(), NodeId(2));
        let edition = Edition { format, draft: Draft(Draft::OURS.0 + 1) };
        Reply(Ok(Identity { cluster: CLUSTER, machine: MACHINE, genesis, node }))
            .append_with(Some(edition), &mut reply);
        frame::append(&codec::encode(&urgent(7)), &mut reply);
        call.write_all(&reply).unwrap();
        a.until(|a| !a.heard.messages.is_empty() || !a.heard.down.is_empty());
        assert_eq!(!a.heard.messages.is_empty(), is_linked);
    }
}

#[test]
fn a_wait_without_a_deadline_ends_when_another_thread_says_so() {
    let mut node = Node::new(1);
    for _ in 0..3 {
        let waker = node.endpoint.waker();
        std::thread::spawn(move || waker.wake());
        let long = Instant::now() + Duration::from_secs(30);
        node.endpoint.wait(Some(long)).unwrap();
        assert!(Instant::now() < long);
    }
}

#[test]
fn stalled_links_share_one_budget_and_leave_room_for_the_largest_message() {
    const BUDGET: usize = 4 << 20;
    const MESSAGE_BYTES: usize = 50_000;
    let mut a = Node::with(1, Limits { bulky_queue_bytes: BUDGET, ..limits() }, None);
    let mut b = Node::new(2);
    a.knows(b.id, b.address);
    // Nothing leaves before the flush, so until then every link is stalled.
    for stalled in (0..100).flat_map(|_| 10..20) {
        a.endpoint.send(NodeId(stalled), &bulky(1, MESSAGE_BYTES));
    }
    let queued_bytes = a.endpoint.traffic().messages_out as usize * MESSAGE_BYTES;
    assert!((BUDGET / 2..BUDGET).contains(&queued_bytes), "{queued_bytes} bytes are queued");

    a.endpoint.send(b.id, &bulky(2, MAX_MESSAGE_BYTES - 100));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1);
}

#[test]
fn a_link_that_has_failed_holds_little_until_it_is_up_again() {
    let (mut a, mut b) = pair();
    a.endpoint.send(b.id, &bulky(1, 1));
    both_until(&mut a, &mut b, |_, b| b.heard.messages.len() == 1);
    drop(b);
    a.until(|a| a.heard.down == [NodeId(2)]);
    (0..100).for_each(|_| a.endpoint.send(NodeId(2), &bulky(2, 100_000)));
    assert!(a.endpoint.traffic().messages_dropped > 80);
}

#[test]
fn calls_to_many_dead_peers_slow_down_and_still_find_one_that_returns() {
    const DEAD: u32 = 200;
    let redial = Duration::from_millis(50);
    let mut a = Node::with(1, Limits { redial, ..limits() }, None);
    // It is bound and does not listen, so it refuses every call.
    let closed = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    closed.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let nowhere = closed.local_addr().unwrap().as_socket().unwrap();
    let peers = || (2..2 + DEAD).map(NodeId);
    let mut membership = membership_of(NodeId(2), nowhere);
    membership.nodes = peers().flat_map(|peer| membership_of(peer, nowhere).nodes).collect();
    a.endpoint.set_membership(&membership);

    let calls_a_second = |a: &mut Node| {
        let (began, before) = (Instant::now(), a.endpoint.traffic().link_failures);
        a.until(|a| {
            peers().for_each(|peer| a.endpoint.send(peer, &urgent(1)));
            began.elapsed() > redial * 25
        });
        (a.endpoint.traffic().link_failures - before) as f64 / began.elapsed().as_secs_f64()
    };
    peers().for_each(|peer| a.endpoint.send(peer, &urgent(1)));
    a.until(|a| a.heard.down.len() >= DEAD as usize);
    let at_first = calls_a_second(&mut a);
    let later = calls_a_second(&mut a);
    // At the usual pace there would be 4,000. A slow machine only makes fewer.
    assert!(later < 1500.0, "{at_first:.0} calls a second at first, and then {later:.0}");

    let mut b = Node::new(2);
    membership.nodes.extend(membership_of(b.id, b.address).nodes);
    a.endpoint.set_membership(&membership);
    both_until(&mut a, &mut b, |a, b| {
        a.endpoint.send(b.id, &urgent(2));
        !b.heard.messages.is_empty()
    });
}
