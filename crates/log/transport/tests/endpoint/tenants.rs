//! An endpoint shares itself between tenants, and not between connections.

use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use gridlog_protocol::wire::frontend::MAX_REQUEST_FRAME_BYTES;
use gridlog_protocol::{ConnId, Principal, codec};
use gridlog_transport::Limits;
use gridlog_transport::handshake::Greeting;
use gridlog_transport::tls::{Grant, Kind, Tls};
use rustls::{ClientConnection, StreamOwned};
use tempfile::tempdir;

use crate::harness::*;
use crate::tls::certified;

const HOSTILE: Principal = Principal(1);
const QUIET: Principal = Principal(2);

type Secured = StreamOwned<ClientConnection, TcpStream>;

/// Limits under which a round serves at most this many sayings.
fn rounds_of(sayings: usize) -> Limits {
    Limits { client_round: SAYING * sayings, ..limits() }
}

fn said_by(node: &Node, conn: ConnId) -> usize {
    node.heard.said.iter().filter(|it| it.0 == conn).count()
}

/// Connects as a gateway does, which says whom it acts for in its first request.
fn admit_for(node: &mut Node, tenant: Principal) -> (Caller, ConnId) {
    let (mut caller, conn) = node.admit();
    node.heard.tenants.insert(conn, tenant);
    caller.say("acting for");
    node.until(|node| node.heard.said.pop().is_some());
    node.heard.waits.clear();
    (caller, conn)
}

/// A node with TLS, and the certificates of two tenants that have one volume each.
fn secured_node(limits: Limits) -> (Node, [Tls; 2]) {
    let dir = tempdir().unwrap();
    let node = Node::with(1, limits, Some(certified(dir.path(), "node-1", Kind::Node)));
    let tenant = |name: &str| {
        certified(dir.path(), name, Kind::Client(Grant::Only([name.to_owned()].into())))
    };
    (node, [tenant("hostile"), tenant("quiet")])
}

/// The connection's ID, unless the node turns it away.
fn call(node: &mut Node, tls: &Tls) -> (Secured, Option<ConnId>) {
    let session = ClientConnection::new(tls.client_config(), Tls::server_name()).unwrap();
    let mut stream = StreamOwned::new(session, TcpStream::connect(node.address).unwrap());
    stream.sock.set_nodelay(true).unwrap();
    let mut greeting = Vec::new();
    Greeting::client(None, None).append(&mut greeting);
    let caller = thread::spawn(move || stream.write_all(&greeting).map(|()| stream));
    let dropped = node.endpoint.traffic().callers_dropped;
    node.heard.opened.clear();
    node.until(|node| {
        !node.heard.opened.is_empty() || node.endpoint.traffic().callers_dropped > dropped
    });
    (caller.join().unwrap().unwrap(), node.heard.opened.pop().map(|(conn, _)| conn))
}

/// Has the node read all of a frame but its end.
fn leave_unfinished(node: &mut Node, stream: &mut Secured, bytes: usize) {
    let before = node.endpoint.traffic().bytes_in;
    stream.write_all(&framed(&vec![0; MAX_REQUEST_FRAME_BYTES])[..bytes]).unwrap();
    node.until(|node| node.endpoint.traffic().bytes_in >= before + bytes as u64);
    node.turn();
}

#[test]
fn the_largest_frame_is_served_in_order_over_many_rounds() {
    const COUNT: usize = 150_000;
    let mut node = Node::with(1, rounds_of(1000), None);
    let (mut caller, _) = admit_for(&mut node, HOSTILE);
    let frame: Vec<u8> = (0..COUNT).flat_map(|number| codec::encode(&number.to_string())).collect();
    let sender = thread::spawn(move || {
        caller.write(&framed(&frame));
        caller.say(&COUNT.to_string());
        caller
    });
    let mut served = 0;
    node.until(|node| {
        assert!(node.heard.said.len() - served <= 1000, "one round served too many");
        served = node.heard.said.len();
        served == COUNT + 1
    });
    assert!((0..).zip(&node.heard.said).all(|(number, (_, said))| *said == format!("{number}")));
    sender.join().unwrap();
}

#[test]
fn a_tenant_whose_request_was_costly_is_not_read_until_another_has_had_as_much() {
    let mut node = Node::with(1, rounds_of(100), None);
    let (mut hostile, hostile_conn) = admit_for(&mut node, HOSTILE);
    let (mut quiet, quiet_conn) = admit_for(&mut node, QUIET);
    node.heard.prices.insert(HOSTILE, SAYING * 10_000);
    quiet.write(&framed(&codec::encode("").repeat(50_000)));
    node.until(|node| said_by(node, quiet_conn) > 0);
    hostile.say("first");
    node.until(|node| said_by(node, hostile_conn) == 1);
    let (before, pause) = (said_by(&node, quiet_conn), Duration::from_millis(20));

    hostile.say("second");
    (0..10).for_each(|_| node.turn());
    thread::sleep(pause);
    node.until(|node| said_by(node, hostile_conn) == 2);
    assert!(said_by(&node, quiet_conn) - before > 9000);
    let second = node.heard.said.iter().position(|it| it.1 == "second").unwrap();
    assert!(node.heard.waits[second] >= pause, "its wait is reported");
}

#[test]
fn the_wait_to_be_read_counts_a_connections_own_queue_and_a_long_round_but_no_earlier_request() {
    let mut node = Node::with(1, rounds_of(100), None);
    let (mut caller, conn) = admit_for(&mut node, QUIET);
    let pause = Duration::from_millis(20);
    caller.write(&framed(&codec::encode("").repeat(1000)));
    node.until(|node| said_by(node, conn) > 0);
    thread::sleep(pause);
    node.until(|node| said_by(node, conn) == 1000);
    assert!(node.heard.read_wait >= pause);

    let emptied = Instant::now();
    node.turn();
    caller.say("late");
    node.until(|node| said_by(node, conn) == 1001);
    assert!(node.heard.read_wait <= emptied.elapsed());

    caller.say("while the node is busy");
    thread::sleep(pause);
    node.endpoint.wait(Some(Instant::now() + Duration::from_secs(10))).unwrap();
    node.until(|node| said_by(node, conn) == 1002);
    assert!(node.heard.read_wait >= pause);
}

#[test]
fn the_wait_to_be_read_counts_a_stall_in_the_round_that_reads() {
    let mut node = Node::with(1, rounds_of(100), None);
    let (mut caller, conn) = admit_for(&mut node, QUIET);
    let pause = Duration::from_millis(50);
    caller.say("just before the node loses its core");
    while said_by(&node, conn) == 0 {
        node.endpoint.wait(Some(Instant::now() + Duration::from_secs(10))).unwrap();
        thread::sleep(pause);
        node.endpoint.receive(&mut node.heard);
    }
    assert!(node.heard.read_wait >= pause, "{:?}", node.heard.read_wait);
}

#[test]
fn a_tenant_with_many_connections_gets_no_more_than_a_tenant_with_one() {
    let mut node = Node::with(1, rounds_of(100), None);
    let mut hostile: Vec<_> = (0..100).map(|_| admit_for(&mut node, HOSTILE)).collect();
    let (mut quiet, quiet_conn) = admit_for(&mut node, QUIET);
    let flood = framed(&codec::encode("").repeat(1000));
    hostile.iter_mut().for_each(|(caller, _)| caller.write(&flood));
    quiet.write(&flood);
    node.until(|node| said_by(node, quiet_conn) == 1000);
    assert!(node.heard.said.len() < 4000, "it waited for {} others", node.heard.said.len());

    node.until(|node| node.heard.said.len() > 15_000);
    let shares: Vec<_> = hostile.iter().map(|&(_, conn)| said_by(&node, conn)).collect();
    assert!(shares.iter().all(|share| (1..400).contains(share)), "{shares:?}");
}

#[test]
fn clients_rest_after_each_round_and_the_endpoint_wakes_for_them_by_itself() {
    const COUNT: usize = 10_000;
    let mut node = Node::with(1, Limits { client_rest_factor: 19, ..rounds_of(1000) }, None);
    let (mut caller, _) = admit_for(&mut node, HOSTILE);
    let began = Instant::now();
    caller.write(&framed(&codec::encode("").repeat(COUNT)));
    let deadline = began + Duration::from_secs(60);
    while node.heard.said.len() < COUNT {
        node.endpoint.wait(Some(deadline)).unwrap();
        assert!(Instant::now() < deadline, "it slept while requests were waiting");
        node.endpoint.receive(&mut node.heard);
    }
    let rests = SAYING * (COUNT - 1000) * 19;
    assert!(began.elapsed() >= Duration::from_nanos(rests.as_nanos()));
}

/// What a tenant is charged shows in how much another tenant is served before its next request.
#[test]
fn empty_frames_and_tiny_tls_records_are_charged_for() {
    let bytes = [framed(&[]).repeat(1000), framed(&codec::encode("end"))].concat();
    let [whole, in_pieces] = [bytes.len(), 1].map(|record_bytes| {
        let (mut node, [hostile, quiet]) = secured_node(rounds_of(20));
        let (mut stream, conn) = call(&mut node, &hostile);
        let (mut other, _) = call(&mut node, &quiet);
        other.write_all(&framed(&codec::encode("").repeat(30_000))).unwrap();
        node.until(|node| !node.heard.said.is_empty());
        stream.conn.set_buffer_limit(None);
        // The node takes no turn while these are written, so their timing adds nothing to the count.
        let mut send = |bytes: &[u8], record_bytes| {
            bytes.chunks(record_bytes).for_each(|it| stream.conn.writer().write_all(it).unwrap());
            stream.flush().unwrap();
        };
        let before = node.heard.said.len();
        send(&bytes, record_bytes);
        node.until(|node| said_by(node, conn.unwrap()) == 1);
        send(&framed(&codec::encode("next")), usize::MAX);
        node.until(|node| said_by(node, conn.unwrap()) == 2);
        node.heard.said.len() - before
    });
    // Without the charges for frames and for records, these would be 11 and 476.
    assert!(whole > 80 && in_pieces > 1000, "{whole} and {in_pieces}");
}

#[test]
fn a_client_with_many_answers_unread_is_not_served_until_it_reads_them() {
    const ANSWER_BYTES: usize = 32 << 20;
    let mut node = Node::new(1);
    let (mut caller, conn) = node.admit();
    (0..32).for_each(|_| node.endpoint.answer(conn, &vec![0; ANSWER_BYTES / 32]));
    caller.say("more");
    (0..50).for_each(|_| node.turn());
    assert_eq!(node.heard.said, []);
    node.until(|node| caller.listen().received.len() == ANSWER_BYTES && node.heard.said.len() == 1);
}

#[test]
fn answers_that_a_client_has_saved_up_are_written_a_little_in_each_round() {
    const ANSWER_BYTES: usize = 32 << 20;
    let mut node = Node::new(1);
    let (mut caller, conn) = node.admit();
    (0..32).for_each(|_| node.endpoint.answer(conn, &vec![0; ANSWER_BYTES / 32]));
    node.turn();
    let mut sent = node.endpoint.traffic().bytes_out;
    node.until(|node| {
        let before = std::mem::replace(&mut sent, node.endpoint.traffic().bytes_out);
        assert!(sent - before <= 512 << 10, "one round wrote {} bytes", sent - before);
        caller.listen().received.len() == ANSWER_BYTES
    });
}

#[test]
fn when_buffers_run_out_the_largest_tenant_pays_and_not_the_largest_connection() {
    let (mut node, [hostile, quiet]) =
        secured_node(Limits { all_clients_bytes: 100_000, ..limits() });
    let (mut stream, quiet_conn) = call(&mut node, &quiet);
    leave_unfinished(&mut node, &mut stream, 15_000);
    let mut held = Vec::new();
    while node.heard.closed.is_empty() {
        let (stream, _) = held.push_mut(call(&mut node, &hostile));
        leave_unfinished(&mut node, stream, 5_000);
    }
    assert!(!node.heard.closed.contains(&quiet_conn.unwrap()));
}

#[test]
fn a_tenant_with_some_volumes_has_one_limit_for_all_its_connections() {
    let (mut node, [hostile, _]) = secured_node(Limits { tenant_bytes: 50_000, ..limits() });
    let mut held = Vec::new();
    for _ in 0..30 {
        let (stream, _) = held.push_mut(call(&mut node, &hostile));
        leave_unfinished(&mut node, stream, 10_000);
    }
    assert!((1..=5).contains(&node.endpoint.client_count()));
}

#[test]
fn a_tenant_whose_answers_pile_up_is_cut_off_at_its_limit_and_no_other_is() {
    let (mut node, [hostile, quiet]) = secured_node(Limits { tenant_bytes: 4 << 20, ..limits() });
    let callers = [&hostile, &quiet].map(|tls| call(&mut node, tls));
    let [(_, Some(flooded)), (_, Some(other))] = callers else { panic!("both are admitted") };
    for _ in 0..100 {
        node.endpoint.answer(flooded, &[0; 64 << 10]);
        node.endpoint.answer(other, &[0]);
        node.turn();
    }
    assert_eq!(node.heard.closed, [flooded]);
    assert!(node.endpoint.traffic().bytes_out < 1 << 20, "the kernel took too much to be seen");
}

#[test]
fn a_tenant_may_have_every_connection_until_another_needs_its_share() {
    let (mut node, [hostile, quiet]) = secured_node(Limits { clients: 6, ..limits() });
    let mut held = Vec::new();
    let mut admitted =
        |tls| (0..10).filter(|_| held.push_mut(call(&mut node, tls)).1.is_some()).count();
    assert_eq!([admitted(&hostile), admitted(&quiet), admitted(&hostile)], [6, 3, 0]);
}

#[test]
fn the_table_of_file_descriptors_does_not_have_to_grow_while_clients_arrive() {
    let _node = Node::with(1, Limits { connections: 1000, ..limits() }, None);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    assert!(size.trim().parse::<usize>().unwrap() >= 1000);
}
