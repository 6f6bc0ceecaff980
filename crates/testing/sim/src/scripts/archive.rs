//! Worlds with an archive. Two archivers and a pruner run the production code on one store, which fails,
//! loses and delays their requests, and from which objects vanish. The archivers may be far away or beside a slow
//! replica, and are killed at random moments.
//!
//! Any slot or time that the archive offers must restore to the oracle's state. A pruner must keep what it was
//! told to. Once the cluster's faults have ended, the archive must reach the present and stay near it.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::TryStreamExt;
use futures_util::future::{Either, select, try_join4};
use gridlog_backup::archive::{self, Event, Extent, Pace, Task, Timeline, When, Window};
use gridlog_backup::{Error, Place};
use gridlog_client::{Reader, admin};
use gridlog_cluster::{Config, Layout};
use gridlog_protocol::{Position, Slot};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::backup::{Links, STALL_TIMEOUT, Simulated, config};
use super::flaky_store::FlakyStore;
use super::{Backup, Io, ScriptKind};
use crate::env::{Env, PATIENCE};
use crate::faults::Fault;
use crate::machine;
use crate::network::Weather;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::{Scenario, pick};
use crate::world::{Run, World};

/// Each is restored at the end of the run, which takes time.
const RESTORES_IN_STORM: usize = 3;
const RESTORES_IN_CALM: usize = 3;
/// An archiver's round is one patience, which stands for a second.
const MOST_LAG: Duration = PATIENCE.saturating_mul(10);
const LAG_CHECKS: usize = 4;

/// Runs the world with an archive that `seed` stands for. With `trace`, it prints every event.
pub fn simulate_archive(seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut usual = if rng.random_bool(0.2) { crate::tree::draw(rng) } else { Scenario::draw(rng) };
    usual.scripts.retain(|&it| it != ScriptKind::Backup);
    usual.scripts.push(ScriptKind::Archive);
    for (fault, weight) in &mut usual.faults {
        *weight += if *fault == Fault::Reshard { pick(rng, [0, 6, 20]) } else { 0 };
    }
    // An archive grows only while the cluster serves.
    let scenario = Scenario {
        weather: if rng.random_bool(0.7) { Weather::FAIR } else { usual.weather },
        fault_gap: usual.fault_gap.max(PATIENCE * 3),
        calm_at: usual.calm_at + PATIENCE * 30,
        steers_towards_revival: false,
        slow_upload_chance: pick(rng, [0.0, 0.0, 0.005]),
        ..usual
    };
    World::new(Env::new(scenario, rng.clone(), trace)).run_to_end()
}

struct Site {
    io: Io,
    objects: Arc<InMemory>,
    is_robbed: Cell<bool>,
    /// How often an archiver has said that it needs a new base to go on.
    breaks: Cell<u64>,
}

pub async fn run(io: Io) -> Verdict {
    let site = Site { io, objects: Arc::default(), is_robbed: false.into(), breaks: 0.into() };
    let has_rival = site.draw(|rng| rng.random_bool(0.3)).await;
    let rival = async { if has_rival { site.keep_archiving().await } else { Ok(()) } };
    let others =
        pin!(try_join4(site.keep_archiving(), rival, site.prune_now_and_then(), site.rob()));
    match select(pin!(site.judge()), others).await {
        Either::Left((verdict, _)) => verdict,
        Either::Right((outcome, _)) => outcome.map(drop),
    }
}

impl Site {
    async fn draw<T: 'static>(&self, draw: impl FnOnce(&mut SmallRng) -> T + 'static) -> T {
        self.io.env(|env| draw(&mut env.rng)).await
    }

    /// Starts an archiver again whenever it has been killed, or could not begin.
    async fn keep_archiving(&self) -> Verdict {
        let (io, store) = (&self.io, FlakyStore::new(&self.objects));
        let (config, place) =
            (&io.env(|env| stand_in(env)).await, &Place::over(Arc::new(store.clone())));
        let draw = |rng: &mut SmallRng| {
            let round_trip = pick(rng, [Duration::ZERO, PATIENCE / 12]);
            let slow_page = pick(rng, [Duration::ZERO, 2 * MOST_LAG]);
            (Links { round_trip, slow_page }, pick(rng, [None, Some(7)]))
        };
        let (links, lost_one_in) = self.draw(draw).await;
        store.lose_writes(lost_one_in);
        let (source, has_begun) = (Simulated { io, outdated: None, links }, Cell::new(false));
        let report = &|event: Event<'_>| {
            has_begun.set(has_begun.get() || matches!(event, Event::Began(_)));
            io.count("archive_bases", matches!(event, Event::Base { .. }).into());
            io.count("archive_gaps", matches!(event, Event::Gap(..)).into());
            io.count("archive_losses_noticed", matches!(event, Event::Lost(_)).into());
            io.count("archive_lag_reported", matches!(event, Event::Late { .. }).into());
            io.count("archive_writes_lost", (store.lost_writes() > 0).into());
            self.breaks
                .update(|it| it + u64::from(matches!(event, Event::Gap(..) | Event::Lost(_))));
            assert!(!matches!(event, Event::Disputed { .. }), "no journal is wrong: {event:?}");
            let is_outage = matches!(event, Event::Trouble(Error::Store { .. }));
            io.count("archive_store_failures", is_outage.into());
            let line = format!("ARCHIVE {event:?}");
            io.post(move |_, env| env.trace(format_args!("{line}")));
        };
        loop {
            let draw = |rng: &mut SmallRng| (rng.random(), pick(rng, [0, 2_000, u64::MAX]));
            let (seed, least_journal_bytes) = self.draw(draw).await;
            let (pace, began) =
                (Pace { round: PATIENCE, least_journal_bytes }, SystemTime::UNIX_EPOCH);
            let (shards, patience) = (&[][..], STALL_TIMEOUT);
            let task = Task { config, place, shards, patience, pace, report, seed, began };
            has_begun.set(false);
            let archiving = pin!(archive::run_from(&source, task));
            if let Either::Left((Err(error), _)) =
                select(archiving, pin!(self.harass(&store))).await
            {
                let is_outage = matches!(
                    error,
                    Error::Store { .. }
                        | Error::Admin(admin::Error::Unreachable)
                        | Error::EarlierLog(_)
                );
                require!(Backup, is_outage && !has_begun.get(), "an archiver ended: {error}");
            }
            store.fail_after(i64::MAX);
            store.stall(false);
            io.sleep(PATIENCE).await;
        }
    }

    /// Takes the store away now and then, and returns when the archiver is to be killed.
    async fn harass(&self, store: &FlakyStore) {
        while !self.io.is_calm().await {
            self.io.idle(PATIENCE * 30).await;
            let draw =
                |rng: &mut SmallRng| (rng.random_range(0..12), pick(rng, [1, 5, 30]), rng.random());
            let (requests, patiences, is_fatal) = self.draw(draw).await;
            match self.draw(|rng| rng.random_bool(0.3)).await {
                true => store.stall(true),
                false => store.fail_after(requests),
            }
            self.io.idle(PATIENCE * patiences).await;
            if is_fatal {
                return self.io.count("archivers_killed", 1);
            }
            store.fail_after(i64::MAX);
            store.stall(false);
        }
        std::future::pending().await
    }

    /// Deletes an object of any kind now and then, in some worlds.
    async fn rob(&self) -> Verdict {
        let has_thief = self.draw(|rng| rng.random_bool(0.3)).await;
        loop {
            self.io.idle(PATIENCE * 40).await;
            if !has_thief || self.io.is_calm().await {
                return Ok(());
            }
            let kind =
                self.draw(|rng| pick(rng, ["/journal/", "/parts/", "/bases/", "/epochs/"])).await;
            let mut all: Vec<_> =
                self.objects.list(None).try_collect().await.expect("it is in memory");
            all.retain(|it| it.location.as_ref().contains(kind));
            if let Some(object) = self.draw(move |rng| all.choose(rng).cloned()).await {
                self.objects.delete(&object.location).await.expect("it is in memory");
                self.is_robbed.set(true);
            }
        }
    }

    async fn prune_now_and_then(&self) -> Verdict {
        let is_pruned = self.draw(|rng| rng.random()).await;
        while is_pruned && !self.io.is_calm().await {
            self.io.idle(PATIENCE * 30).await;
            let store = FlakyStore::new(&self.objects);
            let place = Place::over(Arc::new(store.clone()));
            let Some(timeline) = read(&place, Extent::Whole).await else { continue };
            let (before, newest) = (timeline.windows(), timeline.newest().unwrap_or_default());
            let draw = move |rng: &mut SmallRng| {
                (Slot(rng.random_range(0..=newest.0)), rng.random_range(0..40))
            };
            let (cut, requests) = self.draw(draw).await;
            store.fail_after(requests);
            match timeline.prune_before(cut, 0).await {
                Ok(pruned) => self.io.count("archive_objects_pruned", pruned.objects as u64),
                Err(_) => self.io.count("pruners_killed", 1),
            }
            store.fail_after(i64::MAX);
            let after = read(&place, Extent::Whole).await.expect("it was there before");
            let from_cut = |windows: &[Window]| {
                let later = windows.iter().filter(|it| it.last >= cut);
                Vec::from_iter(later.map(|it| (it.first.max(cut), it.last)))
            };
            let (before, after, faults) =
                (from_cut(&before), from_cut(&after.windows()), after.faults);
            require!(
                Backup,
                before == after && (faults.is_empty() || self.is_robbed.get()),
                "pruning before {cut} left {after:?} of {before:?}, and {faults:?}"
            );
        }
        Ok(())
    }

    async fn judge(&self) -> Verdict {
        let (io, mut restores) = (&self.io, 0);
        while !io.is_calm().await {
            io.idle(PATIENCE * 40).await;
            if restores < RESTORES_IN_STORM {
                restores += usize::from(self.restore_any_slot().await?);
            }
        }
        self.catch_up().await;
        for _ in 0..LAG_CHECKS {
            self.check_lag().await?;
        }
        self.catch_up().await;
        for _ in 0..RESTORES_IN_CALM {
            require!(Backup, self.restore_any_slot().await?, "the archive has lost its windows");
        }
        Ok(())
    }

    /// A time must give a slot that can be restored and was given out before it, with no such slot next.
    /// Where no clock has jumped, each time that a window offers must give one.
    async fn check_a_time(&self, timeline: &Timeline) -> Verdict {
        let windows = timeline.windows();
        let offered = Vec::from_iter(windows.iter().filter_map(|it| it.times_ms));
        let draw = move |rng: &mut SmallRng| {
            let &(from, to) = offered.choose(rng)?;
            let inside = rng.random_range(from..=to);
            Some(pick(rng, [from, to, inside]))
        };
        let Some(ms) = self.draw(draw).await else { return Ok(()) };
        let all_times = |env: &mut Env| {
            Vec::from_iter(
                (1..=env.oracle.log.end().0).map(|it| env.oracle.log.wall_ms_at(Slot(it))),
            )
        };
        let times = self.io.env(all_times).await;
        match timeline.slot_at(When::Time(ms)).await {
            Ok(slot) => {
                let (own, later) = (times[slot.0 as usize - 1], &times[slot.0 as usize..]);
                let next = later.iter().flatten().next();
                require!(
                    Backup,
                    own.is_some_and(|it| it < ms)
                        && next.is_some_and(|&it| it >= ms)
                        && windows.iter().any(|it| (it.first..=it.last).contains(&slot)),
                    "the time {ms} gave slot {slot} of {own:?}, before one of {next:?}"
                );
                self.io.count("archive_times_found", 1);
            }
            Err(error) => {
                let has_jumped = !times.iter().flatten().is_sorted();
                require!(Backup, has_jumped, "the time {ms} is in one of {windows:?}: {error}");
                self.io.count("archive_times_refused", 1);
            }
        }
        Ok(())
    }

    /// Waits until the archive has every slot so far. The world fails this script if that takes too long.
    async fn catch_up(&self) {
        let present = self.io.env(|env| env.oracle.log.end().max(Slot(1))).await;
        while self.newest().await < Some(present) {
            self.io.sleep(PATIENCE).await;
        }
    }

    async fn newest(&self) -> Option<Slot> {
        read(&Place::over(self.objects.clone()), Extent::Newest).await?.newest()
    }

    /// Each slot must be in the archive soon, unless the membership changes or an archiver says why not.
    async fn check_lag(&self) -> Verdict {
        let look = |env: &mut Env| (env.oracle.log.end(), env.oracle.log.membership().epoch);
        let (breaks, (_, epoch)) = (self.breaks.get(), self.io.env(look).await);
        self.catch_up().await;
        let (present, _) = self.io.env(look).await;
        self.io.sleep(MOST_LAG).await;
        let (newest, (_, later)) = (self.newest().await, self.io.env(look).await);
        if (breaks, epoch) == (self.breaks.get(), later) {
            require!(Backup, newest >= Some(present), "the archive is at {newest:?} of {present}");
            self.io.count("archive_lags_checked", 1);
        }
        Ok(())
    }

    /// Keeps the store as it is now, to be restored after the run. Says whether it has any window.
    async fn restore_any_slot(&self) -> Result<bool, Violation> {
        let place = Place::over(Arc::new(self.objects.fork()));
        let Some(whole) = read(&place, Extent::Whole).await else { return Ok(false) };
        require!(
            Backup,
            whole.faults.is_empty() || self.is_robbed.get(),
            "an archive has faults: {:?}",
            whole.faults
        );
        let windows = whole.windows();
        self.check_a_time(&whole).await?;
        self.io.count("archives_with_gaps", (windows.len() > 1).into());
        let handovers = |env: &mut Env| {
            let pairs = env.oracle.log.memberships().windows(2);
            Vec::from_iter(
                pairs.filter(|it| it[0].placement.map != it[1].placement.map).map(|it| it[1].since),
            )
        };
        let mut handovers = self.io.env(handovers).await;
        // A wrong rule shows soonest at the ends of a window, and just after a move.
        let draw = move |rng: &mut SmallRng| {
            let &Window { first, last, .. } = windows.choose(rng)?;
            let inside = Slot(rng.random_range(first.0..=last.0));
            handovers.retain(|it| (first..=last).contains(it));
            let moved =
                handovers.choose(rng).map_or(inside, |it| last.min(it.plus(pick(rng, [0, 1, 20]))));
            Some((pick(rng, [first, last, inside, moved, moved]), rng.random()))
        };
        let Some((slot, is_whole)) = self.draw(draw).await else { return Ok(false) };
        let extent = if is_whole { Extent::Whole } else { Extent::From(slot) };
        let manifest =
            read(&place, extent).await.expect("it was there before").manifest(slot).await;
        require!(Backup, manifest.is_ok(), "slot {slot} is in a window: {manifest:?}");
        self.io.post(move |_, env| {
            env.trace(format_args!("ARCHIVE will be restored at {slot}"));
            let is_moving = env.oracle.log.membership_at(slot).placement.target.is_some();
            env.count("archives_restored_in_a_move", is_moving.into());
            let (manifest, acknowledged) = (manifest.expect("it is sound"), Position::default());
            env.count("archives_restored_across_a_move", manifest.crosses_a_move().into());
            env.backups.push(Backup { place, manifest, config: config(env), acknowledged });
        });
        Ok(true)
    }
}

/// An archive's manifests are read back, and no `cluster.toml` can hold a simulated cluster's addresses.
/// A restore is given the true configuration.
fn stand_in(env: &Env) -> Config {
    let first = Layout::default().membership().expect("the default layout is sound");
    Config { first: first.into(), ..config(env) }
}

async fn read(place: &Place, extent: Extent) -> Option<Timeline> {
    Timeline::choose(place, None, extent).await.ok()
}
