//! Another node's frame, into a host that has every role.

use std::time::Duration;

use gridlog_protocol::codec;

use crate::node::{ME, Node};

pub fn fuzz(input: &[u8]) {
    let (mut node, _) = Node::start();
    for envelope in codec::decode_each(input).map_while(Result::ok) {
        node.host.on_message(ME, envelope);
        node.run(1, Duration::from_millis(1));
        if !node.host.cx.membership.nodes.contains_key(&ME) {
            return;
        }
    }
    node.run(3, Duration::from_millis(150));
    node.host.status();
}
