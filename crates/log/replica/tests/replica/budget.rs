//! The read budget, with the role and the lanes together.

use std::time::Duration;

use gridlog_flow::Overload;
use gridlog_kv::{MAX_ENTRY_BYTES, Op, partition_of};
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::grant::Usage;
use gridlog_protocol::wire::message::{Hedging, Message, ToBatcher, ToProxy, ToReplica};
use gridlog_protocol::wire::value::Query;
use gridlog_protocol::*;

use crate::log::{PROXIES, reply_to};
use crate::shard::{Shard, TICK};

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
        let mut queries = Vec::new();
        for &(principal, key, times) in reads {
            let (partition, bytes) = (partition_of(key), &Op::Get { key }.encode());
            let query = Query { partition, principal, reply_to: reply_to(principal.0), bytes };
            queries.extend(codec::encode(&query).repeat(times));
        }
        self.tell(
            0,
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

    /// Sends `reads`, reports them as a batcher would, and lets a tick pass. Returns the windows that
    /// the replica grants their tenants.
    fn get_and_report(&mut self, reads: &[(Principal, &[u8], usize)]) -> Vec<Cost> {
        let usage = |&(tenant, _, times): &(Principal, &[u8], usize)| {
            let cost = price::READ * times;
            Usage {
                tenant,
                done: cost,
                offered: Cost::ZERO,
                wanted: cost,
                next: cost,
                is_holding: false,
            }
        };
        self.get(Slot(0), reads);
        self.tell(0, ToReplica::Ping { sent: Time(0), usage: reads.iter().map(usage).collect() });
        self.tick();
        let windows = self.outbox.iter().rev().find_map(|(_, message)| match message {
            Message::Batcher(ToBatcher::Pong { grant, .. }) => Some(&grant.windows),
            _ => None,
        });
        windows.into_iter().flatten().map(|&(_, size)| size).collect()
    }
}

#[test]
fn deferred_reads_are_answered_though_nothing_else_arrives() {
    let mut shard = Shard::with_long_value();
    shard.get(Slot(0), &[(NOISY, b"long", 100)]);
    shard.run_until(|shard| shard.outcomes(NOISY) != (0, 0));
    assert!((1..40).contains(&shard.outcomes(NOISY).0));
    shard.run_with_receipts(30);
    assert_eq!(shard.outcomes(NOISY), (100, 0));
}

#[test]
fn a_round_answers_one_quantum_of_a_tenant_s_reads_and_another_tenant_s_beside_them() {
    let mut shard = Shard::with_long_value();
    shard.get(Slot(0), &[(NOISY, b"short", 20_000), (QUIET, b"short", 1)]);
    shard.run_until(|shard| shard.outcomes(NOISY) != (0, 0));
    assert!(shard.outcomes(NOISY).0 <= 5000, "{:?}", shard.outcomes(NOISY));
    assert_eq!(shard.outcomes(QUIET), (1, 0));
}

#[test]
fn the_budget_for_reads_grows_when_writes_make_a_round_long() {
    let [alone, beside_writes] = [0, 6].map(|writes| {
        let mut shard = Shard::with_long_value();
        (0..writes).for_each(|_| shard.log.write(Op::Put { key: b"key", value: &[7; LONG_BYTES] }));
        shard.get(Slot(0), &[(QUIET, b"short", 20_000)]);
        shard.run_until(|shard| shard.outcomes(QUIET) != (0, 0));
        shard.outcomes(QUIET).0
    });
    assert!(beside_writes > 2 * alone, "{beside_writes} against {alone}");
}

#[test]
fn a_tenant_s_answers_stop_at_its_window_until_the_unbatcher_confirms_them() {
    let mut shard = Shard::with_long_value();
    shard.settings.answer_window_bytes = 512 << 10;
    shard.restart(0);
    shard.run_until(|shard| shard.replica(0).serving);
    shard.run_for(PATIENCE);
    shard.outbox.clear();
    for _ in 0..50 {
        shard.get_and_report(&[(NOISY, b"long", 10), (QUIET, b"short", 1)]);
    }
    shard.run_for(Overload::ONSET + PATIENCE * 2);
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
fn reads_that_wait_for_a_full_window_are_no_backlog_for_which_batchers_would_hold_others() {
    let mut shard = Shard::with_long_value();
    shard.settings.answer_window_bytes = 512 << 10;
    shard.restart(0);
    shard.run_until(|shard| shard.replica(0).serving);
    for _ in 0..150 {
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
    let mut shard = Shard::with_long_value();
    keep_asking(&mut shard, flood);
    shard.run_with_receipts(45);
    assert_eq!(shard.outcomes(NOISY), (1000, 0));

    let mut shard = Shard::with_long_value();
    shard.get(Slot(0), &[(QUIET, b"short", 1)]);
    shard.get(Slot(0), flood);
    assert_eq!(keep_asking(&mut shard, &[(NOISY, b"long", 2)]), (120, 0));
}

#[test]
fn a_tenant_whose_answers_are_long_is_granted_fewer_reads_than_one_whose_answers_are_short() {
    let mut shard = Shard::with_long_value();
    let mut windows = Vec::new();
    for _ in 0..50 {
        windows = shard.get_and_report(&[(NOISY, b"long", 5), (QUIET, b"short", 1000)]);
        shard.send_receipts();
    }
    assert!(windows[0] * 20 < windows[1] && windows[1] > price::READ * 1000, "{windows:?}");
}

#[test]
fn reads_whose_answers_cannot_leave_count_as_unfinished_for_their_tenant_alone() {
    let mut shard = Shard::with_long_value();
    let report = |shard: &mut Shard| {
        shard.get_and_report(&[(NOISY, b"long", 10), (QUIET, b"short", 10)]);
        let waits = shard.outbox.iter().rev().find_map(|(_, message)| match message {
            Message::Batcher(ToBatcher::Pong { unfinished, .. }) => {
                Some([NOISY, QUIET].map(|it| unfinished.reads_of(it)))
            }
            _ => None,
        });
        waits.unwrap_or_default()
    };
    let [noisy, quiet] = (0..50).map(|_| report(&mut shard)).last().unwrap();
    assert!(noisy > PATIENCE && quiet < PATIENCE / 5, "{noisy:?}, {quiet:?}");

    shard.run_with_receipts(100);
    report(&mut shard);
    assert!(report(&mut shard)[0] < PATIENCE / 5);
}

/// Swaps `value` between two partitions. Returns the least that any proxy leader is told that it cost.
fn surcharge_for_swapping(value: &[u8]) -> Cost {
    let mut shard = Shard::new(1);
    shard.log.write(Op::Put { key: b"key", value });
    shard.run_for(PATIENCE);
    shard.outbox.clear();
    shard.log.hold_time(true);
    shard.log.write(Op::Swap { first: b"key", second: b"other" });
    let mut totals = PROXIES.map(|proxy| (proxy, Cost::ZERO));
    for _ in 0..3 {
        shard.log_submitted();
        shard.run_for(TICK * 3);
        for (to, message) in &shard.outbox {
            if let Message::Proxy(ToProxy::Surcharges(all)) = message {
                let (_, total) = totals.iter_mut().find(|it| it.0 == *to).unwrap();
                all.iter().filter(|it| it.0 == NOISY).for_each(|it| *total += it.1);
            }
        }
        if !shard.replies().is_empty() {
            break;
        }
    }
    assert!(matches!(shard.replies()[..], [Response::Result { .. }]), "{:?}", shard.replies());
    assert_eq!(shard.count(0, Note::TransactionVotesRepeated), 0);
    totals.iter().map(|it| it.1).min().unwrap()
}

#[test]
fn a_large_vote_is_submitted_at_once_and_charged_to_its_tenant() {
    assert_eq!(surcharge_for_swapping(&[7; 100]), Cost::ZERO);
    assert!(surcharge_for_swapping(&[7; MAX_ENTRY_BYTES]) >= price::logged(MAX_ENTRY_BYTES));
}
