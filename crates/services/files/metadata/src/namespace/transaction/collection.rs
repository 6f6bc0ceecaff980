//! What every transaction says and does so that each holder of a volume that
//! [collects](crate::namespace::collection) has a queue, and the home lists it.

use gridlog_machine::{Actions, Moment, PartitionId};

use super::trash::Ends;
use super::votes::{End, Evidence, Fact, Statement};
use crate::api::{partition_of, volume_of};
use crate::namespace::Namespace;
use crate::store::{DirectoryId, EntryId};

impl Namespace {
    pub(super) fn state_collection(&self, ends: Ends<'_>, vote: &mut Statement) {
        for (end, path) in [End::Source, End::Target].into_iter().zip(ends) {
            if let Some(path) = path
                && let Some(collection) = self.collection_of(path.as_str())
                && partition_of(path.as_str()) == self.partition
            {
                vote.say(Fact::Collects(end, collection));
            }
        }
    }

    /// Runs `commit`, and then deals with the participants that it has made holders, or left with nothing.
    pub(super) fn tracking_queues<T>(
        &mut self,
        at: Moment,
        ends: Ends<'_>,
        evidence: &Evidence<'_>,
        actions: &mut Actions,
        commit: impl FnOnce(&mut Namespace, &mut Actions) -> T,
    ) -> T {
        let mut strangers = Vec::new();
        for (path, collection) in ends.into_iter().zip(evidence.collects) {
            let Some((path, collection)) = path.zip(collection) else { continue };
            let volume = volume_of(path.as_str());
            let is_home = partition_of(volume) == self.partition;
            let known = if is_home { evidence.participants } else { &[self.partition] };
            let known = known.iter().filter(|&&it| !self.is_holder(it, volume));
            strangers.extend(known.map(|&it| (it, volume, collection)));
        }
        let returned = commit(self, actions);
        strangers.retain(|&(it, volume, _)| self.is_holder(it, volume));
        for (holder, volume, collection) in strangers {
            if partition_of(volume) != self.partition {
                self.open_queue(at, volume, collection);
            } else if self.collection_of(volume).is_some() {
                self.add_source(at, volume, holder);
            }
        }
        for volume in ends.into_iter().flatten().filter(|it| it.depth() == 1).map(|it| it.name()) {
            if self.store.get(DirectoryId::ROOT, volume).is_none() {
                self.drop_kept_floor(volume, actions);
            }
        }
        self.retire_queues(at, actions);
        returned
    }

    fn is_holder(&self, partition: PartitionId, volume: &str) -> bool {
        let split = self.layout.child(self.layout.children(EntryId::ROOT), volume);
        split.is_some_and(|split| split.totals.is_held_by(partition))
    }
}
