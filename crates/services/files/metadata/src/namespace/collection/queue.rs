//! One partition's dead files of one volume, the oldest first.
//!
//! A queue is a [hidden](crate::hidden) directory, so digests, checkpoints and memory limits cover it as
//! they do any other. Each dead file is a *row*, which is named by its [`DeadKey`].
//!
//! Invariant: a [`Receipt`] forgets only rows that were listed with it. It has their [`PageDigest`], and
//! forgets nothing unless the rows between its keys are exactly those.

use std::ops::ControlFlow::{self, Break, Continue};

use gridlog_machine::{Moment, codec};

use crate::api::{
    Answer, Collection, DeadFile, DeadKey, DeadPage, Error, FULL_PAGE_BYTES, Kind,
    MAX_PAGE_ENTRIES, PageDigest, Receipt, Redirect, Reply, partition_of, volume_of,
};
use crate::hidden::queue_of;
use crate::namespace::Namespace;
use crate::namespace::command::Refusal;
use crate::path::Path;
use crate::store::{DirectoryId, Names, Packed, Record, StoredDetails};

/// A number below 2^53 takes this many characters of six bits.
const DIGITS: usize = 9;

/// A name that sorts as its key does.
pub(super) struct RowName([u8; 2 * DIGITS]);

impl RowName {
    pub fn of(key: DeadKey) -> RowName {
        let digit = |index: usize| key[index / DIGITS] >> (6 * (DIGITS - 1 - index % DIGITS)) & 63;
        RowName(std::array::from_fn(|index| b'0' + digit(index) as u8))
    }

    fn key_in(name: &[u8]) -> DeadKey {
        let number =
            |digits: &[u8]| digits.iter().fold(0, |sum, it| sum << 6 | u64::from(it - b'0'));
        [number(&name[..DIGITS]), number(&name[DIGITS..])]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("its digits are ASCII")
    }
}

/// A row has no size of its own, since the sum of a queue's sizes would have no bound. An overwrite's
/// has only what the file has lost, so that a write adds little more than its own bytes.
///
/// Its `owner` is the wall clock. Two clusters that are given the same commands give out the same IDs,
/// which name other contents, so their rows must differ.
fn row_of(at: Moment, file: &Record, is_overwrite: bool) -> Record {
    let data = || StoredDetails::default().with(Some(file.details.data()), Default::default());
    Record {
        mode: is_overwrite.into(),
        owner: at.wall_ms as u32,
        mtime_ms: file.size,
        ctime_ms: at.log_ms,
        details: if is_overwrite { data().expect("it has fitted") } else { file.details.clone() },
        ..Record::blank(Kind::File, file.id)
    }
}

/// Whether a file that had data is given other data. A row for that needs memory, as a new file does.
pub fn overwrites(old: Option<&Record>, new: Option<&Record>) -> bool {
    old.zip(new).is_some_and(|(old, new)| {
        (old.kind, old.id) == (Kind::File, new.id)
            && ![&[], new.details.data()].contains(&old.details.data())
    })
}

pub(super) fn dead_file(row: Packed<'_>, log_ms: u64) -> DeadFile {
    let Record { id, mode, mtime_ms, ctime_ms, .. } = row.unpack();
    let details = codec::decode(row.details()).expect("only sound details are stored");
    let age_ms = log_ms.saturating_sub(ctime_ms);
    DeadFile { id, size: mtime_ms, age_ms, is_overwrite: mode != 0, details }
}

impl Namespace {
    /// Queues what has died, now that the entry at `path` has gone from `old` to `new`.
    #[inline]
    pub(in crate::namespace) fn collect(
        &mut self,
        at: Moment,
        path: Path<'_>,
        old: Option<&Record>,
        new: Option<&Record>,
    ) {
        if let Some(old) = old.filter(|_| !self.disposal.collecting.is_empty()) {
            self.collect_file(at, path, old, new);
        }
    }

    #[inline(never)]
    fn collect_file(&mut self, at: Moment, path: Path<'_>, old: &Record, new: Option<&Record>) {
        let is_overwrite = overwrites(Some(old), new) && self.keeps_overwrites(path.as_str());
        let has_gone = old.kind == Kind::File && new.is_none_or(|new| new.id != old.id);
        if (is_overwrite || has_gone)
            && let Some(queue) = self.queue_for(volume_of(path.as_str()))
        {
            self.enqueue(at, queue, std::slice::from_ref(old), is_overwrite);
        }
    }

    #[inline]
    pub(in crate::namespace) fn keeps_overwrites(&self, path: &str) -> bool {
        self.collection_of(path).is_some_and(Collection::has_overwrites)
    }

    /// The queue for the files below a top-level name, if they are collected.
    pub(in crate::namespace) fn queue_for(&self, top: &str) -> Option<DirectoryId> {
        if self.disposal.collecting.is_empty() {
            return None;
        }
        self.store.get(DirectoryId::ROOT, &queue_of(top)[1..])?.contents()
    }

    /// The files must be in the order of their IDs. No [`DirectoryId`] becomes stale.
    pub(in crate::namespace) fn enqueue(
        &mut self,
        at: Moment,
        queue: DirectoryId,
        files: &[Record],
        is_overwrite: bool,
    ) {
        let at = self.moment_of_death(at, queue);
        let name_of = |file: &Record| RowName::of([at.commit.0, file.id]);
        if let [file] = files {
            return self.store.add_file(
                queue,
                name_of(file).as_str(),
                &row_of(at, file, is_overwrite),
            );
        }
        let row = |file: &Record| (name_of(file).0, row_of(at, file, is_overwrite));
        let mut rows = Vec::from_iter(files.iter().map(row));
        // After an uneven restore, two files may have one ID.
        rows.dedup_by_key(|(name, _)| *name);
        let queued = &self.store.directory(queue).entries;
        rows.retain(|(name, _)| queued.get(name).is_none());
        self.store.add_files(queue, &rows);
    }

    /// Visits the rows from the one at `start`.
    pub(super) fn scan_queue<B>(
        &self,
        volume: &str,
        start: DeadKey,
        mut visit: impl FnMut(DeadKey, Packed<'_>) -> ControlFlow<B>,
    ) -> Option<B> {
        let rows = &self.store.directory(self.queue_for(volume)?).entries;
        let visit = |name: &[u8], row: &[u8]| visit(RowName::key_in(name), Packed(row));
        rows.scan_from(&RowName::of(start).0, visit).break_value()
    }

    pub(super) fn has_dead_files(&self, volume: &str) -> bool {
        self.scan_queue(volume, [0; 2], |_, _| Break(())).is_some()
    }

    /// A listing has the home's queue first, and then each source's. A source that has no more sends
    /// the client to the home, which names those that are left.
    pub(in crate::namespace) fn list_dead(
        &self,
        log_ms: u64,
        volume: &str,
        after: Option<Receipt>,
        min_age_s: u64,
        limit: Option<u32>,
    ) -> Reply {
        let home = partition_of(volume);
        let Receipt { queue, last, ends_queue, .. } = after.unwrap_or(Receipt::start_of(home));
        let mut page = DeadPage::default();
        if queue == self.partition && !ends_queue {
            let limit = limit.map_or(MAX_PAGE_ENTRIES, |it| it.min(MAX_PAGE_ENTRIES)) as usize;
            let (mut bytes, mut keys, mut is_full) = (0, None, false);
            let (mut digest, floor) = (PageDigest::of_no_rows(volume), self.floor_of(volume));
            self.scan_queue(volume, [last[0], last[1] + 1], |last, row| {
                let file = dead_file(row, log_ms);
                if file.age_ms / 1000 < min_age_s || floor.is_some_and(|it| log_ms < it.due_ms(row))
                {
                    return Break(());
                }
                page.entries.push(file);
                digest.add_row(last, row.0);
                bytes += row.0.len();
                is_full = page.entries.len() == limit || bytes >= FULL_PAGE_BYTES;
                keys.get_or_insert([last; 2])[1] = last;
                if is_full { Break(()) } else { Continue(()) }
            });
            page.receipt = keys.map(|[first, last]| Receipt {
                queue,
                first,
                last,
                ends_queue: !is_full,
                digest,
            });
        }
        if page.receipt.is_some() {
            return Reply::Ok(Answer::Dead(page));
        }
        let mut later = self.sources_of(volume);
        later.retain(|&source| queue == home || source > queue);
        match self.collection_of(volume) {
            _ if self.partition != home => Reply::Redirect(Redirect::NeedsHome),
            None => Reply::Err(Error::Invalid),
            Some(_) if later.is_empty() => Reply::Ok(Answer::Dead(page)),
            Some(_) => Reply::Queues(later),
        }
    }

    /// Carries out a `collect_forget` that was sent to this partition alone. One that may have to
    /// retire needs a transaction, since only that can log a message.
    pub(in crate::namespace) fn forget_alone(
        &mut self,
        volume: &str,
        receipt: Receipt,
    ) -> Result<bool, Refusal> {
        if receipt.queue != self.partition {
            return Err(Redirect::Misrouted.into());
        }
        if !self.holds_part_of(volume) {
            return Err(Redirect::NeedsHome.into());
        }
        Ok(self.forget_dead(volume, receipt))
    }

    /// Forgets a whole page or nothing, and returns which. If another collector has forgotten a part of
    /// the page, the rest cannot be checked, and is listed again.
    pub(in crate::namespace) fn forget_dead(&mut self, volume: &str, receipt: Receipt) -> bool {
        let Some(queue) = self.queue_with_page(volume, receipt) else { return false };
        let Receipt { first, last, .. } = receipt;
        let [start, end] = [first, [last[0], last[1] + 1]].map(RowName::of);
        let names = Names::range(start.as_str(), Some(end.as_str()));
        self.store.remove_subtrees(queue, names, |_| false);
        true
    }

    /// The volume's queue, if it has just the rows of this page between the receipt's keys. A receipt
    /// that covers more than a page was made up, and the scan stops there so that none takes long.
    pub(in crate::namespace) fn queue_with_page(
        &self,
        volume: &str,
        receipt: Receipt,
    ) -> Option<DirectoryId> {
        let (Receipt { first, last, .. }, mut rows) = (receipt, 0);
        let mut digest = PageDigest::of_no_rows(volume);
        self.scan_queue(volume, first, |key, row| {
            if key > last || rows > MAX_PAGE_ENTRIES {
                return Break(());
            }
            rows += 1;
            digest.add_row(key, row.0);
            Continue(())
        });
        let is_whole = (receipt.queue, receipt.digest) == (self.partition, digest)
            && (1..=MAX_PAGE_ENTRIES).contains(&rows);
        self.queue_for(volume).filter(|_| is_whole)
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::{Position, StateMachine};

    use super::*;

    #[test]
    fn a_receipt_for_more_than_a_page_forgets_nothing_even_with_the_right_digest() {
        for (dead, is_forgotten) in [(1000, true), (1001, false)] {
            let (queue, at) = (partition_of("v"), Moment::new(Position(9), 1, 0, 0));
            let mut namespace = Namespace::new(queue);
            namespace.set_entry(Path::of_stored("/v"), Some(&Record::blank(Kind::Directory, 1)));
            namespace.open_queue(at, "v", Collection::Files);
            let files = Vec::from_iter((1..=dead).map(|id| Record::blank(Kind::File, id)));
            namespace.enqueue(at, namespace.queue_for("v").unwrap(), &files, false);
            let (first, last, mut digest) = ([9, 1], [9, dead], PageDigest::of_no_rows("v"));
            namespace.scan_queue::<()>("v", first, |key, row| {
                digest.add_row(key, row.0);
                Continue(())
            });
            namespace.forget_dead("v", Receipt { queue, first, last, ends_queue: true, digest });
            assert_eq!(namespace.has_dead_files("v"), !is_forgotten);
        }
    }
}
