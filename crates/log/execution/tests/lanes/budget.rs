//! The read budget. These tests count the work that a round does, and never time it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use gridlog_execution::budget::Budget;
use gridlog_execution::{Output, ReadLimits};
use gridlog_machine::parts::{ChangeFeed, Parts};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::wire::value::{Broadcast, Query, ReplyTo};
use gridlog_protocol::*;

use crate::harness::{Cluster, OWNER, Reply, Write, one, replies, two};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const BUDGET: usize = 256 * KIB;
const NOISY: Principal = OWNER;
const QUIET: Principal = Principal(8);
const UNBATCHER: NodeId = NodeId(1);

thread_local! {
    /// How many bytes of answers and how many changes the state machines have produced.
    static WORK: Cell<usize> = const { Cell::new(0) };
}

/// Answers any command or query with as many bytes as it asks for.
#[derive(Clone)]
struct Filler;

impl StateMachine for Filler {
    const NAME: &'static str = "filler";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_feed();

    fn new(_: PartitionId) -> Filler {
        Filler
    }

    fn apply(&mut self, _: Moment, command: &[u8], result: &mut Vec<u8>) {
        self.read(0, command, result);
    }

    fn read(&self, _: u64, query: &[u8], result: &mut Vec<u8>) {
        result.resize(codec::decode(query).unwrap_or(0), 7);
        WORK.set(WORK.get() + result.len());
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

    fn restore(_: PartitionId, _: &mut dyn io::BufRead) -> io::Result<Filler> {
        Ok(Filler)
    }
}

impl ChangeFeed for Filler {
    fn describe_change(&self, _: &[u8], _: &[u8], change: &mut Vec<u8>) {
        change.push(1);
    }

    /// No filter matches.
    fn show_change(_: &[u8], _: &[u8], _: &mut Vec<u8>) {
        WORK.set(WORK.get() + 1);
    }
}

/// One lane, which is given rounds as the executor gives them.
struct Rounds<S> {
    cluster: Cluster<S>,
    out: Output,
    budget: Budget,
    /// For the next round.
    queries: Vec<u8>,
    next_tag: u64,
    replies: BTreeMap<u64, Reply>,
}

impl Rounds<Filler> {
    /// With partitions 0 to 99 in use.
    fn new() -> Self {
        let mut cluster = Cluster::new(1, 1);
        let client = cluster.open();
        (0..100).for_each(|id| _ = cluster.add(&Write::new(client, 1 + u64::from(id), one(id))));
        cluster.tick(0);
        Rounds::of(cluster)
    }

    fn ask_for(&mut self, who: Principal, partition: u16, bytes: usize, times: u64) -> Range<u64> {
        self.ask(who, partition, &codec::encode(&bytes), times)
    }
}

impl<S: StateMachine> Rounds<S> {
    fn of(cluster: Cluster<S>) -> Self {
        let budget = Budget { per_tenant: BUDGET as u64, ..Budget::default() };
        let (out, queries, replies) = Default::default();
        Rounds { cluster, out, budget, queries, next_tag: 1 << 40, replies }
    }

    fn limited_to(mut self, limits: ReadLimits) -> Self {
        self.cluster.lanes = vec![self.cluster.lanes.remove(0).with_read_limits(limits)];
        self
    }

    /// Adds a query to the next round this many times, and returns their tags.
    fn ask(&mut self, who: Principal, partition: u16, query: &[u8], times: u64) -> Range<u64> {
        let first = self.next_tag;
        (0..times).for_each(|_| self.ask_through(UNBATCHER, who, partition, query));
        first..self.next_tag
    }

    fn ask_through(&mut self, unbatcher: NodeId, principal: Principal, id: u16, bytes: &[u8]) {
        let (tag, partition) = (Tag(self.next_tag), PartitionId(id));
        let reply_to = ReplyTo { unbatcher, conn: ConnId(tag.0 / 5), tag };
        codec::append(&Query { partition, principal, reply_to, bytes }, &mut self.queries);
        self.next_tag += 1;
    }

    fn run_without_taking_replies(&mut self) {
        let batch = (self.cluster.slot(), std::mem::take(&mut self.queries).into());
        let (lane, out) = (&mut self.cluster.lanes[0], &mut self.out);
        lane.begin_round(&self.budget, out);
        lane.read_deferred(out);
        lane.read(&[batch], out);
    }

    /// Returns the work that the round did.
    fn run(&mut self) -> usize {
        WORK.set(0);
        self.run_without_taking_replies();
        for (tag, reply) in replies(&mut self.out) {
            assert_eq!(self.replies.insert(tag.0, reply), None, "{tag} was answered twice");
        }
        WORK.get()
    }

    /// The channels that have deferred reads.
    fn deferred(&self) -> Vec<Channel> {
        let charges = self.cluster.lanes[0].charges(&self.out);
        charges.deferred.into_iter().map(|(channel, _)| channel).collect()
    }

    fn answered(&self, tags: &Range<u64>) -> usize {
        self.replies.range(tags.clone()).filter(|(_, it)| matches!(it, Reply::Result(_))).count()
    }

    fn refused(&self, tags: &Range<u64>) -> usize {
        let overloaded = Reply::Refused(Refusal::Overloaded);
        self.replies.range(tags.clone()).filter(|(_, it)| **it == overloaded).count()
    }
}

#[test]
fn a_round_does_one_budget_of_a_flood_and_still_answers_a_quiet_tenant_behind_it() {
    for (answer_bytes, count) in [(300 * KIB, 100), (64 * KIB, 500), (800, 20_000)] {
        let mut rounds = Rounds::new();
        let flood = rounds.ask_for(NOISY, 1, answer_bytes, count);
        let quiet = rounds.ask_for(QUIET, 1, 0, 1);
        assert!(rounds.run() <= BUDGET + answer_bytes);
        assert_eq!(rounds.answered(&quiet), 1);

        while !rounds.deferred().is_empty() {
            assert!((1..=BUDGET + answer_bytes).contains(&rounds.run()));
        }
        assert_eq!(rounds.answered(&flood), count as usize, "what fits in the queue only waits");
    }
}

#[test]
fn the_default_budget_cuts_a_flood_of_long_answers_short() {
    let mut rounds = Rounds::new();
    rounds.budget = Budget::default();
    rounds.ask_for(NOISY, 1, 64 * KIB, 2000);
    assert!((1..10 * MIB).contains(&rounds.run()));
}

#[test]
fn spreading_a_flood_over_partitions_and_unbatchers_earns_no_more_budget() {
    let mut rounds = Rounds::new();
    let query = codec::encode(&(64 * KIB));
    (0..1000).for_each(|n| rounds.ask_through(NodeId(n / 100), NOISY, n as u16 % 100, &query));
    for _ in 0..3 {
        assert!(rounds.run() <= BUDGET + 64 * KIB);
    }
}

#[test]
fn a_quiet_volume_waits_only_one_round_for_its_own_tenants_standing_flood() {
    let mut rounds = Rounds::new();
    rounds.ask_for(NOISY, 1, 64 * KIB, 2000);
    (0..2).for_each(|_| _ = rounds.run());
    for _ in 0..10 {
        rounds.ask_for(NOISY, 1, 64 * KIB, 2000);
        let short = rounds.ask_for(NOISY, 3, 100, 20);
        let long = rounds.ask_for(NOISY, 2, 64 * KIB, 1);
        (0..2).for_each(|_| assert!(rounds.run() <= BUDGET + 64 * KIB));
        assert_eq!((rounds.answered(&short), rounds.answered(&long)), (20, 1));
    }
}

#[test]
fn a_busy_volume_takes_turns_with_a_noisy_one_of_the_same_tenant() {
    let mut rounds = Rounds::new();
    for _ in 0..10 {
        rounds.ask_for(NOISY, 1, 64 * KIB, 2000);
        let busy = rounds.ask_for(NOISY, 2, 64 * KIB, 2);
        (0..3).for_each(|_| _ = rounds.run());
        assert_eq!(rounds.answered(&busy), 2);
    }
}

#[test]
fn all_tenants_together_stay_within_the_memory_for_answers_and_each_is_served() {
    let limits = ReadLimits { answer_bytes: 3 * MIB, ..ReadLimits::default() };
    let mut rounds = Rounds::new().limited_to(limits);
    let all: Vec<_> = (0..50).map(|n| rounds.ask_for(Principal(n), 1, 200 * KIB, 20)).collect();
    for _ in 0..20 {
        assert!(rounds.run() <= MIB + 200 * KIB);
    }
    assert!(all.iter().all(|tags| rounds.answered(tags) > 0));
}

#[test]
fn a_flood_fills_only_its_share_of_the_queue_and_the_rest_is_refused() {
    let limits = ReadLimits { queue_bytes: 256 * KIB, ..ReadLimits::default() };
    let mut rounds = Rounds::new().limited_to(limits);
    let flood = rounds.ask_for(NOISY, 1, 64 * KIB, 50_000);
    let other_volume = rounds.ask_for(NOISY, 2, 64 * KIB, 20);
    let other_tenant = rounds.ask_for(QUIET, 1, 64 * KIB, 20);
    rounds.run();
    assert!(rounds.refused(&flood) > 45_000);
    (0..30).for_each(|_| _ = rounds.run());
    assert_eq!((rounds.answered(&other_volume), rounds.answered(&other_tenant)), (20, 20));
}

#[test]
fn deferred_reads_are_refused_only_once_their_tenant_has_had_a_long_wait_for_a_second() {
    let mut rounds = Rounds::new();
    let flood = rounds.ask_for(NOISY, 1, 300 * KIB, 100);
    for _ in 0..10 {
        rounds.run();
        rounds.budget.now = rounds.budget.now + Duration::from_millis(100);
    }
    assert_eq!(rounds.refused(&flood), 0);
    assert_eq!(rounds.run(), 0);
    assert_eq!((rounds.answered(&flood), rounds.refused(&flood)), (10, 90));
    assert_eq!(rounds.deferred(), []);
}

#[test]
fn one_tenants_overload_does_not_get_anothers_deferred_reads_refused() {
    let mut rounds = Rounds::new();
    let (flood, mut burst) = (rounds.ask_for(NOISY, 1, 300 * KIB, 100), 0..0);
    for round in 0..15 {
        if round == 9 {
            burst = rounds.ask_for(QUIET, 1, 300 * KIB, 5);
        }
        rounds.run();
        rounds.budget.now = rounds.budget.now + Duration::from_millis(100);
    }
    assert!(rounds.refused(&flood) > 0);
    assert_eq!(rounds.answered(&burst), 5);
}

#[test]
fn a_full_channel_holds_back_only_its_own_tenant_and_unbatcher() {
    let mut rounds = Rounds::new();
    let channel = Channel { principal: NOISY, unbatcher: UNBATCHER };
    rounds.budget.full = vec![channel];
    let held_back = rounds.ask_for(NOISY, 1, 10, 1);
    rounds.ask_for(QUIET, 1, 10, 1);
    rounds.ask_through(NodeId(2), NOISY, 1, &[10]);
    assert_eq!((rounds.run(), rounds.run(), rounds.deferred()), (20, 0, vec![channel]));

    rounds.budget.full.clear();
    rounds.run();
    assert_eq!(rounds.answered(&held_back), 1);
}

#[test]
fn answers_take_their_whole_size_of_a_window_whether_they_are_short_or_long() {
    for (answer_bytes, count) in [(1000, 100), (100_000, 1)] {
        let mut rounds = Rounds::new();
        rounds.ask_for(NOISY, 1, answer_bytes, count);
        rounds.run();
        let (_, sent_bytes) = rounds.cluster.lanes[0].charges(&rounds.out).sent[0];
        assert!((100_000..104_000).contains(&sent_bytes), "{sent_bytes}");
    }
}

#[test]
fn a_deep_path_costs_more_than_a_shallow_one_of_the_same_length() {
    let answered_in_a_round = |path: &str| {
        let mut rounds = Rounds::of(Cluster::<Namespace>::new(1, 1));
        let tags = rounds.ask(NOISY, partition_of(path).0, &codec::encode(&Op::Stat { path }), 500);
        rounds.run();
        rounds.answered(&tags)
    };
    assert!(answered_in_a_round(&"/a".repeat(2000)) <= 5);
    assert!(answered_in_a_round(&format!("/{}", "a".repeat(249)).repeat(16)) > 50);
}

#[test]
fn feed_questions_are_charged_for_the_changes_that_they_scan() {
    let (mut cluster, scope) = (Cluster::<Filler>::new(1, 1), Scope::One(PartitionId(1)));
    let client = cluster.open();
    cluster.add_broadcast(Broadcast::Watch(scope));
    (1..=16_000)
        .for_each(|seq| _ = cluster.add(&Write { floor: seq, ..Write::new(client, seq, one(1)) }));
    cluster.tick(0);

    for (filter, most_scanned) in [(&[][..], 7000), (&[0; 4096], 150)] {
        let (after, until) = (Some(Position(1)), Position(u64::MAX));
        let question = Question::Changes { scope, filter, after, until, lacking: vec![] }.encode();
        let mut rounds = Rounds::of(cluster);
        rounds.ask(NOISY, 1, &question, 100);
        let quiet = rounds.ask_for(QUIET, 2, 0, 1);
        assert!((1..most_scanned).contains(&rounds.run()));
        assert_eq!(rounds.answered(&quiet), 1);
        cluster = rounds.limited_to(ReadLimits::default()).cluster;
    }
}

#[test]
fn reads_of_a_locked_partition_take_no_room_in_any_queue() {
    let mut cluster = Cluster::<Filler>::new(1, 1);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, two(1, 2)));
    let limits = ReadLimits { queue_bytes: 0, ..ReadLimits::default() };
    let mut rounds = Rounds::of(cluster).limited_to(limits);
    let many = rounds.ask(NOISY, 1, &[], 1000);
    let quiet = rounds.ask(QUIET, 1, &[], 1);
    rounds.run();
    assert_eq!([rounds.answered(&many), rounds.answered(&quiet)], [1000, 1]);
}

#[test]
fn repeating_a_write_fetches_its_long_result_only_within_the_budget() {
    let mut cluster = Cluster::<Filler>::new(1, 1);
    let client = cluster.open();
    let write = Write { bytes: codec::encode(&(200 * KIB)), ..Write::new(client, 1, one(1)) };
    let tags: Vec<_> = (0..1000).map(|_| cluster.add(&write)).collect();
    cluster.tick(0);
    let is_withheld = |tag: &&Tag| cluster.refusal(**tag) == Some(Refusal::Again);
    assert_eq!(tags.iter().filter(is_withheld).count(), 995);

    let again = cluster.write(&write);
    assert_eq!(cluster.replies[&again], Reply::Result(vec![7; 200 * KIB]));
}

#[test]
fn a_partition_with_deferred_reads_is_not_handed_to_another_lane() {
    let mut rounds = Rounds::new();
    rounds.ask_for(NOISY, 1, 300 * KIB, 2);
    let mut other = crate::harness::lanes(ShardId(0), 1, rounds.cluster.lanes[0].global());
    for is_free in [false, true] {
        rounds.run();
        assert_eq!(rounds.cluster.lanes[0].hand_over(PartitionId(1), &mut other[0]), is_free);
    }
}

#[test]
fn naming_a_new_unbatcher_for_each_read_reserves_little_memory() {
    let mut rounds = Rounds::new();
    rounds.budget = Budget::default();
    rounds.ask_for(NOISY, 1, 64 * KIB, 8);
    rounds.run();
    (0..1000).for_each(|unbatcher| rounds.ask_through(NodeId(unbatcher), NOISY, 1, &[]));
    rounds.run_without_taking_replies();
    let buffers = rounds.out.take_replies().into_iter().map(|(_, it)| Vec::from(it.bytes));
    let reserved: usize = buffers.map(|buffer| buffer.capacity()).sum();
    assert!(reserved < 10 * MIB, "{reserved} bytes");
}
