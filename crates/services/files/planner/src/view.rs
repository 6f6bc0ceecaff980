//! All that the planner knows of the cluster in one round. Its decisions depend on nothing else,
//! apart from the [`History`](crate::decide::History) of earlier views.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use gridlog_metadata::api::{Op, ROOT_PARTITION, decode_command};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{NodeId, PartitionId, Placement, ShardId, codec};

use crate::cuts::Point;
use crate::interval::{join, volume_path};
use crate::table::Table;
use crate::{Limits, Statistics};

/// With several shards, a partition may fill no more than this part of one.
const PARTITIONS_PER_SHARD: u64 = 4;
/// A replica that keeps up is seldom this far behind.
const LONG_BACKLOG: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct View {
    pub placement: Placement,
    /// Those that hold partitions, and have a replica that answered and none that has diverged.
    pub shards: BTreeMap<ShardId, Shard>,
    /// The shards whose replicas are all behind with their work.
    pub overloaded: BTreeSet<ShardId>,
    /// The load of the busier partitions on one replica, as a share of a thread.
    pub loads: BTreeMap<PartitionId, f32>,
    /// The size of the larger partitions, and of those that hold part of `volumes`.
    pub sizes: BTreeMap<PartitionId, u64>,
    /// The home partitions of the volumes that are split.
    pub homes: BTreeSet<PartitionId>,
    /// The volumes that are split, or are in a partition that is too large or too busy, or on a
    /// shard that is too full.
    pub volumes: BTreeMap<String, Volume>,
    /// The latest requests of the busy partitions.
    pub requests: BTreeMap<PartitionId, Vec<Request>>,
    /// The directories in which those requests add many names, and whose quotas are nearly full.
    pub full_quotas: BTreeSet<String>,
    /// Where the entries lie in the partitions that are to be cut for room.
    pub contents: BTreeMap<PartitionId, Vec<Point>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    /// The replica that is asked for samples, and the serial number of its latest.
    pub replica: NodeId,
    pub serial: u64,
    pub lanes: u32,
    /// How many of its lanes can run at once, on the replica that has the fewest cores.
    pub cores: f32,
    pub load: f32,
    /// How many times the replicas' estimates its loads are. See [`crate::busyness`].
    pub slowness: f32,
    pub state_bytes: u64,
    pub limit_bytes: u64,
    /// Some of its volumes are stopped.
    pub is_full: bool,
    /// Whether it has unused partitions. One that only has volumes pinned to it has none.
    pub is_open: bool,
}

#[derive(Clone, Debug)]
pub struct Volume {
    pub table: Table,
    pub parts: BTreeMap<PartitionId, Part>,
}

/// What one partition holds of a volume.
#[derive(Clone, Debug, Default)]
pub struct Part {
    pub bytes: u64,
    pub entries: u64,
    /// The bytes below each split directory. A volume's parts share the paths.
    pub bytes_below: BTreeMap<Arc<str>, u64>,
}

/// A sampled request, as far as it bears on where to cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The path that decides its partition, which is below a volume. `None` if no cut can move it.
    pub path: Option<String>,
    /// A rename's target.
    pub target: Option<String>,
    pub is_list: bool,
    /// One if it makes a name, and minus one if it removes one.
    pub added_names: i8,
}

impl View {
    pub fn empty(placement: Placement) -> View {
        let (shards, overloaded, loads, sizes, homes, volumes, requests, full_quotas, contents) =
            Default::default();
        View {
            placement,
            shards,
            overloaded,
            loads,
            sizes,
            homes,
            volumes,
            requests,
            full_quotas,
            contents,
        }
    }

    /// The part that the replicas' statistics give.
    pub fn of(statistics: &Statistics) -> View {
        let mut view = View::empty(statistics.membership.placement.clone());
        for shard in view.placement.finished().shards() {
            let answered = |id| Some((id, statistics.replicas.get(&id)?));
            let mut replicas: Vec<_> =
                statistics.membership.replicas_of(shard).filter_map(answered).collect();
            // An outvoted replica may have the only right copy, and would drop a range that is moved.
            if statistics.has_divergence(shard) {
                continue;
            }
            // One that is catching up seems busier than it is, but an overloaded shard may have no other.
            if replicas.iter().any(|(_, replica)| replica.serving) {
                replicas.retain(|(_, replica)| replica.serving);
            }
            replicas.retain(|(_, replica)| replica.loads.lanes > 0);
            view.add_shard(shard, &replicas);
        }
        view
    }

    fn add_shard(&mut self, id: ShardId, replicas: &[(NodeId, &ReplicaStatus)]) {
        let Some(&(replica, first)) = replicas.first() else { return };
        let (serial, count) = (first.loads.serial, replicas.len() as f32);
        let (lanes, limit_bytes) = (u32::MAX, u64::MAX);
        let is_full = replicas.iter().any(|(_, replica)| replica.is_shard_full);
        let is_open = self.placement.maps().all(|map| map.spread.contains(&id));
        let mut shard = Shard {
            replica,
            serial,
            lanes,
            cores: f32::INFINITY,
            load: 0.0,
            slowness: 1.0,
            state_bytes: 0,
            limit_bytes,
            is_full,
            is_open,
        };
        for (_, ReplicaStatus { loads, weights, state_bytes, state_limit_bytes, .. }) in replicas {
            shard.lanes = shard.lanes.min(loads.lanes);
            shard.cores = shard.cores.min(loads.cores);
            shard.load += loads.total.sum() / count;
            shard.state_bytes = shard.state_bytes.max(*state_bytes);
            shard.limit_bytes = shard.limit_bytes.min(*state_limit_bytes);
            for &(partition, load) in &loads.busiest {
                *self.loads.entry(partition).or_default() += load.sum() / count;
            }
            self.sizes.extend(weights.heaviest.iter().map(|&(id, weight)| (id, weight.bytes)));
            self.homes.extend(&weights.with_routes);
        }
        self.shards.insert(id, shard);
        if replicas.iter().all(|(_, replica)| replica.backlog > LONG_BACKLOG) {
            self.overloaded.insert(id);
        }
    }

    /// Multiplies the loads on each of these shards.
    pub fn slow_down(&mut self, slowness: &BTreeMap<ShardId, f32>) {
        let of = |shard| slowness.get(&shard).copied().unwrap_or(1.0);
        self.loads.iter_mut().for_each(|(&id, load)| *load *= of(self.placement.shard_of(id)));
        for (&id, shard) in &mut self.shards {
            (shard.load, shard.slowness) = (shard.load * of(id), of(id));
        }
    }

    /// A partition's load as it was estimated, which follows the number of requests that it has served.
    pub fn rate_of(&self, partition: PartitionId) -> f32 {
        let shard = self.shards.get(&self.placement.shard_of(partition));
        self.load_of(partition) / shard.map_or(1.0, |it| it.slowness)
    }

    pub fn load_of(&self, partition: PartitionId) -> f32 {
        self.loads.get(&partition).copied().unwrap_or(0.0)
    }

    pub fn size_of(&self, partition: PartitionId) -> u64 {
        self.sizes.get(&partition).copied().unwrap_or(0)
    }

    /// The shard of a partition that can take part in a move now.
    pub fn shard_of(&self, partition: PartitionId) -> Option<(ShardId, &Shard)> {
        let id = self.placement.shard_of(partition);
        Some((id, self.shards.get(&id)?)).filter(|_| !self.placement.is_moving(partition))
    }

    /// Whether no replica of the partition's shard has answered, and the partition is not leaving it.
    pub fn is_down(&self, partition: PartitionId) -> bool {
        !self.placement.is_moving(partition) && self.shard_of(partition).is_none()
    }

    /// Whether all of the volume's parts have been read. If not, it is fit only to relieve a shard.
    pub fn knows_all_of(&self, volume: &Volume) -> bool {
        !volume.parts.keys().any(|&id| self.is_down(id))
    }

    /// The partitions that are pinned to a shard, and could take part of any volume. There are none
    /// while partitions are moving, since the shard may be being drained.
    pub fn pinned_to(&self, shard: ShardId) -> impl Iterator<Item = PartitionId> {
        let pins = self.placement.map.pinned.iter().filter(|_| self.placement.target.is_none());
        pins.filter(move |&(&id, &to)| to == shard && id != ROOT_PARTITION).map(|(&id, _)| id)
    }

    /// Whether a volume that has no part on a shard could be given one there.
    pub fn can_host(&self, shard: ShardId) -> bool {
        self.shards[&shard].is_open || self.pinned_to(shard).next().is_some()
    }

    pub fn lanes(&self) -> u32 {
        self.shards.values().map(|shard| shard.lanes).sum()
    }

    /// How many lanes can run at once.
    pub fn cores(&self) -> f32 {
        self.shards.values().map(|shard| shard.cores.min(shard.lanes as f32)).sum()
    }

    /// The load that each lane would have if all had the same.
    pub fn fair_load(&self) -> f32 {
        self.shards.values().map(|shard| shard.load).sum::<f32>() / self.lanes().max(1) as f32
    }

    /// The size at which a partition is split. Small shards need small partitions to fill evenly.
    ///
    /// A shard counts only once it has its first partitions. Until then it can take no piece, and
    /// the pieces of a cut would all stay where they were.
    pub fn partition_bytes(&self, limits: &Limits) -> u64 {
        let mut in_use = self.placement.map.shards().filter(|id| self.shards.contains_key(id));
        let has_several = in_use.next().is_some_and(|first| in_use.any(|id| id != first));
        let several = self.shards.values().filter(|_| has_several);
        let parts = several.map(|shard| shard.limit_bytes / PARTITIONS_PER_SHARD);
        parts.fold(limits.partition_bytes, u64::min)
    }

    /// The volume that has the most in a partition.
    pub fn largest_in(&self, partition: PartitionId) -> Option<(&String, &Volume)> {
        let entries = |volume: &Volume| Some(volume.parts.get(&partition)?.entries);
        let there = self.volumes.iter().filter(|(_, volume)| entries(volume).is_some());
        there.max_by_key(|(_, volume)| entries(volume))
    }
}

impl Volume {
    pub fn entries(&self) -> u64 {
        self.parts.values().map(|part| part.entries).sum()
    }
}

impl Shard {
    /// The share of its memory limit that it has used.
    pub fn fill(&self) -> f32 {
        self.state_bytes as f32 / self.limit_bytes.max(1) as f32
    }

    /// How many more bytes it can take before it is filled to `share`.
    pub fn bytes_below(&self, share: f32) -> u64 {
        ((self.limit_bytes as f64 * f64::from(share)) as u64).saturating_sub(self.state_bytes)
    }

    /// The shard as it would be with this much more, or less.
    pub fn with(&self, bytes: u64, load: f32) -> Shard {
        Shard { state_bytes: self.state_bytes + bytes, load: self.load + load, ..*self }
    }

    pub fn without(&self, bytes: u64, load: f32) -> Shard {
        Shard {
            state_bytes: self.state_bytes.saturating_sub(bytes),
            load: self.load - load,
            ..*self
        }
    }

    pub fn load_per_lane(&self) -> f32 {
        self.load / self.lanes as f32
    }
}

impl Request {
    pub fn of(sample: &Sample) -> Request {
        let command = decode_command(&sample.request);
        let is_list = matches!(command, Ok((Op::List { .. } | Op::ListFull { .. }, _)));
        let added_names = match command.as_ref().map(|(op, _)| op.general()) {
            Ok(Op::Make { .. }) => 1,
            Ok(Op::Remove { .. }) => -1,
            _ => 0,
        };
        let (path, target) = match command {
            Ok((op, _)) if op.is_about_layout() => (None, None),
            Ok((Op::List { path, after, .. } | Op::ListFull { path, after, .. }, _)) => {
                (Some(join(path, after.unwrap_or(""))), None)
            }
            Ok((op, _)) => (Some(op.path().into()), op.destination().map(String::from)),
            Err(_) => (start_of_path(&sample.request).map(String::from), None),
        };
        // A client may send anything. Only a list's last name may be empty.
        let is_usable = |path: &String| {
            let plain = path.strip_suffix('/').unwrap_or(path);
            gridlog_metadata::Path::parse(plain).is_ok_and(|it| !it.is_root())
                && volume_path(path) != path
        };
        Request {
            path: path.filter(is_usable),
            target: target.filter(is_usable),
            is_list,
            added_names,
        }
    }

    pub fn path_in(&self, volume: &str) -> Option<&str> {
        self.path.as_deref().filter(|path| volume_path(path) == volume)
    }
}

/// What remains of the path in an operation that was cut short. Every operation starts with one.
fn start_of_path(mut request: &[u8]) -> Option<&str> {
    let (_kind, length): (u32, usize) = codec::take(&mut request).ok()?;
    request[..length.min(request.len())].utf8_chunks().next().map(|chunk| chunk.valid())
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::{Membership, testing};

    use super::*;

    #[test]
    fn a_shard_with_a_diverged_replica_takes_part_in_no_move() {
        let mut membership = Membership::clone(&testing::two_proxies().membership);
        membership.nodes.values_mut().for_each(|it| it.shard = Some(ShardId(0)));
        for has_diverged in [false, true] {
            let replicas = [(1, false), (2, has_diverged)].map(|(id, diverged)| {
                let mut status =
                    ReplicaStatus { serving: !diverged, diverged, ..Default::default() };
                status.loads.lanes = 1;
                (NodeId(id), status)
            });
            let (membership, replicas) = (membership.clone().into(), replicas.into());
            let view = View::of(&Statistics { replicas, ..Statistics::of(membership, []) });
            assert_eq!(view.is_down(PartitionId(1)), has_diverged);
        }
    }

    #[test]
    fn a_shard_whose_diverged_replica_is_down_takes_part_in_no_move() {
        let mut membership = Membership::clone(&testing::two_proxies().membership);
        membership.nodes.values_mut().for_each(|it| it.shard = Some(ShardId(0)));
        membership.flags.insert((gridlog_protocol::membership::Flag::Diverged, NodeId(2)));
        let mut status = ReplicaStatus { serving: true, ..Default::default() };
        status.loads.lanes = 1;
        let (membership, replicas) = (membership.into(), [(NodeId(1), status)].into());
        let statistics = Statistics { replicas, ..Statistics::of(membership, []) };
        assert!(View::of(&statistics).is_down(PartitionId(1)));
    }
}
