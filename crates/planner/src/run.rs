//! The planner's loop. It is one future that spawns nothing, so any executor can run it.

use std::collections::BTreeSet;
use std::pin::pin;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use gridlog_protocol::wire::planner::PlannerCounts;
use gridlog_protocol::{AutoSplit, Placement};

use crate::decide::{self, Destination, Facts, History, Job, Reason};
use crate::moves::{Move, Mover, Shared, unused_partitions};
use crate::report::Reporter;
use crate::requests::Error;
use crate::view::{View, Volume};
use crate::{Limits, Observer, Writer, observe};

/// How many volumes may have a job at a time.
const MAX_JOBS: usize = 16;

/// Plans for ever, within the limits that the cluster's `auto-split` setting selects. It may be
/// dropped at any time.
pub async fn run(env: &impl Observer) {
    let shared = Shared::default();
    let (mut planner, mut running) = (Planner::default(), FuturesUnordered::new());
    loop {
        let (round, ended) = alongside(&mut running, planner.round(env, &shared)).await;
        ended.into_iter().for_each(|ended| planner.on_ended(env, ended, &shared));
        match round {
            Round::Paused => {
                running.clear();
                planner.moving.clear();
            }
            Round::Planned(orders) => {
                running.extend(orders.into_iter().map(|order| order.carry_out(env, &shared)));
            }
        }
    }
}

/// Waits for `work` while the jobs go on, and also returns those that ended meanwhile.
async fn alongside<T>(
    jobs: &mut FuturesUnordered<impl Future<Output = Ended>>,
    work: impl Future<Output = T>,
) -> (T, Vec<Ended>) {
    let (mut work, mut ended) = (pin!(work), Vec::new());
    loop {
        match select(work.as_mut(), jobs.next()).await {
            Either::Left((done, _)) => return (done, ended),
            Either::Right((Some(job), _)) => ended.push(job),
            Either::Right((None, _)) => return (work.await, ended),
        }
    }
}

#[derive(Default)]
struct Planner {
    mode: Option<AutoSplit>,
    history: History,
    reporter: Reporter,
    /// The volumes that have a job.
    moving: BTreeSet<String>,
}

enum Round {
    Paused,
    Planned(Vec<Order>),
}

/// A job, with what it needs from the view that it was decided in.
struct Order {
    job: Job,
    volume: Volume,
    placement: Placement,
    limits: Limits,
    can_wait: bool,
}

struct Ended {
    job: Job,
    /// The share of the volume's entries that moved.
    moved: f32,
    outcome: Result<(), Error>,
}

impl Planner {
    fn limits(&self) -> Limits {
        if self.mode == Some(AutoSplit::Stress) { Limits::TINY } else { Limits::USUAL }
    }

    async fn round(&mut self, env: &impl Observer, shared: &Shared) -> Round {
        env.sleep(self.limits().round).await;
        let Some(statistics) = env.statistics().await else { return Round::Planned(Vec::new()) };

        self.mode = Some(statistics.membership.settings.auto_split());
        let (limits, mut view) = (self.limits(), View::of(&statistics));
        let is_paused = self.mode == Some(AutoSplit::Paused);

        let is_skipped = |path: &str| self.moving.contains(path) || self.history.is_resting(path);
        observe::add_volumes(env, &mut view, &limits, is_skipped).await;
        let large = if is_paused { Vec::new() } else { decide::too_large(&view, &limits) };
        let mut sampled = self.reporter.wanted_samples(&view, env.now());
        let busy = decide::too_busy(&view, &limits).into_iter();
        sampled.extend(busy.filter(|&id| view.largest_in(id).is_some()).chain(large.clone()));
        observe::add_requests(env, &mut view, sampled.into_iter().collect()).await;
        observe::add_contents(env, &mut view, large).await;

        let now = env.now();
        self.history.observe(&view, &limits, now);
        let facts = Facts { view: &view, history: &self.history, limits: &limits, now };
        let jobs = if is_paused { Vec::new() } else { decide::jobs(facts, self.moving.is_empty()) };
        let orders = self.start(jobs, &view);
        env.report(self.reporter.status(&view, &self.moving, is_paused, shared.counts.get(), now));
        self.history.keep_requests(&mut view);
        if is_paused { Round::Paused } else { Round::Planned(orders) }
    }

    fn start(&mut self, mut jobs: Vec<Job>, view: &View) -> Vec<Order> {
        jobs.sort_by_key(|job| job.reason == Reason::SmallAndCold);
        jobs.truncate(MAX_JOBS.saturating_sub(self.moving.len()));
        self.moving.extend(jobs.iter().map(|job| job.volume.clone()));
        let has_room = view.shards.values().all(|shard| shard.fill() <= decide::MOST_FILL);
        let order = |job: Job| {
            if job.reason != Reason::SmallAndCold && self.mode != Some(AutoSplit::Stress) {
                let (volume, reason, pieces) = (&job.volume, job.reason, job.pieces.len());
                tracing::info!(?volume, ?reason, pieces, "moving parts of a volume");
            }
            let (volume, placement) = (view.volumes[&job.volume].clone(), view.placement.clone());
            let can_wait = job.reason != Reason::Busy && has_room;
            Order { job, volume, placement, limits: self.limits(), can_wait }
        };
        jobs.into_iter().map(order).collect()
    }

    fn on_ended(&mut self, env: &impl Observer, ended: Ended, shared: &Shared) {
        let (Ended { job, moved, outcome }, limits, now) = (ended, self.limits(), env.now());
        self.moving.remove(&job.volume);
        self.history.on_job_ended(&job, moved, &limits, now);
        self.reporter.on_job_ended(&job.volume, outcome, now);
        if let Err(error) = outcome {
            tracing::debug!(volume = ?job.volume, "a move was left unfinished: {error}");
            shared
                .counts
                .update(|it| PlannerCounts { unfinished_moves: it.unfinished_moves + 1, ..it });
            self.history.rest(&job.volume, now + limits.rest_after_failure);
        }
    }
}

impl Order {
    async fn carry_out(self, env: &impl Writer, shared: &Shared) -> Ended {
        let mut mover = Mover::new(env, self.limits, &self.job.volume, shared);
        mover.can_wait = self.can_wait;
        let outcome = async {
            let made = mover.make(&self.moves(env).await?).await;
            if !self.job.merges.is_empty() {
                mover.merge_below(&self.job.merges).await?;
            }
            made
        };
        let (outcome, parts) = (outcome.await, self.volume.parts.values());
        let entries = parts.map(|part| part.entries).sum::<u64>().max(1);
        let moved = mover.moved_entries.get() as f32 / entries as f32;
        Ended { job: self.job, moved, outcome }
    }

    /// The job's pieces, each with a partition to go to.
    async fn moves(&self, env: &impl Writer) -> Result<Vec<Move>, Error> {
        let shards = self.job.pieces.iter().filter_map(|piece| match piece.to {
            Destination::UnusedOn(shard) => Some(shard),
            Destination::Partition(_) => None,
        });
        let shards: Vec<_> = shards.collect();
        let unused = unused_partitions(env, &self.placement, &self.volume.table, &shards).await?;
        let mut unused = unused.into_iter();
        let moves = self.job.pieces.iter().map(|piece| {
            let to = match piece.to {
                Destination::Partition(to) => to,
                Destination::UnusedOn(_) => unused.next().expect("one was found for each"),
            };
            Move { interval: piece.interval.clone(), from: piece.from, to }
        });
        Ok(moves.collect())
    }
}
