//! State that is altered in memory, where its running digest does not see that.

use std::cell::Cell;
use std::io;
use std::sync::Arc;

use gridlog_kv::Op;
use gridlog_machine::parts::{Parts, Transactions};
use gridlog_machine::{Actions, Transaction};
use gridlog_protocol::wire::message::{Hedging, Message, ToBatcher, ToReplica};
use gridlog_protocol::wire::migration::Wanted;
use gridlog_protocol::*;
use gridlog_replica::{Event, Inline, Job, Outcome, Report, Round, Task, Tuning};
use gridlog_storage::MemFs;

use crate::log::{Log, get, membership, setup};
use crate::shard::{Shard, TICK};

thread_local! {
    /// What goes wrong with the next command, read or snapshot. A replay of it is sound.
    static FAULT: Cell<Option<fn(&mut Counter)>> = const { Cell::new(None) };
    /// What goes wrong with the next snapshot after it has passed its audit.
    static LATE_FAULT: Cell<Option<fn(&mut Counter)>> = const { Cell::new(None) };
}

/// A partition that has run this many commands has a file of its own.
const LARGE_COUNT: u64 = 200;

/// Counts its commands twice: in its contents, and in its digest.
#[derive(Clone)]
struct Counter {
    count: u64,
    digest: u64,
}

impl StateMachine for Counter {
    const NAME: &'static str = "counter";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_transactions();

    fn new(_: PartitionId) -> Self {
        Counter { count: 0, digest: 0 }
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {
        (self.count, self.digest) = (self.count + 1, self.digest + 1);
        FAULT.take().inspect(|fault| fault(self));
    }

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {
        FAULT.take().inspect(|fault| fault(&mut self.clone()));
    }

    fn digest(&self) -> u64 {
        self.digest
    }

    fn audit(&self) -> Result<(), String> {
        if self.count == self.digest { Ok(()) } else { Err("a bad bit".into()) }
    }

    fn size_bytes(&self) -> u64 {
        if self.digest < LARGE_COUNT { 8 } else { 256 << 10 }
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        let mut written = self.clone();
        FAULT.take().inspect(|fault| fault(&mut written));
        to.write_all(&written.count.to_le_bytes())
    }

    fn into_checkpoint(mut self, to: &mut dyn io::Write) -> io::Result<()> {
        LATE_FAULT.take().inspect(|fault| fault(&mut self));
        self.checkpoint(to)
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        let mut bytes = [0; 8];
        from.read_exact(&mut bytes)?;
        Ok(Counter { count: u64::from_le_bytes(bytes), digest: u64::from_le_bytes(bytes) })
    }
}

impl Transactions for Counter {
    fn commit(&mut self, _: Moment, _: &Transaction<'_>, _: &mut Vec<u8>, _: &mut Actions) {}
}

struct Rig {
    executor: Inline<Counter, MemFs>,
    log: Log,
    applied: usize,
    /// It takes no fault.
    twin: Inline<Counter, MemFs>,
}

impl Rig {
    fn new(tuning: Tuning) -> Rig {
        let first = Arc::new(membership(1));
        let [executor, twin] = [(); 2].map(|()| {
            let mut executor = Inline::new(MemFs::new(), setup(NodeId(0), &first, tuning));
            executor.run(Job::Load).unwrap();
            executor
        });
        let mut rig = Rig { executor, log: Log::new(&first), applied: 0, twin };
        rig.write(None);
        rig
    }

    /// Writes to many partitions, and says whether the state hashes are those of the twin.
    fn write(&mut self, fault: Option<fn(&mut Counter)>) -> bool {
        (0..100).for_each(|key| self.log.write(Op::Put { key: &[key], value: &[0; 40] }));
        let slots = (1..).map(Slot).zip(self.log.values.clone()).skip(self.applied).collect();
        self.applied = self.log.values.len();
        let round = Arc::new(Round { slots, ..Round::default() });
        FAULT.set(fault);
        let [own, right] = [&mut self.executor, &mut self.twin].map(|executor| {
            let events = executor.run(Job::Run(round.clone())).unwrap();
            let [Event::Ran(outcome)] = &events[..] else { panic!("{events:?}") };
            executor.save().unwrap();
            *outcome.state_hashes.last().unwrap()
        });
        own == right
    }

    /// Runs a round with a transaction, enough writes for a state hash, and a read.
    fn round(&mut self, fault: Option<fn(&mut Counter)>) -> Outcome {
        (0..10).for_each(|key| self.log.write(Op::Put { key: &[key], value: &[] }));
        self.log
            .write(Op::Swap { first: &[self.applied as u8, 0], second: &[self.applied as u8, 1] });
        let slots = (1..).map(Slot).zip(self.log.values.clone()).skip(self.applied).collect();
        self.applied = self.log.values.len();
        let reads = vec![(self.log.end(), get(0, &[0]))];
        let round = Arc::new(Round { slots, reads, ..Round::default() });
        self.twin.run(Job::Run(round.clone())).unwrap();
        FAULT.set(fault);
        let Event::Ran(outcome) = self.executor.run(Job::Run(round)).unwrap().remove(0) else {
            panic!()
        };
        self.executor.save().unwrap();
        outcome
    }

    fn export(&mut self, wanted: Wanted) -> Option<Vec<u8>> {
        let events = self.executor.run(Job::Migration(Task::Export { id: Ticket(0), wanted }));
        match events.unwrap().remove(0) {
            Event::Migration(Report::Exported { chunk, .. }) => chunk.map(|it| it.bytes.to_vec()),
            other => panic!("{other:?}"),
        }
    }

    fn audit(&mut self) -> Option<String> {
        let events = self.executor.run(Job::Audit).unwrap();
        let Event::Audited(fault) = &events[0] else { panic!("{events:?}") };
        fault.clone()
    }

    /// Takes many steps of checkpointing or scrubbing, and counts the alarms.
    fn alarms(&mut self) -> usize {
        let step = |_| {
            self.executor.checkpoint().unwrap();
            self.executor.save().unwrap()
        };
        (0..500).flat_map(step).filter(|event| matches!(event, Event::Altered(_))).count()
    }

    fn assert_is_healed_by_a_load(&mut self) {
        self.executor.run(Job::Unload).unwrap();
        self.executor.run(Job::Load).unwrap();
        assert_eq!((self.audit(), self.alarms()), (None, 0));
        assert!(self.write(None));
    }
}

const FLIP: Option<fn(&mut Counter)> = Some(|counter| counter.count ^= 64);

/// No audit would find this one.
const REPORT: Option<fn(&mut Counter)> = Some(|_| alteration::report("a bad page"));

fn without_checkpoints() -> Tuning {
    Tuning { journal_floor_bytes: 1 << 30, ..Tuning::tiny() }
}

#[test]
fn an_audit_finds_what_the_state_hashes_do_not() {
    let mut rig = Rig::new(without_checkpoints());
    assert_eq!(rig.audit(), None);
    assert!(rig.write(FLIP));
    assert!(rig.audit().unwrap().contains("a bad bit"));
    rig.assert_is_healed_by_a_load();
}

#[test]
fn an_idle_replica_finds_altered_state_by_itself() {
    let mut rig = Rig::new(without_checkpoints());
    assert_eq!(rig.alarms(), 0);
    rig.write(FLIP);
    assert_eq!(rig.alarms(), 1);
    rig.assert_is_healed_by_a_load();
}

#[test]
fn altered_state_reaches_no_checkpoint() {
    let mut rig = Rig::new(Tuning::tiny());
    rig.write(FLIP);
    while rig.executor.checkpoint().unwrap() {}
    assert_eq!(rig.alarms(), 1);
    rig.assert_is_healed_by_a_load();
}

#[test]
fn altered_state_is_sent_to_no_other_shard() {
    let mut rig = Rig::new(Tuning { migration_chunk_bytes: 1 << 20, ..without_checkpoints() });
    for fault in [None, FLIP] {
        rig.write(fault);
        let partitions = Placement::even(1).map.held_by(ShardId(0));
        let wanted = Wanted::Partitions { partitions, since: Slot(0) };
        let export = Job::Migration(Task::Export { id: Ticket(0), wanted });
        match &rig.executor.run(export).unwrap()[..] {
            [Event::Migration(Report::Exported { chunk: Some(_), .. })] if fault.is_none() => {}
            [Event::Migration(Report::Exported { chunk: None, .. }), Event::Altered(_)] => {
                assert!(fault.is_some());
            }
            other => panic!("{other:?}"),
        }
    }
}

/// As when a command has changed an altered entry. The hash that was recorded is then wrong.
#[test]
fn a_load_heals_state_whose_digest_has_gone_wrong_too() {
    let mut rig = Rig::new(without_checkpoints());
    assert!(!rig.write(Some(|counter| counter.digest ^= 64)));
    assert!(rig.audit().is_some());
    rig.assert_is_healed_by_a_load();
}

#[test]
fn a_replica_whose_state_is_altered_stops_serving_and_loads_its_disk_every_time() {
    let mut shard = Shard::new(2);
    for times in 1..=3 {
        shard.churn(50);
        shard.report(1, Event::Altered("a bad bit".into()));
        assert!(!shard.replica(1).serving);
        shard.assert_catches_up(1);
        assert_eq!(shard.nodes[1].loads, 1 + times);
        assert_eq!(shard.status(1).waiting.concat().contains("altered in memory"), times > 1);
    }
}

#[test]
fn nothing_leaves_the_lanes_once_a_state_machine_has_reported_an_alteration() {
    let mut rig = Rig::new(without_checkpoints());
    let what_left = |it: Outcome| {
        let counts = [it.replies.len(), it.submissions.len(), it.state_hashes.len()];
        (counts.map(|count| count > 0), it.alteration)
    };
    assert_eq!(what_left(rig.round(None)), ([true; 3], None));
    for fault in [REPORT, None] {
        assert_eq!(what_left(rig.round(fault)), ([false; 3], Some("a bad page".into())));
    }
    assert_eq!(rig.audit(), Some("a bad page".into()));
    rig.assert_is_healed_by_a_load();
}

#[test]
fn an_alteration_that_is_reported_during_a_load_is_not_lost() {
    let mut rig = Rig::new(without_checkpoints());
    rig.executor.run(Job::Unload).unwrap();
    FAULT.set(REPORT);
    let events = rig.executor.run(Job::Load).unwrap();
    assert!(matches!(events[..], [Event::Loaded(_), Event::Altered(_)]), "{events:?}");
    rig.assert_is_healed_by_a_load();
}

/// The batcher then sends the read to another replica.
#[test]
fn a_read_that_meets_an_alteration_is_neither_answered_nor_confirmed() {
    let mut shard = Shard::new(1);
    shard.churn(20);
    for is_altered in [false, true] {
        shard.run_for(10 * TICK);
        let node = &mut shard.nodes[0];
        (node.stalled, node.saves, node.checkpoints) = (true, false, false);
        let (epoch, watermark, queries) = (Epoch(0), shard.log.end(), get(0, b"key"));
        let hedging = Hedging::Original(Ticket(1));
        shard.tell(0, ToReplica::Read { epoch, watermark, queries, hedging });
        shard.tick();
        shard.outbox.clear();
        if is_altered {
            alteration::report("a bad page");
        }
        shard.nodes[0].stalled = false;
        shard.run_for(10 * TICK);
        let sent = shard.outbox.iter().filter(|(_, message)| {
            matches!(message, Message::Unbatcher(_) | Message::Batcher(ToBatcher::Answered { .. }))
        });
        assert_eq!(sent.count(), if is_altered { 0 } else { 2 });
    }
    shard.assert_catches_up(0);
    assert_eq!(shard.nodes[0].loads, 2);
}

#[test]
fn what_is_altered_after_its_audit_reaches_no_checkpoint_and_no_other_shard() {
    let fault: fn(&mut Counter) = |counter| {
        counter.count ^= 64;
        alteration::report("a bad page");
    };
    let mut rig = Rig::new(Tuning { migration_chunk_bytes: 1 << 20, ..Tuning::tiny() });
    // In a bundle, the audit of the next partition would fail.
    (0..LARGE_COUNT).for_each(|_| rig.log.write(Op::Put { key: &[0], value: &[] }));
    rig.write(None);
    FAULT.set(Some(fault));
    while rig.executor.checkpoint().unwrap() {}
    assert_eq!(rig.alarms(), 1);
    rig.assert_is_healed_by_a_load();

    FAULT.set(Some(fault));
    let partitions = Placement::even(1).map.held_by(ShardId(0));
    let wanted = Wanted::Partitions { partitions, since: Slot(0) };
    let events = rig.executor.run(Job::Migration(Task::Export { id: Ticket(0), wanted })).unwrap();
    assert!(matches!(
        events[..],
        [Event::Migration(Report::Exported { chunk: None, .. }), Event::Altered(_)]
    ));
}

fn every_partition() -> Wanted {
    Wanted::Partitions { partitions: Placement::even(1).map.held_by(ShardId(0)), since: Slot(0) }
}

/// The state machine reports nothing, and would load the wrong count without complaint.
#[test]
fn a_bit_that_changes_unnoticed_during_the_write_reaches_no_checkpoint_and_no_other_shard() {
    let mut rig = Rig::new(Tuning { migration_chunk_bytes: 1 << 20, ..Tuning::tiny() });
    LATE_FAULT.set(FLIP);
    while rig.executor.checkpoint().unwrap() {}
    assert_eq!(rig.alarms(), 1);
    rig.assert_is_healed_by_a_load();

    assert!(rig.export(every_partition()).is_some());
    LATE_FAULT.set(FLIP);
    assert_eq!(rig.export(every_partition()), None);
}

#[test]
fn a_chunk_in_which_any_bit_has_changed_on_its_way_is_not_installed() {
    let mut rig = Rig::new(Tuning { migration_chunk_bytes: 1, ..without_checkpoints() });
    let sound = rig.export(every_partition()).unwrap();
    let mut is_taken = |chunk: Vec<u8>| {
        let events = rig.twin.run(Job::Migration(Task::Import(chunk.into()))).unwrap();
        matches!(events[..], [Event::Migration(Report::Imported)])
    };
    assert!(is_taken(sound.clone()));
    for bit in sound.len().saturating_sub(200) * 8..sound.len() * 8 {
        let mut chunk = sound.clone();
        chunk[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_taken(chunk), "bit {bit}");
    }
}

#[test]
fn a_global_state_that_has_changed_on_its_way_replaces_no_disk() {
    let mut rig = Rig::new(without_checkpoints());
    let mut chunk = rig.export(Wanted::GlobalState(ShardId(1))).unwrap();
    // The ID of the log, which would decode.
    chunk[1] ^= 2;
    rig.executor.run(Job::Migration(Task::StartFrom(chunk.into()))).unwrap();
    rig.assert_is_healed_by_a_load();
}
