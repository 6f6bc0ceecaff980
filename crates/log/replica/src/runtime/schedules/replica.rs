//! A threaded executor, and the oracle that judges everything that it reports.
//!
//! The oracle is an inline executor with one lane, which runs each round first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use gridlog_execution::Submission;
use gridlog_kv::Store;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{NodeId, ShardId, Slot, Tag, Ticket, codec};
use gridlog_storage::MemFs;
use rand::Rng;
use rand::rngs::SmallRng;

use super::disk::Interleaved;
use super::workload::{Workload, replica_of};
use crate::sync::mpsc::{self, Receiver};
use crate::{Event, Inline, Job, Outcome, Report, Round, Saved, Setup, Threaded, Tuning};

const MAX_ROUNDS_IN_FLIGHT: usize = 3;

pub struct Replica {
    pub disk: MemFs,
    pub oracle: Inline<Store, MemFs>,
    /// The latest report of the running process.
    pub saved: Saved,
    /// The oracle gets moving partitions sooner, and votes for them while this replica cannot yet.
    pub is_receiving_partitions: bool,
    setup: Setup,
    /// `None` while it is stopped.
    process: Option<(Threaded, Receiver<io::Result<Event>>)>,
    /// Every slot that has been submitted, from the first.
    log: Vec<(Slot, Value)>,
    /// The oracle's state hashes.
    state_hashes: Vec<StateHash>,
    /// Every vote that the oracle has cast.
    votes: BTreeSet<Vec<u8>>,
    /// The votes that the running process has cast in rounds that have yet to be reported.
    early_votes: Vec<Vec<u8>>,
    /// The highest slot that any process has reported as durable.
    durable: Slot,
    /// The oracle's outcome of each round that has yet to be reported.
    unfinished: VecDeque<Outcome>,
    /// The oracle's replies that the running process has yet to give, each with its round. A
    /// request may have two, if a move interrupts a cross-partition command.
    unanswered: BTreeMap<Tag, Vec<(u64, Vec<u8>)>>,
    /// How many rounds have been submitted.
    rounds: u64,
    /// Requests up to this tag were made before the last restart, and may go unanswered.
    abandoned: Tag,
    /// The answer to the last task of a move, until it is taken.
    report: Option<Report>,
}

impl Replica {
    pub fn start(shard: ShardId, workload: &mut Workload) -> Replica {
        let (me, first) = (replica_of(shard), Arc::new(workload.membership.clone()));
        let setup = Setup {
            cluster: gridlog_protocol::ClusterId(1),
            me,
            shard,
            first,
            lanes: 1,
            tuning: Tuning::tiny(),
        };
        let mut oracle = Inline::new(MemFs::new(), setup.clone());
        oracle.run(Job::Load).unwrap();
        let mut replica = Replica {
            disk: MemFs::new(),
            oracle,
            saved: Saved::default(),
            is_receiving_partitions: false,
            setup,
            process: None,
            log: Vec::new(),
            state_hashes: Vec::new(),
            votes: BTreeSet::new(),
            early_votes: Vec::new(),
            durable: Slot(0),
            unfinished: VecDeque::new(),
            unanswered: BTreeMap::new(),
            rounds: 0,
            abandoned: Tag(0),
            report: None,
        };
        replica.load(&mut workload.rng);
        replica
    }

    pub fn submit(&self, job: Job) {
        self.process.as_ref().expect("it is running").0.submit(job);
    }

    /// Submits a round, and returns the votes that it must produce.
    pub fn run(&mut self, round: &Arc<Round>) -> Vec<Submission> {
        self.run_until(|replica| replica.unfinished.len() < MAX_ROUNDS_IN_FLIGHT);
        let Some(Event::Ran(expected)) = self.oracle.run(Job::Run(round.clone())).unwrap().pop()
        else {
            panic!("the oracle did not run the round")
        };
        self.rounds += 1;
        for (tag, reply) in by_tag(&expected.replies).filter(|&(tag, _)| tag > self.abandoned) {
            self.unanswered.entry(tag).or_default().push((self.rounds, reply));
        }
        self.log.extend(round.slots.iter().cloned());
        self.state_hashes.extend(&expected.state_hashes);
        let votes = expected.submissions.clone();
        self.votes.extend(sorted(&votes));
        self.unfinished.push_back(expected);
        self.submit(Job::Run(round.clone()));
        votes
    }

    /// Asks for the journal after `slot`, as a peer would. The answer is checked when it comes.
    pub fn ask_for_journal(&self, slot: Slot) {
        let (to, ticket, question) = (NodeId(9), Ticket(slot.0), Question::After(slot));
        self.submit(Job::Answer { to, ticket, question });
    }

    pub fn run_until(&mut self, condition: impl Fn(&Replica) -> bool) {
        while !condition(self) {
            self.next_event();
        }
    }

    pub fn finish_rounds(&mut self) {
        self.run_until(|replica| replica.unfinished.is_empty());
    }

    pub fn next_report(&mut self) -> Report {
        self.run_until(|replica| replica.report.is_some());
        self.report.take().expect("it has just come")
    }

    /// The last slot that has been submitted.
    pub fn end(&self) -> Slot {
        Slot(self.log.len() as u64)
    }

    /// Waits for an event, and checks it.
    fn next_event(&mut self) -> Event {
        let event = self.receive();
        self.check(&event);
        event
    }

    /// Stops the threads, whatever they are doing. They must all end, and report no error.
    pub fn shut_down(&mut self) {
        let (executor, events) = self.process.take().expect("it is running");
        drop(executor);
        events.iter().for_each(|event| self.check(&event.unwrap()));
    }

    /// Fails every further write, and then loses what was not synced.
    pub fn cut_power(&mut self, rng: &mut SmallRng) {
        self.disk.fail_after(Some(0));
        let (executor, events) = self.process.take().expect("it is running");
        drop(executor);
        events.iter().flatten().for_each(|event| self.check(&event));
        self.disk.crash(rng);
    }

    /// Loads the disk with any number of lanes, and catches up with the oracle.
    pub fn restart(&mut self, workload: &mut Workload) {
        (self.abandoned, self.saved) = (workload.last_tag(), Saved::default());
        self.unfinished.clear();
        self.unanswered.clear();
        let loaded = self.load(&mut workload.rng);
        assert!(loaded >= self.durable, "{} was durable, but {loaded} was loaded", self.durable);
        let slots = self.log[loaded.0 as usize..].to_vec();
        self.submit(Job::Run(Arc::new(Round { slots, ..Round::default() })));
        let state_hashes = loop {
            if let Event::Ran(outcome) = self.receive() {
                break outcome.state_hashes;
            }
        };
        assert!(
            state_hashes.iter().all(|state_hash| self.state_hashes.contains(state_hash)),
            "the loaded state differs"
        );
    }

    fn load(&mut self, rng: &mut SmallRng) -> Slot {
        let reply_wait = Duration::from_millis([0, 10, 1000][rng.random_range(0..3)]);
        let tuning = Tuning { reply_wait, ..self.setup.tuning };
        let setup = Setup { lanes: rng.random_range(2..=4), tuning, ..self.setup.clone() };
        let (sink, events) = mpsc::channel();
        let sink = move |event| _ = sink.send(event);
        let executor = Threaded::spawn::<Store, _>(Interleaved(self.disk.clone()), setup, sink);
        self.process = Some((executor.unwrap(), events));
        self.early_votes.clear();
        self.submit(Job::Load);
        loop {
            if let Event::Loaded(loaded) = self.next_event() {
                return loaded.slot;
            }
        }
    }

    fn receive(&self) -> Event {
        self.process.as_ref().expect("it is running").1.recv().unwrap().unwrap()
    }

    fn check(&mut self, event: &Event) {
        match event {
            Event::Damaged(damage) => panic!("the disk cannot be loaded: {}", damage.why),
            Event::Replied(replies) => self.check_replies(replies),
            Event::Voted(votes) => self.early_votes.extend(sorted(votes)),
            Event::Ran(outcome) => self.check_round(outcome),
            Event::Saved(saved) => {
                assert!(saved.durable >= self.saved.durable, "the durable slot went back");
                (self.saved, self.durable) = (*saved, self.durable.max(saved.durable));
            }
            Event::Answered { ticket, answer: Answer::Slots { values, .. }, .. } => {
                let logged = self.log[ticket.0 as usize..].iter().map(|(_, value)| value);
                assert!(values.iter().eq(logged.take(values.len())), "a peer got other slots");
            }
            Event::Migration(report) => self.report = Some(report.clone()),
            _ => {}
        }
    }

    fn check_round(&mut self, outcome: &Outcome) {
        let expected = self.unfinished.pop_front().expect("a round was reported twice");
        self.check_replies(&outcome.replies);
        let ended = self.rounds - self.unfinished.len() as u64;
        let missing = self.unanswered.values().flatten().find(|&&(round, _)| round <= ended);
        assert_eq!(missing, None, "a round ended without one of its replies");
        assert_eq!(outcome.state_hashes, expected.state_hashes, "the state hashes differ");
        // A lane may have voted in later rounds already.
        let (mut votes, mut due) = (sorted(&outcome.submissions), sorted(&expected.submissions));
        let later = Vec::from_iter(self.unfinished.iter().flat_map(|it| sorted(&it.submissions)));
        votes.extend(self.early_votes.extract_if(.., |vote| {
            due.binary_search(vote).map(|index| due.remove(index)).is_ok() || !later.contains(vote)
        }));
        votes.sort();
        if self.is_receiving_partitions {
            // When it votes depends on timing, but what it votes does not.
            assert!(
                votes.iter().all(|vote| self.votes.contains(vote)),
                "the oracle cast no such vote"
            );
        } else {
            assert_eq!(votes, sorted(&expected.submissions), "the votes differ");
        }
    }

    /// A read follows a write of its key, so one from before its watermark gets another answer.
    fn check_replies(&mut self, replies: &[(NodeId, Replies)]) {
        for (tag, reply) in by_tag(replies).filter(|&(tag, _)| tag > self.abandoned) {
            let expected = self.unanswered.entry(tag).or_default();
            let index = expected.iter().position(|(_, bytes)| *bytes == reply);
            expected
                .remove(index.unwrap_or_else(|| panic!("{tag:?} got {reply:?}, not {expected:?}")));
        }
    }
}

fn by_tag(replies: &[(NodeId, Replies)]) -> impl Iterator<Item = (Tag, Vec<u8>)> {
    let responses = replies.iter().flat_map(|(_, replies)| codec::decode_each(&replies.bytes));
    responses.map(|response| match response.unwrap() {
        response @ (Response::Result { tag, .. }
        | Response::Refused { tag, .. }
        | Response::SessionOpened { tag, .. }) => (tag, codec::encode(&response)),
        other => panic!("a replica does not say {other:?}"),
    })
}

/// The order of the submissions depends on which lanes made them.
fn sorted(submissions: &[Submission]) -> Vec<Vec<u8>> {
    let mut encoded: Vec<_> = submissions.iter().map(codec::encode).collect();
    encoded.sort();
    encoded
}
