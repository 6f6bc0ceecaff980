//! Makes transactions, exchanges, recursive deletes and uses of the trash out of ordinary operations.

use gridlog_metadata::api::{
    Answer, Collection, EndedLeases, Guard, Kind, LeaseAction, LeaseTokens, Op, Outcome, Txn,
    volume_of,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::remember;
use crate::history::OwnedOp;

/// How many ordinary operations it takes for one compound one.
pub const INGREDIENTS: usize = 12;

pub struct Compounder {
    rng: SmallRng,
    /// The terms that it may give a trash.
    keeps_s: &'static [u64],
    /// Volumes, and IDs that have been seen in their trash.
    trashed: Vec<(String, u64)>,
    /// Those of the latest leases.
    tokens: Vec<u64>,
}

impl Compounder {
    pub fn new(seed: u64, keeps_s: &'static [u64]) -> Compounder {
        Compounder {
            rng: SmallRng::seed_from_u64(!seed),
            keeps_s,
            trashed: Vec::new(),
            tokens: Vec::new(),
        }
    }

    pub fn is_due(&mut self) -> bool {
        self.rng.random_bool(0.3)
    }

    pub fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        if let Ok(Answer::Leased { token }) = *outcome {
            remember(&mut self.tokens, token);
        }
        if let Ok(Answer::Trash(page)) = outcome {
            for entry in page.entries.choose_multiple(&mut self.rng, 3) {
                remember(&mut self.trashed, (volume_of(op.path()).into(), entry.id));
            }
        }
    }

    /// `works` guesses whether an operation would succeed. Most transactions are made so that they do.
    pub fn combine(&mut self, ops: &[OwnedOp], works: impl Fn(Op<'_>) -> bool) -> OwnedOp {
        let first = ops[0].get().general();
        let name = volume_of(first.path());
        let (volume, deeper) = (&format!("/{name}"), &format!("{}/a/b", first.path()));
        let held =
            &LeaseTokens::from_iter(self.tokens.iter().copied().filter(|_| self.rng.random()));
        let trashed = self.trashed.iter().filter(|(its, _)| its == name).choose(&mut self.rng);
        let op = match (first, trashed) {
            _ if self.rng.random_bool(0.4) => return self.txn(ops, held, works),
            (Op::Make { path, kind: Kind::Directory, fields }, _) => {
                Op::MakeAll { path: if self.rng.random() { path } else { deeper }, fields }
            }
            (Op::Make { path: to, .. }, Some(&(_, id))) => Op::Undelete { to, id },
            (Op::Move { .. } | Op::Exchange { .. } | Op::Remove { .. }, _) => {
                self.widen(first, held)
            }
            _ if first.is_read() => {
                let after = trashed.map(|&(_, id)| id).filter(|_| self.rng.random_bool(0.2));
                Op::TrashList { path: volume, after, limit: self.rng.random::<bool>().then_some(3) }
            }
            _ if self.rng.random_bool(0.25) => {
                let collection = Collection::with_overwrites(self.rng.random());
                match self.rng.random_bool(0.85) {
                    true => Op::CollectSet { path: volume, collection: Some(collection) },
                    false => Op::CollectAbandon { path: volume },
                }
            }
            _ => Op::TrashSet {
                path: volume,
                keep_s: *self.keeps_s.choose(&mut self.rng).expect("there are terms"),
            },
        };
        op.into()
    }

    fn widen<'a>(&mut self, op: Op<'a>, held: &'a LeaseTokens) -> Op<'a> {
        match op {
            Op::Move { from, to, guard, to_guard, .. } => {
                Op::Exchange { from, to, guard, to_guard }
            }
            Op::Remove { path, guard } => {
                let leases = [EndedLeases::NONE, held.ended(), EndedLeases::All];
                Op::RemoveAll { path, guard, is_permanent: self.rng.random_bool(0.2) }
                    .ending_leases(*leases.choose(&mut self.rng).expect("there are three"))
            }
            other => other,
        }
    }

    fn txn(
        &mut self,
        ops: &[OwnedOp],
        held: &LeaseTokens,
        works: impl Fn(Op<'_>) -> bool,
    ) -> OwnedOp {
        let (mut txn, mut left) = (Txn::default(), self.rng.random_range(1..=5));
        for op in ops.iter().map(|op| op.get().general()) {
            let check = |guard, is_absent| Op::Check { path: op.path(), guard, is_absent };
            let step = match op {
                Op::Lease { if_id, action: LeaseAction::Renew { token, .. }, .. } => {
                    check(Guard { if_id, if_version: None, token: Some(token) }, false)
                }
                // The model has one number for a transaction, and a token would need another.
                Op::Lease { action: LeaseAction::Acquire { .. }, .. } => {
                    check(Guard::default(), true)
                }
                _ if op.is_read() => check(Guard::default(), false),
                _ if self.rng.random_bool(0.3) => self.widen(op, held),
                _ => op,
            };
            let mut longer = txn.clone();
            longer.push(step);
            let is_near = volume_of(step.path()) == volume_of(longer.op().path());
            if left > 0 && (is_near && works(longer.op()) || self.rng.random_bool(0.03)) {
                (txn, left) = (longer, left - 1);
            }
        }
        if txn == Txn::default() { ops[0].clone() } else { txn.op().into() }
    }
}
