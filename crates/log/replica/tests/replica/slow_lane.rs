//! One lane of the threaded executor falls behind the other.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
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

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {}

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

#[test]
fn a_read_is_answered_once_and_before_another_lane_s_write_has_ended() {
    const READ: u64 = 77;
    let first = Arc::new(membership(1));
    let (sink, events) = mpsc::channel();
    let sink = move |event: io::Result<Event>| _ = sink.send(event.unwrap());
    let setup = setup(NodeId(0), &first, Tuning::tiny());
    let executor = Threaded::spawn::<Gated, _>(MemFs::new(), setup, sink).unwrap();
    let mut events = std::iter::repeat_with(|| events.recv_timeout(Duration::from_secs(120)))
        .map(Result::unwrap)
        .filter(|event| !matches!(event, Event::Saved(_)));
    executor.submit(Job::Load);
    assert!(matches!(events.next(), Some(Event::Loaded(_))));

    let [slow, quick] =
        [0, 1].map(|lane| (0..).map(|key| [key]).find(|key| lane_of(partition_of(key), 2) == lane));
    let mut log = Log::new(&first);
    // Too large for the round to be done on this thread.
    log.write(Op::Put { key: &slow.unwrap(), value: &[0; 4096] });
    let slots = (1..).map(Slot).zip(log.values.clone()).collect();
    let reads = vec![(log.end(), get(READ, &quick.unwrap()))];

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
