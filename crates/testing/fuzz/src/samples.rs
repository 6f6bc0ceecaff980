//! Genuine requests, and a node that has served them.

use std::time::Duration;

use gridlog_metadata::api::Op;
use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::{ClientId, Seq, Tag, codec};

use crate::node::{CONN, Node, small_segments};

/// One of most kinds, in an order in which they succeed.
pub fn ops() -> Vec<Op<'static>> {
    let mkdir = |path| Op::Mkdir { path, mode: None, owner: None };
    let create = |path| Op::Create { path, size: Some(7), mode: None, owner: None };
    let rename = |from, to| Op::Rename { from, to, replace: true, token: None, to_token: None };
    vec![
        mkdir("/a"),
        mkdir("/a/d"),
        mkdir("/b"),
        Op::QuotaSet { path: "/a/d", names: Some(9), bytes: Some(99) },
        create("/a/d/f"),
        create("/a/d/g"),
        create("/a/h"),
        Op::LeaseAcquire { path: "/a/h", ttl_ms: 5000 },
        rename("/a/d/f", "/a/f"),
        rename("/a/f", "/b/f"),
        Op::Delete { path: "/b/f", if_version: None, token: None },
        Op::Stat { path: "/a/h" },
        Op::List { path: "/a", after: None, limit: Some(5) },
        Op::QuotaGet { path: "/a/d" },
    ]
}

/// The operations as encoded requests, numbered from `first`.
pub fn requests(client: ClientId, first: u64) -> Vec<Vec<u8>> {
    let encode = |(number, op): (u64, Op)| {
        let (tag, seq, route, bytes) = (Tag(number), Seq(number), op.route(), &codec::encode(&op));
        let partition = route.first();
        codec::encode(&match op.is_read() {
            true => Request::Read { tag, partition, query: bytes },
            false => {
                Request::Write { tag, client, seq, floor: Seq(0), route, width: 1, command: bytes }
            }
        })
    };
    (first..).zip(ops()).map(encode).collect()
}

/// Its disks hold several segments of votes, images, and a journal that carries on from them.
pub fn used_node() -> Node {
    let (mut node, client) = Node::start_with(small_segments());
    for first in [1, 101, 201] {
        for request in requests(client, first) {
            node.host.on_request(CONN, codec::decode(&request).unwrap());
            node.run(2, Duration::from_millis(5));
            node.save();
        }
    }
    node
}
