//! A partition that has outgrown its bundle can be on the disk twice, but is in memory only once.
//! A load also makes no extra copies of a large session table.

use std::cell::Cell;
use std::io;
use std::sync::Arc;

use gridlog_kv::Op;
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{Moment, NodeId, PartitionId, Principal, Slot, StateMachine};
use gridlog_replica::{Event, Inline, Job, Round, Tuning};
use gridlog_storage::{Fs, MemFs};

use crate::log::{HUB, Log, membership, reply_to, setup};

const KEY: &[u8] = b"key";
/// Each command adds this much to the state. The second takes a partition out of its bundle.
const BYTES_PER_COMMAND: u64 = 600;

thread_local! {
    /// How many restored copies exist now, the most that have existed at once, and the total.
    static ALIVE: Cell<u32> = const { Cell::new(0) };
    static MOST_ALIVE: Cell<u32> = const { Cell::new(0) };
    static RESTORED: Cell<u32> = const { Cell::new(0) };
}

/// Stands for the memory of a state that was read from a snapshot.
struct Memory;

impl Memory {
    fn new() -> Memory {
        ALIVE.set(ALIVE.get() + 1);
        MOST_ALIVE.set(MOST_ALIVE.get().max(ALIVE.get()));
        RESTORED.set(RESTORED.get() + 1);
        Memory
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        ALIVE.set(ALIVE.get() - 1);
    }
}

#[derive(Clone)]
struct Growing {
    commands: u8,
    _memory: Option<Arc<Memory>>,
}

impl StateMachine for Growing {
    const NAME: &'static str = "growing";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Growing { commands: 0, _memory: None }
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {
        self.commands += 1;
    }

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {}

    fn digest(&self) -> u64 {
        self.commands.into()
    }

    fn size_bytes(&self) -> u64 {
        u64::from(self.commands) * BYTES_PER_COMMAND
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&[self.commands])
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        let mut commands = [0];
        from.read_exact(&mut commands)?;
        Ok(Growing { commands: commands[0], _memory: Some(Arc::new(Memory::new())) })
    }
}

struct Replica {
    fs: MemFs,
    executor: Inline<Growing, MemFs>,
    log: Log,
    applied: usize,
}

impl Replica {
    /// A replica whose one partition has been checkpointed in a bundle, and has since outgrown it.
    fn outgrown() -> Replica {
        let (first, fs) = (Arc::new(membership(1)), MemFs::new());
        let executor = Inline::new(fs.clone(), setup(NodeId(0), &first, Tuning::tiny()));
        let mut replica = Replica { fs, executor, log: Log::new(&first), applied: 0 };
        replica.load();
        replica.write();
        replica.finish_checkpoint();
        assert!(!replica.has_own_file());
        replica.write();
        replica
    }

    /// Applies a command that is long enough to make a checkpoint due.
    fn write(&mut self) {
        self.log.write(Op::Put { key: KEY, value: &[0; 4096] });
        let slots = (1..).map(Slot).zip(self.log.values.clone()).skip(self.applied).collect();
        self.applied = self.log.values.len();
        self.executor.run(Job::Run(Arc::new(Round { slots, ..Round::default() }))).unwrap();
        self.executor.save().unwrap();
    }

    fn finish_checkpoint(&mut self) {
        while self.executor.checkpoint().unwrap() {}
    }

    fn has_own_file(&self) -> bool {
        self.fs.list().unwrap().iter().any(|name| name.starts_with("image-"))
    }

    fn load(&mut self) {
        let events = self.executor.run(Job::Load).unwrap();
        assert!(matches!(&events[..], [Event::Loaded(it)] if it.slot.0 == self.applied as u64));
    }
}

#[test]
fn a_load_drops_the_copy_in_a_bundle_before_it_reads_the_newer_one() {
    let mut replica = Replica::outgrown();
    assert!(replica.executor.checkpoint().unwrap() && replica.has_own_file());
    replica.load();
    assert_eq!((RESTORED.get(), MOST_ALIVE.get()), (2, 1));
}

#[test]
fn a_checkpoint_removes_a_partition_from_the_bundle_that_it_has_outgrown() {
    let mut replica = Replica::outgrown();
    replica.finish_checkpoint();
    assert!(replica.has_own_file());
    replica.load();
    assert_eq!(RESTORED.get(), 1);
}

#[test]
fn a_replay_that_leaves_its_temporary_lanes_for_many_sessions_gives_the_same_state() {
    let (first, fs) = (Arc::new(membership(1)), MemFs::new());
    let tuning = Tuning { state_limit_bytes: 16 << 20, load_threads: 64, ..Tuning::tiny() };
    let setup = setup(NodeId(0), &first, Tuning { backlog_bytes: 1 << 20, ..tuning });
    let mut executor = Inline::<gridlog_kv::Store, _>::new(fs, setup);
    let (mut log, mut applied) = (Log::new(&first), 0);
    // The first load finds the sessions in the journal, and the second in the manifest.
    for (sessions, checkpoints) in [(1000, false), (0, true), (0, false)] {
        let events = executor.run(Job::Load).unwrap();
        assert!(matches!(&events[..], [Event::Loaded(it)] if it.slot.0 == applied as u64));
        log.churn(100);
        let (reply_to, principal) = (reply_to(0), Principal(0));
        for _ in 0..sessions {
            log.broadcast(&Broadcast::OpenSession { reply_to, responder: HUB, principal });
        }
        log.churn(100);
        let slots = (1..).map(Slot).zip(log.values.clone()).skip(applied).collect();
        applied = log.values.len();
        let events = executor.run(Job::Run(Arc::new(Round { slots, ..Round::default() }))).unwrap();
        let [Event::Ran(outcome)] = &events[..] else { panic!("the round did not run") };
        assert_eq!(outcome.state_hashes.last().unwrap(), log.state_hashes.last().unwrap());
        executor.save().unwrap();
        while checkpoints && executor.checkpoint().unwrap() {}
    }
}
