//! Another node's frame, into a host that has every role.

#![no_main]

use std::time::Duration;

use gridlog_fuzz::node::{ME, Node};
use gridlog_protocol::codec;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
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
});
