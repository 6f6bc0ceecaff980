//! What a service's planner tells operators. The log only carries it: see the `planner` crate.

use serde::{Deserialize, Serialize};

use crate::{PartitionId, ShardId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlannerStatus {
    pub is_paused: bool,
    pub counts: PlannerCounts,
    /// How many volumes have split directories, and how many those are in all.
    pub split_volumes: u64,
    pub split_directories: u64,
    /// The most widely spread of those volumes.
    pub volumes: Vec<SpreadVolume>,
    /// The hottest first.
    pub hot_directories: Vec<HotDirectory>,
    /// The volumes whose latest move failed, those with the most failures first.
    pub failing: Vec<FailingVolume>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailingVolume {
    pub path: String,
    /// How many of its moves have failed in a row.
    pub failures: u32,
    /// Why the latest failed. It names no path.
    pub error: String,
}

/// What this planner has done since its node began to lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerCounts {
    pub splits: u64,
    pub merges: u64,
    pub transfers: u64,
    pub moved_bytes: u64,
    pub unfinished_moves: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpreadVolume {
    pub path: String,
    /// Parts of it are moving. The other figures are then from before that began.
    pub is_moving: bool,
    pub split_directories: u64,
    pub bytes: u64,
    pub places: Vec<Place>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotDirectory {
    pub path: String,
    /// The load of the requests for names directly in it, in threads.
    pub load: f32,
    pub places: Vec<Place>,
}

/// A partition that serves something, and the share of a thread that this takes on each replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub partition: PartitionId,
    pub shard: ShardId,
    pub load: f32,
}

impl PlannerStatus {
    /// Takes out the paths, which only operators may see.
    pub fn hide_paths(&mut self) {
        self.volumes.iter_mut().for_each(|volume| volume.path.clear());
        self.failing.iter_mut().for_each(|volume| volume.path.clear());
        self.hot_directories.iter_mut().for_each(|directory| directory.path.clear());
    }
}
