//! What the planner tells operators: the hot directories, the volumes that are split, and the
//! moves that keep failing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use gridlog_metadata::api::partition_of;
use gridlog_protocol::PartitionId;
use gridlog_protocol::wire::planner::{
    FailingVolume, HotDirectory, Place, PlannerCounts, PlannerStatus, SpreadVolume,
};

use crate::decide::{Job, Reason};
use crate::interval::split_last;
use crate::requests::Error;
use crate::view::{View, Volume};

/// How often the busiest partitions are sampled only to find hot directories, and how many.
const SAMPLING_PERIOD: Duration = Duration::from_secs(5);
const SAMPLED_PARTITIONS: usize = 32;
/// A directory with a smaller share of a thread, which is about a thousand reads a second, is not
/// reported: its few samples may be chance.
const LEAST_HOT_LOAD: f32 = 0.002;
const MAX_HOT_DIRECTORIES: usize = 10;
const MAX_LISTED_VOLUMES: usize = 16;
/// A failed move is planned again within seconds if it is still needed. If none has been for this
/// long, its failure no longer matters.
const FAILURE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Reporter {
    status: PlannerStatus,
    /// A volume is not read while it has a job, so its last summary is kept.
    volumes: BTreeMap<String, SpreadVolume>,
    /// The volumes whose latest move for some reason failed, and when it did.
    failing: BTreeMap<(String, Reason), (Instant, FailingVolume)>,
    last_sampled: Option<Instant>,
    /// The partitions that are being sampled in this round, if any are.
    sampled: Option<BTreeSet<PartitionId>>,
}

impl Reporter {
    pub fn wanted_samples(&mut self, view: &View, now: Instant) -> BTreeSet<PartitionId> {
        if self.last_sampled.is_some_and(|last| now - last < SAMPLING_PERIOD) {
            return BTreeSet::new();
        }
        let mut busiest: Vec<_> =
            view.loads.iter().filter(|(_, it)| **it >= LEAST_HOT_LOAD).collect();
        busiest.sort_by(|(_, left), (_, right)| right.total_cmp(left));
        self.last_sampled = (!busiest.is_empty()).then_some(now);
        let wanted = busiest.into_iter().take(SAMPLED_PARTITIONS).map(|(&id, _)| id);
        self.sampled.insert(wanted.collect()).clone()
    }

    pub fn on_job_ended(&mut self, job: &Job, outcome: Result<(), Error>, now: Instant) {
        let key = (job.volume.clone(), job.reason);
        let earlier = self.failing.remove(&key).map_or(0, |(_, it)| it.failures);
        if let Err(error) = outcome {
            let (path, failures, error) = (job.volume.clone(), earlier + 1, error.to_string());
            self.failing.insert(key, (now, FailingVolume { path, failures, error }));
        }
    }

    pub fn status(
        &mut self,
        view: &View,
        moving: &BTreeMap<String, Reason>,
        is_paused: bool,
        counts: PlannerCounts,
        now: Instant,
    ) -> &PlannerStatus {
        if self.sampled.take().is_some() {
            self.status.hot_directories = hot_directories(view);
        }
        let known = view.volumes.iter().filter(|(_, it)| view.knows_all_of(it));
        self.volumes.extend(known.map(|(path, it)| (path.clone(), summary(view, path, it))));
        self.volumes.retain(|path, volume| {
            volume.is_moving = moving.contains_key(path);
            let is_split =
                view.volumes.contains_key(path) || view.homes.contains(&partition_of(path));
            volume.is_moving || is_split && volume.split_directories > 0
        });
        let mut volumes: Vec<_> = self.volumes.values().cloned().collect();
        let split_volumes = volumes.len() as u64;
        let split_directories = volumes.iter().map(|it| it.split_directories).sum();
        volumes.sort_by_key(|it| Reverse((it.is_moving, it.places.len(), it.split_directories)));
        volumes.truncate(MAX_LISTED_VOLUMES);
        let hot_directories = std::mem::take(&mut self.status.hot_directories);
        self.status = PlannerStatus {
            is_paused,
            counts,
            split_volumes,
            split_directories,
            volumes,
            hot_directories,
            failing: self.still_failing(moving, now),
        };
        &self.status
    }

    fn still_failing(
        &mut self,
        moving: &BTreeMap<String, Reason>,
        now: Instant,
    ) -> Vec<FailingVolume> {
        self.failing.retain(|(path, reason), (at, _)| {
            moving.get(path) == Some(reason) || now - *at < FAILURE_LIFETIME
        });
        let mut failing: Vec<_> = self.failing.values().map(|(_, it)| it.clone()).collect();
        failing.sort_by_key(|it| Reverse(it.failures));
        let mut listed = BTreeSet::new();
        failing.retain(|it| listed.insert(it.path.clone()));
        failing.truncate(MAX_LISTED_VOLUMES);
        failing
    }
}

fn summary(view: &View, path: &str, volume: &Volume) -> SpreadVolume {
    SpreadVolume {
        path: path.into(),
        is_moving: false,
        split_directories: volume.table.directories.len() as u64,
        bytes: volume.parts.values().map(|part| part.bytes).sum(),
        places: volume.parts.keys().map(|&id| place(view, id, view.load_of(id))).collect(),
    }
}

/// A request counts for the directory that its name is in.
fn hot_directories(view: &View) -> Vec<HotDirectory> {
    let mut loads: BTreeMap<&str, BTreeMap<PartitionId, f32>> = BTreeMap::new();
    for (&partition, requests) in &view.requests {
        let each = view.load_of(partition) / requests.len() as f32;
        for path in requests.iter().filter_map(|request| request.path.as_deref()) {
            *loads.entry(split_last(path).0).or_default().entry(partition).or_default() += each;
        }
    }
    let directory = |(path, loads): (&str, BTreeMap<_, _>)| HotDirectory {
        path: path.into(),
        load: loads.values().sum(),
        places: loads.into_iter().map(|(id, load)| place(view, id, load)).collect(),
    };
    let mut hot: Vec<_> = loads.into_iter().map(directory).collect();
    hot.retain(|directory| directory.load >= LEAST_HOT_LOAD);
    hot.sort_by(|left, right| right.load.total_cmp(&left.load));
    hot.truncate(MAX_HOT_DIRECTORIES);
    hot
}

fn place(view: &View, partition: PartitionId, load: f32) -> Place {
    Place { partition, shard: view.placement.shard_of(partition), load }
}
