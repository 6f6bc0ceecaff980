//! Checkpoints are taken on time, however often other jobs arrive for the same thread.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use gridlog_protocol::NodeId;
use gridlog_replica::{Event, Job, Saved, Task};
use gridlog_storage::MemFs;

use crate::log::{Log, membership};
use crate::threads::Driver;

/// The replica role asks for partition statistics every 20 times `patience_ms`. These are the
/// periods for 1, 10, 50, 90 and 200 ms, after one that leaves no pause at all.
const PERIODS_MS: [u64; 6] = [0, 20, 200, 1000, 1800, 4000];
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// Asks for statistics `period` after each answer, until the journal's report is as `wanted`.
fn ask_for_statistics_until(driver: &Driver, period: Duration, wanted: impl Fn(Saved) -> bool) {
    let began = Instant::now();
    let mut next = Some(began);
    loop {
        assert!(began.elapsed() < GIVE_UP_AFTER, "starved by a job every {period:?}");
        if next.take_if(|next| *next <= Instant::now()).is_some() {
            driver.executor.submit(Job::Migration(Task::Weigh));
        }
        match driver.events.recv_timeout(Duration::from_millis(1)).map(Result::unwrap) {
            Ok(Event::Saved(saved)) if wanted(saved) => return,
            Ok(Event::Migration(_)) => next = Some(Instant::now() + period),
            _ => {}
        }
    }
}

fn at_each_period(test: fn(Duration)) {
    thread::scope(|scope| {
        for period in PERIODS_MS.map(Duration::from_millis) {
            scope.spawn(move || test(period));
        }
    });
}

fn apply_enough_for_a_checkpoint(driver: &mut Driver) {
    let mut log = Log::new(&Arc::new(membership(1)));
    log.churn(300);
    driver.apply(&log);
}

#[test]
fn a_checkpoint_is_taken_however_often_other_jobs_arrive() {
    at_each_period(|period| {
        let mut driver = Driver::load(MemFs::new(), NodeId(0));
        apply_enough_for_a_checkpoint(&mut driver);
        ask_for_statistics_until(&driver, period, |saved| saved.checkpoints > 0);
    });
}

#[test]
fn checkpoints_resume_after_a_full_disk_however_often_other_jobs_arrive() {
    at_each_period(|period| {
        let fs = MemFs::new();
        let mut driver = Driver::load(fs.clone(), NodeId(0));
        fs.set_capacity(Some(fs.used_bytes()));
        apply_enough_for_a_checkpoint(&mut driver);
        ask_for_statistics_until(&driver, period, |saved| saved.lapsed);
        // Nothing reports an attempt that failed, so the disk stays full for several of them.
        thread::sleep(Duration::from_secs(1));
        fs.set_capacity(None);
        ask_for_statistics_until(&driver, period, |saved| saved.checkpoints > 0);
    });
}
