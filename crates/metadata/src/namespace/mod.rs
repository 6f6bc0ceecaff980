//! The namespace as a state machine, with the rules that `docs/namespace.md` states.
//!
//! This file decodes and validates each operation, and dispatches it. [`entry`] has the writes to
//! one entry, [`rename`] and [`import`] the writes to several, and [`read`] the queries.
//! [`transaction`] has the commands for two partitions, and [`header`] prefetches for operations
//! that are about to run. The data itself is in the [`Store`].
//!
//! A write first decides its outcome without changing anything, and then commits, which cannot
//! fail. A cross-partition transaction takes the same two steps, and exchanges read sets through
//! the log between them. An import takes them for each entry, so it can stop partway.

mod entry;
mod header;
mod import;
mod read;
mod rename;
mod transaction;

use std::io;
use std::ops::ControlFlow;

use gridlog_machine::{
    Growth, Moment, Participant, PartitionId, Reading, Route, StateMachine, codec,
};

use self::header::OperationHeader;
use crate::api::{Answer, Error, MAX_NAME_BYTES, MAX_NUMBER, Op, Outcome};
use crate::change::{self, Change};
use crate::path::Path;
use crate::search::count_slashes;
use crate::store::{self, DirectoryId, Store, Usage};

/// One partition of the namespace. It holds the volumes, or top-level directories, whose names hash
/// to it. Partition 0 instead holds the catalogue, which lists all volumes.
#[derive(Clone)]
pub struct Namespace {
    partition: PartitionId,
    store: Store,
}

impl StateMachine for Namespace {
    const NAME: &'static str = "metadata";
    const VERSION: u32 = 1;
    const SHARED_PARTITION: Option<PartitionId> = Some(crate::api::ROOT_PARTITION);

    fn new(partition: PartitionId) -> Self {
        Namespace { partition, store: Store::new() }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let outcome = self.admit(command).and_then(|(op, path)| self.write(at, op, path));
        codec::append(&outcome, result);
    }

    fn read_set_in_release_0_1(
        &self,
        at: Moment,
        participant: Participant,
        command: &[u8],
    ) -> Vec<u8> {
        codec::encode(&self.gather_read_set(at, participant, command))
    }

    fn commit_in_release_0_1(
        &mut self,
        _at: Moment,
        participant: Participant,
        command: &[u8],
        read_sets: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        codec::append(&self.commit_transaction(participant, command, read_sets), result);
    }

    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        let answered =
            self.admit(query).and_then(|(op, path)| self.query(log_ms, op, path, result));
        if let Err(error) = answered {
            codec::append::<Outcome>(&Err(error), result);
        }
    }

    /// One for each name in the path. Counting slashes needs no decoding, and misses none.
    #[inline]
    fn lookups(query: &[u8]) -> usize {
        count_slashes(query)
    }

    fn read_all(
        readings: &[Reading<'_, Self>],
        answer: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
    ) {
        read::read_all(readings, answer);
    }

    fn describe_change(command: &[u8], result: &[u8], change: &mut Vec<u8>) {
        change::of(command, result).iter().for_each(|it| codec::append(it, change));
    }

    /// The filter is the path that is watched.
    fn show_change(filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        if let (Ok(path), Ok(change)) = (str::from_utf8(filter), codec::decode::<Change<_>>(change))
        {
            change.seen_from(path).iter().for_each(|it| codec::append(it, shown));
        }
    }

    fn prefetch(upcoming: &[(&Self, &[u8])]) {
        let mut requests = Vec::with_capacity(upcoming.len() + upcoming.len() / 4);
        for (Namespace { store, .. }, command) in upcoming {
            if let Some((header, _)) = OperationHeader::of(command) {
                header.add_prefetch_requests(store, &mut requests);
            }
        }
        store::prefetch(&mut requests);
    }

    fn digest(&self) -> u64 {
        self.store.digest()
    }

    fn size_bytes(&self) -> u64 {
        self.store.size_bytes()
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        self.clone().into_checkpoint(to)
    }

    fn into_checkpoint(self, to: &mut dyn io::Write) -> io::Result<()> {
        self.store.into_checkpoint(to)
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
                self.set_quota(at, path, Usage::limited_to(names, bytes))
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

    /// Sets a directory's quota. Its first quota takes memory, and so is refused when memory has
    /// run out. A volume is exempt, since that is just when an operator wants to limit it.
    fn set_quota(&mut self, at: Moment, path: Path<'_>, limits: Usage) -> Outcome {
        let holder = self.quota_holder(path)?;
        let is_first =
            limits != Usage::UNLIMITED && self.store.directory(holder).limits() == Usage::UNLIMITED;
        if at.growth == Growth::Stopped && is_first && path.depth() > 1 {
            return Err(Error::NoSpace);
        }
        self.store.set_limits(holder, limits);
        Ok(Answer::Done)
    }

    /// The directory whose quota `path` names. `/` is spread over every partition, so it has none.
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
        _ => false,
    }
}
