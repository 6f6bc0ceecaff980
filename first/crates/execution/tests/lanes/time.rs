//! Log time never runs faster than real time.

use gridlog_protocol::Time;
use gridlog_protocol::value::{Stamp, Value};

use crate::harness::{Cluster, stamp};
use crate::probe::Probe;

/// The log time after each of these stamps.
fn times<const N: usize>(stamps: [(u64, Option<u64>); N]) -> [u64; N] {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    stamps.map(|(round, clock_ms)| {
        cluster.apply(Value::no_op(stamp(round, clock_ms)));
        cluster.lanes[0].common().log_ms()
    })
}

#[test]
fn time_follows_the_readings_of_one_ballot() {
    assert_eq!(times([(1, None), (1, Some(500)), (1, Some(520)), (1, Some(600))]), [0, 0, 20, 100]);
}

#[test]
fn a_new_leaders_clock_is_never_compared_with_the_old_ones() {
    let stamps = [(1, Some(0)), (1, Some(10)), (2, Some(9000)), (2, Some(9005))];
    assert_eq!(times(stamps), [0, 10, 10, 15]);
}

#[test]
fn a_recovered_old_vote_stops_time_until_a_ballot_opens() {
    let old = (1, Some(70_000));
    let stamps =
        [(2, Some(0)), old, (2, Some(50)), (2, Some(90)), (3, None), (3, Some(7)), (3, Some(9))];
    assert_eq!(times(stamps), [0, 0, 0, 0, 0, 0, 2]);
}

#[test]
fn the_ballot_that_recovered_an_old_vote_starts_time_again_when_it_opens() {
    let stamps = [(2, None), (1, Some(400)), (2, None), (2, Some(10)), (2, Some(30))];
    assert_eq!(times(stamps), [0, 0, 0, 0, 20]);
}

#[test]
fn a_reading_that_steps_back_is_not_counted_twice() {
    assert_eq!(times([(1, Some(50)), (1, Some(20)), (1, Some(60))]), [0, 0, 10]);
}

#[test]
fn fractions_of_a_millisecond_add_up_and_are_never_rounded_up() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    for micros in (0..5000).step_by(300) {
        cluster.apply(Value::no_op(Stamp { clock: Some(Time(micros)), ..stamp(1, None) }));
        assert_eq!(cluster.lanes[0].common().log_ms(), micros / 1000);
    }
}
