//! The planner's loop. It is one future that spawns nothing, so any executor can run it.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::future::{AbortHandle, AbortRegistration, Abortable, Either, select};
use futures_util::stream::FuturesUnordered;
use gridlog_client::Failure;
use gridlog_protocol::wire::planner::PlannerCounts;
use gridlog_protocol::{AutoSplit, Placement, ShardId};

use crate::busyness::{Busyness, SATURATED_LOAD};
use crate::decide::{self, Destination, Facts, Flow, History, Job, Reason, Shards};
use crate::moves::{Heat, Move, Mover, Progress, Shared, unused_partitions};
use crate::report::Reporter;
use crate::requests::Error;
use crate::scan::Scanner;
use crate::view::{View, Volume};
use crate::{Limits, Observer, Writer, observe};

/// Each round connects to every replica. So for each this many, a round takes its usual time once more.
const REPLICAS_PER_ROUND: u32 = 128;

/// Plans for ever, within the limits that the cluster's `auto-split` setting selects. It may be
/// dropped at any time.
pub async fn run(env: &impl Observer) {
    run_within(env, Limits::USUAL).await
}

/// The same with other limits in place of the usual ones, so that a test can reach them quickly.
pub async fn run_within(env: &impl Observer, usual: Limits) {
    let (shared, mut running) = (Shared::default(), FuturesUnordered::new());
    let (mode, busyness, scanner, history, reporter, moving) = Default::default();
    let mut planner =
        Planner { usual, mode, replicas: 0, busyness, scanner, history, reporter, moving };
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

struct Planner {
    usual: Limits,
    mode: Option<AutoSplit>,
    /// How many answered in the last round.
    replicas: u32,
    busyness: Busyness,
    scanner: Scanner,
    history: History,
    reporter: Reporter,
    /// The volumes that have a job.
    moving: BTreeMap<String, Running>,
}

/// A job that is under way, as far as other decisions must allow for it.
struct Running {
    reason: Reason,
    flows: Vec<Flow>,
    bytes_per_entry: f64,
    progress: Rc<Progress>,
    /// Since when every view has lacked one of the shards in `flows`.
    stranded_since: Option<Instant>,
    abort: AbortHandle,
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
    full_shards: Vec<ShardId>,
    limits: Limits,
    can_wait: bool,
    heat: Heat,
    progress: Rc<Progress>,
    abort: AbortRegistration,
}

struct Ended {
    job: Job,
    /// The share of the volume's entries that moved.
    moved: f32,
    /// For each of the job's pieces, whether any of it moved.
    have_moved: Vec<bool>,
    outcome: Result<(), Error>,
}

impl Planner {
    fn limits(&self) -> Limits {
        if self.mode == Some(AutoSplit::Stress) { Limits::TINY } else { self.usual }
    }

    async fn round(&mut self, env: &impl Observer, shared: &Shared) -> Round {
        env.sleep(self.limits().round * (1 + self.replicas / REPLICAS_PER_ROUND)).await;
        let Some(statistics) = env.statistics().await else { return Round::Planned(Vec::new()) };

        self.replicas = statistics.replicas.len() as u32;
        self.mode = Some(statistics.membership.settings.auto_split());
        let (limits, mut view) = (self.limits(), View::of(&statistics));
        self.busyness.correct(&mut view, &statistics);
        if self.mode == Some(AutoSplit::Stress) {
            // Its cuts need not gain anything, so they do not wait for cores to spare.
            view.shards.values_mut().for_each(|shard| shard.cores = f32::INFINITY);
        }
        let is_paused = self.mode == Some(AutoSplit::Paused);
        self.moving.values_mut().for_each(|it| it.abort_if_stranded(&view, &limits, env.now()));
        let mut shards = Shards::of(&view);
        self.moving.values().for_each(|running| running.expect_the_rest(&mut shards));

        crate::reaping::start_reapers(env, &view.homes).await;
        let has_job = |path: &str| self.moving.contains_key(path);
        self.scanner.add_volumes(env, &mut view, &limits, has_job).await;
        let facts = Facts { view: &view, history: &self.history, limits: &limits, now: env.now() };
        let to_cut = if is_paused { Vec::new() } else { decide::to_cut(facts, &shards) };
        let mut sampled = self.reporter.wanted_samples(&view, env.now());
        let busy = decide::too_busy(&view, &limits).into_iter();
        sampled.extend(busy.filter(|&id| view.largest_in(id).is_some()).chain(to_cut.clone()));
        sampled.extend(decide::suspects(&view));
        observe::add_requests(env, &mut view, sampled.into_iter().collect()).await;
        if !is_paused {
            observe::add_full_quotas(env, &mut view, &limits).await;
        }
        observe::add_contents(env, &mut view, to_cut).await;

        let now = env.now();
        self.history.observe(&view, &limits, now);
        let facts = Facts { view: &view, history: &self.history, limits: &limits, now };
        let running = self.moving.values().map(|it| it.reason).collect();
        let jobs = if is_paused { Vec::new() } else { decide::jobs(facts, shards, running) };
        let orders = jobs.into_iter().map(|job| self.start(job, &view)).collect();
        self.moving.values().for_each(|running| running.set_pace(&view));
        let moving = self.moving.iter().map(|(path, it)| (path.clone(), it.reason)).collect();
        env.report(self.reporter.status(&view, &moving, is_paused, shared.counts.get(), now));
        self.history.keep_requests(&mut view, &limits);
        if is_paused { Round::Paused } else { Round::Planned(orders) }
    }

    fn start(&mut self, job: Job, view: &View) -> Order {
        let (volume, placement) = (view.volumes[&job.volume].clone(), view.placement.clone());
        let (reason, flows, progress) = (job.reason, job.flows.clone(), Rc::<Progress>::default());
        if !reason.is_tidying() && self.mode != Some(AutoSplit::Stress) {
            let pieces = job.pieces.len();
            tracing::info!(volume = ?job.volume, ?reason, pieces, "moving parts of a volume");
        }
        let bytes: u64 = volume.parts.values().map(|part| part.bytes).sum();
        let bytes_per_entry = bytes as f64 / volume.entries().max(1) as f64;
        let (handle, abort) = AbortHandle::new_pair();
        let running = Running {
            reason,
            flows,
            bytes_per_entry,
            progress: progress.clone(),
            stranded_since: None,
            abort: handle,
        };
        self.moving.insert(job.volume.clone(), running);
        let is_urgent = match reason {
            Reason::Busy | Reason::CutDidNotHelp => true,
            Reason::UnevenShards => job.flows.iter().any(|it| view.overloaded.contains(&it.from)),
            _ => false,
        };
        let can_wait = !is_urgent && has_room(view);
        let sources = BTreeSet::from_iter(job.flows.iter().map(|flow| flow.source));
        let requests = sources.iter().filter_map(|id| view.requests.get(id)).flatten();
        let heat = Heat::new(requests.filter_map(|it| it.path.clone()).collect());
        let full_shards =
            view.shards.iter().filter(|(_, it)| it.is_full).map(|(&id, _)| id).collect();
        Order {
            job,
            volume,
            placement,
            full_shards,
            limits: self.limits(),
            can_wait,
            heat,
            progress,
            abort,
        }
    }

    fn on_ended(&mut self, env: &impl Observer, ended: Ended, shared: &Shared) {
        let Ended { job, moved, have_moved, outcome } = ended;
        let (limits, now) = (self.limits(), env.now());
        let running = self.moving.remove(&job.volume).expect("the job was started");
        self.history.on_job_ended(&job, moved, &limits, now);
        self.reporter.on_job_ended(&job, outcome, now);
        if let Err(error) = outcome {
            tracing::debug!(volume = ?job.volume, "a move was left unfinished: {error}");
            shared
                .counts
                .update(|it| PlannerCounts { unfinished_moves: it.unfinished_moves + 1, ..it });
        }
        let has_failed = outcome.is_err() || !job.pieces.is_empty() && running.fell_short();
        if has_failed {
            self.history.on_job_failed(&job, &limits, now);
        }
        // A failure is charged to the pieces that did not move at all, or else to every piece.
        let blames_all = has_failed && !have_moved.contains(&false);
        let mut blamed = Vec::new();
        for (piece, has_moved) in job.pieces.iter().zip(have_moved) {
            if blames_all || has_failed && !has_moved {
                blamed.push(piece);
            } else if has_moved {
                self.history.on_piece_moved(piece);
            }
        }
        // The source that had the first choice of holders and of room is to have the last next time.
        blamed.sort_by_key(|piece| piece.from == job.pieces[0].from);
        blamed.into_iter().for_each(|piece| self.history.on_piece_failed(piece, now));
    }
}

fn has_room(view: &View) -> bool {
    view.shards.values().all(|shard| shard.fill() <= decide::MOST_FILL)
}

impl Running {
    /// A cut for load hurries only while requests queue at a source, since each of its steps then does too.
    fn set_pace(&self, view: &View) {
        let is_overloaded = self.flows.iter().any(|flow| {
            view.overloaded.contains(&flow.from) || view.load_of(flow.source) > SATURATED_LOAD
        });
        self.progress
            .is_gentle
            .set(self.reason == Reason::Busy && !is_overloaded && has_room(view));
    }

    /// The share of its bytes that has not moved.
    fn left(&self) -> f64 {
        let all: u64 = self.flows.iter().map(|flow| flow.bytes).sum();
        let moved = self.progress.moved_entries.get() as f64 * self.bytes_per_entry;
        (1.0 - moved / all.max(1) as f64).max(0.0)
    }

    /// Whether it found little or nothing to move, as when a rename has taken the entries beyond the
    /// reach of any path. The same job would be planned again, in place of one that helps.
    fn fell_short(&self) -> bool {
        self.progress.transfers.get() == 0 || self.reason == Reason::FullShard && self.left() > 0.75
    }

    /// Ends the job once a shard that it needs has been silent for a while. It would wait in vain for
    /// each of its transfers in turn, and what it has yet to move would pass for relief meanwhile.
    fn abort_if_stranded(&mut self, view: &View, limits: &Limits, now: Instant) {
        let mut needed = self.flows.iter().flat_map(|flow| [flow.from, flow.to]);
        if needed.all(|shard| view.shards.contains_key(&shard)) {
            self.stranded_since = None;
        } else if now - *self.stranded_since.get_or_insert(now) >= limits.rest_after_failure {
            self.abort.abort();
        }
    }

    /// Counts what is still to move, so that no other job takes its room or does its work.
    fn expect_the_rest(&self, shards: &mut Shards) {
        let left = self.left();
        for &flow in &self.flows {
            let (bytes, load) = ((flow.bytes as f64 * left) as u64, flow.load * left as f32);
            shards.shift(Flow { bytes, load, ..flow });
        }
    }
}

impl Order {
    async fn carry_out(mut self, env: &impl Writer, shared: &Shared) -> Ended {
        let heat = std::mem::take(&mut self.heat);
        let (job, mut mover) = (&self.job, Mover::new(env, self.limits, &self.job.volume, shared));
        (mover.can_wait, mover.progress) = (self.can_wait, self.progress.clone());
        (mover.scope, mover.heat) = (self.volume.table.scope.clone(), heat);
        mover.placement = job.reason.is_tidying().then_some(&self.placement);
        let moves = self.moves(env).await;
        let outcome = async {
            if job.reason == Reason::ManyRanges {
                let may_take = |to, from| {
                    let [to, from] = [to, from].map(|it| self.placement.shard_of(it));
                    to == from || !self.full_shards.contains(&to)
                };
                return mover.join_small_ranges(&job.merges, may_take).await;
            }
            let made = mover.make(&Vec::from_iter(moves.iter().flatten().cloned())).await;
            if !job.merges.is_empty() {
                mover.merge_below(&job.merges).await?;
            }
            moves.iter().find_map(|it| it.as_ref().err().copied()).map_or(made, Err)
        };
        let outcome = Abortable::new(outcome, self.abort).await;
        let outcome = outcome.unwrap_or(Err(Failure::Unavailable.into()));
        let moved = self.progress.moved_entries.get() as f32 / self.volume.entries().max(1) as f32;
        let proven = self.progress.proven.take();
        let has_moved = |it: &Move| it.from.is_some_and(|from| proven.contains(&(from, it.to)));
        let have_moved = moves.iter().map(|it| it.as_ref().is_ok_and(has_moved)).collect();
        Ended { job: self.job, moved, have_moved, outcome }
    }

    /// The job's pieces, each with a partition to go to if one can be found.
    async fn moves(&self, env: &impl Writer) -> Vec<Result<Move, Error>> {
        let shards = self.job.pieces.iter().filter_map(|piece| match piece.to {
            Destination::UnusedOn(shard) => Some(shard),
            Destination::Partition(_) => None,
        });
        let shards: Vec<_> = shards.collect();
        let unused = unused_partitions(env, &self.placement, &self.volume.table, &shards).await;
        let mut unused = unused.into_iter();
        let moves = self.job.pieces.iter().map(|piece| {
            let to = match piece.to {
                Destination::Partition(to) => to,
                Destination::UnusedOn(_) => unused.next().expect("there is one for each")?,
            };
            Ok(Move { interval: piece.interval.clone(), from: piece.from, to })
        });
        moves.collect()
    }
}
