//! A replica that loads a second time first gives back the memory of its old state.
//!
//! This is a program of its own with one test, because it measures the whole process.

#[path = "replica/log.rs"]
#[allow(dead_code, reason = "the other tests use the rest")]
mod log;

use std::sync::{Arc, mpsc};
use std::{fs, io};

use gridlog_kv::Op;
use gridlog_protocol::{Moment, NodeId, PartitionId, Slot, StateMachine};
use gridlog_replica::{Event, Job, Round, Threaded, Tuning};
use gridlog_storage::MemFs;

use crate::log::{Log, membership, setup};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STATE_MIB: usize = 128;
const BLOCK_BYTES: usize = 4 << 10;

/// A state with holes in its pages, such as the copies made during a checkpoint leave. The
/// allocator leaves pages with holes to the thread that made them.
#[derive(Clone, Default)]
struct Fragmented(Vec<Vec<u8>>);

impl StateMachine for Fragmented {
    const NAME: &'static str = "fragmented";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Fragmented::default()
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {
        self.0 = vec![vec![1; BLOCK_BYTES]; (STATE_MIB << 20) / BLOCK_BYTES];
        self.0.iter_mut().step_by(4).for_each(|block| *block = Vec::new());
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
        Ok(Fragmented::default())
    }
}

fn resident_mib() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    kib.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// Builds the state with a command of this size, and says how much of it is resident after a load
/// from an empty disk.
fn mib_kept_after_reload(command_bytes: usize) -> usize {
    let first = Arc::new(membership(1));
    let (sink, events) = mpsc::channel();
    let sink = move |event: io::Result<Event>| _ = sink.send(event.unwrap());
    let setup = setup(NodeId(0), &first, Tuning::default());
    let executor = Threaded::spawn::<Fragmented, _>(MemFs::new(), setup, sink).unwrap();
    let run = |job, is_report: fn(Event) -> bool| {
        executor.submit(job);
        assert!(events.iter().any(is_report));
    };
    run(Job::Load, |event| matches!(event, Event::Loaded(_)));

    let mut log = Log::new(&first);
    log.write(Op::Put { key: b"key", value: &vec![0; command_bytes] });
    let slots = (1..).map(Slot).zip(log.values).collect();
    run(Job::Run(Arc::new(Round { slots, ..Round::default() })), |it| matches!(it, Event::Ran(_)));
    let full_mib = resident_mib();

    executor.submit(Job::Wipe);
    run(Job::Unload, |event| matches!(event, Event::Unloaded));
    run(Job::Load, |event| matches!(event, Event::Loaded(_)));
    (resident_mib() + STATE_MIB).saturating_sub(full_mib)
}

#[test]
fn the_old_state_is_given_back_whichever_thread_built_it() {
    for (thread, command_bytes) in [("the caller", 1), ("a lane", 64 << 10)] {
        let kept_mib = mib_kept_after_reload(command_bytes);
        assert!(kept_mib < STATE_MIB / 2, "{thread} has kept {kept_mib} MiB");
    }
}
