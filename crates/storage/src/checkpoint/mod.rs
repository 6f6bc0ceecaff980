//! A replica's checkpoint: images of its partitions, and a journal of the slots since.
//!
//! ```text
//! machine              the name and version of the state machine
//! base                 the common state at some slot B, and the names of the files below
//! image-PARTITION      one large partition
//! pack-RANGE           the small partitions of one range
//! journal-FIRST_SLOT   the slots after B
//! state-hash           a hash of the state at a recent slot, to check a replay against
//! spare-NAME           nothing of use: the room in which NAME's next version will be written
//! ```
//!
//! One invariant holds at every instant: **the newest image of each partition has every change up
//! to B.** An image may be of any later slot, because a replay skips what it already has. So any
//! file may be replaced by a later version, this replica's or a peer's, one at a time and with no
//! other bookkeeping, provided that the kinds of [`FileId`] go in their order: a partition enters
//! a file of its own before it leaves its pack, and `base` moves last. With no `base`, B is zero.
//!
//! What an image holds is the caller's business.
//!
//! [`FileId`]: gridlog_protocol::wire::catch_up::FileId

mod ahead;
mod files;
mod journal;
mod label;
pub mod state_hash;
mod stream;

use std::io;

pub use files::{Files, Incoming, bundle_of};
pub use journal::{Journal, Page};
pub use label::claim_for;
pub use stream::{FileReader, Pace, SNAPSHOT_FORMAT, Stride};

use crate::frame::BadFrame;

/// Whether an error from reading means that the bytes are bad. A file of an unknown version is not
/// damaged: it must be refused, and not replaced.
pub fn is_damage(error: &io::Error) -> bool {
    let frame = error.get_ref().and_then(|inner| inner.downcast_ref());
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        && !matches!(frame, Some(BadFrame::UnknownVersion { .. }))
}

/// Whether the replica whose checkpoint is in `folder` has applied any slot. Writes nothing.
pub fn has_journal(folder: &std::path::Path) -> bool {
    let mut entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().to_string_lossy().starts_with(journal::PREFIX))
}

/// Makes sure that a failed sync is never taken for a disk that is merely full.
fn fatal(error: io::Error) -> io::Error {
    io::Error::other(format!("syncing the checkpoint failed: {error}"))
}
