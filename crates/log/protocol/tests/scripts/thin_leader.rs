//! The leader's cost depends on slots a second, and on nothing else.

use gridlog_protocol::codec;

use crate::harness::{Cluster, MAJORITY, Shape};

const SLOTS: usize = 200;

/// The messages and bytes that `l1` sends or receives for each slot, over what it does when idle.
fn cost_of_a_slot(shape: Shape, payload_bytes: usize) -> (usize, usize) {
    let traffic = |payload: Option<String>| {
        let mut c = Cluster::new(shape);
        for _ in 0..SLOTS {
            payload.iter().for_each(|text| _ = c.write(text));
            c.run_ms(5);
        }
        assert_eq!(c.writes("r1").len(), payload.map_or(0, |_| SLOTS));
        let all = [c.sent("l1 > *"), c.sent("* > l1")].concat();
        (all.len(), all.iter().map(|sent| codec::encode(&sent.envelope).len()).sum::<usize>())
    };
    let (busy, idle) = (traffic(Some("x".repeat(payload_bytes))), traffic(None));
    ((busy.0 - idle.0).div_ceil(SLOTS), (busy.1 - idle.1).div_ceil(SLOTS))
}

#[test]
fn the_leaders_traffic_for_a_slot_does_not_grow_with_acceptors_replicas_or_payload() {
    let (messages, bytes) = cost_of_a_slot(MAJORITY, 10);
    assert!(messages <= 3 && bytes <= 100, "a slot costs {messages} messages and {bytes} bytes");
    for (shape, payload_bytes) in [
        (Shape { rows: 5, columns: 4, write_quorum: 3, ..MAJORITY }, 10),
        (Shape { shards: 4, replicas: 5, ..MAJORITY }, 10),
        (MAJORITY, 100_000),
    ] {
        let cost = cost_of_a_slot(shape, payload_bytes);
        // Numbers are encoded in as few bytes as they need, so the size wavers a little.
        assert!(cost.0 == messages && cost.1 <= bytes + 4, "{cost:?} with {shape:?}");
    }
}

#[test]
fn on_the_short_path_it_adds_a_message_a_row_and_does_not_grow_with_columns_replicas_or_payload() {
    let short = Shape { short_path: true, ..MAJORITY };
    let (messages, bytes) = cost_of_a_slot(short, 10);
    assert!(messages <= 6 && bytes <= 300, "a slot costs {messages} messages and {bytes} bytes");
    for (shape, payload_bytes) in [
        (Shape { columns: 4, ..short }, 10),
        (Shape { shards: 4, replicas: 5, ..short }, 10),
        (short, 100_000),
    ] {
        let cost = cost_of_a_slot(shape, payload_bytes);
        assert!(cost.0 == messages && cost.1 <= bytes + 16, "{cost:?} with {shape:?}");
    }
}
