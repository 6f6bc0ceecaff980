//! Random operations that are chosen by looking at the tree.

use gridlog_metadata::api::{Answer, Error, Kind, Op, Outcome, Quota, volume_of};
use gridlog_metadata::{ImportBatch, NewEntry};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::{Compounder, Generator, INGREDIENTS};
use crate::history::OwnedOp;
use crate::model::{Circumstances, Namespace as Model};

/// The generator's names, and more. One is a prefix of another, and `a.` sorts before `a/`.
const NAMES: [&str; 8] = ["a", "a.", "b", "c", "long-name-1", "long-name-2", "z", "é"];
/// Above this many entries, it mostly deletes.
const MOST_ENTRIES: usize = 70;

/// Mixes the generator's guesses with operations that are chosen by looking at the true tree, so
/// that renames of whole directories and writes at the edge of a quota are common.
pub struct Informed {
    generator: Generator,
    rng: SmallRng,
    sets_quotas: bool,
    /// A `quota_set`, and a rename that just fills or just exceeds that quota.
    planned: Option<(OwnedOp, OwnedOp)>,
    due: Option<OwnedOp>,
    compounder: Option<Compounder>,
}

pub(super) fn pick<'a>(
    model: &'a Model,
    kind: Option<Kind>,
    rng: &mut SmallRng,
) -> Option<&'a str> {
    let fits = |&(path, its): &(&str, Kind)| path != "/" && kind.is_none_or(|kind| kind == its);
    model.paths().filter(fits).choose(rng).map(|(path, _)| path)
}

pub(super) fn name(rng: &mut SmallRng) -> &'static str {
    NAMES.choose(rng).expect("there are names")
}

impl Informed {
    pub fn new(group: &str, seed: u64, sets_quotas: bool) -> Informed {
        Informed {
            generator: Generator::new(group, seed),
            rng: SmallRng::seed_from_u64(seed),
            sets_quotas,
            planned: None,
            due: None,
            compounder: None,
        }
    }

    /// Makes it send compound writes too.
    pub fn with_compounds(mut self) -> Informed {
        Informed {
            compounder: Some(Compounder::new(self.rng.random(), &[0, 1, 1, 2, 2, 600])),
            ..self
        }
    }

    pub fn next(&mut self, model: &Model) -> OwnedOp {
        if !self.compounder.as_mut().is_some_and(Compounder::is_due) {
            return self.next_single(model);
        }
        let ops = [(); INGREDIENTS].map(|()| {
            let op = self.next_single(model);
            // An exchange needs a target that exists.
            match (op.get().general(), pick(model, None, &mut self.rng)) {
                (Op::Move { from, guard, to_guard, .. }, Some(to)) if self.rng.random() => {
                    Op::Exchange { from, to, guard, to_guard }.into()
                }
                _ => op,
            }
        });
        let at = Circumstances { number: 0, log_ms: 0, wall_ms: 0, has_free_memory: true };
        // Those that are too much for a quota are wanted too.
        let works = |op: Op<'_>| match model.clone().execute(op, at) {
            Ok(Answer::Txn(Err(step))) => step.error == Error::QuotaExceeded,
            outcome => outcome.is_ok(),
        };
        let compounder = self.compounder.as_mut().expect("it is due");
        let list = Op::TrashList {
            path: &format!("/{}", volume_of(ops[0].get().path())),
            after: None,
            limit: None,
        };
        compounder.learn(list, &model.read(list, 0));
        compounder.combine(&ops, works)
    }

    fn next_single(&mut self, model: &Model) -> OwnedOp {
        if let Some(rename) = self.due.take() {
            return rename;
        }
        loop {
            let informed = self.rng.random_bool(0.6).then(|| self.informed(model)).flatten();
            // A planned rename must follow the very `quota_set` that it was planned with.
            let informed = informed.map(|op| match op.get() {
                Op::QuotaSet { .. } => op,
                short => self.generator.embellisher.embellish(short),
            });
            let op = informed.unwrap_or_else(|| self.generator.next_op());
            if self.sets_quotas || !matches!(op.get().general(), Op::Limit { .. }) {
                return op;
            }
        }
    }

    /// An import into some directory, if there is one.
    pub fn next_import(&mut self, model: &Model) -> Option<OwnedOp> {
        Some(import(pick(model, Some(Kind::Directory), &mut self.rng)?, &mut self.rng))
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
            match rng.random_range(0..100) {
                0..10 => NewEntry::symlink(name, "/elsewhere"),
                size @ 10..30 => {
                    NewEntry { group: 7, data: b"layout", ..NewEntry::file(name, size) }
                }
                size => NewEntry::file(name, size - 30),
            }
        };
        assert!(batch.push(&parent, entry));
    }
    batch.op().into()
}
