//! What a process remembers of the revocations and grants that it has read, so that an older `ca.pem`,
//! or another operator's, undoes none of them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard};

use gridlog_protocol::access::{Credentials, Rights, Withdrawn};
use gridlog_protocol::codec;
use gridlog_protocol::wire::status::{ListSummary, RevokedNames};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::grants::{self, Grants};
use super::lines::{self, GRANTED, labelled, revoked_names};
use super::{Grant, Holder, Kind};

/// The revoked names and the grants of one or more `ca.pem` files. A node saves this in its folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawals {
    names: BTreeSet<String>,
    grants: Grants,
}

impl Withdrawals {
    pub(super) fn of(pem: &[u8]) -> Withdrawals {
        Withdrawals { names: revoked_names(pem), grants: Grants::of(pem) }
    }

    pub fn without_names(mut self, is_left_out: impl Fn(&str) -> bool) -> Withdrawals {
        self.names.retain(|name| !is_left_out(name));
        self
    }

    /// The lines that `file` would need in order to end all the certificates that this ends.
    fn lines_missing_from(&self, file: &Withdrawals) -> Vec<String> {
        let names = self.names.difference(&file.names).filter(|it| lines::is_single_name(it));
        let is_missing = |&(name, grant): &(&String, &Grant)| {
            !file.names.contains(name)
                && !grant.covers(file.grants.get(name).unwrap_or(&Grant::All))
        };
        let grants = self.grants.iter().filter(is_missing).map(|(name, it)| grants::line(name, it));
        names.filter_map(|it| lines::revoking(it)).chain(grants).collect()
    }
}

/// The names and the certificates that a process refuses.
///
/// Invariant: no name leaves it, so an old or damaged `ca.pem` lets nobody back in.
#[derive(Debug, Default)]
pub struct Revoked {
    lists: Mutex<Lists>,
    /// How many names there are. Connections look at this to see whether there is news.
    count: AtomicUsize,
    version: AtomicUsize,
}

#[derive(Debug, Default)]
struct Lists {
    /// The names in every file that has been read, even in one that was refused.
    ever_read: BTreeSet<String>,
    /// What has been in the files that were accepted, in this run or in an earlier one.
    accepted: Withdrawals,
    last_read: Withdrawals,
    last_summary: RevokedNames,
}

impl Revoked {
    #[inline]
    pub fn count(&self) -> usize {
        self.count.load(Ordering::Acquire)
    }

    /// Changes with [`table`](Self::table) and with [`accepted`](Self::accepted).
    #[inline]
    pub fn version(&self) -> usize {
        self.version.load(Ordering::Acquire)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.lists().ever_read.contains(name)
    }

    /// Whether the holder's name is revoked, or its certificate has a volume that was taken from it.
    pub(super) fn ends(&self, holder: &Holder) -> bool {
        let lists = self.lists();
        lists.ever_read.contains(&holder.name) || !lists.accepted.grants.allow(holder)
    }

    /// What is left to every principal that a gateway or a sidecar could take one of the names for.
    pub fn table(&self) -> Withdrawn {
        let lists = self.lists();
        let of = |name: &String, kind| Holder { name: name.clone(), kind }.into_credentials();
        let grants = lists.accepted.grants.iter().filter(|(_, grant)| **grant != Grant::All);
        let narrowed = grants.flat_map(|(name, grant)| {
            [Kind::Client(grant.clone()), Kind::Reader(grant.clone())].map(|kind| of(name, kind))
        });
        let revoked = lists.ever_read.iter().flat_map(|name| {
            let (client, reader) = (Kind::Client(Grant::All), Kind::Reader(Grant::All));
            let kinds = [Kind::Admin, Kind::Gateway, Kind::Backup, client, reader];
            kinds.map(|kind| Credentials { rights: Rights::Revoked, ..of(name, kind) })
        });
        narrowed.chain(revoked).collect()
    }

    /// What may be saved. A refused file adds nothing, or one torn copy could keep a holder out for good.
    pub fn accepted(&self) -> Withdrawals {
        self.lists().accepted.clone()
    }

    /// The names and the grants as the file last had them.
    pub fn in_file(&self) -> RevokedNames {
        self.lists().last_summary
    }

    /// The same, unless the file has lost lines.
    pub fn for_status(&self) -> RevokedNames {
        let is_incomplete = !self.missing_lines().is_empty();
        match self.in_file() {
            RevokedNames::Listed(_) if is_incomplete => RevokedNames::Incomplete,
            summary => summary,
        }
    }

    /// The lines of earlier files that the last one lacks.
    pub fn missing_lines(&self) -> Vec<String> {
        let lists = self.lists();
        lists.accepted.lines_missing_from(&lists.last_read)
    }

    /// Takes up the names even of a file that is refused.
    pub(super) fn learn(&self, pem: &[u8]) {
        let (file, mut lists) = (Withdrawals::of(pem), self.lists());
        let granted = file.grants.iter().map(|(name, grant)| grants::line(name, grant));
        let all = BTreeSet::from_iter(file.names.iter().cloned().chain(granted));
        let hash = if all.is_empty() { 0 } else { XxHash3_64::oneshot(&codec::encode(&all)) };
        // A grant that replaces another must make the list longer, or it would not pass for later.
        let count = file.names.len() + labelled(&String::from_utf8_lossy(pem), GRANTED).count();
        lists.last_summary = match lines::check(pem) {
            Ok(()) => RevokedNames::Listed(ListSummary { count: count as u32, hash: hash as u32 }),
            Err(line) => RevokedNames::RefusedAt(line.number as u32),
        };
        self.add_names(&mut lists, &file.names);
        lists.last_read = file;
    }

    /// Takes up a file that has been accepted. Says whether the grants have changed.
    pub(super) fn accept(&self, file: Withdrawals) -> bool {
        let mut lists = self.lists();
        let before = lists.accepted.clone();
        self.add_names(&mut lists, &file.names);
        lists.accepted.names.extend(file.names);
        lists.accepted.grants.update(file.grants);
        self.version.fetch_add(usize::from(lists.accepted != before), Ordering::Release);
        lists.accepted.grants != before.grants
    }

    /// Puts what an earlier run has saved before the files that this run has accepted.
    pub(super) fn recall(&self, mut saved: Withdrawals) {
        let mut lists = self.lists();
        self.add_names(&mut lists, &saved.names);
        let Withdrawals { names, grants } = std::mem::take(&mut lists.accepted);
        saved.names.extend(names);
        saved.grants.update(grants);
        lists.accepted = saved;
        self.version.fetch_add(1, Ordering::Release);
    }

    fn add_names(&self, lists: &mut Lists, names: &BTreeSet<String>) {
        if !names.is_subset(&lists.ever_read) {
            lists.ever_read.extend(names.iter().cloned());
            self.count.store(lists.ever_read.len(), Ordering::Release);
            self.version.fetch_add(1, Ordering::Release);
        }
    }

    fn lists(&self) -> MutexGuard<'_, Lists> {
        self.lists.lock().expect("nothing panics under this lock")
    }
}
