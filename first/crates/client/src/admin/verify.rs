//! Comparing the replicas' digests.

use std::time::Duration;

use gridlog_protocol::status::{Mark, ReplicaStatus};
use gridlog_protocol::{ShardId, Slot};
use tokio::time::{Instant, sleep};

use super::{Error, Survey, status};
use crate::Cluster;

const POLL: Duration = Duration::from_millis(100);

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
    /// that the most replicas have.
    pub marks: Vec<(String, Mark)>,
    /// Replicas that have found for themselves that they differ.
    pub diverged: Vec<String>,
    /// Replicas that are up, but have no digests at that slot.
    pub behind: Vec<String>,
    pub down: Vec<String>,
}

/// Waits up to `timeout` for every live replica to have digests that cover all that had been
/// applied when this was called. After that, it compares what there is.
pub async fn verify(cluster: &Cluster, timeout: Duration) -> Result<Verdict, Error> {
    let deadline = Instant::now() + timeout;
    let mut survey = status(cluster).await?;
    let replicas = survey.up().filter_map(|(.., status)| status.replica.as_ref());
    let applied = replicas.map(|replica| replica.applied).max().unwrap_or_default();
    loop {
        let verdict = Verdict::of(&survey, applied);
        if verdict.differs() || verdict.is_current() || Instant::now() >= deadline {
            return Ok(verdict);
        }
        sleep(POLL).await;
        survey = status(cluster).await?;
    }
}

impl Verdict {
    pub fn of(survey: &Survey, applied: Slot) -> Verdict {
        let shards = survey.membership.shards().into_iter();
        Verdict { applied, shards: shards.map(|shard| ShardVerdict::of(survey, shard)).collect() }
    }

    pub fn differs(&self) -> bool {
        self.shards.iter().any(ShardVerdict::differs)
    }

    /// Whether every shard was compared, and none differs.
    pub fn agrees(&self) -> bool {
        !self.differs() && self.shards.iter().all(ShardVerdict::was_compared)
    }

    /// Whether every live replica took part, at or past [`applied`](Self::applied).
    pub fn is_current(&self) -> bool {
        self.shards.iter().all(|shard| {
            let is_dead = shard.marks.is_empty();
            shard.behind.is_empty() && (is_dead || shard.slot() >= Some(self.applied))
        })
    }
}

impl ShardVerdict {
    fn of(survey: &Survey, shard: ShardId) -> ShardVerdict {
        let (mut up, mut down) = (Vec::<(&String, &ReplicaStatus)>::new(), Vec::new());
        for node in survey.nodes.values().filter(|node| node.member.shard == Some(shard)) {
            match node.status.as_ref().ok().and_then(|status| status.replica.as_ref()) {
                Some(replica) => up.push((&node.member.name, replica)),
                None => down.push(node.member.name.clone()),
            }
        }
        let all =
            || up.iter().flat_map(|&(name, it)| it.marks.iter().map(move |&mark| (name, mark)));
        let at = |slot| -> Vec<_> {
            all()
                .filter(|(_, mark)| mark.slot == slot)
                .map(|(name, mark)| (name.clone(), mark))
                .collect()
        };
        let telling = |marks: &Vec<(String, Mark)>| (differ(marks), marks.len(), marks[0].1.slot);
        let marks = all().map(|(_, mark)| at(mark.slot)).max_by_key(telling).unwrap_or_default();
        let names = |test: &dyn Fn(&String, &ReplicaStatus) -> bool| {
            up.iter().filter(|(name, it)| test(name, it)).map(|&(name, _)| name.clone()).collect()
        };
        ShardVerdict {
            shard,
            diverged: names(&|_, replica| replica.diverged),
            behind: names(&|name, _| marks.iter().all(|(marked, _)| marked != name)),
            down,
            marks,
        }
    }

    pub fn slot(&self) -> Option<Slot> {
        self.marks.first().map(|(_, mark)| mark.slot)
    }

    pub fn differs(&self) -> bool {
        differ(&self.marks) || !self.diverged.is_empty()
    }

    /// It takes two replicas, unless the shard has only one.
    pub fn was_compared(&self) -> bool {
        let is_whole = self.behind.is_empty() && self.down.is_empty();
        self.marks.len() >= 2 || is_whole
    }
}

fn differ(marks: &[(String, Mark)]) -> bool {
    marks.iter().any(|(_, mark)| *mark != marks[0].1)
}
