//! What the clients ask for, and the changes of layout that go on beneath them.

use std::collections::BTreeMap;

use gridlog_check::generator::Generator;
use gridlog_check::history::OwnedOp;
use gridlog_check::model::Namespace as Model;
use gridlog_metadata::api::{
    Answer, DirectoryRoutes, Kind, Op, Outcome, Quota, partition_of, volume_of,
};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::PartitionId;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

/// The generator's names, and more. One is a prefix of another, and `a.` sorts before `a/`.
const NAMES: [&str; 8] = ["a", "a.", "b", "c", "long-name-1", "long-name-2", "z", "é"];
/// Above this many entries, the workload mostly deletes.
const MOST_ENTRIES: usize = 70;

/// Mixes the generator's guesses with operations that are chosen by looking at the true tree, so
/// that renames of whole directories and writes at the edge of a quota are common.
pub struct Workload {
    generator: Generator,
    rng: SmallRng,
    sets_quotas: bool,
    /// A `quota_set`, and a rename that just fills or just exceeds that quota.
    planned: Option<(OwnedOp, OwnedOp)>,
    due: Option<OwnedOp>,
}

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

fn pick<'a>(model: &'a Model, kind: Option<Kind>, rng: &mut SmallRng) -> Option<&'a str> {
    let fits = |&(path, its): &(&str, Kind)| path != "/" && kind.is_none_or(|kind| kind == its);
    model.paths().filter(fits).choose(rng).map(|(path, _)| path)
}

fn name(rng: &mut SmallRng) -> &'static str {
    NAMES.choose(rng).expect("there are names")
}

impl Workload {
    pub fn new(seed: u64, sets_quotas: bool) -> Workload {
        Workload {
            generator: Generator::new("g", seed),
            rng: SmallRng::seed_from_u64(seed),
            sets_quotas,
            planned: None,
            due: None,
        }
    }

    pub fn next(&mut self, model: &Model) -> OwnedOp {
        if let Some(rename) = self.due.take() {
            return rename;
        }
        loop {
            let informed = self.rng.random_bool(0.6).then(|| self.informed(model)).flatten();
            let op = informed.unwrap_or_else(|| self.generator.next_op());
            if self.sets_quotas || !matches!(op.get(), Op::QuotaSet { .. }) {
                return op;
            }
        }
    }

    pub fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        self.generator.learn(op, outcome);
        if let Some((_, rename)) = self.planned.take_if(|(quota_set, _)| quota_set.get() == op) {
            self.due = Some(rename);
        }
    }

    fn informed(&mut self, model: &Model) -> Option<OwnedOp> {
        let rng = &mut self.rng;
        let (path, entry) = (pick(model, Some(Kind::Directory), rng)?, pick(model, None, rng)?);
        let (child, size) = (&format!("{path}/{}", name(rng)), Some(rng.random_range(0..100)));
        let (mode, owner, if_version, token, to_token) = Default::default();
        let is_crowded = model.paths().count() > MOST_ENTRIES;
        let op = match rng.random_range(0..100) {
            0..40 if is_crowded => Op::Delete { path: entry, if_version, token },
            0..20 => Op::Create { path: child, size, mode, owner },
            20..30 => Op::Mkdir { path: child, mode, owner },
            30..34 => return Some(import(path, rng)),
            34..44 => Op::Delete { path: entry, if_version, token },
            44..50 => Op::SetAttr { path: entry, size, mode, owner, if_version, token },
            50..72 => {
                let from =
                    if rng.random() { entry } else { pick(model, Some(Kind::Directory), rng)? };
                let to = if rng.random_bool(0.8) { child } else { pick(model, None, rng)? };
                Op::Rename { from, to, replace: rng.random_bool(0.8), token, to_token }
            }
            72..86 => {
                let (after, limit) =
                    (rng.random_bool(0.4).then(|| name(rng)), rng.random_range(0..5));
                Op::List { path, after, limit: (limit > 0).then_some(limit) }
            }
            86..91 => Op::QuotaGet { path },
            91..95 => {
                let from = pick(model, Some(Kind::Directory), rng)?;
                let names = usage(model, path).used_names + usage(model, from).used_names;
                let names = Some(names + u64::from(rng.random_bool(0.7)));
                let quota_set = Op::QuotaSet { path, names, bytes: None };
                let rename = Op::Rename { from, to: child, replace: true, token, to_token };
                self.planned = Some((quota_set.into(), rename.into()));
                quota_set
            }
            _ => tight_quota(model, path, rng),
        };
        Some(op.into())
    }
}

fn usage(model: &Model, path: &str) -> Quota {
    let Ok(Answer::Quota(quota)) = model.read(Op::QuotaGet { path }, 0) else { unreachable!() };
    quota
}

/// Limits that are near the directory's usage, on either side.
fn tight_quota<'a>(model: &Model, path: &'a str, rng: &mut SmallRng) -> Op<'a> {
    let used = usage(model, path);
    let names = (used.used_names + rng.random_range(0..8)).saturating_sub(2);
    let bytes = (used.used_bytes + rng.random_range(0..300)).saturating_sub(50);
    Op::QuotaSet {
        path,
        names: rng.random_bool(0.5).then_some(names),
        bytes: rng.random_bool(0.4).then_some(bytes),
    }
}

fn import(directory: &str, rng: &mut SmallRng) -> OwnedOp {
    let mut batch = ImportBatch::new(&format!("/{}", volume_of(directory)));
    let mut directories = vec![directory.to_owned()];
    for _ in 0..rng.random_range(1..8) {
        let (parent, name) = (directories.choose(rng).expect("there is one").clone(), name(rng));
        let entry = if rng.random_bool(0.3) {
            directories.push(format!("{parent}/{name}"));
            NewEntry::directory(name)
        } else {
            NewEntry::file(name, rng.random_range(0..100))
        };
        assert!(batch.push(&parent, entry));
    }
    batch.op().into()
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
