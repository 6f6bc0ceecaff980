//! Spreads a directory before a bulk import fills it, so that its entries need not move afterwards.
//!
//! An import that is too large for one partition is cut for its share of the lanes too. Further pieces cost
//! nothing now, and would each have to be moved under load later.

use std::collections::BTreeSet;

use gridlog_metadata::Path;
use gridlog_metadata::api::partition_of;
use gridlog_protocol::{AutoSplit, PartitionId};

use crate::cuts::{Point, Profile};
use crate::decide::{Shards, pieces_by_size};
use crate::interval::{Interval, ancestors, name_in, split_last, volume_path};
use crate::moves::{Move, Mover, Shared, unused_partitions};
use crate::requests::{self, Error};
use crate::table::{Scope, Table};
use crate::view::View;
use crate::{Limits, Observer, Writer};

/// The memory that an entry takes besides its name, with its share of a directory.
const ENTRY_BYTES: u64 = 50;
/// Each piece is planned to fill this share of a partition, which leaves room for a poor sample.
const PIECE_SHARE: f64 = 0.6;
/// An import that would fill less than this share of a partition is left whole.
const LEAST_SHARE: f64 = 0.8;
/// A smaller one than this is not worth asking how large partitions are.
const LEAST_BYTES: u64 = 8 << 20;

/// What an import is about to add below a directory.
pub struct Outline {
    pub directory: String,
    pub entries: u64,
    /// Some of the new paths. Each should stand for the same amount of memory.
    pub sample: Vec<String>,
}

impl Outline {
    /// Drops the paths that cannot be imported, and estimates the memory that the import will take.
    fn measured(mut self) -> (Outline, u64) {
        let Outline { directory, entries, sample } = &mut self;
        sample.retain(|path| name_in(directory, path).is_some() && Path::parse(path).is_ok());
        let name_bytes: u64 = sample.iter().map(|it| split_last(it).1.len() as u64).sum();
        let bytes = *entries * (ENTRY_BYTES + name_bytes / sample.len().max(1) as u64);
        (self, bytes)
    }
}

/// A large import, cut into even pieces. The first stays with `source`, and the rest are `intervals`.
struct Division {
    volume: String,
    table: Table,
    source: PartitionId,
    intervals: Vec<Interval>,
}

impl Division {
    /// Cuts an import into about `wanted` pieces. `None` if its directory is spread already.
    async fn of(
        env: &impl Observer,
        Outline { directory, sample, .. }: Outline,
        wanted: usize,
    ) -> Result<Option<Division>, Error> {
        let volume = volume_path(&directory);
        let table = match requests::table(env, volume, Scope::WHOLE).await {
            Err(Error::Rejected(_)) => Table::unsplit(volume),
            table => table?,
        };
        if table.subtree(&directory).any(|(_, ranges)| ranges.len() > 1) {
            return Ok(None);
        }
        let count = wanted.min(Limits::USUAL.most_holders.saturating_sub(table.holders().len()));
        let points = sample.into_iter().map(|path| Point { path, weight: 1.0 });
        let intervals = Profile::new(points.collect()).pieces_to_the_end_of(&directory, count);
        let source = table.owner_of(&directory);
        Ok(Some(Division { volume: volume.into(), table, source, intervals }))
    }
}

/// The pieces of an import, each with the partition that is to hold it.
///
/// A boundary can only be put in a directory that exists. So the importer either makes the
/// [`directories`](Self::directories) first, or calls [`declare`](Self::declare) again whenever it
/// [`reaches`](Self::reaches) one of them.
pub struct Boundaries {
    volume: String,
    moves: Vec<Move>,
    /// The directories that boundaries pass through, and that the import has not reached.
    ahead: BTreeSet<String>,
}

impl Boundaries {
    /// Plans for several imports together, so that the shards fill evenly: the pieces of the large
    /// ones go where the small ones leave room. An import gets no boundaries if it is small, if its
    /// directory is spread already, or if automatic splitting is paused.
    pub async fn plan(
        env: &impl Observer,
        outlines: impl IntoIterator<Item = Outline>,
    ) -> Result<Vec<Boundaries>, Error> {
        let outlines = Vec::from_iter(outlines.into_iter().map(Outline::measured));
        if outlines.iter().all(|&(_, bytes)| bytes < LEAST_BYTES) {
            return Ok(Vec::new());
        }
        let Some(statistics) = env.statistics().await else { return Ok(Vec::new()) };
        let view = View::of(&statistics);
        let is_paused = statistics.membership.settings.auto_split() == AutoSplit::Paused;
        if is_paused || view.shards.is_empty() {
            return Ok(Vec::new());
        }
        let (mut shards, mut divisions) = (Shards::of(&view), Vec::new());
        let partition_bytes = view.partition_bytes(&Limits::USUAL) as f64;
        let held_bytes = view.shards.values().map(|shard| shard.state_bytes);
        let all_bytes: u64 = held_bytes.chain(outlines.iter().map(|&(_, bytes)| bytes)).sum();
        for (outline, bytes) in outlines {
            let partitions = bytes as f64 / partition_bytes;
            let for_size = (partitions / PIECE_SHARE).ceil() as usize;
            let for_lanes = pieces_by_size(view.lanes(), for_size) as f64 * bytes as f64;
            let wanted = for_size.max((for_lanes / all_bytes as f64).round() as usize);
            if bytes < LEAST_BYTES || partitions < LEAST_SHARE {
                shards.expect(view.placement.shard_of(partition_of(&outline.directory)), bytes);
            } else if let Some(division) = Division::of(env, outline, wanted).await? {
                let source = view.placement.shard_of(division.source);
                let piece_bytes = bytes / (division.intervals.len() as u64 + 1);
                shards.expect(source, piece_bytes);
                divisions.push((division, source, piece_bytes));
            }
        }
        let mut plans = Vec::new();
        for (Division { volume, table, intervals, .. }, source, piece_bytes) in divisions {
            let shards = shards.place_new(source, intervals.len(), piece_bytes);
            let partitions = unused_partitions(env, &view.placement, &table, &shards).await;
            let moves = intervals.into_iter().zip(partitions);
            let moves = moves.map(|(interval, to)| Ok(Move { interval, from: None, to: to? }));
            let moves = moves.collect::<Result<Vec<_>, Error>>()?;
            let directories = moves.iter().flat_map(|it| it.interval.boundary_directories());
            let ahead = directories.map(String::from).collect();
            plans.push(Boundaries { volume, moves, ahead });
        }
        Ok(plans)
    }

    pub fn volume(&self) -> &str {
        &self.volume
    }

    /// The directories that boundaries pass through, parents first.
    pub fn directories(&self) -> impl Iterator<Item = &str> {
        self.ahead.iter().map(String::as_str)
    }

    /// Notes that the import has come to `path`. Says whether that is the first time that it has
    /// been below one of the directories.
    pub fn reaches(&mut self, path: &str) -> bool {
        ancestors(path).filter(|directory| self.ahead.remove(*directory)).count() > 0
    }

    /// Puts the boundaries in the directories that exist, and moves what is on the wrong side.
    pub async fn declare(&self, env: &impl Writer) -> Result<(), Error> {
        Mover::new(env, Limits::USUAL, &self.volume, &Shared::default()).make(&self.moves).await
    }
}
