//! Dispatches queries, and answers `stat`. Attributes are copied from the store's pages straight
//! into the answer, in the encoding of an [`Outcome`].

use std::cell::Cell;
use std::ops::ControlFlow;

use gridlog_machine::cache::fetch_line;
use gridlog_machine::{Reading, StateMachine, codec};
use smallvec::SmallVec;

use super::command::{Command, Parsed, Refusal};
use super::old_versions::View;
use super::{Namespace, OperationHeader};
use crate::api::{
    Answer, Attributes, DEFAULT_DIRECTORY_MODE, Error, Kind, MAX_PATH_BYTES, Op, Outcome,
    ROOT_PARTITION, Redirect, Reply,
};
use crate::lines;
use crate::path::{Path, is_encoded_name};
use crate::store::{self, DirectoryId, Packed, PrefetchRequest};

/// The encoded prefix of `Ok(Answer::Stat(..))`. Every test that decodes that answer checks it.
const OK_STAT: [u8; 2] = [0, 4];
/// The same for [`Answer::FullStat`].
const OK_FULL_STAT: [u8; 2] = [0, 14];

const USUAL_GROUP: usize = 64;
/// A thread keeps its buffer for answers unless that has grown beyond this.
const MOST_KEPT_BYTES: usize = 32 << 10;

thread_local! {
    static ANSWER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

const ROOT: Attributes = Attributes {
    kind: Kind::Directory,
    id: 0,
    size: 0,
    mode: DEFAULT_DIRECTORY_MODE,
    owner: 0,
    group: 0,
    mtime_ms: 0,
    ctime_ms: 0,
    version: 1,
    lease: None,
};

/// Answers a group of queries, with their cache misses overlapped.
///
/// Prefetching for a `stat` already finds its entry, so most are answered from that without
/// validating the path. This is safe because a path that leads to an entry consists of names that
/// were validated when they were stored, but for what [`is_valid_if_found`] checks. This partition also
/// owns the entry, unless it is a placeholder or this is the catalogue.
pub(super) fn read_all(
    readings: &[Reading<'_, Namespace>],
    mut answer: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
) {
    for Reading { machine, .. } in readings {
        fetch_line(&machine.partition);
        machine.store.prefetch_for_lookup();
    }
    let mut requests = store::PrefetchRequests::new();
    let mut short_cuts = SmallVec::<[_; USUAL_GROUP]>::new();
    for Reading { machine, query, .. } in readings {
        let (before, header) = (requests.len(), OperationHeader::of(query));
        if let Some((header, _)) = header {
            header.add_prefetch_requests(&machine.store, &mut requests);
        }
        let short_cut = match header {
            _ if machine.partition == ROOT_PARTITION || requests.len() == before => ShortCut::None,
            Some((OperationHeader::Stat(path), [])) if is_valid_if_found(path) => ShortCut::Stat,
            Some((OperationHeader::StatFull(path), [])) if is_valid_if_found(path) => {
                ShortCut::FullStat
            }
            Some((OperationHeader::List(..), _)) => ShortCut::Directory,
            _ => ShortCut::None,
        };
        short_cuts.push((short_cut, before));
    }
    store::prefetch::<true>(&mut requests);

    let (requests, mut result) = (&requests[..], ANSWER.take());
    for (index, (reading, &(short_cut, request))) in readings.iter().zip(&short_cuts).enumerate() {
        let (&Reading { machine, log_ms, query }, request) = (reading, requests.get(request));
        result.clear();
        let request = request.filter(|_| short_cut != ShortCut::None);
        if request.is_some_and(PrefetchRequest::reads_whole_leaf) {
            lines::fetch_next_queued();
        }
        match (short_cut, request) {
            (ShortCut::Directory, Some(request)) => {
                machine.read_in(request.directory(), log_ms, query, &mut result);
            }
            (_, Some(request)) if machine.stat_by(request, short_cut, log_ms, &mut result) => {}
            _ => machine.read(log_ms, query, &mut result),
        }
        if answer(index, &result).is_break() {
            break;
        }
    }
    if result.capacity() <= MOST_KEPT_BYTES {
        ANSWER.set(result);
    }
}

/// What a query may take from its prefetching.
#[derive(Clone, Copy, PartialEq)]
enum ShortCut {
    None,
    Stat,
    FullStat,
    /// The directory that a list is of. The query is still decoded and validated as any other.
    Directory,
}

/// A rename can make a path too long, and a [hidden](crate::hidden) name is stored though it is invalid.
#[inline]
fn is_valid_if_found(path: &[u8]) -> bool {
    path.len() <= MAX_PATH_BYTES && !path.starts_with(b"/\0")
}

impl Namespace {
    /// Answers a `stat` from its prefetching, or appends nothing and returns false.
    #[inline(always)]
    fn stat_by(
        &self,
        request: &PrefetchRequest<'_>,
        short_cut: ShortCut,
        log_ms: u64,
        result: &mut Vec<u8>,
    ) -> bool {
        match request.found() {
            Some((directory, Some(found))) if !found.is_placeholder() => {
                let seen = (self.view(directory, log_ms), found);
                match short_cut {
                    ShortCut::FullStat => append_full_stat(seen, result),
                    _ => append_stat(seen, result),
                }
            }
            Some((directory, None)) if self.may_deny(directory, request.name()) => {
                codec::append(&Reply::Err(Error::NotFound), result);
            }
            _ => return false,
        }
        true
    }

    /// Whether `name` is valid, and no other partition can have it in `directory`.
    #[inline(never)]
    fn may_deny(&self, directory: DirectoryId, name: &[u8]) -> bool {
        self.check_partition();
        is_encoded_name(name) && self.split(directory).is_none() && self.disputed.is_empty()
    }

    /// Answers a query. `listed` is the directory at a list's path, if that is known.
    pub(super) fn read_in(
        &self,
        listed: Option<DirectoryId>,
        log_ms: u64,
        query: &[u8],
        result: &mut Vec<u8>,
    ) {
        self.check_partition();
        let answer = |query: &Parsed<'_, '_>| self.query(listed, log_ms, query, result);
        if let Err(refusal) = Command::with_parsed_query(query, answer) {
            codec::append(&Reply::from(refusal), result);
        }
    }

    /// Appends the answer to a query to `result`, or appends nothing and returns a refusal.
    fn query(
        &self,
        listed: Option<DirectoryId>,
        log_ms: u64,
        &Parsed { op, path, .. }: &Parsed<'_, '_>,
        result: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        let answer = match *op {
            Op::Stat { .. } if path.is_root() => Answer::Stat(ROOT),
            Op::Stat { .. } => return self.stat(log_ms, path).map(|it| append_stat(it, result)),
            Op::List { after, limit, .. } | Op::ListPart { after, limit, .. } => {
                let directory = listed.map_or_else(|| self.resolve(path), Ok)?;
                return self.list(log_ms, directory, after, limit, result);
            }
            Op::StatFull { .. } if path.is_root() => Answer::FullStat(ROOT, Box::default()),
            Op::StatFull { .. } => {
                return self.stat(log_ms, path).map(|it| append_full_stat(it, result));
            }
            Op::ListFull { after, limit, .. } | Op::ListFullPart { after, limit, .. } => {
                let directory = listed.map_or_else(|| self.resolve(path), Ok)?;
                self.list_full(log_ms, directory, after, limit)?
            }
            Op::Scan { scan, is_full } => return self.scan(log_ms, (path, scan), is_full, result),
            Op::QuotaGet { .. } => self.quota(path)?,
            Op::Routes { after, extra_bytes, .. } => {
                self.routes(path, after.unwrap_or(""), extra_bytes)?
            }
            Op::TrashList { after, limit, .. } => self.list_trash(log_ms, path, after, limit)?,
            Op::CollectList { after, min_age_s, limit, .. } => {
                let reply = self.list_dead(log_ms, path.name(), after, min_age_s, limit);
                codec::append(&reply, result);
                return Ok(());
            }
            Op::Remains { from, limit, .. } => {
                Answer::Remains(self.remains(log_ms, path.name(), from, limit)?.into())
            }
            Op::NeedsReaping => {
                self.needs_reaper(log_ms).then_some(Answer::Done).ok_or(Error::NotFound)?
            }
            Op::FindLease { lease, among, .. } => self.find_lease(path, lease, among),
            Op::Holders { .. } => self.holders(path)?,
            Op::TrashHolders { id, .. } => self.holders_in_trash(path, id)?,
            Op::Table { after, .. } => self.table(path, after)?,
            Op::Survey { start, end, most_bytes, .. } => {
                self.survey(path, start, end, most_bytes)?
            }
            Op::Sizes { start, end, stride, .. } => self.sizes(path, start, end, stride)?,
            Op::Holdings { after } => self.holdings(after),
            _ => return Err(Error::Invalid.into()),
        };
        codec::append::<Outcome>(&Ok(answer), result);
        Ok(())
    }

    fn stat(&self, log_ms: u64, path: Path<'_>) -> Result<(View<'_>, Packed<'_>), Refusal> {
        let (parent, name) = path.split_last().ok_or(Error::Invalid)?;
        let directory = self.resolve(parent)?;
        match self.store.get(directory, name) {
            None => Err(self.if_owner(path, Error::NotFound)),
            Some(found) if found.is_placeholder() || self.partition == ROOT_PARTITION => {
                Err(Redirect::Misrouted.into())
            }
            Some(found) => Ok((self.view(directory, log_ms), found)),
        }
    }
}

fn append_full_stat((view, found): (View<'_>, Packed<'_>), result: &mut Vec<u8>) {
    result.extend_from_slice(&OK_FULL_STAT);
    view.append_attributes(found, result);
    result.extend_from_slice(found.details());
}

#[inline(always)]
fn append_stat((view, found): (View<'_>, Packed<'_>), result: &mut Vec<u8>) {
    result.extend_from_slice(&OK_STAT);
    view.append_attributes(found, result);
}

#[cfg(test)]
mod tests {
    use gridlog_machine::{Moment, Position};

    use super::*;
    use crate::api::{decode_reply, partition_of};
    use crate::hidden::trash_of;
    use crate::namespace::trash::entry_path;
    use crate::store::Record;

    #[test]
    fn no_stat_reaches_a_hidden_name() {
        let (mut namespace, trash) = (Namespace::new(partition_of("/v")), trash_of("v"));
        let deleted = entry_path(&trash, 2);
        namespace.open_trash(Moment::new(Position(1), 1, 0, 0), &trash, 1000);
        namespace.set_entry(Path::of_stored(&deleted), Some(&Record::blank(Kind::File, 2)));
        for path in [&deleted, &trash] {
            for op in [Op::Stat { path }, Op::StatFull { path }] {
                let query = &codec::encode(&op);
                read_all(&[Reading { machine: &namespace, log_ms: 0, query }], |_, answer| {
                    assert_eq!(decode_reply(answer), Ok(Reply::Err(Error::Invalid)), "{op:?}");
                    ControlFlow::Continue(())
                });
            }
        }
    }
}
