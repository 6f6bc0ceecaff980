//! A replica's checkpoint: snapshots of its partitions, and a journal of the slots applied since.
//!
//! ```text
//! machine              the name and version of the state machine
//! base                 the manifest: the global state at some slot B, and the files it needs
//! image-PARTITION      the snapshot of one large partition
//! pack-RANGE           a bundle: the snapshots of the small partitions of one range
//! journal-FIRST_SLOT   the slots after B
//! state-hash           a hash of the state at a recent slot, to check a replay against
//! sound                an empty file, whose name is the verdict on the state
//! spare-NAME           an old version of NAME, which its next version will overwrite
//! ```
//!
//! One invariant holds at every instant: **the newest snapshot of each partition has every change
//! up to B.** A snapshot may be of any later slot, because replay skips what it already includes.
//! So files may be replaced one at a time by later versions, this replica's or a peer's, with no
//! other bookkeeping. They need only follow the order of [`FileId`]: a partition gets a file of its
//! own before it leaves its bundle, and the manifest is replaced last. With no manifest, B is zero.
//! All this holds within one log, so the manifest and each snapshot name theirs.
//!
//! [`Files`] manages the manifest, snapshots and bundles, whose contents are up to the caller.
//! `stream` encodes them as checksummed blocks, and `ahead` reads large ones on a second thread.
//! [`Journal`] manages the journal's segments. `label` and [`state_hash`] each keep one small file
//! that guards against loading the data with the wrong program.
//!
//! [`FileId`]: gridlog_protocol::wire::catch_up::FileId

mod ahead;
mod files;
mod journal;
mod label;
pub mod state_hash;
mod stream;
mod verdict;

use std::io;

pub use files::{Files, Incoming, bundle_of};
pub use journal::{Journal, Page};
pub use label::claim_for;
pub use stream::{FileReader, Pace, SNAPSHOT_FORMAT, Stride};
pub use verdict::Verdict;

use crate::frame::BadFrame;

/// Whether an error from reading means that the bytes are bad. A file of an unknown version is not
/// damaged: it must be refused, and not replaced.
pub fn is_damage(error: &io::Error) -> bool {
    let frame = error.get_ref().and_then(|inner| inner.downcast_ref());
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        && !matches!(frame, Some(BadFrame::UnknownVersion { .. }))
}

/// Whether the replica whose checkpoint is in `folder` has applied any slot. Writes nothing.
/// A folder that does not exist has no journal. Any other failure to list it is an error.
pub fn has_journal(folder: &std::path::Path) -> io::Result<bool> {
    let entries = match std::fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().any(|it| it.file_name().to_string_lossy().starts_with(journal::PREFIX)))
}

/// Makes sure that a failed sync is never taken for a disk that is merely full.
fn fatal(error: io::Error) -> io::Error {
    io::Error::other(format!("syncing the checkpoint failed: {error}"))
}
