//! Holds what clients are told against what the replicas ran.
//!
//! Commit points put all commands in one order. So linearizability needs no search: each request only
//! has to come after everything that any client had seen when it was made.

mod logged_read;

use std::collections::BTreeMap;

use gridlog_client::Failure;
use gridlog_protocol::wire::feed::Scope;
use gridlog_protocol::{Participants, PartitionId, Position, Route, Time, codec};

use super::{Verdict, require};
use crate::machine::{Execution, Reading, RequestId, Tip};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Read(PartitionId),
    ReadMany(Participants),
    Write(Route),
}

impl Request {
    fn written(&self) -> &[PartitionId] {
        match self {
            Request::Read(_) | Request::ReadMany(_) => &[],
            Request::Write(route) => route.partitions(),
        }
    }
}

#[derive(Default)]
pub struct History {
    /// By ID.
    attempts: Vec<Attempt>,
    partitions: BTreeMap<PartitionId, Partition>,
    /// The furthest that any client has seen.
    seen: Horizon,
    /// The most that log time was behind true time when a write was made, in microseconds.
    lag_us: i64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Horizon {
    position: Position,
    log_ms: u64,
}

struct Attempt {
    request: Request,
    made: Time,
    after: Horizon,
    is_refused: bool,
    /// Its sender has no right to make it.
    is_forbidden: bool,
    /// On each partition of its route.
    runs: Vec<Option<Execution>>,
}

#[derive(Default)]
struct Partition {
    executions: Vec<Execution>,
    /// A read has shown that nothing else comes up to here.
    complete_through: Position,
}

impl Partition {
    fn count_through(&self, position: Position) -> usize {
        self.executions.partition_point(|run| run.at.commit <= position)
    }
}

impl History {
    pub fn on_request(&mut self, request: Request, now: Time) -> RequestId {
        let (after, runs) = (self.seen, vec![None; request.written().len()]);
        let (is_refused, is_forbidden) = (false, false);
        self.attempts.push(Attempt { request, made: now, after, is_refused, is_forbidden, runs });
        self.attempts.len() as RequestId - 1
    }

    /// The history of a log that begins while this one's clients stay up. Their requests keep their
    /// IDs, since one that is still unanswered may run there.
    pub fn for_next_log(&self) -> History {
        let unseen = |attempt: &Attempt| Attempt {
            request: attempt.request.clone(),
            after: Horizon::default(),
            runs: vec![None; attempt.runs.len()],
            ..*attempt
        };
        History { attempts: self.attempts.iter().map(unseen).collect(), ..History::default() }
    }

    pub fn has_request(&self, id: RequestId) -> bool {
        (id as usize) < self.attempts.len()
    }

    pub fn on_forbidden_request(&mut self, request: Request, now: Time) -> RequestId {
        let id = self.on_request(request, now);
        self.attempts[id as usize].is_forbidden = true;
        id
    }

    /// The furthest position that any client has been told of.
    pub fn seen(&self) -> Position {
        self.seen.position
    }

    /// What has run so far at the positions above `after`, up to `through`.
    pub fn executions_between(
        &self,
        scope: Scope,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = &Execution> {
        let runs = self
            .partitions
            .values()
            .flat_map(move |it| &it.executions[it.count_through(after)..it.count_through(through)]);
        runs.filter(move |run| {
            scope
                .topic()
                .is_none_or(|topic| run.partition == topic || run.second_topic == Some(topic))
        })
    }

    /// The state of each partition once all the commands up to `position` have run.
    pub fn tips_at(&self, position: Position) -> BTreeMap<PartitionId, Tip> {
        let tip = |it: &Partition| {
            it.executions[..it.count_through(position)].last().map(|last| last.after)
        };
        self.partitions.iter().map(|(&id, it)| (id, tip(it).unwrap_or_default())).collect()
    }

    pub fn request(&self, id: RequestId) -> Request {
        self.attempts[id as usize].request.clone()
    }

    /// The partitions that any allowed write was meant for.
    pub fn written(&self) -> impl Iterator<Item = PartitionId> {
        let allowed = self.attempts.iter().filter(|it| !it.is_forbidden);
        allowed.flat_map(|attempt| attempt.request.written()).copied()
    }

    /// Whether the partition has run a command at this position or a later one.
    pub fn has_passed(&self, partition: PartitionId, position: Position) -> bool {
        let last = self.partitions.get(&partition).and_then(|it| it.executions.last());
        last.is_some_and(|last| last.at.commit >= position)
    }

    pub fn on_execution(&mut self, run: Execution, now: Time) -> Verdict {
        let partition = self.partitions.entry(run.partition).or_default();
        if let Some(first) = partition.executions.get(run.before.length as usize) {
            require!(Agreement, *first == run, "replicas differ: {first:?} and {run:?}");
            return Ok(());
        }
        let last = partition.executions.last();
        let follows = run.before == last.map_or(Tip::default(), |last| last.after)
            && last.is_none_or(|last| last.at.commit < run.at.commit);
        require!(Agreement, follows, "{run:?} does not follow {last:?}");
        let runs_forward = last.is_none_or(|last| last.at.log_ms <= run.at.log_ms);
        require!(LogTime, runs_forward, "{run:?} is earlier than {last:?}");
        let was_missed = run.at.commit <= partition.complete_through;
        require!(Linearizability, !was_missed, "a read should have seen {run:?}");
        partition.executions.push(run);
        self.on_first_execution(run, now)
    }

    fn on_first_execution(&mut self, run: Execution, now: Time) -> Verdict {
        let Attempt { request, made, after, is_refused, is_forbidden, runs } =
            &mut self.attempts[run.id as usize];
        require!(Authorization, !*is_forbidden, "{run:?} was forbidden");
        let participant = request.written().iter().position(|&it| it == run.partition);
        require!(Agreement, participant.is_some(), "{run:?} was meant for {request:?}");
        let participant = participant.unwrap_or_default();
        let earlier = runs[participant].replace(run);
        require!(AtMostOnce, earlier.is_none(), "{run:?} has run before: {earlier:?}");
        require!(DefiniteRefusal, !*is_refused, "{run:?} was refused");
        require!(Linearizability, run.at.position > after.position, "{run:?} precedes {after:?}");
        require!(LogTime, run.at.log_ms >= after.log_ms, "{run:?} is earlier than {after:?}");
        let essence = |it: &Execution| (it.at.position, it.at.commit, it.at.log_ms, it.votes);
        let agree = runs.iter().flatten().all(|other| essence(other) == essence(&run));
        require!(Atomicity, agree, "the participants differ: {runs:?}");
        require!(Atomicity, run.is_sound, "{run:?} lacked a vote, or its locks did not hold");
        self.lag_us = self.lag_us.max(made.0 as i64 - run.at.log_ms as i64 * 1000);
        self.check_log_time(run.at.log_ms, now)
    }

    /// A lease that any write took could not have ended early, give or take the rounding to ms.
    fn check_log_time(&self, log_ms: u64, now: Time) -> Verdict {
        let early_us = log_ms as i64 * 1000 + self.lag_us - now.0 as i64;
        require!(LogTime, early_us < 1000, "log time reached {log_ms} ms {early_us} µs early");
        Ok(())
    }

    pub fn on_done(
        &mut self,
        id: RequestId,
        outcome: Result<&[u8], Failure>,
        now: Time,
    ) -> Verdict {
        let attempt = &mut self.attempts[id as usize];
        let runs = attempt.runs.clone();
        let is_authorized_rightly = match attempt.is_forbidden {
            true => outcome.is_err(),
            false => outcome != Err(Failure::Denied),
        };
        require!(Authorization, is_authorized_rightly, "request {id} got {outcome:?}");
        match (outcome, attempt.request.clone()) {
            (Err(failure), _) => {
                attempt.is_refused = failure.is_definite();
                let is_true = !attempt.is_refused || runs.iter().all(Option::is_none);
                require!(DefiniteRefusal, is_true, "{failure:?} was said of {runs:?}");
                let is_fair = failure != Failure::Invalid;
                require!(Progress, is_fair, "request {id} was sound, but got {failure:?}");
                Ok(())
            }
            (Ok(result), Request::Write(_)) => {
                let told = codec::decode::<Tip>(result).ok();
                let run = runs[0].filter(|run| Some(run.after) == told);
                require!(Durability, run.is_some(), "write {id} was told {told:?}, not {runs:?}");
                run.inspect(|run| self.see(run.at.commit, run.at.log_ms));
                Ok(())
            }
            (Ok(result), Request::ReadMany(partitions)) => {
                let after = attempt.after;
                self.on_logged_read(&partitions, result, after, now)
            }
            (Ok(result), Request::Read(partition)) => {
                let (after, reading) = (attempt.after, codec::decode::<Reading>(result));
                require!(Linearizability, reading.is_ok(), "read {id} got another's answer");
                reading.map_or(Ok(()), |reading| self.on_reading(partition, reading, after, now))
            }
        }
    }

    fn on_reading(&mut self, id: PartitionId, got: Reading, after: Horizon, now: Time) -> Verdict {
        let partition = self.partitions.entry(id).or_default();
        let (seen, unseen) = partition
            .executions
            .split_at((got.tip.length as usize).min(partition.executions.len()));
        let is_real = got.tip == seen.last().map_or(Tip::default(), |last| last.after);
        require!(Linearizability, is_real, "partition {id} was never {got:?}");
        let missed = unseen.first().filter(|next| next.at.commit <= after.position);
        require!(Linearizability, missed.is_none(), "{got:?} misses {missed:?}, before {after:?}");
        partition.complete_through = partition.complete_through.max(after.position);
        let (position, log_ms) =
            seen.last().map(|it| (it.at.commit, it.at.log_ms)).unwrap_or_default();
        let runs_forward = got.log_ms >= after.log_ms.max(log_ms);
        require!(LogTime, runs_forward, "{got:?} of partition {id} is earlier than {after:?}");
        self.see(position, got.log_ms);
        self.check_log_time(got.log_ms, now)
    }

    /// A client has learned that the log reaches this far.
    pub(super) fn see(&mut self, position: Position, log_ms: u64) {
        self.seen.position = self.seen.position.max(position);
        self.seen.log_ms = self.seen.log_ms.max(log_ms);
    }

    /// No participant may have gone past the point at which another committed, without committing.
    pub fn check_participants(&self) -> Verdict {
        for Attempt { request, runs, .. } in &self.attempts {
            let Some(run) = runs.iter().flatten().next() else { continue };
            for (&other, _) in request.written().iter().zip(runs).filter(|(_, it)| it.is_none()) {
                let has_passed = self.has_passed(other, run.at.commit);
                require!(Atomicity, !has_passed, "partition {other} passed over {run:?}");
            }
        }
        Ok(())
    }
}
