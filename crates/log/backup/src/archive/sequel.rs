//! What is known of the time after the moment that is restored. Meanwhile the old cluster's clients may have
//! changed things outside the cluster that the restored state refers to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use futures_util::{StreamExt, stream};
use gridlog_protocol::{PartitionId, ShardId, Slot, StateMachine};

use super::segment::{Packed, Segment};
use super::timeline::{Extent, Timeline};
use crate::journal::visit_commands;
use crate::share::owners_of;
use crate::{Error, Manifest, Place};

const SEGMENTS_AT_ONCE: usize = 8;

/// The partition that a later command concerns, if it bears on a restore.
type Concerned = fn(&[u8]) -> Option<PartitionId>;

#[derive(Default)]
pub(crate) struct Sequel {
    /// From the moment to an archive's newest one, or from a plain backup to now.
    age: Duration,
    /// The later commands that bear on a restore, each with its slot.
    commands: BTreeMap<PartitionId, Vec<(Slot, Vec<u8>)>>,
    /// Whether there may be others, as after a plain backup or in a gap.
    pub is_incomplete: bool,
}

impl Sequel {
    /// Reads the archive's later journal of each shard that has had any of the wanted partitions.
    pub async fn of<S: StateMachine>(
        place: &Place,
        manifest: &Manifest,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Sequel, Error> {
        let Some(calls) = S::PARTS.restoring else { return Ok(Sequel::default()) };
        let Some(name) = manifest.timeline() else {
            let taken = UNIX_EPOCH + Duration::from_millis(manifest.taken_ms);
            let age = taken.elapsed().unwrap_or_default();
            return Ok(Sequel { age, is_incomplete: true, ..Sequel::default() });
        };
        let (mut timeline, mut sequel) =
            (Timeline::read(place, name, Extent::Newest).await?, Sequel::default());
        // The later commands count whether or not their moments can be proven.
        timeline.accept_unproven();
        let Some(newest) = timeline.newest().filter(|&it| it > manifest.slot) else {
            return Ok(sequel);
        };
        let newest_ms = timeline.newest_segment().map_or(0, |it| it.latest_ms);
        sequel.age = Duration::from_millis(newest_ms.saturating_sub(manifest.taken_ms));
        if manifest.are_contents_assumed {
            return Ok(sequel);
        }
        // For each shard, the first slot from which it has had a wanted partition.
        let mut starts = BTreeMap::new();
        let epochs = timeline.objects.epochs.range(manifest.membership().epoch..);
        for (_, (since, placement)) in epochs {
            for shard in owners_of(&placement.map, &is_wanted) {
                starts.entry(shard).or_insert(manifest.slot.max(*since).next());
            }
        }
        let (_, (_, last)) =
            timeline.objects.epochs.last_key_value().expect("a window has an epoch");
        let last_owners = BTreeSet::from_iter(owners_of(&last.map, &is_wanted));
        for (shard, first) in starts {
            let next = sequel.read((place, name), shard, first, calls.concerned).await?;
            sequel.is_incomplete |= last_owners.contains(&shard) && next <= newest;
        }
        sequel.commands.retain(|&id, _| is_wanted(id));
        sequel.commands.values_mut().for_each(|it| it.sort_by_key(|it| it.0));
        Ok(sequel)
    }

    /// Reads a shard's journal from the slot `next` on, and returns the slot after its end.
    async fn read(
        &mut self,
        (place, timeline): (&Place, &str),
        shard: ShardId,
        mut next: Slot,
        concerned: Concerned,
    ) -> Result<Slot, Error> {
        let folder = place.child(&format!("{timeline}/journal/{shard}"));
        let mut segments = Vec::new();
        for mut object in folder.objects_after(&Segment::name_before(next)).await? {
            object.name.insert_str(0, &format!("{shard}/"));
            segments.extend(Segment::listed(&object));
        }
        segments.sort();
        let get = async |it: Segment| (place.get_part(&it.part_of(timeline)).await, it);
        let mut fetched = stream::iter(segments).map(get).buffered(SEGMENTS_AT_ONCE);
        while let Some((bytes, segment)) = fetched.next().await {
            // A later segment that is damaged is a gap, and must not stop the restore of an earlier slot.
            let bytes = match bytes {
                Err(Error::Damaged { .. } | Error::Missing(_)) => continue,
                bytes => bytes?,
            };
            let values = Packed::decode(&bytes, timeline, shard).and_then(|it| it.values());
            let Ok(values) = values else { continue };
            self.is_incomplete |= segment.first > next;
            for (slot, value) in
                (segment.first.0..).map(Slot).zip(&values).filter(|it| it.0 >= next)
            {
                visit_commands(shard, value, |command| {
                    if let Some(partition) = concerned(command) {
                        self.commands.entry(partition).or_default().push((slot, command.into()));
                    }
                });
            }
            next = next.max(segment.last.next());
        }
        Ok(next)
    }

    /// What the machine says of restoring this partition. Each partition is to be asked once.
    pub fn warnings<S: StateMachine>(&mut self, id: PartitionId, partition: &S) -> Vec<String> {
        let Some(calls) = S::PARTS.restoring else { return Vec::new() };
        let commands = self.commands.remove(&id).unwrap_or_default();
        let commands = Vec::from_iter(commands.iter().map(|it| &it.1[..]));
        let later = (calls.later_warnings)(partition, self.age, &commands);
        [(calls.warnings)(partition, self.age), later].concat()
    }

    /// The warnings about the partitions that were empty, and so have not been asked.
    pub fn remaining_warnings<S: StateMachine>(&mut self) -> Vec<String> {
        let ids = Vec::from_iter(self.commands.keys().copied());
        ids.into_iter().flat_map(|id| self.warnings(id, &S::new(id))).collect()
    }
}
