//! How far an import has got, and what it has dropped on the way, so that it can resume.
//!
//! Both are kept beside the listing. Losing either only costs time: the import starts again, skips
//! the entries that exist and finds the dropped ones anew. So nothing here returns an error.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use gridlog_protocol::ClusterId;
use serde::{Deserialize, Serialize};

use super::dropped::Dropped;

/// The end of a record of the listing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    pub records: u64,
    pub bytes: u64,
}

/// Every entry before `position` is either in the namespace or counted in `dropped`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub position: Position,
    pub dropped: u64,
}

/// Progress means nothing for another listing, cluster or destination.
#[derive(PartialEq, Serialize, Deserialize)]
struct Job {
    cluster: ClusterId,
    into: String,
    listing_bytes: u64,
    listing_modified: SystemTime,
}

pub struct Bookmark {
    job: Job,
    progress_path: PathBuf,
    dropped_path: PathBuf,
    /// One line for each dropped entry. `None` once a write has failed.
    dropped_log: Option<BufWriter<File>>,
}

impl Bookmark {
    /// `None` for a listing that cannot be read again.
    pub fn beside(listing: &Path, cluster: ClusterId, into: &str) -> Option<Bookmark> {
        let file = fs::metadata(listing).ok().filter(fs::Metadata::is_file)?;
        let (listing_bytes, listing_modified) = (file.len(), file.modified().ok()?);
        Some(Bookmark {
            job: Job { cluster, into: into.into(), listing_bytes, listing_modified },
            progress_path: listing.with_added_extension("progress"),
            dropped_path: listing.with_added_extension("dropped"),
            dropped_log: None,
        })
    }

    pub fn listing_bytes(&self) -> u64 {
        self.job.listing_bytes
    }

    /// Returns where to begin, and passes `report` the line of each entry dropped before that.
    pub fn resume(&mut self, mut report: impl FnMut(&str)) -> Progress {
        let (progress, log_bytes) = self.load().unwrap_or_default();
        if progress.position.records == 0 {
            self.remove();
        }
        // What follows in the log was dropped after the last save, and will be found again.
        let log = File::options().create(true).append(true).open(&self.dropped_path);
        self.dropped_log =
            log.ok().filter(|log| log.set_len(log_bytes).is_ok()).map(BufWriter::new);
        self.logged_lines().take(progress.dropped as usize).for_each(|line| report(&line));
        progress
    }

    /// The saved progress, and the length of the log that goes with it, if all of that is there.
    fn load(&self) -> Option<(Progress, u64)> {
        let saved = fs::read(&self.progress_path).ok()?;
        let (job, progress): (Job, Progress) = serde_json::from_slice(&saved).ok()?;
        let lines = self.logged_lines().take(progress.dropped as usize);
        let (count, bytes) =
            lines.fold((0, 0), |(count, bytes), line| (count + 1, bytes + line.len() as u64 + 1));
        let log_bytes = fs::metadata(&self.dropped_path).map_or(0, |log| log.len());
        let is_complete = count == progress.dropped && bytes <= log_bytes;
        (job == self.job && is_complete).then_some((progress, bytes))
    }

    fn logged_lines(&self) -> impl Iterator<Item = String> {
        let log = File::open(&self.dropped_path).ok();
        log.into_iter().flat_map(|log| BufReader::new(log).lines().map_while(io::Result::ok))
    }

    pub fn record(&mut self, dropped: &Dropped) {
        self.dropped_log.take_if(|log| writeln!(log, "{dropped}").is_err());
    }

    pub fn save(&mut self, progress: Progress) {
        self.dropped_log.take_if(|log| log.flush().is_err());
        if self.dropped_log.is_some() {
            let draft = self.progress_path.with_added_extension("tmp");
            let text = serde_json::to_vec(&(&self.job, progress)).unwrap_or_default();
            let _ = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &self.progress_path));
        }
    }

    pub fn remove(&self) {
        let _ = fs::remove_file(&self.progress_path);
        let _ = fs::remove_file(&self.dropped_path);
    }
}
