//! Every host stalls at random, as virtual machines on crowded hosts do, and a few stall far more.
//! The clients on the other hosts are judged. `scripts/weather.py` does the same to real processes.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::{NodeId, Note, Role, Time};
use rand::Rng;
use rand::rngs::SmallRng;

use super::meter::Summary;
use super::starvation::{FRONTENDS_EACH, SIDECARS, busiest_proxy, with_sidecars_in_zones};
use super::trial::{SECOND, Trial};
use crate::oracle::{Violation, require};
use crate::world::Run;

const MILD: Climate = Climate { share: 0.05, stalls_ms: [1.0, 20.0] };
const SEVERE: Climate = Climate { share: 0.6, stalls_ms: [1.0, 100.0] };
const ROUGH: Climate = Climate { share: 0.33, stalls_ms: [5.0, 100.0] };
const STORMY: Climate = Climate { share: 0.5, stalls_ms: [5.0, 100.0] };
const SEVERE_IN_A_STORM: Climate = Climate { share: 0.75, stalls_ms: [5.0, 200.0] };

/// The share of the calm capacity that is offered. A storm takes half of every host and most of one
/// replica in three, so the hosts are then about three quarters full.
const LOAD: f64 = 0.25;
/// What an overload may add to the median.
const MOST_ADDED: Duration = Duration::from_millis(200);
const JUDGED: Duration = Duration::from_secs(10);
/// The ranks of the frontends that are judged. The first sidecar may be a victim.
const CALM_FRONTENDS: std::ops::Range<usize> = 1..SIDECARS;

/// A host loses a `share` of its time. The lengths of its stalls are log-uniform between the two
/// bounds, and the gaps are exponential.
#[derive(Clone, Copy)]
pub(super) struct Climate {
    pub share: f64,
    pub stalls_ms: [f64; 2],
}

impl Climate {
    pub fn stall(self, rng: &mut SmallRng) -> Duration {
        let [least, most] = self.stalls_ms;
        Duration::from_secs_f64(least * (most / least).powf(rng.random()) / 1e3)
    }

    pub fn gap(self, rng: &mut SmallRng) -> Duration {
        let [least, most] = self.stalls_ms;
        let mean_ms = (most - least) / (most / least).ln() * (1.0 - self.share) / self.share;
        Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() * mean_ms / 1e3)
    }
}

/// What the calm frontends got during some weather.
struct Spell {
    calm: Summary,
    ballots: u64,
    /// When the leader first changed, from the start of the weather.
    handover: Option<Duration>,
}

/// All hosts lose half of their time, and a sidecar, an acceptor, a replica and the busiest proxy
/// leader lose three quarters. No request from another host may fail.
pub fn simulate_storm(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut trial = loaded(seed, trace)?;
    let victims = few_victims(&mut trial);
    let Spell { calm, ballots, .. } = blow(STORMY, (&victims, SEVERE_IN_A_STORM), &mut trial)?;
    let narrowest = trial.service().costs.narrowest;
    require!(Liveness, calm.failed == 0, "the calm hosts had {calm}, with {narrowest:?} narrowest");
    trial.world.env.count("ballots_in_storms", ballots);
    trial.world.env.count("median_ms_in_storms", calm.p50.as_millis() as u64);
    Ok(trial.finish("storm_judged"))
}

/// All hosts lose a third of their time, and are offered what they could carry without that. The excess
/// must be refused, so that the rest does not wait much longer than it does at a light load.
pub fn simulate_stalls_in_overload(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut trial = loaded(seed, trace)?;
    let usual = blow(ROUGH, (&[], ROUGH), &mut trial)?.calm;
    trial.offer(0, 1.0);
    let calm = blow(ROUGH, (&[], ROUGH), &mut trial)?.calm;
    let added = calm.p50.saturating_sub(usual.p50);
    require!(
        Overload,
        added <= MOST_ADDED,
        "the median rose from {:.1?} to {:.1?}",
        usual.p50,
        calm.p50
    );
    trial.world.env.count("median_ms_in_overloads", calm.p50.as_millis() as u64);
    Ok(trial.finish("stalls_in_overload_judged"))
}

/// In mild weather the same four hosts stall severely. That may add at most half to the others' p99.
pub fn simulate_severe_hosts(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut trial = loaded(seed, trace)?;
    let usual = blow(MILD, (&[], SEVERE), &mut trial)?.calm;
    let victims = few_victims(&mut trial);
    let calm = blow(MILD, (&victims, SEVERE), &mut trial)?.calm;
    let times = calm.p99.div_duration_f64(usual.p99);
    require!(
        Liveness,
        calm.failed == 0 && times <= 1.5,
        "the calm hosts had {calm}, against {usual}"
    );
    trial.world.env.count("p99_in_percent_of_the_usual", (times * 100.0) as u64);
    Ok(trial.finish("severe_hosts_judged"))
}

/// In mild weather the leader stalls severely. It must give way within a second, and for good.
pub fn simulate_severe_leader(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut trial = loaded(seed, trace)?;
    blow(MILD, (&[], SEVERE), &mut trial)?;
    let leader = trial.world.env.oracle.log.ballot.leader;
    let Spell { calm, ballots, handover } = blow(MILD, (&[leader], SEVERE), &mut trial)?;
    let took = handover.unwrap_or(JUDGED);
    let is_replaced = took <= SECOND && trial.world.env.oracle.log.ballot.leader != leader;
    require!(
        Liveness,
        calm.failed == 0 && is_replaced && ballots <= 2,
        "it led for {took:.1?}, there were {ballots} ballots, and the calm hosts had {calm}"
    );
    trial.world.env.count("handover_ms", took.as_millis() as u64);
    Ok(trial.finish("severe_leader_judged"))
}

fn loaded(seed: u64, trace: bool) -> Result<Trial, Violation> {
    let mut trial = with_sidecars_in_zones(seed, trace)?;
    trial.measure_capacity()?;
    let each = trial.capacity.iter().sum::<f64>() / (SIDECARS * FRONTENDS_EACH) as f64;
    trial.capacity.fill(each);
    trial.offer(0, LOAD);
    trial.run(SECOND * 3)?;
    Ok(trial)
}

fn few_victims(trial: &mut Trial) -> Vec<NodeId> {
    let mut victims = Vec::from([Role::Replica, Role::Acceptor].map(|role| trial.any(role)));
    victims.extend(trial.membership().with_role(Role::Sidecar).next());
    victims.extend(busiest_proxy(trial));
    victims
}

/// Gives the `victims` the `worst` climate and all other hosts the `usual` one. The weather goes on
/// for two seconds after the span that is judged, so that its last requests can end.
fn blow(
    usual: Climate,
    (victims, worst): (&[NodeId], Climate),
    trial: &mut Trial,
) -> Result<Spell, Violation> {
    trial.trace(format!("{victims:?} stall most"));
    let climate = |node: &NodeId| if victims.contains(node) { worst } else { usual };
    let (began, first_leader) = (trial.now(), trial.world.env.oracle.log.ballot.leader);
    let before = trial.world.total(Note::ElectionsWon);
    let nodes = trial.world.nodes.keys();
    let mut next_stalls: BTreeMap<NodeId, Time> =
        nodes.map(|node| (*node, began + climate(node).gap(&mut trial.rng))).collect();
    let (mut ballots, mut handover) = (0, None);
    while trial.now() < began + JUDGED + SECOND * 2 {
        let (node, at) = next_stalls.iter_mut().min_by_key(|it| *it.1).expect("there are nodes");
        trial.world.run_until(*at)?;
        let thaw = *at + climate(node).stall(&mut trial.rng);
        trial.world.nodes.get_mut(node).expect("it has a machine").pause(thaw);
        trial.service().thaws.insert(*node, thaw);
        *at = thaw + climate(node).gap(&mut trial.rng);
        if trial.now() < began + JUDGED {
            ballots = trial.world.total(Note::ElectionsWon) - before;
        }
        if trial.world.env.oracle.log.ballot.leader != first_leader {
            handover.get_or_insert(trial.now().since(began));
        }
    }
    let calm = trial.service().meter.summary_at(CALM_FRONTENDS, began..began + JUDGED);
    trial.trace(format!(
        "the calm hosts had {calm}, a median of {:.1?} and {ballots} ballots",
        calm.p50
    ));
    Ok(Spell { calm, ballots, handover })
}
