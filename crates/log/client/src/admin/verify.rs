//! Comparing the replicas' digests, and having each replica check its digests against what it holds.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use gridlog_protocol::membership::Flag;
use gridlog_protocol::wire::frontend::{Admin, Audit, Response};
use gridlog_protocol::wire::status::{ReplicaStatus, StateHash, Status};
use gridlog_protocol::{Membership, NodeId, ShardId, Slot};
use tokio::time::{Instant, sleep};

use super::survey::status_beside;
use super::{Error, NodeReport, PATIENCE, Survey, order, status};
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
    let mut comparison = Comparison::new(applied);
    let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
    let mut has_asked = false;
    loop {
        // An audit that runs out of time is followed by one more survey.
        let is_late = Instant::now() >= deadline;
        let verdict = comparison.judge(&mut survey);
        let may_end = verdict.is_final(&survey) || is_late && has_asked;
        if verdict.differs() || may_end && answers.is_empty() {
            return Ok(verdict);
        }
        if !is_late || !has_asked {
            let due = serving(&survey).filter(|&id| asked.insert(id));
            answers.extend(due.map(|id| audit(cluster, survey.membership.clone(), id, deadline)));
            has_asked = true;
        }
        // Surveys go on during the audits, which may take longer than a replica remembers a digest.
        let open = answers.len();
        let mut next = pin!(sleep(POLL).then(|()| status_beside(cluster, open)));
        survey = loop {
            tokio::select! {
                survey = &mut next => break survey?,
                Some((id, answer)) = answers.next() => match answer? {
                    Audit::Unable => _ = asked.remove(&id),
                    audit => comparison.on_audit(id, audit),
                },
            }
        };
    }
}

async fn audit(
    cluster: &ClusterWith<impl Routes>,
    membership: Arc<Membership>,
    id: NodeId,
    deadline: Instant,
) -> (NodeId, Result<Audit, Error>) {
    let timeout = deadline.saturating_duration_since(Instant::now()).max(PATIENCE);
    let audit = match order(cluster, &membership, id, Admin::Audit, timeout).await {
        Ok(Response::Audited { audit, .. }) => Ok(audit),
        Err(error @ Error::Refused(_)) => Err(error),
        _ => Ok(Audit::Unable),
    };
    (id, audit)
}

/// What a series of surveys has shown.
///
/// A replica reports only its latest digests, so one that lags is compared with what its peers reported
/// earlier. And in a large cluster, no one survey finds every shard ready at once.
pub struct Comparison {
    applied: Slot,
    state_hashes: BTreeMap<NodeId, BTreeMap<Slot, StateHash>>,
    audits: BTreeMap<NodeId, Audit>,
    /// The shards that have been found to agree, at or past `applied`.
    agreed: BTreeMap<ShardId, ShardVerdict>,
}

impl Comparison {
    pub fn new(applied: Slot) -> Comparison {
        let (state_hashes, audits, agreed) = Default::default();
        Comparison { applied, state_hashes, audits, agreed }
    }

    pub fn on_audit(&mut self, replica: NodeId, audit: Audit) {
        self.audits.insert(replica, audit);
    }

    /// Adds the earlier digests to `survey`, and returns the verdict so far.
    pub fn judge(&mut self, survey: &mut Survey) -> Verdict {
        for (&id, node) in &mut survey.nodes {
            if let Ok(Status { replica: Some(replica), .. }) = &mut node.status {
                let known = self.state_hashes.entry(id).or_default();
                known.extend(replica.state_hashes.iter().map(|&it| (it.slot, it)));
                replica.state_hashes = known.values().copied().collect();
            }
        }
        let mut verdict = Verdict::of(survey, self.applied).with_audits(survey, &self.audits);
        for shard in verdict.shards.iter_mut().filter(|it| !it.differs()) {
            if shard.was_compared() && shard.is_current(self.applied) {
                self.agreed.insert(shard.shard, shard.clone());
            } else if let Some(earlier) = self.agreed.get(&shard.shard)
                && shard.unchecked.iter().all(|name| earlier.includes(name))
            {
                *shard = earlier.clone();
            }
        }
        verdict
    }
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
        let serving = BTreeSet::from_iter(serving(survey));
        for (&id, NodeReport { member, .. }) in &survey.nodes {
            for shard in self.shards.iter_mut().filter(|it| Some(it.shard) == member.shard) {
                match audits.get(&id) {
                    Some(Audit::Passed) => {}
                    Some(Audit::Failed(why)) => {
                        shard.altered.push((member.name.clone(), why.clone()));
                    }
                    _ if !serving.contains(&id) || shard.unchecked.contains(&member.name) => {}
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
        self.shards.iter().all(|shard| shard.is_current(self.applied))
    }

    /// Whether there is nothing to wait for. A replica that did not answer `survey` in time may only be busy.
    pub fn is_final(&self, survey: &Survey) -> bool {
        let late = || survey.nodes.values().filter(|it| matches!(it.status, Err(Error::TimedOut)));
        let is_settled = |shard: &ShardVerdict| {
            shard.was_compared() || late().all(|it| it.member.shard != Some(shard.shard))
        };
        self.differs() || self.is_current() && self.shards.iter().all(is_settled)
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

    fn is_current(&self, applied: Slot) -> bool {
        let is_dead = self.state_hashes.is_empty();
        let is_whole = self.behind.is_empty() && self.unchecked.is_empty();
        is_whole && (is_dead || self.slot() >= Some(applied))
    }

    fn includes(&self, replica: &str) -> bool {
        self.state_hashes.iter().any(|(name, _)| name == replica)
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
