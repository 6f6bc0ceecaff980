//! Takes a serving cluster from one placement to another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use gridlog_cluster::balance::{Census, Overflow};
use gridlog_log_client::admin::Survey;
use gridlog_log_client::admin::health::STALL;
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{Membership, NodeId, PartitionId, ShardId, ShardMap};
use indicatif::HumanBytes;
use tokio::time::{Instant, sleep};

use crate::operator::{Operator, POLL};
use crate::table::some_of;

pub const RESUME: &str = "run `gridlog shard finish` or `gridlog shard cancel`";
/// Both shards hold what is moving, and the log is not trimmed meanwhile, so steps are kept small.
pub const STEP_BYTES: u64 = 2 << 30;
/// Once enough replicas are ready, how long the rest may take. One that is left behind copies from
/// its peers afterwards, and does not serve until it has.
const GRACE: Duration = Duration::from_secs(20);

impl Operator {
    /// Waits for a fresh weighing from each shard's [`weighers`]. It also waits a while for a shard that is
    /// only behind, as an overloaded one is now and then, since a move is the remedy for that.
    pub async fn census(&self) -> anyhow::Result<(Survey, Census)> {
        let (first, deadline) = (self.survey().await?.0, self.deadline());
        let waits_for_lag_until = deadline.min(Instant::now() + GRACE);
        let serial = |survey: &Survey, node| {
            let status = survey.nodes.get(&node)?.status.as_ref().ok()?;
            status.replica.as_ref().filter(|it| it.serving).map(|it| it.weights.serial)
        };
        loop {
            sleep(POLL).await;
            let survey = self.survey().await?.0;
            let asked = survey.membership.shards().into_iter().flat_map(|it| weighers(&survey, it));
            let stale = asked.filter(|(node, it)| Some(it.weights.serial) == serial(&first, *node));
            let stale = Vec::from_iter(stale.map(|(node, _)| survey.membership.name_of(node)));
            if Instant::now() < waits_for_lag_until && has_lagging_shard(&survey) {
                continue;
            }
            if stale.is_empty() {
                let census = self.census_for_plan(&survey);
                return Ok((survey, census));
            }
            ensure!(
                Instant::now() < deadline,
                "{} did not weigh the volumes in time; see `gridlog health`",
                some_of(&stale)
            );
        }
    }

    pub fn census_for_plan(&self, survey: &Survey) -> Census {
        Census { has_room_for_copies: self.is_forced(), ..census_of(survey) }
    }

    /// A survey whose sizes are recent enough to [`check`] the move of one partition by.
    ///
    /// Partitions are weighed only every few seconds, but a replica's whole state is measured as it
    /// grows. If both shards together would fill under half of either, there is no need to wait.
    pub async fn survey_for_move(
        &self,
        partition: PartitionId,
        to: ShardId,
    ) -> anyhow::Result<Survey> {
        let survey = self.survey().await?.0;
        let ends = [survey.membership.placement.shard_of(partition), to];
        let largest = |shard| replicas(&survey, shard).map(|it| it.state_bytes).max().unwrap_or(0);
        let total_bytes: u64 = ends.map(largest).iter().sum();
        let has_ample_room =
            |shard| replicas(&survey, shard).all(|it| total_bytes < it.state_limit_bytes / 2);
        if ends[0] == to || ends.into_iter().all(has_ample_room) {
            return Ok(survey);
        }
        Ok(self.census().await?.0)
    }

    /// Moves what differs between `from`, which must be the present map, and `to`.
    pub async fn shift(&self, from: &ShardMap, to: &ShardMap) -> anyhow::Result<()> {
        let begin = |next: &mut Membership| {
            let placement = &mut next.placement;
            if placement.finished().map != *to {
                ensure!(placement.target.is_none(), "another move is under way; {RESUME}");
                ensure!(placement.map == *from, "the placement has changed meanwhile; retry");
                placement.target = Some(to.clone());
            }
            Ok(())
        };
        self.change(begin).await?;
        self.finish_move(to).await
    }

    pub async fn finish_move(&self, to: &ShardMap) -> anyhow::Result<()> {
        let finish = |next: &mut Membership| {
            next.placement = next.placement.finished();
            ensure!(next.placement.map == *to, "the move has been cancelled meanwhile");
            Ok(())
        };
        self.wait_for_copies().await?;
        self.change(finish).await.map(drop)
    }

    async fn wait_for_copies(&self) -> anyhow::Result<()> {
        let (deadline, mut enough_since) = (self.deadline(), None);
        loop {
            let survey = self.survey().await?.0;
            let membership = &survey.membership;
            let (mut lacking, mut are_all_ready) = (None, true);
            let rules = membership.copy_rules();
            for shard in membership.placement.followers() {
                let is_awaited =
                    |it: &ReplicaStatus| it.durable < membership.since && it.disk_delay <= STALL;
                let ready = replicas(&survey, shard).filter(|it| it.durable >= membership.since);
                let (ready, needed) = (ready.count(), membership.copies_to_trim(shard));
                let is_enough = rules[&shard].saved_by_enough(|node| {
                    let status = survey.nodes.get(&node).and_then(|it| it.status.as_ref().ok());
                    let replica = status.and_then(|it| it.replica.as_ref());
                    replica.is_some_and(|it| it.durable >= membership.since)
                });
                lacking = lacking.or((!is_enough).then_some((shard, ready, needed)));
                are_all_ready &= !replicas(&survey, shard).any(is_awaited);
            }
            match lacking {
                None if are_all_ready => return Ok(()),
                None if enough_since.get_or_insert_with(Instant::now).elapsed() > GRACE => {
                    return Ok(());
                }
                Some((shard, ready, needed)) if ready >= needed && Instant::now() >= deadline => {
                    bail!(
                        "shard {shard} has saved what is moving in only one zone or host; the log is not \
                         trimmed until a second has, so see `gridlog status`, and {RESUME}"
                    )
                }
                Some((shard, ready, needed)) if Instant::now() >= deadline => bail!(
                    "{ready} replicas of shard {shard} have saved what is moving, and {needed} \
                     must; the log is not trimmed until they do, so see `gridlog status`, and \
                     {RESUME}"
                ),
                _ => sleep(POLL).await,
            }
        }
    }
}

/// Whether some shard has no serving replica, but one that will serve once it has caught up.
fn has_lagging_shard(survey: &Survey) -> bool {
    let is_behind = |it: &ReplicaStatus| {
        it.applied < it.known && !(it.diverged || it.of_another_log || it.is_damaged)
    };
    survey.membership.shards().into_iter().any(|shard| {
        replicas(survey, shard).all(|it| !it.serving) && replicas(survey, shard).any(is_behind)
    })
}

pub fn census_of(survey: &Survey) -> Census {
    let mut census = Census::default();
    for shard in survey.membership.shards() {
        let weights = weighers(survey, shard).into_iter().map(|(_, it)| &it.weights);
        census.add(shard, &Vec::from_iter(weights));
        let serving = replicas(survey, shard).filter(|it| it.serving);
        census.limits.extend(serving.map(|it| (shard, it.state_limit_bytes)).min());
    }
    census
}

/// The serving replicas whose weights count. One whose disk hangs serves on from memory, but weighs
/// nothing, so it counts only if the shard has no other.
fn weighers(survey: &Survey, shard: ShardId) -> Vec<(NodeId, &ReplicaStatus)> {
    let members = survey.up().filter(|(_, member, _)| member.shard == Some(shard));
    let all = members.filter_map(|(node, _, status)| Some((node, status.replica.as_ref()?)));
    let (working, stalled): (Vec<_>, Vec<_>) =
        all.filter(|(_, it)| it.serving).partition(|(_, it)| it.disk_delay <= STALL);
    if working.is_empty() { stalled } else { working }
}

/// Those that answered.
pub fn replicas(survey: &Survey, shard: ShardId) -> impl Iterator<Item = &ReplicaStatus> {
    let members = survey.up().filter(move |(_, member, _)| member.shard == Some(shard));
    members.filter_map(|(.., status)| status.replica.as_ref())
}

/// Refuses a plan that could not finish, or that would leave a shard with no room to grow.
pub fn check(survey: &Survey, census: &Census, steps: &[ShardMap]) -> anyhow::Result<()> {
    let now = &survey.membership.placement.map;
    for step in steps {
        for shard in now.shards().chain(step.shards()).collect::<BTreeSet<_>>() {
            ensure!(
                now.held_by(shard) == step.held_by(shard)
                    || replicas(survey, shard).any(|it| it.serving),
                "no replica of shard {shard} is serving; `gridlog status` says why"
            );
        }
    }
    match census.check(now, steps) {
        Ok(()) => Ok(()),
        Err(Overflow::Afterwards { shard, bytes, limit }) => bail!(
            "shard {shard} would hold {}, and has room for 94% of {}; add a shard first",
            HumanBytes(bytes),
            HumanBytes(limit)
        ),
        Err(Overflow::InTransit { shard, bytes, limit }) => bail!(
            "shard {shard} would need {} during the move, and its limit is {}; move smaller \
             volumes off it first, or add --force if its machines have that much memory",
            HumanBytes(bytes),
            HumanBytes(limit)
        ),
    }
}

/// The present map, provided that nothing is moving.
pub fn at_rest(membership: &Arc<Membership>) -> anyhow::Result<&ShardMap> {
    ensure!(membership.placement.target.is_none(), "a move is under way; wait, or {RESUME}");
    Ok(&membership.placement.map)
}

pub fn existing(membership: &Membership, shard: u16) -> anyhow::Result<ShardId> {
    let exists = membership.shards().contains(&ShardId(shard));
    ensure!(exists, "there is no shard {shard}; `gridlog shard list` shows them");
    Ok(ShardId(shard))
}
