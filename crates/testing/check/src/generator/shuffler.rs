//! Random changes of layout, to run beneath a workload.

use std::collections::BTreeMap;

use gridlog_metadata::api::{Answer, DirectoryRoutes, Kind, Op, Outcome, partition_of, volume_of};
use gridlog_protocol::PartitionId;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::informed::{name, pick};
use crate::history::OwnedOp;
use crate::model::Namespace as Model;

/// Splits, transfers and merges at random. It goes by routing tables that it reads as a client, so
/// many of its requests are out of date.
pub struct Shuffler {
    /// Whether it is bringing ranges together and merging them, rather than spreading them.
    pub is_gathering: bool,
    rng: SmallRng,
    partitions: Vec<PartitionId>,
    tables: BTreeMap<String, Vec<DirectoryRoutes>>,
    most_split_directories: u32,
}

impl Shuffler {
    pub fn new(seed: u64, most_split_directories: u32) -> Shuffler {
        let mut rng = SmallRng::seed_from_u64(seed);
        let partitions = (0..rng.random_range(1..10))
            .map(|_| PartitionId(rng.random_range(1..=u16::MAX)))
            .collect();
        Shuffler {
            is_gathering: false,
            rng,
            partitions,
            tables: BTreeMap::new(),
            most_split_directories,
        }
    }

    pub fn next(&mut self, model: &Model) -> Option<OwnedOp> {
        let path = pick(model, Some(Kind::Directory), &mut self.rng)?;
        let volume = &format!("/{}", volume_of(path));
        let table = self.tables.get(volume).cloned().unwrap_or_default();
        let split = table.choose(&mut self.rng);
        match (self.rng.random_range(0..10), split) {
            (0..3, _) => Some(Op::Table { path: volume, after: None }.into()),
            (_, Some(split)) if self.is_gathering => Some(self.gather(&table, split)),
            (3..8, Some(split)) => Some(self.transfer(split, model)),
            (8, Some(split)) => Some(self.gather(&table, split)),
            _ if self.is_gathering => None,
            _ => {
                Some(Op::Split { path, most_split_directories: self.most_split_directories }.into())
            }
        }
    }

    pub fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        if let (Op::Table { path, .. }, Ok(Answer::Table { directories, .. })) = (op, outcome) {
            self.tables.insert(path.into(), directories.clone());
        }
    }

    /// Moves all or part of a range to a spare partition, or to the home of any volume.
    fn transfer(&mut self, split: &DirectoryRoutes, model: &Model) -> OwnedOp {
        let rng = &mut self.rng;
        let (start, end) = bounds(split, rng.random_range(0..split.ranges.len()));
        let inside = |name: &&str| *name > start && end.is_none_or(|end| *name < end);
        let start = Some(name(rng)).filter(inside).unwrap_or(start);
        let end = Some(name(rng)).filter(inside).filter(|&name| name > start).or(end);
        let to = match pick(model, None, rng) {
            Some(path) if rng.random_bool(0.25) => partition_of(path),
            _ => *self.partitions.choose(rng).expect("there is one"),
        };
        Op::Transfer { path: &split.path, start, end, to }.into()
    }

    /// Moves a range to the owner of its directory's entry, or merges the directory if none is left.
    fn gather(&mut self, table: &[DirectoryRoutes], split: &DirectoryRoutes) -> OwnedOp {
        let (path, (parent, name)) =
            (&split.path, split.path.rsplit_once('/').expect("it is a path"));
        let siblings =
            table.iter().find(|it| it.path == parent).into_iter().flat_map(|it| &it.ranges);
        let to =
            siblings.rev().find(|it| *it.start <= *name).map_or(partition_of(path), |it| it.owner);
        let away = (0..split.ranges.len()).filter(|&index| split.ranges[index].owner != to);
        match away.choose(&mut self.rng).map(|index| bounds(split, index)) {
            Some((start, end)) if self.rng.random_bool(0.9) => {
                Op::Transfer { path, start, end, to }
            }
            _ => Op::Merge { path },
        }
        .into()
    }
}

fn bounds(split: &DirectoryRoutes, index: usize) -> (&str, Option<&str>) {
    (&split.ranges[index].start, split.ranges.get(index + 1).map(|next| &*next.start))
}
