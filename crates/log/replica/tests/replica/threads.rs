//! The threaded executor, on a real disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use bytes::Bytes;
use gridlog_execution::budget::Budget;
use gridlog_kv::{Answer, Op, Store};
use gridlog_protocol::wire::catch_up::{self, Question};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{NodeId, Slot, Ticket, codec};
use gridlog_replica::{Event, Job, Round, Threaded, Tuning};
use gridlog_storage::{Fs, MemFs, RealFs};

use crate::log::{Log, get, membership, setup};

pub struct Driver {
    pub executor: Threaded,
    pub events: Receiver<io::Result<Event>>,
    dispatched: Slot,
    state_hashes: Vec<StateHash>,
}

impl Driver {
    /// The number of lanes depends on `me`.
    pub fn load(fs: impl Fs, me: NodeId) -> Driver {
        Driver::load_with(Tuning::tiny(), fs, me)
    }

    fn load_with(tuning: Tuning, fs: impl Fs, me: NodeId) -> Driver {
        let (sink, events) = mpsc::channel();
        let setup = setup(me, &Arc::new(membership(1)), tuning);
        let sink = move |event| _ = sink.send(event);
        let executor = Threaded::spawn::<Store, _>(fs, setup, sink).unwrap();
        executor.submit(Job::Load);
        let mut driver = Driver { executor, events, dispatched: Slot(0), state_hashes: Vec::new() };
        driver.dispatched = driver.wait_for(|event| match event {
            Ok(Event::Loaded(loaded)) => Some(loaded.slot),
            _ => None,
        });
        driver
    }

    /// In rounds of many sizes, so that some run on the lanes' threads and some on this one.
    pub fn apply(&mut self, log: &Log) {
        while self.dispatched < log.end() {
            let through = self.dispatched.plus(1 + self.dispatched.0 % 29).min(log.end());
            let slots = (self.dispatched.0 + 1..=through.0).map(Slot);
            let slots = slots.map(|slot| (slot, log.value(slot))).collect();
            self.executor.submit(Job::Run(Arc::new(Round { slots, ..Round::default() })));
            self.dispatched = through;
        }
    }

    /// Waits for the next round to end, and returns the tags that were answered meanwhile. Each
    /// answer must be the counter that `expected` gives for its tag.
    fn tags_answered(&mut self, expected: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut tags = Vec::new();
        loop {
            let (replies, is_end) = self.next_replies();
            for response in replies.iter().flat_map(|(_, it)| codec::decode_each(&it.bytes)) {
                let Ok(Response::Result { tag, result }) = response else { panic!("{response:?}") };
                let counter = expected(tag.0).to_le_bytes();
                assert_eq!(result, codec::encode(&Answer::Value(Some(&counter))));
                tags.push(tag.0);
            }
            if is_end {
                return tags;
            }
        }
    }

    /// Waits for replies, and says whether they came with the end of a round.
    fn next_replies(&mut self) -> (Vec<(NodeId, Replies)>, bool) {
        self.wait_for(|event| match event {
            Ok(Event::Replied(replies)) => Some((replies.clone(), false)),
            Ok(Event::Ran(outcome)) => Some((outcome.replies.clone(), true)),
            _ => None,
        })
    }

    fn wait_for<T>(&mut self, wanted: impl Fn(&io::Result<Event>) -> Option<T>) -> T {
        loop {
            let event = self.events.recv_timeout(Duration::from_secs(120)).unwrap();
            if let Ok(Event::Ran(outcome)) = &event {
                self.state_hashes.extend(&outcome.state_hashes);
            }
            if let Some(found) = wanted(&event) {
                return found;
            }
            event.unwrap();
        }
    }
}

#[test]
fn threads_reach_the_same_state_hashes_through_checkpoints_and_restarts_with_other_numbers_of_lanes()
 {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::new(&Arc::new(membership(1)));
    let mut state_hashes = Vec::new();
    for me in [0, 3, 1] {
        let mut driver = Driver::load(RealFs::new(folder.path()).unwrap(), NodeId(me));
        log.churn(500);
        driver.apply(&log);
        driver.wait_for(|event| match event {
            Ok(Event::Saved(it)) => (it.durable == log.end() && it.checkpoints > 0).then_some(()),
            _ => None,
        });
        drop(driver.executor);
        state_hashes.extend(driver.state_hashes);
        for event in driver.events {
            if let Event::Ran(outcome) = event.unwrap() {
                state_hashes.extend(outcome.state_hashes);
            }
        }
    }
    assert_eq!(state_hashes, log.state_hashes);
}

/// One lane alone answers in order, so answers that are out of order show that it had help.
#[test]
fn idle_lanes_answer_a_busy_one_s_reads_once_each_and_from_the_state_of_their_round() {
    const READS: u64 = 4800;
    const IN_FLIGHT: u64 = 3;
    // Replies then leave early only when the lanes meet to be balanced.
    let tuning = Tuning { reply_wait: Duration::MAX, ..Tuning::tiny() };
    let mut driver = Driver::load_with(tuning, MemFs::new(), NodeId(2));
    let mut log = Log::new(&Arc::new(membership(1)));
    let tags_of = |round: u64| round * READS..(round + 1) * READS;
    let queries_of = |round| tags_of(round).flat_map(|tag| get(tag, b"hot")).collect();
    driver.apply(&log);
    driver.wait_for(|event| matches!(event, Ok(Event::Ran(_))).then_some(()));

    let (mut count, mut helped, mut answered) = (0u64, 0, Vec::new());
    while helped < 50 {
        assert!(count < 30_000, "the lane has had help in only {helped} rounds");
        for queries in (count..count + IN_FLIGHT).map(queries_of).collect::<Vec<Bytes>>() {
            log.write(Op::Increment { key: b"hot", by: 1 });
            let slots = vec![(log.end(), log.value(log.end()))];
            let reads = vec![(log.end(), queries)];
            // Enough that no read is deferred to a later round.
            let budget = Budget { per_tenant: 2_000_000, ..Budget::default() };
            let round = Round { slots, reads, budget, ..Round::default() };
            driver.executor.submit(Job::Run(Arc::new(round)));
        }
        for _ in 0..IN_FLIGHT {
            answered.extend(driver.tags_answered(|tag| tag / READS + 1));
            let mut tags: Vec<_> = answered.extract_if(.., |tag| *tag / READS <= count).collect();
            helped += u32::from(!tags.is_sorted());
            tags.sort();
            assert!(tags.into_iter().eq(tags_of(count)));
            count += 1;
        }
    }
}

#[test]
fn replies_that_leave_early_come_once_each_before_their_round_ends_and_from_its_state() {
    const HOT_READS: u64 = 2000;
    const READS: u64 = HOT_READS + 64;
    const IN_FLIGHT: u64 = 3;
    let tuning = Tuning { reply_wait: Duration::ZERO, ..Tuning::tiny() };
    let mut driver = Driver::load_with(tuning, MemFs::new(), NodeId(2));
    let mut log = Log::new(&Arc::new(membership(1)));
    driver.apply(&log);
    driver.wait_for(|event| matches!(event, Ok(Event::Ran(_))).then_some(()));

    let (mut sent, mut ended, mut early) = (0, 0, 0);
    let mut unanswered = BTreeSet::new();
    while early < 300 || ended < sent {
        assert!(sent < 30_000, "replies have left early only {early} times");
        while early < 300 && sent < ended + IN_FLIGHT {
            log.write(Op::Increment { key: b"hot", by: 1 });
            let tags = sent * READS..(sent + 1) * READS;
            let query = |tag| match tag % READS {
                ..HOT_READS => get(tag, b"hot"),
                other => get(tag, &other.to_le_bytes()),
            };
            let slots = vec![(log.end(), log.value(log.end()))];
            let reads = vec![(log.end(), tags.clone().flat_map(query).collect())];
            driver.executor.submit(Job::Run(Arc::new(Round { slots, reads, ..Round::default() })));
            unanswered.extend(tags);
            sent += 1;
        }
        let (replies, is_end) = driver.next_replies();
        for response in replies.iter().flat_map(|(_, replies)| codec::decode_each(&replies.bytes)) {
            let Ok(Response::Result { tag, result }) = response else { panic!("{response:?}") };
            let count = (tag.0 / READS + 1).to_le_bytes();
            let value = (tag.0 % READS < HOT_READS).then_some(&count[..]);
            assert_eq!(result, codec::encode(&Answer::Value(value)));
            assert!(unanswered.remove(&tag.0), "{tag:?} was answered twice");
        }
        (ended, early) = (ended + u64::from(is_end), early + u64::from(!is_end));
        assert!(unanswered.first().is_none_or(|&tag| tag >= ended * READS));
    }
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

impl Driver {
    fn ask(&mut self, question: Question) -> catch_up::Answer {
        self.executor.submit(Job::Answer { to: NodeId(0), ticket: Ticket(0), question });
        self.wait_for(|event| match event {
            Ok(Event::Answered { answer, .. }) => Some(answer.clone()),
            _ => None,
        })
    }

    /// Stores all the files of `source`, and drops the state in memory.
    fn copy(&mut self, source: &mut Driver) {
        let catch_up::Answer::Files { files, chunk_bytes, placed_at, floors } =
            source.ask(Question::Checkpoint)
        else {
            panic!("the source offers no checkpoint")
        };
        let attempt = Ticket(1);
        self.executor.submit(Job::Plan { attempt, files: files.clone(), placed_at, floors });
        for file in files {
            for offset in (0..file.bytes).step_by(chunk_bytes as usize) {
                match source.ask(Question::Chunk { file, offset }) {
                    catch_up::Answer::Chunk(bytes) => {
                        self.executor.submit(Job::Store { attempt, bytes })
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
        self.executor.submit(Job::Unload);
        self.wait_for(|event| matches!(event, Ok(Event::Unloaded)).then_some(()));
    }

    /// `None` if the disk is damaged.
    fn reload(&mut self) -> Option<Slot> {
        self.executor.submit(Job::Load);
        self.wait_for(|event| match event {
            Ok(Event::Loaded(loaded)) => Some(Some(loaded.slot)),
            Ok(Event::Damaged(_)) => Some(None),
            _ => None,
        })
    }
}

/// A file is damaged between the copy and the load, which shows whether the load reads it again.
#[test]
fn a_copys_large_files_are_parsed_as_they_arrive_if_there_is_memory_and_they_stay_on_the_disk() {
    let (mut log, source_fs) = (Log::new(&Arc::new(membership(1))), MemFs::new());
    let mut source = Driver::load(source_fs.clone(), NodeId(0));
    (0..20_u8).for_each(|key| log.write(Op::Put { key: &[key], value: &[key; 3000] }));
    source.apply(&log);
    source.wait_for(|event| match event {
        Ok(Event::Saved(it)) => (it.durable == log.end() && it.checkpoints > 0).then_some(()),
        _ => None,
    });
    drop(source);
    let lasting = Tuning { journal_floor_bytes: u64::MAX / 8, ..Tuning::tiny() };
    let mut source = Driver::load_with(lasting, source_fs, NodeId(0));
    log.churn(100);

    for (state_limit_bytes, is_wiped) in [(u64::MAX, false), (u64::MAX, true), (1000, false)] {
        let fs = MemFs::new();
        let tuning = Tuning { load_cores: 64, state_limit_bytes, ..lasting };
        let mut copier = Driver::load_with(tuning, fs.clone(), NodeId(1));
        copier.copy(&mut source);
        let large = fs.list().unwrap().into_iter().find(|name| name.starts_with("image-")).unwrap();
        fs.damage(&large, 2000).unwrap();
        if is_wiped {
            copier.executor.submit(Job::Wipe);
        }
        let loaded = copier.reload();
        assert_eq!(loaded.is_some(), state_limit_bytes == u64::MAX);
        let Some(loaded) = loaded else { continue };
        assert_eq!(loaded == Slot(0), is_wiped);
        copier.dispatched = loaded;
        copier.apply(&log);
        copier.wait_for(|event| match event {
            Ok(Event::Ran(it)) => (it.state_hashes.last() == log.state_hashes.last()).then_some(()),
            _ => None,
        });
    }
}
