//! The planner's part of the status: the hot directories, and the volumes that are split.

use std::collections::BTreeSet;
use std::io;

use gridlog_protocol::wire::planner::{HotDirectory, Place, PlannerStatus, SpreadVolume};
use indicatif::HumanBytes;

use crate::common::say;
use crate::{escape, table};

pub fn print(status: &PlannerStatus) -> io::Result<()> {
    if !status.hot_directories.is_empty() {
        say!()?;
        let row = |HotDirectory { path, load, places }: &HotDirectory| {
            [escape::word(path), format!("{load:.3}"), partitions(places), shards(places)]
        };
        let rows = status.hot_directories.iter().map(row);
        table::print(["HOT DIRECTORY", "THREADS", "PARTITIONS", "SHARDS"], rows)?;
    }
    if !status.volumes.is_empty() {
        say!()?;
        let header = ["SPLIT VOLUME", "SIZE", "SPLIT DIRECTORIES", "PARTITIONS", "SHARDS", "STATE"];
        table::print(header, status.volumes.iter().map(|volume| volume_row(volume, status)))?;
    }
    match status.split_volumes.saturating_sub(status.volumes.len() as u64) {
        0 => Ok(()),
        more => say!("and {more} more; `gridlog volume list` shows them all"),
    }
}

fn volume_row(volume: &SpreadVolume, planner: &PlannerStatus) -> [String; 6] {
    let state = match planner.failing.iter().any(|it| it.path == volume.path) {
        _ if volume.is_moving => "moving",
        true => "last move failed",
        false => "at rest",
    };
    [
        escape::word(&volume.path),
        HumanBytes(volume.bytes).to_string(),
        volume.split_directories.to_string(),
        partitions(&volume.places),
        shards(&volume.places),
        state.into(),
    ]
}

fn partitions(places: &[Place]) -> String {
    table::some_of(&places.iter().map(|place| place.partition.to_string()).collect::<Vec<_>>())
}

fn shards(places: &[Place]) -> String {
    let shards: BTreeSet<_> = places.iter().map(|place| place.shard).collect();
    table::some_of(&shards.iter().map(ToString::to_string).collect::<Vec<_>>())
}
