//! Writes go on during a slow checkpoint, unless its copies have taken all the memory there is.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use gridlog_kv::Op;
use gridlog_protocol::{Moment, NodeId, PartitionId, Slot, StateMachine};
use gridlog_replica::{Event, Job, Round, Threaded, Tuning};
use gridlog_storage::MemFs;

use crate::log::{Log, membership, setup};

const LIMIT_BYTES: u64 = 1 << 30;
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

/// No checkpoint ends while this is locked.
static GATE: Mutex<()> = Mutex::new(());
static CHECKPOINTS_BEGUN: AtomicU64 = AtomicU64::new(0);
static COMMANDS_RUN: AtomicU64 = AtomicU64::new(0);
static RESIDENT_BYTES: AtomicU64 = AtomicU64::new(0);
static TIMES_MEASURED: AtomicU64 = AtomicU64::new(0);

/// A partition that is as large as the limit.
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
        LIMIT_BYTES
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
fn wait_until(counter: &AtomicU64, count: u64) {
    let began = Instant::now();
    while counter.load(SeqCst) < count {
        assert!(began.elapsed() < GIVE_UP_AFTER, "it never reached {count}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn writes_wait_for_a_checkpoint_only_while_the_process_is_past_its_ceiling() {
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
        let slots = (1..).map(Slot).zip(log.values.clone()).skip(sent).collect();
        sent = log.values.len();
        executor.submit(Job::Run(Arc::new(Round { slots, ..Round::default() })));
    };

    // This makes the journal long enough for a checkpoint.
    let closed = GATE.lock();
    write(&[0; 4096]);
    wait_until(&CHECKPOINTS_BEGUN, 1);
    write(b"below the ceiling");
    wait_until(&COMMANDS_RUN, 2);

    RESIDENT_BYTES.store(2 * LIMIT_BYTES, SeqCst);
    write(b"past the ceiling");
    wait_until(&TIMES_MEASURED, TIMES_MEASURED.load(SeqCst) + 50);
    assert_eq!(COMMANDS_RUN.load(SeqCst), 2);
    drop(closed);
    wait_until(&COMMANDS_RUN, 3);
}
