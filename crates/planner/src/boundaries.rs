//! Spreads a directory before a bulk import fills it, so that its entries need not move afterwards.

use std::cell::Cell;
use std::collections::BTreeSet;

use gridlog_metadata::Path;
use gridlog_protocol::AutoSplit;

use crate::cuts::{Point, Profile};
use crate::decide::Shards;
use crate::interval::{Interval, ancestors, name_in, split_last, volume_path};
use crate::moves::{Move, Mover, unused_partitions};
use crate::requests::{self, Error};
use crate::table::Table;
use crate::view::View;
use crate::{Limits, Observer, Writer};

/// The memory that an entry takes besides its name, with its share of a directory.
const ENTRY_BYTES: u64 = 50;
/// Each piece is planned to fill this share of a partition, which leaves room for a poor sample.
const PIECE_SHARE: f64 = 0.6;
/// A smaller import than this many partitions is left to the planner.
const LEAST_PARTITIONS: u64 = 2;
/// A smaller one than this is not worth asking how large partitions are.
const LEAST_BYTES: u64 = 8 << 20;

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
    /// Plans for about `entries` new entries below `directory`, of which `sample` is a uniform
    /// sample. Returns `None` if they are few, if the directory is spread already, or if automatic
    /// splitting is paused.
    pub async fn plan(
        env: &impl Observer,
        directory: &str,
        entries: u64,
        mut sample: Vec<String>,
    ) -> Result<Option<Boundaries>, Error> {
        sample.retain(|path| name_in(directory, path).is_some() && Path::parse(path).is_ok());
        let name_bytes = sample.iter().map(|it| split_last(it).1.len() as u64);
        let bytes = entries * (ENTRY_BYTES + name_bytes.sum::<u64>() / sample.len().max(1) as u64);
        if bytes < LEAST_BYTES {
            return Ok(None);
        }
        let Some(statistics) = env.statistics().await else { return Ok(None) };
        let (view, volume) = (View::of(&statistics), volume_path(directory));
        let partition_bytes = view.partition_bytes(&Limits::USUAL);
        let is_paused = statistics.membership.settings.auto_split() == AutoSplit::Paused;
        if is_paused || view.shards.is_empty() || bytes < partition_bytes * LEAST_PARTITIONS {
            return Ok(None);
        }
        let table = match requests::table(env, volume).await {
            Err(Error::Rejected(_)) => Table::unsplit(volume),
            table => table?,
        };
        if table.subtree(directory).any(|(_, ranges)| ranges.len() > 1) {
            return Ok(None);
        }

        let wanted = (bytes as f64 / (partition_bytes as f64 * PIECE_SHARE)).ceil() as usize;
        let count = wanted.min(Limits::USUAL.most_holders.saturating_sub(table.holders().len()));
        let points = sample.into_iter().map(|path| Point { path, weight: 1.0 });
        let intervals = Profile::new(points.collect()).pieces_to_the_end_of(directory, count);
        let source = view.placement.shard_of(table.owner_of(directory));
        let shards =
            Shards::of(&view).place_new(source, intervals.len(), bytes / count.max(1) as u64);
        let partitions = unused_partitions(env, &view.placement, &table, &shards).await?;
        let directories = intervals.iter().flat_map(Interval::boundary_directories);
        let ahead = directories.map(String::from).collect();
        let moves = intervals.into_iter().zip(partitions);
        let moves = moves.map(|(interval, to)| Move { interval, from: None, to }).collect();
        Ok(Some(Boundaries { volume: volume.into(), moves, ahead }))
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
        Mover::new(env, Limits::USUAL, &self.volume, &Cell::default()).make(&self.moves).await
    }
}
