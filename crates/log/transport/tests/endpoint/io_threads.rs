//! A socket that an I/O thread looks after must behave as any other does.

use std::io::Write;
use std::net::Shutdown;

use gridlog_protocol::{Cost, codec};
use gridlog_transport::Limits;

use crate::harness::*;

/// A node that hands every client to an I/O thread at once, and some clients that it has.
fn busy_node(limits: Limits) -> (Node, Vec<Caller>) {
    let mut node =
        Node::with(1, Limits { io_threads: 2, busy_reads_per_second: 0, ..limits }, None);
    let callers = (0..40).map(|_| node.admit().0).collect();
    (node, callers)
}

#[test]
fn requests_of_every_size_arrive_in_order_up_to_the_last_before_a_close() {
    let (mut node, _others) = busy_node(limits());
    let (mut caller, conn) = node.admit();
    let words: Vec<_> = (0..600).map(|index| index.to_string().repeat(index * 7 % 3000)).collect();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            words.iter().for_each(|word| caller.say(word));
            caller.socket.shutdown(Shutdown::Write).unwrap();
        });
        node.until(|node| node.heard.closed == [conn]);
    });
    assert!(node.heard.said.iter().map(|(_, word)| word).eq(&words));
}

#[test]
fn small_and_large_answers_arrive_in_order_though_the_socket_fills() {
    let (mut node, _others) = busy_node(limits());
    for piece_bytes in [3_000, 1_000_000] {
        let (mut caller, conn) = node.admit();
        let answers: Vec<u8> = (0..12_000_000u32).map(|index| (index % 251) as u8).collect();
        for piece in answers.chunks(piece_bytes) {
            node.endpoint.answer(conn, piece);
            node.turn();
        }
        node.until(|_| caller.listen().received.len() == answers.len());
        assert!(caller.received == answers);
    }
}

#[test]
fn a_client_that_never_reads_is_cut_off_and_its_socket_is_closed() {
    let (mut node, _others) = busy_node(Limits { client_queue_bytes: 1 << 20, ..limits() });
    let (mut caller, conn) = node.admit();
    node.until(|node| {
        node.endpoint.answer(conn, &[0; 10_000]);
        node.heard.closed == [conn]
    });
    caller.fate(&mut node);
}

#[test]
fn a_client_that_gets_no_turn_is_not_read_ahead_without_bound() {
    let (mut node, _others) = busy_node(Limits { client_round: Cost::ZERO, ..limits() });
    let (caller, _) = node.admit();
    let flood = framed(&codec::encode(&"x".repeat(1000))).repeat(64);
    caller.socket.set_nonblocking(true).unwrap();
    let mut refusals = 0;
    node.until(|_| {
        refusals = if (&caller.socket).write(&flood).is_err() { refusals + 1 } else { 0 };
        refusals == 200
    });
    assert!(node.heard.said.is_empty());
}

#[test]
fn nothing_is_lost_when_a_socket_is_handed_over_in_the_middle_of_its_traffic() {
    // One read in a period of the meter makes the node busy in the next.
    let limits = Limits { io_threads: 2, busy_reads_per_second: 100, ..limits() };
    let mut node = Node::with(1, limits, None);
    let (mut caller, conn) = node.admit();
    let (mut words, mut answers) = (Vec::new(), Vec::new());
    for index in 0..300 {
        let word = index.to_string().repeat(index * 7 % 1000);
        caller.say(&word);
        node.endpoint.answer(conn, word.as_bytes());
        answers.extend_from_slice(word.as_bytes());
        words.push(word);
        node.turn();
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    node.until(|node| {
        caller.listen().received.len() == answers.len() && node.heard.said.len() == words.len()
    });
    assert!(node.heard.said.iter().map(|(_, word)| word).eq(&words));
    assert!(caller.received == answers);
}

#[test]
fn an_event_loop_that_falls_behind_uses_its_threads_however_slowly_it_reads() {
    let limits = Limits { io_threads: 1, busy_reads_per_second: u32::MAX, ..limits() };
    let mut node = Node::with(1, limits, None);
    let mut callers: Vec<_> = (0..300).map(|_| node.admit().0).collect();
    assert_eq!(node.endpoint.delegated_count(), 0);
    node.until(|node| {
        callers.iter_mut().for_each(|caller| caller.say("x"));
        node.endpoint.delegated_count() > 0
    });
}
