//! Rewriting the images of what has changed, one file at a time, so that the journal can go.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::CommonState;
use gridlog_protocol::replica::FileId;
use gridlog_protocol::{PartitionId, Slot, StateMachine};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Pace, pack_of};

use crate::lanes::{Lanes, Survey};
use crate::scribe::Scribe;

pub(crate) struct Compaction {
    /// The next base. Every image is cloned after it was, and so has all changes up to it.
    common: CommonState,
    all: Vec<PartitionId>,
    /// What remains to be written. A file leaves only once it has been, so a step can be retried.
    files: BTreeSet<FileId>,
    /// Those of which a second copy would not fit in memory.
    bulky: BTreeSet<FileId>,
    is_repair: bool,
}

impl Compaction {
    /// Covers what the survey found changed, and `also`.
    pub fn plan<S: StateMachine, F: Fs>(
        lanes: &Lanes<S>,
        scribe: &Scribe<F>,
        Survey { common, mut all, changed, state_bytes }: Survey,
        also: Vec<PartitionId>,
    ) -> Compaction {
        scribe.placed_at.store(common.placed_at().0, Relaxed);
        all.sort();
        let mut bulky = BTreeSet::new();
        let file_of = |partition| {
            let (own, bytes) = (FileId::Image(partition), lanes.image(partition).size_bytes());
            if state_bytes + bytes > scribe.tuning.state_limit_bytes && bytes > state_bytes / 8 {
                bulky.insert(own);
            }
            let is_large =
                scribe.files.get(own).is_some() || bytes >= scribe.tuning.large_partition_bytes;
            if is_large { own } else { pack_of(partition) }
        };
        let files = changed.into_iter().chain(also).map(file_of).chain([FileId::Base]).collect();
        Compaction { common, all, files, bulky, is_repair: false }
    }

    /// Covers every file, since any may be damaged.
    pub fn repair<S: StateMachine, F: Fs>(
        lanes: &Lanes<S>,
        scribe: &Scribe<F>,
        survey: Survey,
    ) -> Compaction {
        let mut compaction = Compaction::plan(
            lanes,
            scribe,
            Survey { changed: survey.all.clone(), ..survey },
            Vec::new(),
        );
        // A pack that all its partitions have outgrown is still read, and so must be sound.
        compaction.files.extend(scribe.files.list().iter().map(|file| file.id));
        Compaction { is_repair: true, ..compaction }
    }

    pub fn is_repair(&self) -> bool {
        self.is_repair
    }

    /// Whether the next file must be written as fast as can be. Until a page has been written, a
    /// change to it makes a copy, so the memory that this takes grows with the time.
    pub fn is_pressed_for_memory(&self) -> bool {
        self.files.first().is_some_and(|next| self.bulky.contains(next))
    }

    pub fn is_done(&self) -> bool {
        self.files.is_empty()
    }

    /// Writes the next file.
    pub fn step<S: StateMachine, F: Fs>(
        &mut self,
        lanes: &Lanes<S>,
        scribe: &Scribe<F>,
        pace: Pace,
    ) -> io::Result<()> {
        let Some(&id) = self.files.first() else { return Ok(()) };
        let files = &scribe.files;
        match id {
            FileId::Image(only) => files.write(id, pace, |to| write_images(lanes, [only], to))?,
            FileId::Pack(_) => {
                let in_range = self.all.iter().copied().filter(|&it| pack_of(it) == id);
                let (members, outgrown): (Vec<_>, Vec<_>) =
                    in_range.partition(|&it| files.get(FileId::Image(it)).is_none());
                files.write(id, pace, |to| {
                    write_outgrown(&outgrown, to)?;
                    write_images(lanes, members, to)
                })?;
            }
            FileId::Base => {
                files.write_base(self.common.slot(), &self.common, pace)?;
                tracing::debug!(base = %self.common.slot(), "compacted");
                scribe.on_compacted(self.common.slot())?;
            }
        }
        self.files.remove(&id);
        Ok(())
    }
}

/// A pack begins with the partitions that it leaves to files of their own. Until the base names
/// those files, nothing else would show that one is missing.
pub(crate) fn write_outgrown(partitions: &[PartitionId], to: &mut dyn Write) -> io::Result<()> {
    to.write_all(&(partitions.len() as u16).to_le_bytes())?;
    partitions.iter().try_for_each(|partition| to.write_all(&partition.0.to_le_bytes()))
}

/// Holds one clone at a time, which bounds the memory that copying on write can take.
fn write_images<S: StateMachine>(
    lanes: &Lanes<S>,
    partitions: impl IntoIterator<Item = PartitionId>,
    to: &mut dyn Write,
) -> io::Result<Slot> {
    partitions.into_iter().try_fold(Slot::default(), |latest, partition| {
        let image = lanes.image(partition);
        let slot = latest.max(image.slot());
        image.write_to(to).map(|()| slot)
    })
}
