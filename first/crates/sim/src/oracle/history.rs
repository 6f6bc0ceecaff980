//! Holds what clients are told against what the replicas ran.
//!
//! Positions put all commands in one order. So linearizability needs no search: each request only
//! has to come after everything that any client had seen when it was made.

use std::collections::BTreeMap;

use gridlog_client::Failure;
use gridlog_protocol::{PartitionId, Position, Route, Time, codec};

use super::{Verdict, require};
use crate::machine::{Execution, Reading, RequestId, Tip};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Read(PartitionId),
    Write(Route),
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
    /// On the first partition of its route, and on the second.
    runs: [Option<Execution>; 2],
}

#[derive(Default)]
struct Partition {
    executions: Vec<Execution>,
    /// A read has shown that nothing else comes up to here.
    complete_through: Position,
}

impl History {
    pub fn on_request(&mut self, request: Request, now: Time) -> RequestId {
        let (after, runs) = (self.seen, [None; 2]);
        self.attempts.push(Attempt { request, made: now, after, is_refused: false, runs });
        self.attempts.len() as RequestId - 1
    }

    pub fn request(&self, id: RequestId) -> Request {
        self.attempts[id as usize].request
    }

    /// The partitions that any write was meant for.
    pub fn written(&self) -> impl Iterator<Item = PartitionId> {
        let routes = self.attempts.iter().map(|attempt| match attempt.request {
            Request::Read(_) => [None, None],
            Request::Write(route) => sides(route),
        });
        routes.flatten().flatten()
    }

    pub fn on_execution(&mut self, run: Execution, now: Time) -> Verdict {
        let partition = self.partitions.entry(run.partition).or_default();
        if let Some(first) = partition.executions.get(run.before.length as usize) {
            require!(Agreement, *first == run, "replicas differ: {first:?} and {run:?}");
            return Ok(());
        }
        let last = partition.executions.last();
        let follows = run.before == last.map_or(Tip::default(), |last| last.after)
            && last.is_none_or(|last| last.at.position < run.at.position);
        require!(Agreement, follows, "{run:?} does not follow {last:?}");
        let runs_forward = last.is_none_or(|last| last.at.log_ms <= run.at.log_ms);
        require!(LogTime, runs_forward, "{run:?} is earlier than {last:?}");
        let was_missed = run.at.position <= partition.complete_through;
        require!(Linearizability, !was_missed, "a read should have seen {run:?}");
        partition.executions.push(run);
        self.on_first_execution(run, now)
    }

    fn on_first_execution(&mut self, run: Execution, now: Time) -> Verdict {
        let Attempt { request, made, after, is_refused, runs } =
            &mut self.attempts[run.id as usize];
        let Request::Write(route) = *request else { unreachable!("a read carries no command") };
        let side = sides(route).iter().position(|&it| it == Some(run.partition));
        require!(Agreement, side.is_some(), "{run:?} was meant for {route:?}");
        let side = side.unwrap_or_default();
        let earlier = runs[side].replace(run);
        require!(AtMostOnce, earlier.is_none(), "{run:?} has run before: {earlier:?}");
        require!(DefiniteRefusal, !*is_refused, "{run:?} was refused");
        require!(Linearizability, run.at.position > after.position, "{run:?} precedes {after:?}");
        require!(LogTime, run.at.log_ms >= after.log_ms, "{run:?} is earlier than {after:?}");
        let essence = |it: Execution| (it.at.position, it.at.log_ms, it.facts);
        let agrees = runs[1 - side].is_none_or(|other| essence(other) == essence(run))
            && run.facts.is_none_or(|facts| facts[side] == run.before);
        require!(Atomicity, agrees, "the sides differ: {runs:?}");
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
        let runs = attempt.runs;
        match (outcome, attempt.request) {
            (Err(failure), _) => {
                attempt.is_refused = failure.is_definite();
                let is_true = !attempt.is_refused || runs == [None; 2];
                require!(DefiniteRefusal, is_true, "{failure:?} was said of {runs:?}");
                let is_fair = !matches!(failure, Failure::Invalid | Failure::Denied);
                require!(Progress, is_fair, "request {id} was sound, but got {failure:?}");
                Ok(())
            }
            (Ok(result), Request::Write(_)) => {
                let told = codec::decode::<Tip>(result).ok();
                let run = runs[0].filter(|run| Some(run.after) == told);
                require!(Durability, run.is_some(), "write {id} was told {told:?}, not {runs:?}");
                run.inspect(|run| self.see(run.at.position, run.at.log_ms));
                Ok(())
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
        let missed = unseen.first().filter(|next| next.at.position <= after.position);
        require!(Linearizability, missed.is_none(), "{got:?} misses {missed:?}, before {after:?}");
        partition.complete_through = partition.complete_through.max(after.position);
        let (position, log_ms) =
            seen.last().map(|it| (it.at.position, it.at.log_ms)).unwrap_or_default();
        let runs_forward = got.log_ms >= after.log_ms.max(log_ms);
        require!(LogTime, runs_forward, "{got:?} of partition {id} is earlier than {after:?}");
        self.see(position, got.log_ms);
        self.check_log_time(got.log_ms, now)
    }

    fn see(&mut self, position: Position, log_ms: u64) {
        self.seen.position = self.seen.position.max(position);
        self.seen.log_ms = self.seen.log_ms.max(log_ms);
    }

    /// No command may have run on one side only, if the other side has gone past it.
    pub fn check_pairs(&self) -> Verdict {
        for attempt in &self.attempts {
            let (other, run) = match (attempt.request, attempt.runs) {
                (Request::Write(Route::Two(_, second)), [Some(run), None]) => (second, run),
                (Request::Write(Route::Two(first, _)), [None, Some(run)]) => (first, run),
                _ => continue,
            };
            let last = self.partitions.get(&other).and_then(|it| it.executions.last());
            let is_pending = last.is_none_or(|last| last.at.position < run.at.position);
            require!(Atomicity, is_pending, "partition {other} passed over {run:?}");
        }
        Ok(())
    }
}

fn sides(route: Route) -> [Option<PartitionId>; 2] {
    match route {
        Route::One(only) => [Some(only), None],
        Route::Two(first, second) => [Some(first), Some(second)],
    }
}
