//! A client's frame, followed through the log and into the namespace.

use std::time::Duration;

use gridlog_protocol::codec;
use gridlog_protocol::wire::frontend::Response;

use crate::node::{CONN, Node};

pub fn fuzz(input: &[u8]) {
    let (mut node, _) = Node::start();
    for request in codec::decode_each(input).map_while(Result::ok) {
        node.host.on_request(CONN, request);
        node.run(1, Duration::from_millis(1));
    }
    node.run(2, Duration::from_millis(30));
    let mut answers =
        node.answers.iter().flat_map(|(_, frame)| codec::decode_each::<Response>(frame));
    assert!(answers.all(|answer| answer.is_ok()));
}
