//! Keeps the latest membership, the places of backups, the revocations, the audit records and the
//! folder's location on disk, without holding up the loop.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use gridlog_cluster::audit_file;
use gridlog_protocol::audit_trail::AuditRecord;
use gridlog_protocol::{
    BackupPlaces, Context, Effect, Formats, LogFormat, Membership, Readdressing,
};
use gridlog_storage::{DataDir, Location, reverted};
use gridlog_transport::tls::Withdrawals;

use crate::NodeError;
use crate::inbox::{News, Post};

/// It holds the data folder's lock. Dropping it waits for the last write.
pub struct Cache {
    updates: Option<Sender<Update>>,
    thread: Option<JoinHandle<()>>,
    dir: Arc<DataDir>,
    /// The folder is marked with at least this format.
    format: LogFormat,
}

enum Update {
    Membership(Arc<Membership>, Readdressing),
    Places(BackupPlaces),
    Audit(AuditRecord),
    Location(Location),
    Revocations(Withdrawals),
    DiscardRevertedVotes,
}

impl Cache {
    /// `saved` is what the folder holds already. `first` is the configuration's membership.
    pub fn spawn(
        dir: DataDir,
        first: Arc<Membership>,
        mut saved: BackupPlaces,
        post: Post,
    ) -> io::Result<Cache> {
        let (updates, queue) = mpsc::channel();
        let shared = Arc::new(dir);
        let dir = shared.clone();
        let thread = thread::Builder::new().name("membership".into()).spawn(move || {
            let outcome = queue.iter().try_for_each(|update| match update {
                Update::Membership(latest, edits) => {
                    dir.cache_membership(&latest)?;
                    forget_logged_zone_edits(&dir, &first, &edits)
                }
                Update::Audit(record) => {
                    if let Err(error) = audit_file::append(dir.fs().path(), &record) {
                        tracing::warn!(%error, "could not save an audit record");
                    }
                    Ok(())
                }
                Update::Location(location) => {
                    if let Err(error) = dir.save_location(&location) {
                        tracing::warn!(%error, "could not save the folder's location");
                    }
                    Ok(())
                }
                Update::Revocations(all) => {
                    if let Err(error) = dir.save_revocations(&all) {
                        tracing::warn!(%error, "could not save the revocations");
                    }
                    Ok(())
                }
                Update::DiscardRevertedVotes => {
                    if let Err(error) = reverted::discard(dir.fs().path()) {
                        tracing::warn!(%error, "could not delete the votes that were set aside");
                    }
                    Ok(())
                }
                Update::Places(more) => {
                    add_places(&dir, &mut saved, more, &post);
                    Ok(())
                }
            });
            if let Err(error) = outcome {
                post.send(News::Failed(NodeError::Cache(error)));
            }
        })?;
        let format = Formats::SERVED.oldest;
        Ok(Cache { updates: Some(updates), thread: Some(thread), dir: shared, format })
    }

    /// Marks the folder with the latest format that the round's effects could store. This blocks,
    /// once in each upgrade, since the mark must be on disk before those jobs begin.
    pub fn raise_format(&mut self, cx: &Context) -> io::Result<()> {
        if self.format == LogFormat::LATEST {
            return Ok(());
        }
        let jobs = cx.effects.iter().filter_map(|effect| match effect {
            Effect::Disk(job) => Some(job),
            _ => None,
        });
        let proposed = jobs.flat_map(|job| job.proposed_memberships()).map(|it| it.format);
        let needed = proposed.fold(cx.membership.format, Ord::max);
        if needed > self.format {
            self.dir.raise_format(needed)?;
            self.format = needed;
        }
        Ok(())
    }

    /// `edits` are those that have not lapsed by this membership.
    pub fn keep(&self, membership: Arc<Membership>, edits: Readdressing) {
        self.send(Update::Membership(membership, edits));
    }

    /// Posts [`News::PlacesSaved`] if any of them is new.
    pub fn add_places(&self, places: BackupPlaces) {
        if !places.is_empty() {
            self.send(Update::Places(places));
        }
    }

    pub fn add_audit_record(&self, record: AuditRecord) {
        self.send(Update::Audit(record));
    }

    pub fn keep_location(&self, location: Location) {
        self.send(Update::Location(location));
    }

    pub fn keep_revocations(&self, all: Withdrawals) {
        self.send(Update::Revocations(all));
    }

    /// The folder stays locked while this is held.
    pub fn dir(&self) -> Arc<DataDir> {
        self.dir.clone()
    }

    pub fn discard_reverted_votes(&self) {
        self.send(Update::DiscardRevertedVotes);
    }

    fn send(&self, update: Update) {
        // If the thread has gone, its reason is in the inbox.
        _ = self.updates.as_ref().map(|updates| updates.send(update));
    }
}

/// The folder has an edited zone's old value until the edit has been logged. If that stayed, the next
/// start would make the edit again, or take a further edit for one of the old value.
fn forget_logged_zone_edits(
    dir: &DataDir,
    first: &Membership,
    edits: &Readdressing,
) -> io::Result<()> {
    let seen = edits.without_edited_zones(first);
    match dir.first_membership()? {
        Some(saved) if saved != seen && saved != *first => dir.keep_first_membership(&seen),
        _ => Ok(()),
    }
}

/// A failure does not stop the node. Whoever offered the places sees that they were not saved.
fn add_places(dir: &DataDir, saved: &mut BackupPlaces, more: BackupPlaces, post: &Post) {
    let all: BackupPlaces = saved.clone().into_iter().chain(more).collect();
    if all == *saved {
        return;
    }
    match dir.save_backup_places(&all) {
        Ok(()) => {
            saved.clone_from(&all);
            post.send(News::PlacesSaved(all));
        }
        Err(error) => tracing::warn!(%error, "could not save the places of backups"),
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.updates = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
