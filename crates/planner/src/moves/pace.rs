//! Spaces range transfers, so that every shard that they touch keeps up with its clients.
//!
//! A transfer's entries travel in a vote, which the shards of its source, its destination and the
//! volume's home partition all receive and journal. So each shard has a budget of bytes a second,
//! shared by all moves, and a transfer waits for all three. A shard's budget shrinks quickly while
//! it falls behind, and grows back slowly. The log carries a copy for each of those shards, and has a
//! budget too, which shrinks while transfers are slow.
//!
//! A shard that stays far behind with next to no transfers is *overloaded* by its clients. Their
//! requests are late whatever a move does, and the cure is to finish it, so transfers that leave
//! such a shard hurry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{NodeId, PartitionId, Placement, ShardId, Slot};

use crate::{Limits, Statistics};

/// A shard is behind if all its replicas have the first of these queueing delays. The second is
/// nearly that at which batchers refuse requests, with the usual settings.
const SHORT_BACKLOG: Duration = Duration::from_millis(10);
const LONG_BACKLOG: Duration = Duration::from_millis(40);
/// A shard's speed is a multiple of [`Limits::bytes_per_second`]. Each round multiplies it by one of
/// these factors, and keeps it between the least and 1.
const SLOWDOWN: f64 = 0.25;
const RECOVERY: f64 = 1.5;
const LEAST_SPEED: f64 = 0.125;
/// Transfers that leave an overloaded shard go this many times as fast.
const HASTE: f64 = 4.0;
/// It takes this many rounds in a row to find a shard overloaded, or to find that it no longer is.
const ROUNDS_TO_JUDGE: u32 = 2;
/// The log's budget, as a multiple of a shard's.
const LOG_BUDGETS: u64 = 2;
/// The log is behind if a transfer takes this long. One that leaves an overloaded shard also waits
/// there, and is allowed [`HASTE`] times as long.
const SLOW_TRANSFER: Duration = Duration::from_millis(100);
/// A survey reads as much as a transfer does, so a burst of them would stall the thread too. Many
/// find less than a full transfer, so this many may start in the time of one.
const SURVEYS_PER_TRANSFER: u32 = 4;

/// Until it has [observed](Self::observe) the cluster, it takes all partitions to be on one shard.
#[derive(Default)]
pub struct Pace {
    placement: Option<Placement>,
    budgets: BTreeMap<ShardId, Budget>,
    log: Budget,
    /// How many transfers have ended since the last round, and how many of them were slow.
    ended: u32,
    ended_slowly: u32,
    /// What each replica had applied in the last round.
    applied: BTreeMap<NodeId, Slot>,
}

/// How a shard is coping in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    KeepsUp,
    Behind,
    FarBehind,
    /// A replica has not yet saved what it had applied a round ago.
    SlowJournal,
}

struct Budget {
    speed: f64,
    health: Health,
    is_overloaded: bool,
    /// How many rounds in a row have spoken against `is_overloaded`.
    contrary_rounds: u32,
    /// Whether a transfer has touched the shard since the last round.
    was_used: bool,
    /// When the next transfer, and the next survey, may start.
    next_transfer: Option<Instant>,
    next_survey: Option<Instant>,
}

/// The partitions that take part in a transfer.
#[derive(Clone, Copy)]
pub struct Parties {
    pub source: PartitionId,
    pub destination: PartitionId,
    pub home: PartitionId,
}

impl Pace {
    /// Adjusts the budgets. The planner calls this once a round.
    pub fn observe(&mut self, Statistics { membership, replicas }: &Statistics) {
        for shard in membership.placement.shards() {
            let answered = |id| Some((id, replicas.get(&id)?));
            let replicas = membership.replicas_of(shard).filter_map(answered).collect();
            let health = self.health_of(replicas);
            self.budgets.entry(shard).or_default().adjust(health);
        }
        self.adjust_log();
        self.applied = replicas.iter().map(|(&id, replica)| (id, replica.applied)).collect();
        self.placement = Some(membership.placement.clone());
    }

    /// A round without a transfer says nothing about the log, and one slow transfer may be chance.
    fn adjust_log(&mut self) {
        if self.ended > 0 {
            let is_slow = self.ended_slowly * 4 > self.ended;
            self.log.adjust(if is_slow { Health::Behind } else { Health::KeepsUp });
        }
        (self.ended, self.ended_slowly) = (0, 0);
    }

    /// Notes how long a transfer took, whether or not it succeeded.
    pub fn on_transfer_ended(&mut self, source: PartitionId, took: Duration) {
        let allowed = SLOW_TRANSFER.mul_f64(if self.is_urgent(source) { HASTE } else { 1.0 });
        self.ended += 1;
        self.ended_slowly += u32::from(took > allowed);
    }

    /// Whether transfers from `source` hurry.
    pub fn is_urgent(&self, source: PartitionId) -> bool {
        self.budgets.get(&self.shard_of(source)).is_some_and(|budget| budget.is_overloaded)
    }

    /// A replica that is catching up says nothing about its shard, unless no other serves.
    fn health_of(&self, mut replicas: Vec<(NodeId, &ReplicaStatus)>) -> Health {
        if replicas.iter().any(|(_, replica)| replica.serving) {
            replicas.retain(|(_, replica)| replica.serving);
        }
        let is_unsaved = |(id, replica): &(NodeId, &ReplicaStatus)| {
            self.applied.get(id).is_some_and(|&applied| replica.durable < applied)
        };
        if replicas.iter().any(is_unsaved) {
            return Health::SlowJournal;
        }
        match replicas.iter().map(|(_, replica)| replica.backlog).min() {
            Some(backlog) if backlog < SHORT_BACKLOG => Health::KeepsUp,
            Some(backlog) if backlog >= LONG_BACKLOG => Health::FarBehind,
            _ => Health::Behind,
        }
    }

    /// Charges a transfer to its shards if it may start now. Otherwise says when to ask again.
    pub fn start_transfer(
        &mut self,
        Parties { source, destination, home }: Parties,
        bytes: u64,
        limits: &Limits,
        now: Instant,
    ) -> Result<(), Instant> {
        let shards = BTreeSet::from([source, destination, home].map(|it| self.shard_of(it)));
        let is_urgent = self.is_urgent(source);
        let nexts = shards.iter().filter_map(|shard| self.budgets.get(shard)?.next_transfer);
        let start = start_at(nexts.max().max(self.log.next_transfer), now)?;
        let logged = bytes * shards.len() as u64 / LOG_BUDGETS;
        self.log.next_transfer = Some(start + self.log.time_for(logged, is_urgent, limits));
        for shard in shards {
            let budget = self.budgets.entry(shard).or_default();
            budget.next_transfer = Some(start + budget.time_for(bytes, is_urgent, limits));
            budget.was_used = true;
        }
        Ok(())
    }

    /// The same for a survey, which only the source's shard works on.
    pub fn start_survey(
        &mut self,
        source: PartitionId,
        limits: &Limits,
        now: Instant,
    ) -> Result<(), Instant> {
        let budget = self.budgets.entry(self.shard_of(source)).or_default();
        let start = start_at(budget.next_survey, now)?;
        let bytes = (limits.transfer_bytes / SURVEYS_PER_TRANSFER).into();
        budget.next_survey = Some(start + budget.time_for(bytes, budget.is_overloaded, limits));
        Ok(())
    }

    fn shard_of(&self, partition: PartitionId) -> ShardId {
        self.placement.as_ref().map_or(ShardId(0), |placement| placement.shard_of(partition))
    }
}

/// The time from which a step is charged, if it may start. A timer fires a little late, and
/// charging from then would keep many small steps far below the budget.
fn start_at(next: Option<Instant>, now: Instant) -> Result<Instant, Instant> {
    const TIMER_SLACK: Duration = Duration::from_millis(4);
    match next {
        Some(next) if next > now => Err(next),
        Some(next) if now - next <= TIMER_SLACK => Ok(next),
        _ => Ok(now),
    }
}

impl Default for Budget {
    fn default() -> Budget {
        Budget {
            speed: 1.0,
            health: Health::KeepsUp,
            is_overloaded: false,
            contrary_rounds: 0,
            was_used: false,
            next_transfer: None,
            next_survey: None,
        }
    }
}

impl Budget {
    fn adjust(&mut self, health: Health) {
        let are_moves_blameless = !self.was_used || self.speed <= LEAST_SPEED;
        let seems_overloaded = health == Health::FarBehind && are_moves_blameless;
        self.contrary_rounds =
            if seems_overloaded == self.is_overloaded { 0 } else { self.contrary_rounds + 1 };
        if self.contrary_rounds == ROUNDS_TO_JUDGE {
            (self.is_overloaded, self.contrary_rounds) = (seems_overloaded, 0);
        }
        let factor = if health == Health::KeepsUp { RECOVERY } else { SLOWDOWN };
        self.speed = (self.speed * factor).clamp(LEAST_SPEED, 1.0);
        (self.health, self.was_used) = (health, false);
    }

    /// `is_urgent` says that the bytes leave an overloaded shard. No move outruns a slow journal.
    fn time_for(&self, bytes: u64, is_urgent: bool, limits: &Limits) -> Duration {
        let speed = match self.health {
            Health::SlowJournal => self.speed,
            _ if is_urgent && self.is_overloaded => HASTE,
            _ if is_urgent => self.speed * HASTE,
            _ => self.speed,
        };
        Duration::from_secs_f64(bytes as f64 / (limits.bytes_per_second as f64 * speed))
    }
}

#[cfg(test)]
mod tests {
    use super::Health::*;
    use super::*;

    /// One partition on each of four shards.
    struct Cluster {
        pace: Pace,
        partitions: [PartitionId; 4],
        destination: usize,
        now: Instant,
    }

    const HOME: usize = 0;

    impl Cluster {
        fn new() -> Cluster {
            let placement = Placement::even(4);
            let on = |shard| (0..).map(PartitionId).find(|&id| placement.shard_of(id).0 == shard);
            let partitions = [0, 1, 2, 3].map(|shard| on(shard).unwrap());
            let pace = Pace { placement: Some(placement), ..Pace::default() };
            Cluster { pace, partitions, destination: HOME, now: Instant::now() }
        }

        fn round(&mut self, shard: usize, health: Health) {
            let shard = self.pace.shard_of(self.partitions[shard]);
            self.pace.budgets.entry(shard).or_default().adjust(health);
        }

        /// Transfers from each of `sources` in turn to the destination for a second, as fast as is
        /// allowed. Returns how many MiB moved.
        fn move_from(&mut self, sources: &[usize]) -> u32 {
            let (end, mut moved) = (self.now + Duration::from_millis(995), 0);
            let (home, destination) = (self.partitions[HOME], self.partitions[self.destination]);
            while self.now < end {
                let source = self.partitions[sources[moved as usize % sources.len()]];
                let parties = Parties { source, destination, home };
                match self.pace.start_transfer(parties, 1 << 20, &Limits::USUAL, self.now) {
                    Ok(()) => moved += 1,
                    Err(next) => self.now = next,
                }
            }
            moved
        }
    }

    #[test]
    fn moves_from_several_sources_share_one_budget() {
        assert_eq!(Cluster::new().move_from(&[1, 2]), 24);
    }

    #[test]
    fn a_move_among_three_shards_is_bounded_by_the_log_and_slows_down_with_it() {
        let mut cluster = Cluster { destination: 3, ..Cluster::new() };
        let moved = [30, 150, 150, 30].map(|took_ms| {
            cluster.pace.on_transfer_ended(cluster.partitions[1], Duration::from_millis(took_ms));
            cluster.pace.adjust_log();
            cluster.move_from(&[1])
        });
        assert_eq!(moved, [16, 4, 2, 3]);
    }

    #[test]
    fn a_move_slows_down_while_the_home_partitions_shard_is_behind() {
        for trouble in [Behind, FarBehind, SlowJournal] {
            let mut cluster = Cluster::new();
            let rounds = [KeepsUp, trouble, trouble, trouble, trouble, trouble, KeepsUp, KeepsUp];
            let moved = rounds.map(|health| {
                cluster.round(HOME, health);
                cluster.move_from(&[1])
            });
            assert_eq!(moved, [24, 6, 3, 3, 3, 3, 5, 7], "{trouble:?}");
        }
    }

    #[test]
    fn a_move_hurries_only_out_of_a_shard_that_is_far_behind_without_it() {
        let mut cluster = Cluster::new();
        cluster.move_from(&[1]);
        let rounds = [FarBehind, FarBehind, FarBehind, FarBehind, Behind, Behind, KeepsUp];
        let moved = rounds.map(|health| {
            cluster.round(1, health);
            cluster.move_from(&[1])
        });
        assert_eq!(moved, [6, 3, 3, 96, 96, 3, 5]);
    }

    #[test]
    fn a_journal_is_slow_if_it_is_a_round_behind() {
        let pace = Pace { applied: [(NodeId(1), Slot(100))].into(), ..Pace::default() };
        for (durable, health) in [(99, SlowJournal), (100, KeepsUp)] {
            let (applied, durable) = (Slot(200), Slot(durable));
            let replica = ReplicaStatus { serving: true, applied, durable, ..Default::default() };
            assert_eq!(pace.health_of(vec![(NodeId(1), &replica)]), health);
        }
    }
}
