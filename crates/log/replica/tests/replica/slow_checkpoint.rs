//! Writes go on during a slow checkpoint, unless its copies have taken all the memory there is.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use gridlog_kv::Op;
use gridlog_protocol::wire::value::Body;
use gridlog_protocol::{Moment, NodeId, PartitionId, Slot, StateMachine};
use gridlog_replica::{Event, Job, Round, Threaded, Tuning};
use gridlog_storage::MemFs;

use crate::log::{Log, membership, setup};

const LIMIT_BYTES: u64 = 1 << 30;
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

/// The tests share the statics below, so they take turns.
static TURN: Mutex<()> = Mutex::new(());
/// No checkpoint ends while this is locked.
static GATE: Mutex<()> = Mutex::new(());
static CHECKPOINTS_BEGUN: AtomicU64 = AtomicU64::new(0);
static COMMANDS_RUN: AtomicU64 = AtomicU64::new(0);
static RESIDENT_BYTES: AtomicU64 = AtomicU64::new(0);
static STATE_BYTES: AtomicU64 = AtomicU64::new(0);
static TIMES_MEASURED: AtomicU64 = AtomicU64::new(0);

/// A partition that takes `STATE_BYTES`.
#[derive(Clone)]
struct Large;

impl StateMachine for Large {
    const NAME: &'static str = "large";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Large
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {
        COMMANDS_RUN.fetch_add(1, SeqCst);
    }

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {}

    fn digest(&self) -> u64 {
        0
    }

    fn size_bytes(&self) -> u64 {
        STATE_BYTES.load(SeqCst)
    }

    fn checkpoint(&self, _: &mut dyn io::Write) -> io::Result<()> {
        CHECKPOINTS_BEGUN.fetch_add(1, SeqCst);
        drop(GATE.lock());
        Ok(())
    }

    fn restore(_: PartitionId, _: &mut dyn io::BufRead) -> io::Result<Self> {
        Ok(Large)
    }
}

fn resident_bytes() -> u64 {
    TIMES_MEASURED.fetch_add(1, SeqCst);
    RESIDENT_BYTES.load(SeqCst)
}

#[track_caller]
fn wait_until(is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < GIVE_UP_AFTER, "it never happened");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn writes_wait_for_a_checkpoint_only_while_the_process_is_past_its_ceiling() {
    check_that_writes_wait(LIMIT_BYTES);
}

/// A replica that is catching up can double its state while one snapshot is written.
#[test]
fn writes_also_wait_for_a_checkpoint_that_began_when_the_state_was_small() {
    check_that_writes_wait(LIMIT_BYTES / 3);
}

/// The state has `first_bytes` when the checkpoint begins, and then grows to the limit.
fn check_that_writes_wait(first_bytes: u64) {
    let _turn = TURN.lock();
    [&CHECKPOINTS_BEGUN, &COMMANDS_RUN, &RESIDENT_BYTES].iter().for_each(|it| it.store(0, SeqCst));
    STATE_BYTES.store(first_bytes, SeqCst);
    let first = Arc::new(membership(1));
    let tuning = Tuning { state_limit_bytes: LIMIT_BYTES, resident_bytes, ..Tuning::tiny() };
    let (sink, events) = mpsc::channel();
    let sink = move |event: io::Result<Event>| _ = sink.send(event.unwrap());
    let setup = setup(NodeId(0), &first, tuning);
    let executor = Threaded::spawn::<Large, _>(MemFs::new(), setup, sink).unwrap();
    executor.submit(Job::Load);
    assert!(events.iter().any(|event| matches!(event, Event::Loaded(_))));
    let (mut log, mut sent) = (Log::new(&first), 0);
    let mut write = |value: &[u8]| {
        log.write(Op::Put { key: b"key", value });
        // Enough log time passes for the lanes to measure the state.
        (0..5).for_each(|_| log.push(Body::Batches(Vec::new())));
        let slots = (1..).map(Slot).zip(log.values.clone()).skip(sent).collect();
        sent = log.values.len();
        executor.submit(Job::Run(Arc::new(Round { slots, ..Round::default() })));
    };

    // This makes the journal long enough for a checkpoint.
    let closed = GATE.lock();
    write(&[0; 4096]);
    wait_until(|| CHECKPOINTS_BEGUN.load(SeqCst) >= 1);
    STATE_BYTES.store(LIMIT_BYTES, SeqCst);
    write(b"below the ceiling");
    let events = std::iter::from_fn(|| events.recv_timeout(GIVE_UP_AFTER).ok());
    let ran = events.filter(|event| matches!(event, Event::Ran(_))).take(2);
    assert_eq!((ran.count(), COMMANDS_RUN.load(SeqCst)), (2, 2));

    RESIDENT_BYTES.store(2 * LIMIT_BYTES, SeqCst);
    write(b"past the ceiling");
    let enough = TIMES_MEASURED.load(SeqCst) + 50;
    wait_until(|| TIMES_MEASURED.load(SeqCst) >= enough || COMMANDS_RUN.load(SeqCst) > 2);
    assert_eq!(COMMANDS_RUN.load(SeqCst), 2);
    drop(closed);
    wait_until(|| COMMANDS_RUN.load(SeqCst) >= 3);
}
