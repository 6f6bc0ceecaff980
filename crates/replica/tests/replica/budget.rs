//! The read budget, with the role and the lanes together.

use std::time::Duration;

use gridlog_kv::{MAX_ENTRY_BYTES, Op, partition_of};
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::message::{Hedging, Message, ToReplica};
use gridlog_protocol::wire::value::Query;
use gridlog_protocol::*;

use crate::log::reply_to;
use crate::shard::Shard;

/// The tenant that also does the writing.
const NOISY: Principal = Principal(0);
const QUIET: Principal = Principal(2);
const LONG_BYTES: usize = 64 << 10;
const PATIENCE: Duration = Duration::from_millis(100);

impl Shard {
    /// With a long value under the key `long`.
    fn with_long_value() -> Shard {
        let mut shard = Shard::new(1);
        shard.log.write(Op::Put { key: b"long", value: &[7; LONG_BYTES] });
        shard.run_for(PATIENCE);
        shard.outbox.clear();
        shard
    }

    /// Sends one batch of reads, whose tags are their tenant's number.
    fn get(&mut self, watermark: Slot, reads: &[(Principal, &[u8], usize)]) {
        self.get_from(0, watermark, reads);
    }

    fn get_from(&mut self, replica: usize, watermark: Slot, reads: &[(Principal, &[u8], usize)]) {
        let mut queries = Vec::new();
        for &(principal, key, times) in reads {
            let (partition, bytes) = (partition_of(key), &Op::Get { key }.encode());
            let query = Query { partition, principal, reply_to: reply_to(principal.0), bytes };
            queries.extend(codec::encode(&query).repeat(times));
        }
        self.tell(
            replica,
            ToReplica::Read {
                epoch: Epoch(0),
                watermark,
                queries: queries.into(),
                hedging: Hedging::None,
            },
        );
    }

    /// How many of a tenant's reads have been answered, and how many refused as overloaded.
    fn outcomes(&self, Principal(tenant): Principal) -> (usize, usize) {
        let all = self.replies();
        let overloaded = Response::Refused { tag: Tag(tenant), why: Refusal::Overloaded };
        let is_answer =
            |it: &&Response| matches!(it, Response::Result { tag, .. } if tag.0 == tenant);
        (all.iter().filter(is_answer).count(), all.iter().filter(|it| **it == overloaded).count())
    }

    /// Does the unbatcher's part.
    fn send_receipts(&mut self) {
        let is_asking =
            |(_, message): &mut (NodeId, Message)| matches!(message, Message::AskReceipt(_));
        for (_, message) in self.outbox.extract_if(.., is_asking).collect::<Vec<_>>() {
            let Message::AskReceipt(receipt) = message else { unreachable!() };
            self.tell(0, ToReplica::Receipt(receipt));
        }
    }

    /// Lets time pass, with an unbatcher that confirms all answers at once.
    fn run_with_receipts(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.tick();
            self.send_receipts();
        }
    }

    fn make_contended(&mut self) {
        self.get(Slot(0), &[(NOISY, b"short", 1), (QUIET, b"short", 1)]);
        self.run_for(PATIENCE);
        self.outbox.clear();
    }
}

#[test]
fn deferred_reads_are_answered_though_nothing_else_arrives() {
    let mut shard = Shard::with_long_value();
    shard.get(Slot(0), &[(NOISY, b"long", 100)]);
    shard.run_until(|shard| shard.outcomes(NOISY) != (0, 0));
    assert!((1..40).contains(&shard.outcomes(NOISY).0));
    shard.run_for(PATIENCE);
    assert_eq!(shard.outcomes(NOISY), (100, 0));
}

#[test]
fn a_tenant_s_rounds_are_shorter_once_there_is_another_tenant() {
    let mut shard = Shard::with_long_value();
    shard.make_contended();
    shard.get(Slot(0), &[(NOISY, b"short", 3000)]);
    shard.run_until(|shard| shard.outcomes(NOISY) != (0, 0));
    assert!(shard.outcomes(NOISY).0 < 1000);
}

#[test]
fn the_budget_for_work_grows_when_something_else_makes_rounds_long() {
    let mut shard = Shard::with_long_value();
    shard.make_contended();
    shard.nodes[0].stalled = true;
    shard.get(Slot(0), &[(QUIET, b"short", 1)]);
    shard.run_for(PATIENCE / 4);
    shard.nodes[0].stalled = false;
    shard.run_until(|shard| shard.outcomes(QUIET) != (0, 0));

    shard.get(Slot(0), &[(QUIET, b"short", 3000), (NOISY, b"long", 100)]);
    shard.run_until(|shard| shard.outcomes(NOISY) != (0, 0));
    assert_eq!(shard.outcomes(QUIET), (3001, 0));
    assert_eq!(shard.outcomes(NOISY), (3, 0), "a round takes only its part of a window");
}

#[test]
fn a_tenant_s_answers_stop_at_its_window_until_the_unbatcher_confirms_them() {
    let mut shard = Shard::with_long_value();
    shard.make_contended();
    for _ in 0..50 {
        shard.get(Slot(0), &[(NOISY, b"long", 10), (QUIET, b"short", 1)]);
        shard.tick();
    }
    shard.run_for(PATIENCE * 2);
    let (answered, refused) = shard.outcomes(NOISY);
    assert!(answered * LONG_BYTES < 1 << 20, "{answered} answers are on the link");
    assert_eq!((answered + refused, shard.outcomes(QUIET)), (500, (50, 0)));

    // Every request for a receipt so far has been lost.
    shard.outbox.clear();
    shard.get(Slot(0), &[(NOISY, b"long", 1)]);
    for _ in 0..10 {
        shard.tick();
        shard.send_receipts();
    }
    assert_eq!(shard.outcomes(NOISY), (1, 0));
}

#[test]
fn a_tenant_s_deferred_reads_are_no_backlog_for_which_batchers_would_refuse_others() {
    let mut shard = Shard::with_long_value();
    shard.make_contended();
    for _ in 0..30 {
        shard.get(Slot(0), &[(NOISY, b"long", 1000)]);
        shard.tick();
        assert!(shard.replica(0).backlog < PATIENCE / 2);
    }
    assert!(shard.count(0, Note::ReadsRefused) > 10_000);
}

#[test]
fn one_tenant_cannot_fill_the_queue_of_reads_that_wait_for_their_watermark() {
    let mut shard = Shard::new(1);
    shard.settings.state_limit_bytes = 64 << 20;
    shard.restart(0);
    shard.run_until(|shard| shard.replica(0).serving);
    let watermark = shard.log.end().next();
    (0..40).for_each(|_| shard.get(watermark, &[(NOISY, &[0; 1000], 1000)]));
    shard.get(watermark, &[(NOISY, &[0; 1000], 1), (QUIET, b"short", 1)]);
    shard.tick();
    shard.tick();
    assert!(shard.outcomes(NOISY).1 > 32_000, "more than half of the buffer limit waits");

    shard.log.write(Op::Put { key: b"short", value: b"" });
    shard.run_until(|shard| shard.outcomes(QUIET) != (0, 0));
    assert_eq!(shard.outcomes(QUIET), (1, 0));
}

/// The noisy tenant sends `reads` in each of 50 ticks, and its unbatcher confirms answers at once.
/// Returns how many were answered, and how many refused.
fn keep_asking(shard: &mut Shard, reads: &[(Principal, &[u8], usize)]) -> (usize, usize) {
    for _ in 0..50 {
        shard.get(Slot(0), reads);
        shard.run_with_receipts(1);
    }
    shard.run_with_receipts(15);
    shard.outcomes(NOISY)
}

#[test]
fn a_backlog_of_long_answers_is_worked_off_beside_other_tenants_too() {
    let flood: &[(Principal, &[u8], usize)] = &[(NOISY, b"long", 20)];
    assert_eq!(keep_asking(&mut Shard::with_long_value(), flood), (1000, 0));

    let mut shard = Shard::with_long_value();
    shard.make_contended();
    shard.get(Slot(0), flood);
    assert_eq!(keep_asking(&mut shard, &[(NOISY, b"long", 2)]), (120, 0));
}

#[test]
fn the_planner_is_not_a_second_tenant() {
    let mut shard = Shard::with_long_value();
    shard.get(Slot(0), &[(NOISY, b"short", 1), (Principal::of_node(7), b"short", 1)]);
    let large = &[7; MAX_ENTRY_BYTES];
    assert_eq!(time_to_swap_on(shard, large), time_to_swap(large, false));
}

/// Swaps `value` between two partitions 30 times, each time once the last swap has been answered.
/// Returns how long that took.
fn time_to_swap(value: &[u8], is_contended: bool) -> Duration {
    let mut shard = Shard::with_long_value();
    if is_contended {
        shard.make_contended();
    }
    time_to_swap_on(shard, value)
}

fn time_to_swap_on(mut shard: Shard, value: &[u8]) -> Duration {
    shard.log.write(Op::Put { key: b"key", value });
    shard.run_for(PATIENCE);
    shard.log.hold_time(true);
    let mut elapsed = Duration::ZERO;
    for _ in 0..30 {
        shard.outbox.clear();
        shard.log.write(Op::Swap { first: b"key", second: b"other" });
        while shard.replies().is_empty() {
            shard.log_submitted();
            shard.run_for(PATIENCE / 10);
            elapsed += PATIENCE / 10;
        }
        // A peer of the responder may answer too.
        let replies = shard.replies();
        let are_results = replies.iter().all(|it| matches!(it, Response::Result { .. }));
        assert!(are_results && replies.len() <= shard.nodes.len(), "{replies:?}");
    }
    elapsed
}

#[test]
fn large_votes_are_paced_only_beside_other_tenants_and_still_commit() {
    let (small, large) = (&[7; 100], &[7; MAX_ENTRY_BYTES]);
    let prompt = time_to_swap(small, false);
    assert_eq!([time_to_swap(large, false), time_to_swap(small, true)], [prompt; 2]);
    let paced = time_to_swap(large, true);
    assert!((3.0..4.0).contains(&paced.as_secs_f64()) && paced > prompt, "{paced:?} {prompt:?}");
}

#[test]
fn the_replicas_of_a_shard_share_one_rate_for_large_votes() {
    let mut shard = Shard::new(3);
    for replica in 0..3 {
        shard.get_from(replica, Slot(0), &[(NOISY, b"short", 1), (QUIET, b"short", 1)]);
    }
    let paced = time_to_swap_on(shard, &[7; MAX_ENTRY_BYTES]);
    assert!((3.0..4.0).contains(&paced.as_secs_f64()), "{paced:?}");
}
