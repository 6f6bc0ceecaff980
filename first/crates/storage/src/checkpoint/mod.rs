//! A replica's checkpoint: images of its partitions, and a journal of the slots since.
//!
//! ```text
//! base                 the common state at some slot B, and the names of the files below
//! image-PARTITION      one large partition
//! pack-RANGE           the small partitions of one range
//! journal-FIRST_SLOT   the slots after B
//! ```
//!
//! One invariant holds at every instant: **the newest image of each partition has every change up
//! to B.** An image may be of any later slot, because a replay skips what it already has. So any
//! file may be replaced by a later version, this replica's or a peer's, one at a time and with no
//! other bookkeeping, provided that it is done in the order of [`FileId`]: a partition enters a
//! file of its own before it leaves its pack, and `base` moves last. With no `base`, B is zero.
//!
//! What an image holds is the caller's business.
//!
//! [`FileId`]: gridlog_protocol::replica::FileId

mod files;
mod journal;
mod stream;

use std::io;

pub use files::{Files, Incoming, pack_of};
pub use journal::{Journal, Page};
pub use stream::{FileReader, FileWriter, Pace};

use crate::frame::BadFrame;

/// Whether an error from reading means that the bytes are bad. A file of an unknown version is not
/// damaged: it must be refused, and not replaced.
pub fn is_damage(error: &io::Error) -> bool {
    let frame = error.get_ref().and_then(|inner| inner.downcast_ref());
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        && !matches!(frame, Some(BadFrame::UnknownVersion { .. }))
}

/// Makes sure that a failed sync is never taken for a disk that is merely full.
fn fatal(error: io::Error) -> io::Error {
    io::Error::other(format!("syncing the checkpoint failed: {error}"))
}
