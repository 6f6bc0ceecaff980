//! A server that does not follow the protocol, which the fourth condition of `docs/guarantees.md` rules out.

use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::value::Value;

use crate::harness::{Cluster, MAJORITY};

#[test]
#[should_panic(expected = "lying-server-is-believed")]
fn a_replica_takes_no_value_that_was_not_chosen() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("r2");
    c.lose("p > r1 Chosen");
    let (proxy, vote) = c.propose("x");
    let (epoch, slot) = (c.host("r1").cx.membership.epoch, vote.slot);
    let value = Value::no_op(vote.value.stamp);
    let lie = ToReplica::Chosen { epoch, slot, value, committed: slot };
    c.inject(&proxy, "r1", Message::Replica(lie));
    assert!(!c.value_at("r1", slot).batches().is_empty(), "lying-server-is-believed");
}
