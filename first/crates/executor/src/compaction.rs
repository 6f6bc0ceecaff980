//! Rewriting the images of what has changed, one file at a time, so that the journal can go.

use std::collections::BTreeSet;
use std::io::{self, Write};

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
    is_repair: bool,
}

impl Compaction {
    /// Covers what has changed after `since`, and `also`.
    pub fn plan<S: StateMachine, F: Fs>(
        lanes: &Lanes<S>,
        scribe: &Scribe<F>,
        since: Slot,
        also: Vec<PartitionId>,
    ) -> Compaction {
        let Survey { common, mut all, changed } = lanes.survey(since);
        all.sort();
        let file_of = |partition| {
            let own = FileId::Image(partition);
            let is_large = scribe.files.get(own).is_some()
                || lanes.image(partition).size_bytes() >= scribe.tuning.large_partition_bytes;
            if is_large { own } else { pack_of(partition) }
        };
        let files = changed.into_iter().chain(also).map(file_of).chain([FileId::Base]).collect();
        Compaction { common, all, files, is_repair: false }
    }

    /// Covers every file, since any may be damaged.
    pub fn repair<S: StateMachine, F: Fs>(lanes: &Lanes<S>, scribe: &Scribe<F>) -> Compaction {
        let mut compaction = Compaction::plan(lanes, scribe, Slot::default(), Vec::new());
        // A pack that all its partitions have outgrown is still read, and so must be sound.
        compaction.files.extend(scribe.files.list().iter().map(|file| file.id));
        Compaction { is_repair: true, ..compaction }
    }

    pub fn is_repair(&self) -> bool {
        self.is_repair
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
                let members = self.all.iter().copied().filter(|&partition| {
                    pack_of(partition) == id && files.get(FileId::Image(partition)).is_none()
                });
                files.write(id, pace, |to| write_images(lanes, members, to))?;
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

/// Holds one clone at a time, which bounds the memory that copying on write can take.
fn write_images<S: StateMachine>(
    lanes: &Lanes<S>,
    partitions: impl IntoIterator<Item = PartitionId>,
    to: &mut dyn Write,
) -> io::Result<Slot> {
    partitions.into_iter().try_fold(Slot::default(), |latest, partition| {
        let image = lanes.image(partition);
        image.write_to(to)?;
        Ok(latest.max(image.slot()))
    })
}
