//! What is known of the time after the moment that is restored. Meanwhile the old cluster's clients may have
//! changed things outside the cluster that the restored state refers to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use futures_util::{StreamExt, stream};
use gridlog_protocol::{Epoch, Generation, PartitionId, ShardId, Slot, StateMachine};

use super::segment::{Packed, Segment};
use super::timeline::{Extent, Timeline};
use crate::journal::visit_commands;
use crate::share::owners_of;
use crate::{Error, Manifest, Place};

const SEGMENTS_AT_ONCE: usize = 8;

/// A timeline that has commands from after the moment.
#[derive(Clone, Copy)]
struct Later<'a> {
    timeline: &'a Timeline,
    generation: Generation,
    /// The partition that a command concerns, if it bears on a restore.
    concerned: fn(&[u8]) -> Option<PartitionId>,
}

/// A command, after its place in the order of all.
type Placed = ((Generation, Slot), Vec<u8>);

#[derive(Default)]
pub(crate) struct Sequel {
    /// From the moment to now, since the end of an archive does not show that its cluster ended there.
    age: Duration,
    /// The later commands that bear on a restore.
    commands: BTreeMap<PartitionId, Vec<Placed>>,
    /// Whether there may be others, as after a plain backup or in a gap.
    pub is_incomplete: bool,
    /// Whether the moment is the newest of its timeline.
    pub is_newest: bool,
}

impl Sequel {
    /// Reads what an archive has after the moment: the rest of its timeline, and the timelines of later
    /// generations of the same original cluster.
    pub async fn of<S: StateMachine>(
        place: &Place,
        manifest: &Manifest,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Sequel, Error> {
        let Some(calls) = S::PARTS.restoring else { return Ok(Sequel::default()) };
        let taken = UNIX_EPOCH + Duration::from_millis(manifest.taken_ms);
        let mut sequel = Sequel { age: taken.elapsed().unwrap_or_default(), ..Sequel::default() };
        let Some(own) = manifest.timeline() else {
            return Ok(Sequel { is_incomplete: true, ..sequel });
        };
        for name in Timeline::names_in(place).await? {
            let mut timeline = Timeline::read(place, &name, Extent::Newest).await?;
            // A restore that believes only proven bases has no later moment to choose.
            sequel.is_newest |= name == own && timeline.newest() == Some(manifest.slot);
            // The later commands count whether or not their moments can be proven.
            timeline.accept_unproven();
            let Some(config) = timeline.manifests.values().next().map(Manifest::config) else {
                continue;
            };
            let is_descendant = config.origin() == manifest.origin()
                && config.generation() > manifest.config().generation();
            let after = if name == own {
                sequel.is_newest |= timeline.newest() <= Some(manifest.slot);
                // This host's clock may be behind.
                let newest_ms = timeline.newest_segment().map_or(0, |it| it.latest_ms);
                let archived = Duration::from_millis(newest_ms.saturating_sub(manifest.taken_ms));
                sequel.age = sequel.age.max(archived);
                (manifest.membership().epoch, manifest.slot)
            } else if is_descendant {
                (Epoch(0), config.restored.as_ref().map(|it| it.slot).unwrap_or_default())
            } else {
                continue;
            };
            if !manifest.are_contents_assumed {
                let later = Later {
                    timeline: &timeline,
                    generation: config.generation(),
                    concerned: calls.concerned,
                };
                sequel.read_timeline(later, after, &is_wanted).await?;
            }
        }
        sequel.commands.retain(|&id, _| is_wanted(id));
        sequel.commands.values_mut().for_each(|it| it.sort_by_key(|it| it.0));
        Ok(sequel)
    }

    /// Reads the journal after a slot, of each shard that has had any of the wanted partitions.
    async fn read_timeline(
        &mut self,
        later: Later<'_>,
        (epoch, slot): (Epoch, Slot),
        is_wanted: &impl Fn(PartitionId) -> bool,
    ) -> Result<(), Error> {
        let Some(newest) = later.timeline.newest().filter(|&it| it > slot) else { return Ok(()) };
        let epochs = &later.timeline.objects.epochs;
        // For each shard, the first slot from which it has had a wanted partition.
        let mut starts = BTreeMap::new();
        for (_, (since, placement)) in epochs.range(epoch..) {
            for shard in owners_of(&placement.map, is_wanted) {
                starts.entry(shard).or_insert(slot.max(*since).next());
            }
        }
        let (_, (_, last)) = epochs.last_key_value().expect("a window has an epoch");
        let last_owners = BTreeSet::from_iter(owners_of(&last.map, is_wanted));
        for (shard, first) in starts {
            let next = self.read_shard(later, shard, first).await?;
            self.is_incomplete |= last_owners.contains(&shard) && next <= newest;
        }
        Ok(())
    }

    /// Reads a shard's journal from the slot `next` on, and returns the slot after its end.
    async fn read_shard(
        &mut self,
        Later { timeline, generation, concerned }: Later<'_>,
        shard: ShardId,
        mut next: Slot,
    ) -> Result<Slot, Error> {
        let (place, timeline) = (&timeline.place, &timeline.name);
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
                        self.commands
                            .entry(partition)
                            .or_default()
                            .push(((generation, slot), command.into()));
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
