//! Spreads a large import over partitions and shards as it loads.
//!
//! The listing is sampled first, to choose boundaries that divide it evenly. Each boundary is put in
//! place when the import reaches its directory, so only the few batches in flight move afterwards.
//! If any of this fails, the import goes on, and the cluster's planner spreads it by copying.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use gridlog_client::Cluster;
use gridlog_metadata::api::volume_of;
use gridlog_planner::{Boundaries, Live, Outline};

use super::listing::{Listing, Record, Terminator};
use crate::common::eprintln;
use crate::escape;

/// The listing is sampled at this many evenly spaced places, unless it is shorter than this.
const SAMPLES: u64 = 16_384;
const LEAST_LISTING_BYTES: u64 = 1 << 20;
const READ_BYTES: usize = 1 << 10;
/// A sample reads no more than this, for the end of one record and the whole of the next.
const MAX_SAMPLE_BYTES: u64 = 16 << 10;

pub struct Spreader {
    live: Live,
    /// By the path of their volume.
    plans: BTreeMap<String, Boundaries>,
}

impl Spreader {
    /// `into` has no slash at its end. Standard input cannot be sampled, so it gets no boundaries.
    pub async fn plan(
        cluster: Cluster,
        listing: &Path,
        terminator: Terminator,
        into: &str,
    ) -> Spreader {
        let mut spreader = Spreader { live: Live::new(cluster), plans: BTreeMap::new() };
        let volumes = sample(listing, terminator, into).unwrap_or_default().into_iter();
        let outlines = volumes.map(|(volume, (entries, sample))| {
            let directory = if into.is_empty() { volume } else { into.into() };
            Outline { directory, entries: entries as u64, sample }
        });
        match Boundaries::plan(&spreader.live, outlines).await {
            Ok(plans) => {
                spreader.plans.extend(plans.into_iter().map(|it| (it.volume().into(), it)))
            }
            Err(error) => {
                eprintln!("cannot spread the import in advance, so the cluster will: {error}")
            }
        }
        spreader
    }

    /// Whether boundaries are due now that the import has sent the directories above `path`.
    pub fn is_due(&mut self, volume: &str, path: &str) -> bool {
        self.plans.get_mut(volume).is_some_and(|plan| plan.reaches(path))
    }

    /// The batches that make those directories must have been answered.
    pub async fn declare(&self, volume: &str) {
        if let Err(error) = self.plans[volume].declare(&self.live).await {
            let volume = escape::word(volume);
            eprintln!("cannot spread {volume} in advance, so the cluster will: {error}");
        }
    }

    pub async fn close(&self) {
        self.live.close().await;
    }
}

/// For each volume, about how many entries the listing has, and some of their paths.
fn sample(
    listing: &Path,
    terminator: Terminator,
    into: &str,
) -> io::Result<BTreeMap<String, (f64, Vec<String>)>> {
    let mut volumes = BTreeMap::<_, (f64, Vec<_>)>::new();
    // Opening a named pipe would take records from the import.
    let bytes = listing.metadata().map(|it| if it.is_file() { it.len() } else { 0 })?;
    if bytes < LEAST_LISTING_BYTES || listing.as_os_str() == "-" {
        return Ok(volumes);
    }
    let (mut input, stride) =
        (BufReader::with_capacity(READ_BYTES, File::open(listing)?), bytes / SAMPLES);
    // The import reports a listing in the wrong format. Each sample of it would read to the limit.
    let start = BufReader::new(gridlog_text::decoded(&mut input));
    if Listing::new(start, terminator).next().is_err() {
        return Ok(volumes);
    }
    for index in 0..SAMPLES {
        input.seek(SeekFrom::Start(index * stride))?;
        let mut nearby = (&mut input).take(MAX_SAMPLE_BYTES);
        nearby.skip_until(terminator as u8)?;
        let mut records = Listing::midway(nearby, terminator);
        let Ok(Some(Record::Entry(entry, _))) = records.next() else { continue };
        let path = format!("{into}/{}", entry.name);
        let (entries, paths) = volumes.entry(format!("/{}", volume_of(&path))).or_default();
        *entries += stride as f64 / records.position().bytes as f64;
        paths.push(path);
    }
    Ok(volumes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many bytes this thread has read from files.
    fn bytes_read() -> u64 {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    }

    #[test]
    fn sampling_a_listing_with_the_wrong_terminator_stops_at_its_first_record() {
        let (file, lines) = (tempfile::NamedTempFile::new().unwrap(), "/v/a\n".repeat(220_000));
        std::fs::write(&file, &lines).unwrap();
        let before = bytes_read();
        assert!(sample(file.path(), Terminator::Nul, "").unwrap().is_empty());
        assert!(bytes_read() - before < 2 * lines.len() as u64);
    }
}
