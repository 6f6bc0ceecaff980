//! How far an import has got, kept beside the listing so that it can resume.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use gridlog_protocol::ClusterId;
use serde::{Deserialize, Serialize};

/// The end of a line of the listing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    pub lines: u64,
    pub bytes: u64,
}

/// A position means nothing for another listing, cluster or destination.
#[derive(PartialEq, Serialize, Deserialize)]
struct Job {
    cluster: ClusterId,
    into: String,
    listing_bytes: u64,
    listing_modified: SystemTime,
}

/// Losing it only costs time, for entries that exist are skipped. So it never fails.
pub struct Bookmark {
    path: PathBuf,
    job: Job,
}

impl Bookmark {
    /// `None` for a listing that cannot be read again.
    pub fn beside(listing: &Path, cluster: ClusterId, into: &str) -> Option<Bookmark> {
        let file = fs::metadata(listing).ok().filter(fs::Metadata::is_file)?;
        let (listing_bytes, listing_modified) = (file.len(), file.modified().ok()?);
        let job = Job { cluster, into: into.into(), listing_bytes, listing_modified };
        Some(Bookmark { path: listing.with_added_extension("progress"), job })
    }

    pub fn listing_bytes(&self) -> u64 {
        self.job.listing_bytes
    }

    pub fn load(&self) -> Option<Position> {
        let (job, position): (Job, _) = serde_json::from_slice(&fs::read(&self.path).ok()?).ok()?;
        (job == self.job).then_some(position)
    }

    pub fn save(&self, position: Position) {
        let draft = self.path.with_added_extension("tmp");
        let text = serde_json::to_vec(&(&self.job, position)).unwrap_or_default();
        let _ = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &self.path));
    }

    pub fn remove(&self) {
        let _ = fs::remove_file(&self.path);
    }
}
