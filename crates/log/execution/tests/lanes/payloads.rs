//! Renames and range transfers that move or add much more than their commands show.

use gridlog_execution::{Lane, Submission};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Answer, Error, Op, Reply as Answered, decode_reply, partition_of};
use gridlog_protocol::log_format::{
    BULK_INTERVAL_MS, LEAST_BULK_INTERVAL_BYTES, TRANSACTION_TIMEOUT_MS, VOTE_GROWTH_TRIP_MS,
};
use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::{Body, Broadcast, Value};
use gridlog_protocol::{ClientId, NodeId, PartitionId, Route, Tag, codec};

use crate::harness::{Cluster, Reply, Write, late_on_slow_log, replica_of, stamp};
use crate::scripted::{Quirk, Script, Scripted};

const DONE: Answered = Answered::Ok(Answer::Done);
const JOBS: usize = 40;
const CHILDREN: usize = 2000;

struct Files {
    cluster: Cluster<Namespace>,
    client: ClientId,
    seq: u64,
}

impl Files {
    fn new(shards: u16, volumes: &[&str]) -> Files {
        let mut cluster = Cluster::new(shards, 2);
        let mut files = Files { client: cluster.open(), cluster, seq: 0 };
        volumes.iter().for_each(|path| files.mkdir(path));
        files
    }

    fn add(&mut self, route: Route, op: Op<'_>) -> Tag {
        self.seq += 1;
        let (bytes, floor) = (codec::encode(&op), self.seq.saturating_sub(1000));
        self.cluster.add(&Write { bytes, floor, ..Write::new(self.client, self.seq, route) })
    }

    fn run(&mut self, route: Route, op: Op<'_>) -> Answered {
        let tag = self.add(route, op);
        self.cluster.tick(0);
        self.cluster.settle();
        self.answer(tag).expect("it was refused")
    }

    fn mkdir(&mut self, path: &str) {
        let op = Op::Mkdir { path, mode: None, owner: None };
        assert!(matches!(self.run(op.route(), op), Answered::Ok(_)));
    }

    fn split(&mut self, path: &str) {
        let op = Op::Split { path, most_split_directories: u32::MAX };
        assert_eq!(self.run(Route::many([partition_of(path)]), op), DONE);
    }

    /// `None` if the client is told to try again.
    fn answer(&self, tag: Tag) -> Option<Answered> {
        match self.cluster.replies.get(&tag) {
            Some(Reply::Result(bytes)) => Some(decode_reply(bytes).unwrap()),
            Some(Reply::Refused(Refusal::Again)) => None,
            other => panic!("the answer is {other:?}"),
        }
    }

    /// Reports on the shard of `/to`.
    fn report(&mut self, measured_ms: u64, restriction: Restriction) {
        self.report_limit(256 << 20, measured_ms, restriction);
    }

    fn report_limit(&mut self, limit_bytes: u64, measured_ms: u64, restriction: Restriction) {
        let shard = self.cluster.membership.placement.shard_of(partition_of("/to"));
        let replica = replica_of(shard);
        let report = MemoryReport { shard, replica, measured_ms, limit_bytes, restriction };
        self.cluster.add_broadcast(Broadcast::Memory(&codec::encode(&report)));
        self.cluster.tick(0);
    }

    /// `/from` has this many directories, each with [`CHILDREN`] empty ones.
    fn with_jobs(jobs: usize) -> Files {
        let mut files = Files::new(3, &["/from", "/to"]);
        for job in 0..jobs {
            files.mkdir(&format!("/from/{job}"));
            (0..CHILDREN).for_each(|child| files.mkdir(&format!("/from/{job}/{child:x}")));
        }
        files.report(0, Restriction::None);
        files
    }

    fn publish(&mut self, job: usize) -> Tag {
        let (from, to) = (format!("/from/{job}"), format!("/to/{job}"));
        let op = rename(&from, &to);
        self.add(op.route(), op)
    }

    fn transfer(&mut self, job: usize) -> Tag {
        let (start, end, to) = (job.to_string(), format!("{job}!"), partition_of("/to"));
        let op = Op::Transfer { path: "/from", start: &start, end: Some(&end), to };
        self.add(Route::two(partition_of("/from"), to), op)
    }

    /// Sends all the jobs at once, again and again, and checks how fast `/to` grows and how much
    /// the votes take. `check` is given the number of those that are left.
    fn burst(&mut self, send: fn(&mut Files, usize) -> Tag, check: impl Fn(&mut Files, usize)) {
        let mut left = Vec::from_iter(0..JOBS);
        for interval in 1..=10 {
            let tags = Vec::from_iter(left.iter().map(|&job| (job, send(self, job))));
            self.cluster.tick(BULK_INTERVAL_MS);
            while !self.cluster.votes.is_empty() {
                let bytes: u64 = self.cluster.votes.iter().map(Submission::size_bytes).sum();
                assert!(bytes <= LEAST_BULK_INTERVAL_BYTES / 8, "the votes take {bytes} bytes");
                self.cluster.trip(0);
            }
            let is_left =
                |&(_, tag): &(_, _)| self.answer(tag).inspect(|it| assert_eq!(*it, DONE)).is_none();
            left = tags.into_iter().filter(is_left).map(|(job, _)| job).collect();
            let bytes = self.size_of("/to");
            assert!(
                bytes <= interval * LEAST_BULK_INTERVAL_BYTES + (1 << 20),
                "it has {bytes} bytes"
            );
            check(self, left.len());
        }
        assert_eq!(left, [0; 0]);
    }

    fn outlast_slow_trips(&mut self) {
        self.cluster.set_session_ttl(1_000_000);
        self.cluster.add_renew(self.client, 0);
        self.cluster.tick(0);
    }

    /// A trip of two syncs. Timeouts are noticed at once, and logged before the votes.
    fn slow_trip(&mut self, sync_ms: u64) {
        self.cluster.tick(2 * sync_ms - 1);
        let late = late_on_slow_log(&self.cluster.lanes, sync_ms);
        self.cluster.votes.splice(..0, late.into_iter().filter(Submission::is_abort));
        self.cluster.trip(1);
    }

    fn names_in(&mut self, path: &str) -> u64 {
        let query = codec::encode(&Op::QuotaGet { path });
        let tag = self.cluster.read_at(self.cluster.slot(), partition_of(path), &query);
        let Some(Answered::Ok(Answer::Quota(quota))) = self.answer(tag) else { panic!() };
        quota.used_names
    }

    fn size_of(&self, volume: &str) -> u64 {
        let mut snapshots = self.cluster.lanes.iter().map(|it| it.snapshot(partition_of(volume)));
        snapshots.find_map(|snapshot| snapshot).unwrap().size_bytes()
    }
}

fn rename<'a>(from: &'a str, to: &'a str) -> Op<'a> {
    Op::Rename { from, to, replace: false, token: None, to_token: None }
}

#[test]
fn a_burst_of_renames_grows_its_target_at_a_bounded_pace_and_loses_nothing() {
    Files::with_jobs(JOBS).burst(Files::publish, |files, left| {
        let names = ["/from", "/to"].map(|volume| files.names_in(volume));
        assert_eq!(names, [left, JOBS - left].map(|jobs| (jobs * (1 + CHILDREN)) as u64));
    });
}

#[test]
fn a_burst_of_range_transfers_grows_its_destination_at_a_bounded_pace_and_loses_nothing() {
    let mut files = Files::with_jobs(JOBS);
    files.split("/from");
    files.burst(Files::transfer, |_, _| {});
    for job in 0..JOBS {
        let query = codec::encode(&Op::QuotaGet { path: &format!("/from/{job}") });
        let tag = files.cluster.read_at(files.cluster.slot(), partition_of("/to"), &query);
        let Some(Answered::Ok(Answer::Quota(quota))) = files.answer(tag) else { panic!() };
        assert_eq!(quota.used_names, CHILDREN as u64);
    }
}

#[test]
fn a_payload_whose_claim_was_admitted_before_its_target_was_stopped_does_not_add_to_it() {
    for send in [Files::publish, Files::transfer] {
        let mut files = Files::with_jobs(1);
        files.split("/from");
        let (tag, before) = (send(&mut files, 0), files.size_of("/to"));
        files.cluster.tick(1);
        while files.cluster.votes.iter().all(|vote| vote.size_bytes() < 1000) {
            assert!(!files.cluster.votes.is_empty(), "there is no payload");
            files.cluster.trip(0);
        }
        files.report(1, Restriction::All);
        files.cluster.settle();
        assert_eq!(files.answer(tag), None);
        assert!(files.size_of("/to") < before + 4096);
    }
}

/// Whether a transaction commits on a log whose trips take this long, if its timeout is noticed at once.
fn beats_timeout(send: fn(&mut Files, usize) -> Tag, trip_ms: u64) -> bool {
    let mut files = Files::with_jobs(1);
    files.split("/from");
    let tag = send(&mut files, 0);
    files.cluster.tick(0);
    while !files.cluster.votes.is_empty() {
        let timeouts = files.cluster.late().into_iter().filter(Submission::is_abort);
        files.cluster.votes.splice(..0, timeouts);
        files.cluster.trip(trip_ms);
    }
    files.answer(tag) == Some(DONE)
}

#[test]
fn a_claim_takes_no_trip_of_its_own_towards_the_timeout() {
    assert!(beats_timeout(Files::transfer, TRANSACTION_TIMEOUT_MS - 1));
    // The target's owner needs a trip to reserve the room.
    assert!(beats_timeout(Files::publish, TRANSACTION_TIMEOUT_MS / 2 - 1));
}

#[test]
fn a_large_rename_or_transfer_commits_however_slow_the_log_is() {
    for sync_ms in [200, 400, 700, 2500, 10_000] {
        for send in [Files::publish, Files::transfer] {
            let mut files = Files::with_jobs(1);
            files.outlast_slow_trips();
            files.split("/from");
            let tag = send(&mut files, 0);
            files.cluster.tick(0);
            while !files.cluster.votes.is_empty() {
                files.slow_trip(sync_ms);
            }
            assert_eq!(files.answer(tag), Some(DONE), "with syncs of {sync_ms} ms");
        }
    }
}

#[test]
fn a_repeat_of_a_claim_that_was_admitted_aborts_nothing() {
    let mut files = Files::with_jobs(JOBS);
    files.outlast_slow_trips();
    let tags = Vec::from_iter((0..JOBS).map(|job| files.publish(job)));
    files.cluster.tick(0);
    let first_votes = files.cluster.votes.clone();
    files.slow_trip(2500);
    let admitted =
        Vec::from_iter(tags.into_iter().filter(|it| !files.cluster.replies.contains_key(it)));
    assert!((1..JOBS).contains(&admitted.len()));
    first_votes.iter().for_each(|vote| files.cluster.add_vote(vote));
    files.cluster.tick(1);
    files.cluster.settle();
    admitted.into_iter().for_each(|tag| assert_eq!(files.answer(tag), Some(DONE)));
}

#[test]
fn a_slow_log_admits_no_more_growth_in_one_trip_than_a_quick_one() {
    const TRIP_MS: u64 = 5000;
    let mut files = Files::with_jobs(JOBS);
    files.outlast_slow_trips();
    files.split("/from");
    let (pause_ms, mut claims) = (TRIP_MS / JOBS as u64, Vec::new());
    for job in 0..JOBS {
        files.transfer(job);
        files.cluster.tick(pause_ms);
        claims.push(std::mem::take(&mut files.cluster.votes));
    }
    for votes in claims {
        votes.iter().for_each(|vote| files.cluster.add_vote(vote));
        files.cluster.tick(pause_ms);
    }
    let payloads = files.cluster.votes.iter().filter(|vote| vote.size_bytes() > 1000).count();
    let bytes = (payloads * CHILDREN * 200) as u64;
    let most_bytes = (VOTE_GROWTH_TRIP_MS / BULK_INTERVAL_MS + 1) * LEAST_BULK_INTERVAL_BYTES;
    assert!((1..=most_bytes).contains(&bytes), "{payloads} payloads were admitted");
}

#[test]
fn a_rename_that_began_before_its_target_was_stopped_does_not_add_to_it() {
    let mut files = Files::with_jobs(1);
    let early = files.publish(0);
    files.cluster.tick(1);
    files.report(1, Restriction::All);
    files.cluster.settle();
    assert_eq!(files.answer(early), None);

    let again = files.publish(0);
    files.cluster.tick(0);
    while !files.cluster.votes.is_empty() {
        let sends_entries = files.cluster.votes.iter().any(|vote| vote.size_bytes() > 1000);
        assert!(!sends_entries, "a rename that fails needs no payload");
        files.cluster.trip(0);
    }
    assert_eq!(files.answer(again), Some(Answered::Err(Error::NoSpace)));
    assert_eq!(files.names_in("/to"), 0);
}

#[test]
fn a_rename_with_the_most_routes_commits_on_many_shards() {
    const SHARDS: u16 = 40;
    let mut files = Files::new(SHARDS, &["/from", "/to"]);
    files.mkdir("/from/d");
    ["/from", "/from/d", "/to"].iter().for_each(|path| files.split(path));
    for path in (0..3000).map(|it| format!("/from/d/{it:0255}")) {
        files.mkdir(&path);
        files.split(&path);
    }
    let op = rename("/from/d", "/to/d");
    let homes = ["/from", "/to"].map(partition_of);
    let tag = files.add(Route::many(homes.into_iter().chain((1..=SHARDS).map(PartitionId))), op);
    files.cluster.tick(0);
    while !files.cluster.votes.is_empty() {
        let (votes, now) = (std::mem::take(&mut files.cluster.votes), &files.cluster.membership);
        let batches = Submission::into_batches(votes, now, NodeId(0));
        let value = Value { stamp: stamp(1, Some(0)), body: Body::Batches(batches) };
        assert!(value.size_bytes() < 1 << 20);
        files.cluster.apply(value);
    }
    assert_eq!(files.answer(tag), Some(DONE));
    assert!(files.size_of("/to") > 1 << 20, "the new home has no routes");
}

#[test]
fn a_large_transaction_and_its_large_votes_reach_many_shards() {
    const SHARDS: u16 = 40;
    let mut cluster = Cluster::<Scripted>::new(SHARDS, 2);
    let (client, all) = (cluster.open(), Route::many((1..=SHARDS).map(PartitionId)));
    let script =
        Script { padding: vec![7; 220_000], ..Script::on(5) }.with(3, Quirk::Casts(300_000));
    let tag = cluster.write(&script.write(client, 1, all));
    while !cluster.votes.is_empty() {
        let votes = std::mem::take(&mut cluster.votes);
        let batches = Submission::into_batches(votes, &cluster.membership, NodeId(0));
        let value = Value { stamp: stamp(1, Some(0)), body: Body::Batches(batches) };
        assert!(value.size_bytes() < 1 << 20);
        cluster.apply(value);
    }
    assert!(matches!(cluster.replies.get(&tag), Some(Reply::Result(_))));
    assert!((1..=SHARDS).all(|partition| cluster.state(partition).runs == 1));
}

/// A vote has a few numbers for each split directory on its path, and a name takes two bytes of a command.
#[test]
fn the_largest_unpaced_votes_are_bounded_with_the_footprints_of_their_transactions() {
    const DEPTH: usize = 2000;
    const LIMIT_BYTES: u64 = 64 << 20;
    let mut files = Files::new(1, &["/to"]);
    let (home, holder) = (partition_of("/to"), PartitionId(1));
    let mut deep = String::from("/to");
    for _ in 0..DEPTH {
        let op = Op::QuotaSet { path: &deep, names: Some(1 << 40), bytes: Some(1 << 50) };
        assert_eq!(files.run(Route::two(home, PartitionId(0)), op), DONE);
        files.split(&deep);
        deep += "/d";
        files.mkdir(&deep);
    }
    files.split(&deep);
    let op = Op::Transfer { path: &deep, start: "", end: None, to: holder };
    assert_eq!(files.run(Route::two(home, holder), op), DONE);
    files.report_limit(LIMIT_BYTES, 0, Restriction::None);
    let size = |files: &Files| files.cluster.lanes.iter().map(Lane::size_bytes).sum::<u64>();
    let before = size(&files);
    let create = |file| {
        let op = Op::Create {
            path: &format!("{deep}/{file}"),
            size: Some(1 << 35),
            mode: None,
            owner: None,
        };
        files.add(Route::two(holder, home), op)
    };
    let tags = Vec::from_iter((0..900).map(create));
    files.cluster.tick(0);
    assert!(files.cluster.votes.iter().any(|vote| vote.size_bytes() > 30_000));
    while !files.cluster.votes.is_empty() {
        let unlogged: u64 = files.cluster.votes.iter().map(Submission::size_bytes).sum();
        let bytes = size(&files) - before + unlogged;
        assert!(bytes <= LIMIT_BYTES / 8, "the transactions take {bytes} bytes");
        files.cluster.trip(0);
    }
    assert!(matches!(files.answer(tags[0]), Some(Answered::Ok(_))));
}
