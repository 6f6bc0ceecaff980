//! Watches the replicas that share a disk with an acceptor.
//!
//! The log is trimmed only once they have saved it, so it must not take the room that their checkpoints
//! need. They may be down just when the log grows, so their folders are read, and they are not asked.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use gridlog_storage::checkpoint::room_to_checkpoint;
use gridlog_storage::{Fs, RealFs};

use crate::REPLICA_FOLDER;

/// The need jumps when a checkpoint frees a file, and until the next look the log may take that room.
const PERIOD: Duration = Duration::from_millis(200);
const LONGEST_PERIOD: Duration = Duration::from_secs(2);
/// The rest after a look is this many times as long as the look, for folders of many files.
const REST_FACTOR: u32 = 50;
/// No disk fills this much within the longest period. While as much is spare, a late look does no harm.
const AMPLE_BYTES: u64 = 32 << 30;

/// The replicas in a node's data folder, and in the folders beside it. A thread of its own looks at them
/// until this is dropped, so that no vote waits for that.
pub struct Neighbours(Arc<AtomicU64>);

impl Neighbours {
    pub fn watch(data: PathBuf) -> io::Result<Neighbours> {
        let needed = Arc::new(AtomicU64::new(0));
        let weak = Arc::downgrade(&needed);
        thread::Builder::new().name("neighbours".into()).spawn(move || {
            while let Some(needed) = weak.upgrade() {
                let began = Instant::now();
                let needed_bytes = most_needed(&data);
                needed.store(needed_bytes, Relaxed);
                drop(needed);
                let free_bytes = RealFs::existing(&data).free_bytes().unwrap_or(0);
                thread::sleep(rest_after(began.elapsed(), needed_bytes, free_bytes));
            }
        })?;
        Ok(Neighbours(needed))
    }

    /// The most room that any of them needs for a checkpoint. They can take turns.
    pub fn needed_bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// How long to wait after a look that took this long. It allows for the need to double meanwhile.
fn rest_after(look: Duration, needed_bytes: u64, free_bytes: u64) -> Duration {
    let is_ample = free_bytes.saturating_sub(needed_bytes.saturating_mul(2)) >= AMPLE_BYTES;
    if is_ample { LONGEST_PERIOD } else { (look * REST_FACTOR).clamp(PERIOD, LONGEST_PERIOD) }
}

/// A folder that cannot be read needs nothing.
fn most_needed(data: &Path) -> u64 {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let beside = data.parent().and_then(|parent| fs::read_dir(parent).ok());
    let nodes = beside.into_iter().flatten().flatten().map(|entry| entry.path());
    let replicas = nodes.chain([data.to_owned()]).map(|node| node.join(REPLICA_FOLDER));
    let on_this_disk = replicas.filter(|folder| device(folder) == device(data));
    let needs = on_this_disk.filter_map(|it| room_to_checkpoint(&RealFs::existing(it)).ok());
    needs.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn looks_are_rare_only_while_the_disk_has_ample_room_beyond_the_need() {
        let rest = |needed: u64, free: u64| rest_after(Duration::ZERO, needed << 30, free << 30);
        assert_eq!([rest(1, 100), rest(1, 20), rest(40, 100)], [LONGEST_PERIOD, PERIOD, PERIOD]);
    }

    #[test]
    fn the_largest_file_beside_an_acceptor_counts_less_what_its_rewrite_has_taken() {
        let host = tempfile::tempdir().unwrap();
        let put = |node: &str, name: &str, bytes: usize| {
            let folder = host.path().join(node).join(REPLICA_FOLDER);
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join(name), vec![0; bytes]).unwrap();
        };
        let acceptor = host.path().join("acceptor");
        fs::create_dir(&acceptor).unwrap();
        assert_eq!(most_needed(&acceptor), 0);
        put("one", "image-00001", 500);
        put("one", "notes", 9000);
        put("other", "pack-000", 700);
        assert_eq!(most_needed(&acceptor), 700);
        put("other", "draft", 100);
        assert_eq!(most_needed(&acceptor), 600);
        put("one", "journal-00000000000000000001-000000", 400);
        assert_eq!(most_needed(&acceptor), 1300);
    }
}
