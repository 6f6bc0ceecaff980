//! A shard near its memory limit, whose replicas' reports may be late, repeated or out of order.

use std::time::Duration;

use gridlog_kv::{Answer, Op, partition_of};
use gridlog_protocol::codec;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::value::{Batch, Body};

use crate::shard::Shard;

const LIMIT: usize = 50_000;
/// One slot takes 100 ms of log time, so this is long enough for a measurement and its report.
const SETTLE_SLOTS: usize = 15;
/// Longer than a report stays current.
const SILENCE_SLOTS: usize = 150;

/// A shard with one replica for each of these limits.
fn with_limits(limits: &[usize]) -> Shard {
    let mut shard = Shard::new(limits.len() as u32);
    limits.iter().enumerate().for_each(|(index, &limit)| shard.restart_with_limit(index, limit));
    shard.settle();
    shard
}

impl Shard {
    fn restart_with_limit(&mut self, index: usize, limit: usize) {
        self.settings.state_limit_bytes = limit as u64;
        self.restart(index);
    }

    fn run_slots(&mut self, slots: usize) {
        for _ in 0..slots {
            self.log_submitted();
            self.run_for(Duration::from_millis(100));
        }
    }

    fn settle(&mut self) {
        self.run_slots(SETTLE_SLOTS);
    }

    /// Lets time pass with a proxy leader that is frozen, and returns what it was sent.
    fn settle_without_logging(&mut self) -> Vec<Batch> {
        for _ in 0..SETTLE_SLOTS {
            self.log.push(Body::Batches(Vec::new()));
            self.run_for(Duration::from_millis(100));
        }
        self.take_submitted().into_iter().map(|(_, batch)| batch).collect()
    }

    /// Says whether the write was accepted. Each key is a partition of its own.
    fn put(&mut self, key: &str, bytes: usize) -> bool {
        self.log.write(Op::Put { key: key.as_bytes(), value: &vec![0; bytes] });
        self.run_until(|shard| shard.replica(0).applied == shard.log.end());
        self.tick();
        self.tick();
        let Some(Response::Result { result, .. }) = self.replies().pop() else {
            panic!("the write was not answered");
        };
        match codec::decode(result).unwrap() {
            Answer::Done => true,
            Answer::NoRoom => false,
            other => panic!("{other:?}"),
        }
    }

    fn delete(&mut self, key: &str) {
        self.log.write(Op::Delete { key: key.as_bytes() });
    }

    fn is_quiet(&mut self) -> bool {
        self.settle_without_logging().is_empty()
    }
}

#[test]
fn growth_stops_at_the_limit_and_resumes_only_well_below_it() {
    let mut shard = with_limits(&[LIMIT]);
    assert!(shard.put("large", 0));
    shard.settle();
    let partition_bytes = shard.replica(0).state_bytes as usize;
    assert!(shard.put("large", LIMIT * 91 / 100 - partition_bytes));
    assert!(shard.is_quiet());
    assert!(shard.put("small", LIMIT * 10 / 100));
    shard.settle();
    assert!(!shard.put("large", 1));

    shard.delete("small");
    shard.settle();
    assert!(!shard.put("large", 1));
    shard.delete("large");
    shard.settle();
    assert!(shard.put("large", 1));
    assert!(shard.is_quiet());
}

#[test]
fn late_repeated_and_reordered_reports_refuse_nothing() {
    let mut shard = with_limits(&[LIMIT, LIMIT]);
    shard.put("large", 2 * LIMIT);
    let late = shard.settle_without_logging();
    assert!(!late.is_empty());
    shard.delete("large");
    shard.settle_without_logging();
    shard.settle();
    for batch in late.iter().rev().chain(&late) {
        shard.log.push(Body::Batches(vec![batch.clone()]));
        assert!(shard.put("large", 1));
    }
    shard.settle();
    assert!(shard.put("large", 1));
}

#[test]
fn a_late_report_that_there_is_memory_does_not_lift_a_newer_stop() {
    let mut shard = with_limits(&[LIMIT]);
    shard.put("large", 2 * LIMIT);
    shard.settle();
    shard.delete("large");
    let late = shard.settle_without_logging();
    shard.settle();
    assert!(shard.put("large", 2 * LIMIT));
    shard.settle();
    shard.log.push(Body::Batches(late));
    assert!(!shard.put("large", 1));
}

#[test]
fn a_late_report_from_before_a_restart_is_corrected() {
    let mut shard = with_limits(&[LIMIT]);
    shard.put("large", 2 * LIMIT);
    let late = shard.settle_without_logging();
    shard.crash(0);
    shard.delete("large");
    shard.start(0);
    shard.settle();
    shard.log.push(Body::Batches(late));
    shard.settle();
    assert!(shard.put("large", 1));
}

#[test]
fn the_smallest_limit_holds_through_the_restart_and_the_death_of_its_replica() {
    let mut shard = with_limits(&[100 * LIMIT, LIMIT]);
    shard.put("large", 2 * LIMIT);
    shard.settle();
    shard.restart_with_limit(0, 100 * LIMIT);
    shard.settle();
    shard.crash(1);
    for _ in 0..SILENCE_SLOTS {
        assert!(!shard.put("large", 1));
        shard.run_slots(1);
    }

    // The dead replica cannot withdraw its report, so its peer does.
    shard.delete("large");
    shard.settle();
    assert!(shard.put("large", 1));
    assert!(shard.is_quiet());
}

/// The planner and `gridlog shard` can ask only the replicas that are up how full a shard is.
#[test]
fn a_replica_reports_the_limit_that_its_shard_goes_by() {
    let mut shard = with_limits(&[100 * LIMIT, LIMIT]);
    shard.put("large", 2 * LIMIT);
    shard.settle();
    shard.crash(1);
    shard.run_slots(SILENCE_SLOTS);
    assert!(shard.replica(0).is_shard_full);
    assert_eq!(shard.replica(0).state_limit_bytes, LIMIT as u64);

    shard.restart_with_limit(1, 10 * LIMIT);
    shard.run_slots(SILENCE_SLOTS);
    assert_eq!(shard.replica(0).state_limit_bytes, 10 * LIMIT as u64);
}

#[test]
fn a_stop_outlasts_any_silence_of_the_whole_shard() {
    let mut shard = with_limits(&[LIMIT]);
    shard.put("large", 2 * LIMIT);
    shard.settle();
    shard.crash(0);
    shard.run_slots(SILENCE_SLOTS);
    shard.start(0);
    shard.run_until(|shard| shard.replica(0).serving);
    assert!(!shard.put("large", 1));
}

#[test]
fn raising_the_limit_lifts_the_stop() {
    let mut shard = with_limits(&[LIMIT, LIMIT]);
    shard.put("large", 2 * LIMIT);
    for index in 0..2 {
        shard.settle();
        assert!(!shard.put("large", 1));
        shard.restart_with_limit(index, 100 * LIMIT);
    }
    shard.run_slots(2 * SETTLE_SLOTS);
    assert!(shard.put("large", 1));
}

#[test]
fn a_burst_of_bulk_writes_cannot_outrun_the_reports_and_holds_back_no_small_write() {
    const BURST: usize = 200;
    let mut shard = with_limits(&[16 << 20, 16 << 20]);
    // All of them are chosen at the same log time, before any replica has applied the first.
    shard.log.hold_time(true);
    for key in 0..BURST {
        shard.log.write(Op::Put { key: &key.to_le_bytes(), value: &[0; 120 << 10] });
    }
    assert!(shard.put("small", 1));
    shard.log.hold_time(false);
    let is_told_again =
        |it: &&Response| matches!(it, Response::Refused { why: Refusal::Again, .. });
    assert!(shard.replies().iter().filter(is_told_again).count() > BURST / 2);

    shard.settle();
    assert!(shard.replica(0).state_bytes < 5 << 20);
    assert!(shard.put("bulk", 120 << 10));
    (0..2).for_each(|index| shard.assert_catches_up(index));
}

#[test]
fn bursts_of_bulk_writes_to_some_partitions_hold_back_none_to_another() {
    for loud_keys in [1, 3, 50] {
        let mut shard = with_limits(&[16 << 20, 16 << 20]);
        for _ in 0..3 {
            shard.log.hold_time(true);
            let keys = (0..).filter(|&key| partition_of(&[key]) != partition_of(b"quiet"));
            for key in keys.take(loud_keys).cycle().take(100) {
                shard.log.write(Op::Put { key: &[key], value: &[0; 120 << 10] });
            }
            shard.run_until(|shard| shard.replica(0).applied == shard.log.end());
            assert!(shard.put("quiet", 20 << 10), "beside {loud_keys}");
            shard.log.hold_time(false);
            shard.run_slots(1);
        }
        (0..2).for_each(|index| shard.assert_catches_up(index));
    }
}

#[test]
fn a_small_partition_grows_beside_one_that_has_filled_the_shard() {
    let mut shard = with_limits(&[LIMIT]);
    shard.put("large", LIMIT);
    shard.settle();
    assert!(!shard.put("large", 1));
    assert!(shard.put("small", 1));
}
