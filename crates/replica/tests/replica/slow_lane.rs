//! The threaded executor's lanes share a thread, unless one of them would hold up the other.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, ThreadId};
use std::time::Duration;

use gridlog_execution::lane_of;
use gridlog_kv::{Op, partition_of};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::{Moment, NodeId, PartitionId, Slot, StateMachine, codec};
use gridlog_replica::{Event, Job, Round, Threaded, Tuning};
use gridlog_storage::MemFs;

use crate::log::{Log, get, membership, setup};

/// No command ends while this is locked.
static GATE: Mutex<()> = Mutex::new(());
/// The thread that answered each query.
static READERS: Mutex<Vec<(Vec<u8>, ThreadId)>> = Mutex::new(Vec::new());

#[derive(Clone)]
struct Gated;

impl StateMachine for Gated {
    const NAME: &'static str = "gated";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Gated
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {
        drop(GATE.lock());
    }

    fn read(&self, _: u64, query: &[u8], _: &mut Vec<u8>) {
        READERS.lock().unwrap().push((query.to_vec(), thread::current().id()));
    }

    fn digest(&self) -> u64 {
        0
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn checkpoint(&self, _: &mut dyn io::Write) -> io::Result<()> {
        Ok(())
    }

    fn restore(_: PartitionId, _: &mut dyn io::BufRead) -> io::Result<Self> {
        Ok(Gated)
    }
}

fn tags(replies: &[(NodeId, Replies)]) -> Vec<u64> {
    let responses = replies.iter().flat_map(|(_, replies)| codec::decode_each(&replies.bytes));
    let tag_of = |response| match response {
        Ok(Response::Result { tag, .. }) => tag.0,
        other => panic!("{other:?} is no result"),
    };
    responses.map(tag_of).collect()
}

/// An executor of two lanes that has loaded, and its events.
fn start(tuning: Tuning) -> (Threaded, impl Iterator<Item = Event>) {
    let (sink, events) = mpsc::channel();
    let sink = move |event: io::Result<Event>| _ = sink.send(event.unwrap());
    let setup = setup(NodeId(0), &Arc::new(membership(1)), tuning);
    let executor = Threaded::spawn::<Gated, _>(MemFs::new(), setup, sink).unwrap();
    let mut events = std::iter::repeat_with(move || events.recv_timeout(Duration::from_secs(120)))
        .map(Result::unwrap)
        .filter(|event| !matches!(event, Event::Saved(_)));
    executor.submit(Job::Load);
    assert!(matches!(events.next(), Some(Event::Loaded(_))));
    (executor, events)
}

fn key_on(lane: usize, length: usize) -> Vec<u8> {
    let mut keys = (0..).map(|byte| vec![byte; length]);
    keys.find(|key| lane_of(partition_of(key), 2) == lane).unwrap()
}

#[test]
fn one_thread_runs_both_lanes_of_a_round_that_is_too_small_to_be_worth_two() {
    // Too long for the round to be done on this thread.
    const KEY_BYTES: usize = 2048;
    let (executor, mut events) =
        start(Tuning { lane_wait: Duration::from_secs(3600), ..Tuning::tiny() });
    for _ in 0..20 {
        let reads = [0, 1].map(|lane| (Slot(0), get(1, &key_on(lane, KEY_BYTES)))).into();
        executor.submit(Job::Run(Arc::new(Round { reads, ..Round::default() })));
        assert!(events.any(|event| matches!(event, Event::Ran(_))));
        let mut readers = READERS.lock().unwrap();
        let ours = readers.extract_if(.., |(query, _)| query.len() > KEY_BYTES);
        let threads: Vec<_> = ours.map(|(_, thread)| thread).collect();
        assert!(matches!(threads[..], [one, other] if one == other), "{threads:?}");
        assert_ne!(threads[0], thread::current().id());
    }
}

/// Either lane may be the one that a thread takes first.
#[test]
fn a_read_is_answered_once_and_before_another_lane_s_write_has_ended() {
    for slow in [0, 1].repeat(4) {
        read_beside_a_write_that_is_stuck(&key_on(1 - slow, 1), &key_on(slow, 1));
    }
}

fn read_beside_a_write_that_is_stuck(quick: &[u8], slow: &[u8]) {
    const READ: u64 = 77;
    let (executor, mut events) = start(Tuning::tiny());
    let mut log = Log::new(&Arc::new(membership(1)));
    // Too large for the round to be done on this thread.
    log.write(Op::Put { key: slow, value: &[0; 4096] });
    let slots = (1..).map(Slot).zip(log.values.clone()).collect();
    let reads = vec![(log.end(), get(READ, quick))];

    let closed = GATE.lock();
    executor.submit(Job::Run(Arc::new(Round { slots, reads, ..Round::default() })));
    assert!(matches!(events.next(), Some(Event::Replied(early)) if tags(&early) == [READ]));
    drop(closed);
    let mut answered = Vec::new();
    loop {
        match events.next() {
            Some(Event::Replied(early)) => answered.extend(tags(&early)),
            Some(Event::Ran(outcome)) => break answered.extend(tags(&outcome.replies)),
            other => panic!("{other:?} is out of place"),
        }
    }
    assert_eq!(answered, [1]);
}
