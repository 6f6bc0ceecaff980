//! Comparing the replicas' digests, and having each replica check its digests against what it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_protocol::membership::Flag;
use gridlog_protocol::wire::frontend::{Admin, Audit, Response};
use gridlog_protocol::wire::status::{ReplicaStatus, StateHash};
use gridlog_protocol::{NodeId, ShardId, Slot};
use tokio::time::{Instant, sleep};

use super::{Error, PATIENCE, Survey, order, status};
use crate::{ClusterWith, Routes};

const POLL: Duration = Duration::from_millis(100);
/// The default timeout is this, and as much again for each GiB of the largest replica, whose audit
/// reads all of its state.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The highest slot that any replica had applied when the comparison began.
    pub applied: Slot,
    pub shards: Vec<ShardVerdict>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardVerdict {
    pub shard: ShardId,
    /// Each replica's digests at one slot: the latest at which any differ, or else the latest
    /// that the most replicas have, with a preference for one that leaves none `unchecked`.
    pub state_hashes: Vec<(String, StateHash)>,
    /// Replicas that have found for themselves that they differ.
    pub diverged: Vec<String>,
    /// Replicas whose state comes from another log than the cluster's.
    pub of_another_log: Vec<String>,
    /// Replicas whose state had been altered in memory, each with what it found.
    pub altered: Vec<(String, String)>,
    /// Other replicas that are up, but have no digests at that slot.
    pub behind: Vec<String>,
    /// Replicas that serve, and so could give wrong answers, but were not compared at a slot that
    /// covers all that had been applied. That includes any which only the batchers can reach, and
    /// any which did not finish its audit.
    pub unchecked: Vec<String>,
    pub down: Vec<String>,
}

/// Waits up to `timeout` for every live replica to have digests that cover all that had been
/// applied when this was called, and for each that serves to audit its state. After that, it compares
/// what there is. Without a timeout, it allows a time that grows with the state.
pub async fn verify(
    cluster: &ClusterWith<impl Routes>,
    timeout: impl Into<Option<Duration>>,
) -> Result<Verdict, Error> {
    let began = Instant::now();
    let mut survey = status(cluster).await?;
    let replicas = || survey.up().filter_map(|(.., status)| status.replica.as_ref());
    let applied = replicas().map(|replica| replica.applied).max().unwrap_or_default();
    let gib = replicas().map(|replica| replica.state_bytes >> 30).max().unwrap_or_default();
    let deadline = began + timeout.into().unwrap_or(DEFAULT_TIMEOUT.mul_f64(1.0 + gib as f64));
    let mut audits = BTreeMap::new();
    loop {
        // An audit that runs out of time is followed by one more survey.
        let is_late = Instant::now() >= deadline;
        if !Verdict::of(&survey, applied).differs() {
            audit(cluster, &survey, &mut audits, deadline).await?;
        }
        let verdict = Verdict::of(&survey, applied).with_audits(&survey, &audits);
        if verdict.differs() || verdict.is_current() || is_late {
            return Ok(verdict);
        }
        sleep(POLL).await;
        survey = status(cluster).await?;
    }
}

/// Asks each replica that serves, unless it has passed already.
async fn audit(
    cluster: &ClusterWith<impl Routes>,
    survey: &Survey,
    audits: &mut BTreeMap<NodeId, Audit>,
    deadline: Instant,
) -> Result<(), Error> {
    let timeout = deadline.saturating_duration_since(Instant::now()).max(PATIENCE);
    let due = serving(survey).filter(|id| audits.get(id) != Some(&Audit::Passed));
    let ask = |id| async move {
        (id, order(cluster, &survey.membership, id, Admin::Audit, timeout).await)
    };
    for (id, answer) in join_all(due.map(ask)).await {
        match answer {
            Ok(Response::Audited { audit, .. }) => _ = audits.insert(id, audit),
            Err(error @ Error::Refused(_)) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn serving(survey: &Survey) -> impl Iterator<Item = NodeId> {
    let replicas = survey.up().filter_map(|(id, _, status)| Some((id, status.replica.as_ref()?)));
    replicas.filter(|(_, replica)| replica.serving).map(|(id, _)| id)
}

impl Verdict {
    pub fn of(survey: &Survey, applied: Slot) -> Verdict {
        let shards = survey.membership.shards().into_iter();
        Verdict {
            applied,
            shards: shards.map(|shard| ShardVerdict::of(survey, shard, applied)).collect(),
        }
    }

    /// Digests are kept up as commands run, so they speak for a replica only if it has passed an audit.
    pub fn with_audits(mut self, survey: &Survey, audits: &BTreeMap<NodeId, Audit>) -> Verdict {
        if self.differs() {
            return self;
        }
        for id in serving(survey) {
            let member = &survey.nodes[&id].member;
            for shard in self.shards.iter_mut().filter(|it| Some(it.shard) == member.shard) {
                match audits.get(&id) {
                    Some(Audit::Passed) => {}
                    Some(Audit::Failed(why)) => {
                        shard.altered.push((member.name.clone(), why.clone()));
                    }
                    _ if shard.unchecked.contains(&member.name) => {}
                    _ => shard.unchecked.push(member.name.clone()),
                }
            }
        }
        self
    }

    pub fn differs(&self) -> bool {
        self.shards.iter().any(ShardVerdict::differs)
    }

    /// Whether some replica holds the state of another log. That counts as differing too.
    pub fn has_another_log(&self) -> bool {
        self.shards.iter().any(|shard| !shard.of_another_log.is_empty())
    }

    /// Whether every shard was compared, and none differs.
    pub fn agrees(&self) -> bool {
        !self.differs() && self.shards.iter().all(ShardVerdict::was_compared)
    }

    /// Whether every live replica took part, at or past [`applied`](Self::applied).
    pub fn is_current(&self) -> bool {
        self.shards.iter().all(|shard| {
            let is_dead = shard.state_hashes.is_empty();
            let is_whole = shard.behind.is_empty() && shard.unchecked.is_empty();
            is_whole && (is_dead || shard.slot() >= Some(self.applied))
        })
    }
}

impl ShardVerdict {
    fn of(survey: &Survey, shard: ShardId, applied: Slot) -> ShardVerdict {
        let (mut up, mut down) = (Vec::<(&String, &ReplicaStatus)>::new(), Vec::new());
        let mut out_of_reach = Vec::new();
        for (&id, node) in survey.nodes.iter().filter(|(_, it)| it.member.shard == Some(shard)) {
            match node.status.as_ref().ok().and_then(|status| status.replica.as_ref()) {
                Some(replica) => up.push((&node.member.name, replica)),
                None if is_answering(id, survey) => out_of_reach.push(node.member.name.clone()),
                None => down.push(node.member.name.clone()),
            }
        }
        let names = |test: &dyn Fn(&String, &ReplicaStatus) -> bool| -> Vec<String> {
            up.iter().filter(|(name, it)| test(name, it)).map(|&(name, _)| name.clone()).collect()
        };
        let unchecked = |compared: &[(String, StateHash)]| {
            let is_checked =
                |name: &String| compared.iter().any(|(it, at)| it == name && at.slot >= applied);
            names(&|name, replica| replica.serving && !is_checked(name))
        };
        let mut by_slot = BTreeMap::<Slot, Vec<_>>::new();
        for &(name, replica) in &up {
            for &state_hash in &replica.state_hashes {
                by_slot.entry(state_hash.slot).or_default().push((name.clone(), state_hash));
            }
        }
        // Of equally telling slots, `max_by_key` takes the last.
        let telling = |it: &Vec<(String, StateHash)>| {
            (differ(it), it.len() > 1 && unchecked(it).is_empty(), it.len())
        };
        let state_hashes = by_slot.into_values().max_by_key(telling).unwrap_or_default();
        // A replica that is down cannot say that it has diverged, but the log does.
        let flagged = survey.membership.with_flag(Flag::Diverged);
        let flagged = flagged.map(|it| survey.membership.name_of(it).to_owned());
        let mut diverged = names(&|_, replica| replica.diverged);
        diverged.extend(flagged.filter(|it| down.contains(it) || out_of_reach.contains(it)));
        ShardVerdict {
            shard,
            diverged,
            of_another_log: names(&|_, replica| replica.of_another_log),
            altered: Vec::new(),
            behind: names(&|name, it| {
                !it.of_another_log && state_hashes.iter().all(|(marked, _)| marked != name)
            }),
            unchecked: [unchecked(&state_hashes), out_of_reach].concat(),
            down,
            state_hashes,
        }
    }

    pub fn slot(&self) -> Option<Slot> {
        self.state_hashes.first().map(|(_, state_hash)| state_hash.slot)
    }

    pub fn differs(&self) -> bool {
        differ(&self.state_hashes)
            || !self.altered.is_empty()
            || !self.diverged.is_empty()
            || !self.of_another_log.is_empty()
    }

    /// It takes every replica that serves, and at least two unless the shard has only one.
    pub fn was_compared(&self) -> bool {
        let is_whole = self.behind.is_empty() && self.down.is_empty();
        self.unchecked.is_empty() && (self.state_hashes.len() >= 2 || is_whole)
    }
}

/// Whether some node has its pings answered by this one. A replica answers only while it serves.
fn is_answering(id: NodeId, survey: &Survey) -> bool {
    survey.up().any(|(.., status)| status.lateness.iter().any(|&(peer, _)| peer == id))
}

fn differ(state_hashes: &[(String, StateHash)]) -> bool {
    state_hashes.iter().any(|(_, state_hash)| *state_hash != state_hashes[0].1)
}
