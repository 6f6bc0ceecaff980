//! What good service is. Each oracle is one run of a [`Trial`].
//!
//! A second under test is compared with a *twin*: a second in which the same cluster was sent the
//! same requests at the same moments, before any fault.

use std::time::Duration;

use gridlog_protocol::{Note, Role};
use rand::Rng;

use super::costs::Narrowest;
use super::meter::Summary;
use super::traffic::Mix;
use super::trial::{SECOND, Second, Trial};
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::pick;
use crate::world::Run;

/// Service must be normal this long after a trigger has ended, or a lasting fault has begun.
const GRACE: Duration = Duration::from_secs(2);
/// A second's requests are judged this long after it. Those unanswered by then count as failed.
const STRAGGLERS: Duration = Duration::from_millis(500);
/// A handover is counted when it is offered, and its election at most this much later. In between,
/// [`forced_elections`] is one too low.
const HANDOVER: Duration = Duration::from_millis(100);

type Outcome = Result<Run, Violation>;

/// How well a cluster must serve.
#[derive(Clone, Copy, PartialEq)]
pub enum Standard {
    /// All that the oracles describe.
    Promise,
    /// Only that it does not collapse: it answers more than two thirds of what it should, however slowly.
    NoCollapse,
}

impl Standard {
    /// The least share of some capacity that must be reached.
    fn least(self, promised: f64) -> f64 {
        if self == Standard::Promise { promised } else { 2.0 / 3.0 }
    }

    /// Whether nothing failed, and the p99 is within so many times the usual one.
    fn is_within(self, times: f64, second: Summary, usual: Summary) -> bool {
        match self {
            Standard::Promise => second.failed == 0 && second.p99 <= usual.p99.mul_f64(times),
            Standard::NoCollapse => second.failed * 3 < second.due,
        }
    }

    /// Whether a demand that only the promise makes is met, or need not be.
    fn excuses(self, is_met: bool) -> bool {
        is_met || self == Standard::NoCollapse
    }
}

/// Begins every run. **Work conservation:** a lone tenant can keep the narrowest resource busy, with
/// the planner running. Where several resources share the work, none may be always busy even without
/// flow control. The tenant must then get as much done as it does in a twin run that has no windows.
fn measured(seed: u64, standard: Standard, trace: bool) -> Result<Trial, Violation> {
    let mut trial = Trial::new(seed, trace)?;
    let (busy, least) = (trial.measure_capacity()?, standard.least(0.95));
    if busy < least {
        let mut twin = Trial::new(seed, trace)?;
        twin.service().has_no_windows = true;
        twin.measure_capacity()?;
        let share = trial.capacity.iter().sum::<f64>() / twin.capacity.iter().sum::<f64>();
        let is_shared_work =
            matches!(trial.service().costs.narrowest, Narrowest::Disks | Narrowest::Links);
        require!(
            WorkConservation,
            is_shared_work && share >= least,
            "the narrowest resource is busy only {busy:.2}, for {share:.2} of the twin's answers"
        );
    }
    Ok(trial)
}

/// **Recovery:** at 80% load, service is normal 2 s after any trigger. **Amplification:** so is the
/// traffic that each answer takes.
pub fn recovery(seed: u64, standard: Standard, trace: bool) -> Outcome {
    recovery_from(Trial::apply_trigger, seed, standard, trace)
}

/// The same for one kind of `trigger`, which is told the load and returns once it has ended.
pub fn recovery_from(
    trigger: fn(&mut Trial, f64) -> Verdict,
    seed: u64,
    standard: Standard,
    trace: bool,
) -> Outcome {
    recovery_at(0.8, trigger, measured(seed, standard, trace)?, standard)
}

/// The same at any `load`, for a trial whose capacity has been measured.
pub fn recovery_at(
    load: f64,
    trigger: impl FnOnce(&mut Trial, f64) -> Verdict,
    mut trial: Trial,
    standard: Standard,
) -> Outcome {
    let is_shared = trial.rng.random();
    trial.offer(0, load);
    trial.offer(1, if is_shared { 0.005 } else { 0.0 });
    trial.run(SECOND)?;
    let twin = trial.replay_second()?;
    trial.run(STRAGGLERS)?;
    trigger(&mut trial, load)?;
    trial.run(GRACE)?;
    let seconds = [trial.replay_second()?, trial.replay_second()?];
    trial.run(STRAGGLERS)?;
    let usual = trial.summary(0, twin.span.clone());
    for second in seconds {
        let after = trial.summary(0, second.span.clone());
        require!(Recovery, standard.is_within(2.0, after, usual), "{after}, against {usual}");
        let ratio = |of: fn(&Second) -> u64| of(&second) as f64 / of(&twin) as f64;
        let (messages, bytes) = (ratio(|it| it.messages), ratio(|it| it.bytes));
        let is_frugal = standard.excuses(messages.max(bytes) <= 1.2);
        require!(
            Amplification,
            is_frugal,
            "{messages:.2} times the messages, {bytes:.2} the bytes"
        );
    }
    Ok(trial.finish("recovery_judged"))
}

/// **Catching up:** a replica returns after 8 s, while the others are at 80% of what they alone can carry.
/// It must serve again, and no second until then may be much worse than those without it.
pub fn catching_up(seed: u64, trace: bool) -> Outcome {
    let mut trial = Trial::new(seed, trace)?;
    let replica = trial.any(Role::Replica);
    trial.crash(replica);
    trial.measure_capacity()?;
    trial.offer(0, 0.8);
    trial.run(SECOND * 4)?;
    let twin = trial.replay_second()?;
    trial.restart(replica);
    let is_serving = |trial: &Trial| {
        trial.world.nodes[&replica].status().and_then(|it| it.replica).is_some_and(|it| it.serving)
    };
    let mut seconds = Vec::new();
    while !is_serving(&trial) {
        require!(Recovery, seconds.len() < 30, "the replica does not catch up");
        seconds.push(trial.replay_second()?);
    }
    seconds.extend([trial.replay_second()?, trial.replay_second()?]);
    trial.run(STRAGGLERS)?;
    let usual = trial.summary(0, twin.span);
    for (index, second) in seconds.into_iter().enumerate() {
        let during = trial.summary(0, second.span);
        let is_harmless = Standard::Promise.is_within(2.0, during, usual);
        require!(Recovery, is_harmless, "second {index} had {during}, against {usual}");
    }
    Ok(trial.finish("catching_up_judged"))
}

/// **Liveness:** faults that last, but leave a working core, cost little more than having only that
/// core would. The load is half of what the core alone can carry.
pub fn liveness(seed: u64, standard: Standard, trace: bool) -> Outcome {
    let mut alone = Trial::new(seed, trace)?;
    let core = alone.draw_core();
    let others: Vec<_> =
        alone.membership().nodes.keys().copied().filter(|it| !core.contains(it)).collect();
    others.into_iter().for_each(|node| alone.crash(node));
    alone.run(SECOND)?;
    alone.measure_capacity()?;
    alone.offer(0, 0.5);
    alone.run(STRAGGLERS)?;
    let twin = alone.replay_second()?;
    alone.run(STRAGGLERS)?;
    let usual = alone.summary(0, twin.span);

    let mut trial = Trial::new(seed, trace)?;
    (trial.capacity, trial.rng) = (alone.capacity, alone.rng);
    trial.offer(0, 0.5);
    trial.run(SECOND)?;
    (0..trial.rng.random_range(1..=3)).for_each(|_| trial.add_lasting_fault(&core));
    if trial.rng.random() {
        trial.cut_off_leader(&core);
    }
    trial.run(GRACE - HANDOVER)?;
    let earlier = forced_elections(&trial);
    trial.run(HANDOVER)?;
    let elections = forced_elections(&trial).max(earlier);
    let heard = trial.shards_heard_by_leader();
    let seconds = [trial.replay_second()?, trial.replay_second()?];
    trial.run(STRAGGLERS)?;
    for second in seconds {
        let after = trial.summary(0, second.span);
        require!(Liveness, standard.is_within(3.0, after, usual), "{after}, against {usual}");
    }
    // A leader that cannot trim the log must give way to one that can. It finds that out only once
    // the replicas' reports have expired, which is after the grace period.
    let now_trims = heard.is_some() && trial.shards_heard_by_leader() > heard;
    let elections = forced_elections(&trial) - elections - i64::from(now_trims);
    require!(Liveness, elections <= 0, "there were {elections} more elections");
    Ok(trial.finish("liveness_judged"))
}

/// **Overload:** twice the capacity gets 90% of it answered, and no queue grows without bound.
pub fn overload(seed: u64, standard: Standard, trace: bool) -> Outcome {
    let mut trial = measured(seed, standard, trace)?;
    trial.offer(0, 2.0);
    trial.run(GRACE)?;
    let (began, dropped) = (trial.now(), trial.service().links.dropped);
    trial.run(SECOND * 2)?;
    let span = began..trial.now();
    trial.run(STRAGGLERS)?;
    let goodput = trial.answers(span.clone()) as f64 / 2.0 / trial.capacity.iter().sum::<f64>();
    require!(
        Overload,
        goodput >= standard.least(0.9),
        "the goodput is {goodput:.2} of the capacity"
    );
    let (summary, dropped) = (trial.summary(0, span), trial.service().links.dropped - dropped);
    require!(
        Overload,
        standard.excuses(summary.p99 < STRAGGLERS) && dropped == 0,
        "{summary}; {dropped} messages lost"
    );
    Ok(trial.finish("overload_judged"))
}

/// **Fairness:** a tenant under its share is never refused, and from 500 ms into a flood it waits
/// about as long as it does beside an honest tenant that fills the cluster. Whatever the standard,
/// none of its requests fails from 2 s after the flood.
///
/// Shares are equal at list prices. So a tenant has 80% of its share only beside a flood of its own
/// mix. Beside another mix, whose true costs may be three times off, it has 20%.
pub fn fairness(seed: u64, standard: Standard, trace: bool) -> Outcome {
    let mut trial = measured(seed, standard, trace)?;
    let own = (trial.mix, 5.0, 0.4);
    let others = [(Mix::OnlyLongPages, 1.0, 0.1), (Mix::OnlyLargeRenames, 1.0, 0.1)];
    let (mix, flood, quiet) = pick(&mut trial.rng, [own, own, others[0], others[1]]);
    trial.offer(0, quiet);
    trial.run(SECOND)?;
    trial.fill(1);
    let began = trial.now();
    trial.run(SECOND)?;
    let twin = trial.replay_second()?;
    trial.offer(1, 0.0);
    trial.run(SECOND * 3 / 2)?;
    trial.offer_mix(1, mix, flood);
    trial.run(SECOND / 2)?;
    let seconds = [trial.replay_second()?, trial.replay_second()?];
    let whole = began..trial.now();
    trial.run(STRAGGLERS)?;
    let (usual, whole) = (trial.summary(0, twin.span), trial.summary(0, whole));
    let seconds = seconds.map(|second| trial.summary(0, second.span));
    trial.offer(1, 0.0);
    trial.run(GRACE)?;
    let later = trial.replay_second()?;
    trial.run(STRAGGLERS)?;
    let later = trial.summary(0, later.span);
    require!(Recovery, later.failed == 0, "after the flood, the quiet tenant had {later}");
    require!(Fairness, standard.excuses(whole.failed == 0), "the quiet tenant had {whole}");
    for beside in seconds {
        require!(Fairness, standard.is_within(1.5, beside, usual), "{beside}, against {usual}");
    }
    Ok(trial.finish("fairness_judged"))
}

/// A leader that is well may also hand over, to find out whether a standby is quicker.
fn forced_elections(trial: &Trial) -> i64 {
    trial.world.total(Note::ElectionsWon) as i64 - trial.world.total(Note::HandoversForSpeed) as i64
}
