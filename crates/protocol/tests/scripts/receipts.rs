//! An unbatcher slows the answers of a tenant that is not reading them, and nobody else's.

use gridlog_protocol::Principal;
use gridlog_protocol::wire::message::Message;
use gridlog_protocol::wire::receipt::Receipt;

use crate::harness::{Cluster, MAJORITY};

const SLOW: Principal = Principal(1);
const PROMPT: Principal = Principal(2);

/// How many milliseconds it takes to get a receipt for the tenant's answers.
fn receipt_ms(c: &mut Cluster, principal: Principal) -> u64 {
    c.forget_sent();
    c.inject("r1", "u1", Message::AskReceipt(Receipt { principal, through_bytes: 1 }));
    let has_come = |_: &u64| {
        c.run_ms(1);
        !c.sent("u1 > r1 Receipt").is_empty()
    };
    (1..1000).find(has_come).expect("no receipt is withheld")
}

#[test]
fn receipts_are_delayed_only_for_a_tenant_whose_answers_are_piling_up() {
    let mut c = Cluster::new(MAJORITY);
    let usual = receipt_ms(&mut c, SLOW);
    c.host("u1").on_answers_unread(SLOW);
    assert_eq!(receipt_ms(&mut c, PROMPT), usual);
    assert!(receipt_ms(&mut c, SLOW) > usual + 10);
    c.run_ms(100);
    assert_eq!(receipt_ms(&mut c, SLOW), usual);
}
