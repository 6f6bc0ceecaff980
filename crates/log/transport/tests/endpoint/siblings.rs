//! Links between the endpoints of one process.

use gridlog_protocol::wire::message::{Envelope, Message};
use gridlog_protocol::{Epoch, NodeId};
use gridlog_transport::{Limits, Siblings};

use crate::harness::{Node, bulky, limits, membership_of, urgent};

/// Nodes 1, 2 and so on, which know no address of each other.
fn joined<const N: usize>(limits: &Limits) -> [Node; N] {
    let all = Siblings::default();
    let mut nodes = std::array::from_fn(|index| {
        let mut node = Node::with(index as u32 + 1, limits.clone(), None);
        node.endpoint.join(&all, &format!("node-{}", node.id));
        node
    });
    nodes.iter_mut().for_each(Node::turn);
    nodes
}

fn numbers_from(node: &Node, sender: NodeId) -> Vec<u32> {
    node.heard.messages.iter().filter(|it| it.0 == sender).map(|it| it.1.epoch.0).collect()
}

#[test]
fn messages_pass_in_order_without_a_socket_and_only_once_they_are_flushed() {
    let [mut a, mut b] = joined(&limits());
    (0..3).for_each(|number| a.endpoint.pass(b.id, urgent(number)));
    b.turn();
    assert_eq!(b.heard.messages, []);
    a.turn();
    b.turn();
    assert_eq!(numbers_from(&b, a.id), [0, 1, 2]);
    assert_eq!(a.endpoint.traffic().bytes_out, 0);
}

#[test]
fn a_full_queue_drops_only_its_own_senders_messages_of_its_own_class() {
    let [mut a, mut b, mut frozen] = joined(&Limits { bulky_queue_bytes: 4 << 20, ..limits() });
    for number in 0..100 {
        a.endpoint.pass(frozen.id, bulky(number, 1 << 20));
        a.turn();
    }
    assert_eq!(a.endpoint.traffic().messages_dropped, 97);
    a.endpoint.pass(frozen.id, urgent(100));
    a.endpoint.pass(b.id, bulky(101, 1 << 20));
    b.endpoint.pass(frozen.id, bulky(102, 1 << 20));
    [&mut a, &mut b].into_iter().for_each(Node::turn);
    frozen.until(|it| it.heard.messages.len() == 5);
    assert_eq!(numbers_from(&frozen, a.id), [100, 0, 1, 2]);
    assert_eq!((numbers_from(&frozen, b.id), numbers_from(&b, a.id)), (vec![102], vec![101]));

    a.endpoint.pass(frozen.id, bulky(103, 1 << 20));
    assert_eq!(a.endpoint.traffic().messages_dropped, 97, "the queue has room again");
}

#[test]
fn a_sibling_that_ends_is_reported_after_its_last_messages() {
    let [mut a, mut b] = joined(&limits());
    (0..3).for_each(|number| a.endpoint.pass(b.id, bulky(number, 1 << 20)));
    a.turn();
    let id = a.id;
    drop(a);
    b.turn();
    assert_eq!((numbers_from(&b, id), &b.heard.down), (vec![0, 1, 2], &vec![id]));
}

#[test]
fn a_sibling_that_is_no_member_is_heard_only_as_an_outsider() {
    let [mut a, mut b] = joined(&limits());
    b.heard.host = Some((b.id, membership_of(NodeId(9), "127.0.0.1:1")));
    a.endpoint.pass(b.id, bulky(7, 10));
    a.turn();
    b.turn();
    let hello = Envelope { log: None, epoch: Epoch(7), message: Message::Hello };
    assert_eq!(b.heard.messages, [(a.id, hello)]);
}
