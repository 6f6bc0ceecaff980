//! Finds, from samples, a split directory whose requests would be cheaper if it were whole.
//!
//! A request that is sampled in a partition which does not own its path has become a transaction, or
//! was sent to the wrong place. Renames across a cut do that, and so do writes under a full quota and
//! pages that span a cut. This counts requests and not time, so a slow host does not change its verdict.

use std::collections::BTreeMap;

use gridlog_protocol::PartitionId;

use super::split::TRANSACTION_COST;
use crate::interval::{ancestors, name_in};
use crate::view::{Request, View, Volume};

/// No verdict rests on fewer samples, or on those of less than this share of the volume's load.
const LEAST_SAMPLES: usize = 50;
const LEAST_COVERAGE: f32 = 0.8;
/// The directory to blame is the deepest that has this share of the transactions below it.
const BLAMED_SHARE: f32 = 0.9;
/// Its cuts do harm if the busiest lane has this many times what it would have without them.
const HARMFUL: f32 = 1.1;

pub enum Verdict {
    Unknown,
    Harmless,
    Harmful(String),
}

/// A sample, and the load that it stands for.
struct Seen<'a> {
    partition: PartitionId,
    path: &'a str,
    target: Option<&'a str>,
    load: f32,
}

pub fn judge(view: &View, path: &str, volume: &Volume) -> Verdict {
    let sampled = volume.parts.keys().filter_map(|&id| Some((id, view.requests.get(&id)?)));
    let (mut all, mut covered) = (Vec::new(), 0.0);
    for (partition, requests) in sampled.filter(|(_, requests)| !requests.is_empty()) {
        covered += view.load_of(partition);
        let load = view.load_of(partition) / requests.len() as f32;
        all.extend(requests.iter().filter_map(|request @ Request { target, .. }| {
            Some(Seen { partition, path: request.path_in(path)?, target: target.as_deref(), load })
        }));
    }
    let load: f32 = volume.parts.keys().map(|&id| view.load_of(id)).sum();
    if all.len() < LEAST_SAMPLES || covered < load * LEAST_COVERAGE || volume.table.is_partial() {
        return Verdict::Unknown;
    }
    let is_harmful = |&directory: &&str| {
        busiest_lane(view, volume, &all, None)
            > busiest_lane(view, volume, &all, Some(directory)) * HARMFUL
    };
    blamed(volume, &all)
        .filter(is_harmful)
        .map_or(Verdict::Harmless, |it| Verdict::Harmful(it.into()))
}

fn blamed<'a>(volume: &Volume, all: &[Seen<'a>]) -> Option<&'a str> {
    let (mut below, mut total) = (BTreeMap::<&str, f32>::new(), 0.0);
    for seen in all.iter().filter(|it| volume.table.owner_of(it.path) != it.partition) {
        total += seen.load;
        let has_target = |it: &&str| seen.target.is_none_or(|to| name_in(it, to).is_some());
        for directory in ancestors(seen.path).filter(has_target) {
            *below.entry(directory).or_default() += seen.load;
        }
    }
    let is_blamed = |&(directory, load): &(&str, f32)| {
        load >= total * BLAMED_SHARE && volume.table.directories.contains_key(directory)
    };
    let blamed = below.into_iter().filter(is_blamed).map(|(directory, _)| directory);
    blamed.max_by_key(|directory| directory.len())
}

/// The work of the busiest lane, if all that is below `gathered` were with that directory's entry.
fn busiest_lane(view: &View, volume: &Volume, all: &[Seen<'_>], gathered: Option<&str>) -> f32 {
    let above = |path| gathered.filter(|it| name_in(it, path).is_some());
    let owner = |path| volume.table.owner_of(above(path).unwrap_or(path));
    let mut work = BTreeMap::<PartitionId, f32>::new();
    for &Seen { partition, path, target, load } in all {
        let (source, destination) = (owner(path), owner(target.unwrap_or(path)));
        let (worker, cost) = match volume.table.owner_of(path) == partition {
            true if source == destination => (source, 1.0),
            true => (source, TRANSACTION_COST),
            false if source != destination => (destination, TRANSACTION_COST),
            false if above(path).is_some() => continue,
            false => (partition, TRANSACTION_COST),
        };
        *work.entry(worker).or_default() += load * cost;
    }
    let even = work.values().sum::<f32>() / view.cores();
    work.into_values().fold(even, f32::max)
}
