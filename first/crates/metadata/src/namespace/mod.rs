//! The rules of the namespace, as `docs/namespace.md` states them.
//!
//! Every write first decides, changing nothing, and then commits, which cannot fail. A command for
//! two partitions is the same two steps with the log between them.

mod entry;
mod import;
mod read;
mod rename;
mod spanning;

use std::io;

use gridlog_protocol::{Moment, PartitionId, Route, Side, StateMachine, codec};

use crate::api::{Answer, Error, MAX_NAME_BYTES, MAX_NUMBER, Op, Outcome};
use crate::path::{Path, split_last};
use crate::store::{self, DirectoryId, Errand, Reach, Store, Usage};

/// One partition: the volumes whose names hash to it or, in partition 0, the catalogue of all.
#[derive(Clone)]
pub struct Namespace {
    partition: PartitionId,
    store: Store,
}

impl StateMachine for Namespace {
    fn new(partition: PartitionId) -> Self {
        Namespace { partition, store: Store::new() }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let outcome = self.admit(command).and_then(|(op, path)| self.write(at, op, path));
        codec::append(&outcome, result);
    }

    fn facts(&self, at: Moment, side: Side, command: &[u8]) -> Vec<u8> {
        codec::encode(&self.state_half(at, side, command))
    }

    fn conclude(
        &mut self,
        _at: Moment,
        side: Side,
        command: &[u8],
        facts: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        codec::append(&self.join_halves(side, command, facts), result);
    }

    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        let answered =
            self.admit(query).and_then(|(op, path)| self.query(log_ms, op, path, result));
        if let Err(error) = answered {
            codec::append::<Outcome>(&Err(error), result);
        }
    }

    fn prefetch(upcoming: &[(&Self, &[u8])]) {
        let mut errands = Vec::with_capacity(upcoming.len() + upcoming.len() / 4);
        for (Namespace { store, .. }, command) in upcoming {
            let errand = |path, reach| {
                let (parent, name) = split_last(path)?;
                Some(Errand::new(store, parent, name, reach))
            };
            match codec::decode(command) {
                Ok(Op::Stat { path }) => errands.extend(errand(path, Reach::Entry)),
                Ok(Op::List { path, after, .. }) => {
                    errands.push(Errand::new(store, path, after.unwrap_or(""), Reach::Page));
                }
                Ok(Op::Rename { from, to, .. }) => {
                    errands.extend([from, to].iter().filter_map(|path| errand(path, Reach::Page)));
                }
                Ok(op) => errands.extend(errand(op.path(), Reach::Page)),
                Err(_) => {}
            }
        }
        store::prefetch(&mut errands);
    }

    fn digest(&self) -> u64 {
        self.store.digest()
    }

    fn size_bytes(&self) -> u64 {
        self.store.size_bytes()
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        self.store.checkpoint(to)
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        Ok(Namespace { partition, store: Store::restore(from)? })
    }
}

impl Namespace {
    /// Decodes an operation that should be for this partition alone.
    fn admit<'a>(&self, bytes: &'a [u8]) -> Result<(Op<'a>, Path<'a>), Error> {
        let (op, path) = parse(bytes)?;
        if op.route() == Route::One(self.partition) { Ok((op, path)) } else { Err(Error::Invalid) }
    }

    fn write(&mut self, at: Moment, op: Op<'_>, path: Path<'_>) -> Outcome {
        match op {
            Op::Stat { .. } | Op::List { .. } | Op::QuotaGet { .. } => Err(Error::Invalid),
            Op::Rename { .. } => self.rename(at, &rename::Rename::parse(op, path)?),
            Op::Import { count, items, .. } => self.import(at, path, count, items),
            Op::QuotaSet { names, bytes, .. } => {
                self.store.set_limits(self.quota_holder(path)?, Usage::limited_to(names, bytes));
                Ok(Answer::Done)
            }
            _ if path.is_root() => Err(entry::refusal_at_root(op)),
            _ => {
                let place = self.store.locate(path)?;
                let record = self.decide(at, op, &place)?;
                self.store.set(&place, record.as_ref());
                Ok(entry::answer(op, record))
            }
        }
    }

    /// `/` is spread over every partition, so it has no quota.
    fn quota_holder(&self, path: Path<'_>) -> Result<DirectoryId, Error> {
        if path.is_root() { Err(Error::Invalid) } else { self.store.resolve(path) }
    }
}

/// Decodes an operation, and checks its path and its numbers.
fn parse(bytes: &[u8]) -> Result<(Op<'_>, Path<'_>), Error> {
    let op = codec::decode(bytes).map_err(|_| Error::Invalid)?;
    if is_in_range(op) { Ok((op, Path::parse(op.path())?)) } else { Err(Error::Invalid) }
}

fn is_in_range(op: Op<'_>) -> bool {
    let fit = |numbers: &[Option<u64>]| numbers.iter().all(|&number| number <= Some(MAX_NUMBER));
    match op {
        Op::Create { size, .. } => fit(&[size]),
        Op::SetAttr { size, if_version, token, .. } => fit(&[size, if_version, token]),
        Op::Delete { if_version, token, .. } => fit(&[if_version, token]),
        Op::Rename { token, to_token, .. } => fit(&[token, to_token]),
        Op::LeaseAcquire { ttl_ms, .. } => ttl_ms != 0 && fit(&[Some(ttl_ms)]),
        Op::LeaseRenew { token, ttl_ms, .. } => ttl_ms != Some(0) && fit(&[Some(token), ttl_ms]),
        Op::LeaseRelease { token, .. } => fit(&[Some(token)]),
        Op::QuotaSet { names, bytes, .. } => fit(&[names, bytes]),
        Op::List { after, limit, .. } => {
            limit != Some(0) && after.is_none_or(|after| after.len() <= MAX_NAME_BYTES)
        }
        Op::Mkdir { .. } | Op::Stat { .. } | Op::QuotaGet { .. } | Op::Import { .. } => true,
    }
}
