//! The checkpoint that a peer offers, and how a copy goes on when the peer replaces its files.
//!
//! A snapshot may be later than its manifest, as it is during any checkpoint. So a replica that has
//! the slots after a manifest can keep that manifest and the files that it has copied, and take the
//! other files in whatever version the peer has by then.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{Learner, Slot};
use gridlog_storage::checkpoint::Floors;

use super::spool::Spool;

/// See [`Answer::Files`](gridlog_protocol::wire::catch_up::Answer::Files).
#[derive(Default)]
pub(super) struct Offer {
    pub files: Vec<FileInfo>,
    pub chunk_bytes: u32,
    pub placed_at: Slot,
    pub floors: Floors,
    /// The chunks of the manifest that have arrived. It is fetched first, and stored last.
    pub manifest: Vec<Bytes>,
}

/// What a download had copied when the peer replaced a file.
pub(super) struct PartialCopy {
    /// It has the whole manifest, and lists only the files that need no more copying.
    pub offer: Offer,
    /// Whether that download completed any file.
    pub has_advanced: bool,
}

impl Offer {
    pub fn manifest_slot(&self) -> Option<Slot> {
        self.files.iter().find(|file| file.id == FileId::Manifest).map(|file| file.slot)
    }
}

impl PartialCopy {
    /// Whether its manifest is as good as that of `newer`, given the slots that the replica holds. After
    /// a change of placement the peer's files may lack partitions that the earlier manifest needs.
    pub fn can_go_on_with(&self, newer: &Offer, learner: &Learner, spool: &Spool) -> bool {
        let slots = self.offer.manifest_slot().zip(newer.manifest_slot());
        self.offer.placed_at == newer.placed_at
            && slots.is_some_and(|(own, theirs)| own <= theirs && spool.holds(own, theirs, learner))
    }

    /// Takes the files that are still missing from `newer`.
    pub fn go_on_with(self, newer: Offer) -> Offer {
        let copied = BTreeMap::from_iter(self.offer.files.iter().map(|&file| (file.id, file)));
        let files = newer.files.iter().map(|file| *copied.get(&file.id).unwrap_or(file)).collect();
        Offer { files, chunk_bytes: newer.chunk_bytes, ..self.offer }
    }
}
