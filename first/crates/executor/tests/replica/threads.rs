//! The threaded executor, on a real disk.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use gridlog_executor::{Threaded, Tuning};
use gridlog_kv::Store;
use gridlog_protocol::replica::{Event, Job, Round};
use gridlog_protocol::status::Mark;
use gridlog_protocol::{NodeId, Slot};
use gridlog_storage::{Fs, MemFs, RealFs};

use crate::log::{Log, membership, setup};

struct Driver {
    executor: Threaded,
    events: Receiver<io::Result<Event>>,
    dispatched: Slot,
    marks: Vec<Mark>,
}

impl Driver {
    /// The number of lanes depends on `me`.
    fn load(fs: impl Fs, me: NodeId) -> Driver {
        let (sink, events) = mpsc::channel();
        let setup = setup(me, &Arc::new(membership(1)), Tuning::tiny());
        let sink = move |event| _ = sink.send(event);
        let executor = Threaded::spawn::<Store, _>(fs, setup, sink).unwrap();
        executor.submit(Job::Load);
        let mut driver = Driver { executor, events, dispatched: Slot(0), marks: Vec::new() };
        driver.dispatched = driver.wait_for(|event| match event {
            Ok(Event::Loaded(loaded)) => Some(loaded.slot),
            _ => None,
        });
        driver
    }

    /// In rounds of many sizes, so that some run on the lanes' threads and some on this one.
    fn apply(&mut self, log: &Log) {
        while self.dispatched < log.end() {
            let through = self.dispatched.plus(1 + self.dispatched.0 % 29).min(log.end());
            let slots = (self.dispatched.0 + 1..=through.0).map(Slot);
            let slots = slots.map(|slot| (slot, log.value(slot))).collect();
            self.executor.submit(Job::Run(Arc::new(Round { slots, ..Round::default() })));
            self.dispatched = through;
        }
    }

    fn wait_for<T>(&mut self, wanted: impl Fn(&io::Result<Event>) -> Option<T>) -> T {
        loop {
            let event = self.events.recv_timeout(Duration::from_secs(120)).unwrap();
            if let Ok(Event::Ran(outcome)) = &event {
                self.marks.extend(&outcome.marks);
            }
            if let Some(found) = wanted(&event) {
                return found;
            }
            event.unwrap();
        }
    }
}

#[test]
fn threads_reach_the_same_marks_through_compactions_and_restarts_with_other_numbers_of_lanes() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(&Arc::new(membership(1)));
    let mut marks = Vec::new();
    for me in [0, 3, 1] {
        let mut driver = Driver::load(RealFs::new(folder.path()).unwrap(), NodeId(me));
        log.churn(500);
        driver.apply(&log);
        driver.wait_for(|event| match event {
            Ok(Event::Saved(it)) => (it.durable == log.end() && it.compactions > 0).then_some(()),
            _ => None,
        });
        drop(driver.executor);
        marks.extend(driver.marks);
        for event in driver.events {
            if let Event::Ran(outcome) = event.unwrap() {
                marks.extend(outcome.marks);
            }
        }
    }
    assert_eq!(marks, log.marks);
}

#[test]
fn a_failed_write_is_fatal() {
    let fs = MemFs::new();
    let mut driver = Driver::load(fs.clone(), NodeId(0));
    fs.fail_after(Some(2));
    driver.apply(&Log::new(&Arc::new(membership(1))));
    let error = driver.wait_for(|event| event.as_ref().err().map(ToString::to_string));
    assert!(error.contains("syncing the checkpoint failed"), "{error}");
}
