//! The manifest, which says what the other files must hold for the journal to continue from them.

use std::collections::BTreeMap;
use std::io::{self, Read};

use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{LogId, PartitionId, Slot, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::files::{missing, name};
use super::{Files, Pace, bundle_of};
use crate::Fs;
use crate::frame::BadFrame;

/// For each partition, the oldest slot at which a snapshot is known to have every change up to the
/// manifest's slot. A newest snapshot that is older, or absent, shows that a file has gone back to
/// an earlier version.
pub type Floors = BTreeMap<PartitionId, Slot>;

/// The contents of a manifest, where `T` is the global state.
pub struct Manifest<T> {
    pub slot: Slot,
    pub log: Option<LogId>,
    pub floors: Floors,
    pub global: T,
}

/// A manifest as it is stored. Its log is in the file's header.
#[derive(Serialize, Deserialize)]
struct Stored {
    /// It must stay first, since `room` reads it alone.
    slot: Slot,
    needed: Vec<FileId>,
    floors: Floors,
    global: Vec<u8>,
}

impl<F: Fs> Files<F> {
    /// Reads the manifest, if there is one, and checks that every file that it names is in
    /// `present`, which must be sorted.
    pub fn read_manifest<T: DeserializeOwned>(
        &self,
        present: &[FileId],
    ) -> io::Result<Option<Manifest<T>>> {
        let Some((stored, log)) = self.read_stored()? else { return Ok(None) };
        let Stored { slot, needed, floors, global } = stored;
        if let Some(id) = needed.into_iter().find(|id| present.binary_search(id).is_err()) {
            return Err(missing(id));
        }
        self.set_floors(floors.clone());
        let undecodable = |error| {
            let complaint = format!("cannot decode the file {}: {error}", name(FileId::Manifest));
            io::Error::new(io::ErrorKind::InvalidData, complaint)
        };
        Ok(Some(Manifest {
            slot,
            log,
            floors,
            global: codec::decode(&global).map_err(undecodable)?,
        }))
    }

    /// Writes a new manifest. The snapshots and bundles must already hold every change up to its
    /// slot.
    pub fn write_manifest<T: Serialize>(
        &self,
        manifest: Manifest<T>,
        pace: Pace,
    ) -> io::Result<()> {
        let Manifest { slot, log, floors, global } = manifest;
        let files = self.list().into_iter().map(|file| file.id);
        let needed = files.filter(|&id| id != FileId::Manifest).collect();
        self.write_stored(
            &Stored { slot, needed, floors, global: codec::encode(&global) },
            log,
            pace,
        )
    }

    /// The floors of the manifest. The files only ever get later, so they go on meeting them.
    pub fn floors(&self) -> Floors {
        self.floors.lock().expect("a panic ends the process").clone()
    }

    pub(super) fn set_floors(&self, floors: Floors) {
        *self.floors.lock().expect("a panic ends the process") = floors;
    }

    /// Lowers to a peer's floors those of ours that rest on bundles which a state transfer from its
    /// files will replace.
    ///
    /// Floors differ between replicas. A peer's snapshot of a partition that has not changed may
    /// be of an earlier slot than ours, and as good. If the transfer were cut short, our floor
    /// would make that seem to be damage. The peer's floor serves as well, as its manifest is later.
    pub fn lower_floors_for(&self, files: &[FileInfo], theirs: &Floors) -> io::Result<()> {
        if self.get(FileId::Manifest).is_none() {
            return Ok(());
        }
        let coming: Vec<_> = self.expect(files.to_vec()).files().iter().map(|it| it.id).collect();
        let (mut stored, log) = self.read_stored()?.ok_or(BadFrame::Truncated)?;
        let lower = |(&partition, &floor): (&PartitionId, &Slot)| {
            let own = self.get(FileId::Snapshot(partition));
            let stays = own.is_some_and(|own| own.slot >= floor)
                || coming.binary_search(&bundle_of(partition)).is_err();
            Some((partition, if stays { floor } else { floor.min(*theirs.get(&partition)?) }))
        };
        let floors: Floors = stored.floors.iter().filter_map(lower).collect();
        if floors == stored.floors {
            return Ok(());
        }
        stored.floors = floors;
        self.write_stored(&stored, log, &mut |_| Ok(()))
    }

    fn read_stored(&self) -> io::Result<Option<(Stored, Option<LogId>)>> {
        let read = self.read_with_origin(FileId::Manifest, |reader, origin| {
            let mut bytes = Vec::new();
            reader.read_to_end(&mut bytes)?;
            let stored = match origin {
                Some(_) => codec::decode(&bytes).map_err(|_| BadFrame::Damaged),
                None => Stored::from_format_2(&bytes),
            }?;
            Ok((stored.slot, (stored, origin.and_then(|origin| origin.log))))
        });
        match read {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            other => other.map(Some),
        }
    }

    fn write_stored(&self, stored: &Stored, log: Option<LogId>, pace: Pace) -> io::Result<()> {
        let bytes = codec::encode(stored);
        self.write(FileId::Manifest, log, pace, |to| to.write_all(&bytes).map(|()| stored.slot))?;
        self.set_floors(stored.floors.clone());
        Ok(())
    }
}

impl Stored {
    /// That format had no floors, and ended with the global state.
    fn from_format_2(mut bytes: &[u8]) -> Result<Stored, BadFrame> {
        let (slot, needed) = codec::take(&mut bytes).map_err(|_| BadFrame::Damaged)?;
        Ok(Stored { slot, needed, floors: Floors::new(), global: bytes.to_vec() })
    }
}
