//! Reads a file back from the disk a piece at a time, to find damage before a restart does.

use std::hash::Hasher;
use std::io;

use gridlog_protocol::wire::catch_up::FileInfo;
use twox_hash::XxHash3_64;

use super::Files;
use super::files::name;
use crate::Fs;

/// One version of a file, and how much of it has been read.
pub struct FileScrub {
    pub info: FileInfo,
    offset: u64,
    hash: Box<XxHash3_64>,
}

impl FileScrub {
    pub fn new(info: FileInfo) -> FileScrub {
        FileScrub { info, offset: 0, hash: Box::default() }
    }

    /// Reads up to `bytes` more, and says whether any are left. None are if the file has been
    /// replaced meanwhile. A file that differs from what was written gives an error for which
    /// [`is_damage`](super::is_damage) holds.
    pub fn step<F: Fs>(&mut self, files: &Files<F>, bytes: u32) -> io::Result<bool> {
        let Some(chunk) = files.chunk_from_disk(self.info, self.offset, bytes)? else {
            return Ok(false);
        };
        self.hash.write(&chunk);
        self.offset += chunk.len() as u64;
        if self.offset == self.info.bytes && self.hash.finish() != self.info.hash {
            let complaint = format!("the file {} is not as it was written", name(self.info.id));
            return Err(io::Error::new(io::ErrorKind::InvalidData, complaint));
        }
        Ok(self.offset < self.info.bytes)
    }
}
