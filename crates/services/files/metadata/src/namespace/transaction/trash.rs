//! What every transaction says about a volume's [trash](crate::namespace::trash), so that all its
//! holders know of it.

use gridlog_machine::Transaction;

use super::votes::{End, Evidence, Fact, Statement};
use crate::api::{ROOT_PARTITION, decode_command, partition_of, volume_of};
use crate::namespace::Namespace;
use crate::path::Path;
use crate::store::DirectoryId;

/// A write's source, if it has one, and its target.
pub type Ends<'a> = [Option<Path<'a>>; 2];

impl Namespace {
    pub(super) fn state_trash(&self, ends: Ends<'_>, vote: &mut Statement) {
        let is_own = |path: &str| self.keeps_trash(path) && partition_of(path) == self.partition;
        for (end, path) in [End::Source, End::Target].into_iter().zip(ends) {
            if path.is_some_and(|path| is_own(path.as_str())) {
                vote.say(Fact::KeepsTrash(end));
            }
        }
    }

    pub(super) fn state_would_trash(
        &self,
        target: Path,
        transaction: &Transaction,
        vote: &mut Statement,
    ) {
        if self.keeps_trash(target.as_str())
            && decode_command(transaction.command).is_ok_and(|(op, _)| self.would_trash(&op))
        {
            vote.say(Fact::WouldTrash);
        }
    }

    /// Takes the home partitions' word, runs `commit`, and forgets a volume of which nothing is here then.
    pub(super) fn tracking_trash<T>(
        &mut self,
        ends: Ends<'_>,
        evidence: &Evidence<'_>,
        commit: impl FnOnce(&mut Namespace) -> T,
    ) -> T {
        for (path, is_kept) in ends.into_iter().zip(evidence.keeps_trash) {
            if let Some(path) = path.filter(|it| self.keeps_trash(it.as_str()) != is_kept)
                && evidence.home(path).is_ok_and(|home| home != self.partition)
                && !evidence.is_unusable
            {
                self.note_trash(path.as_str(), is_kept);
            }
        }
        let returned = commit(self);
        for path in ends.into_iter().flatten().map(Path::as_str) {
            let is_absent = || self.store.get(DirectoryId::ROOT, volume_of(path)).is_none();
            if self.keeps_trash(path) && (self.partition == ROOT_PARTITION || is_absent()) {
                self.note_trash(path, false);
            }
        }
        returned
    }
}
