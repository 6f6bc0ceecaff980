//! A checkpoint file as a stream of bytes: checksummed blocks, and an empty one to end it.

use std::io::{self, BufRead, Read, Write};

use gridlog_protocol::Slot;
use gridlog_protocol::replica::{FileId, FileInfo};
use xxhash_rust::xxh3::Xxh3;

use super::fatal;
use crate::File;
use crate::frame::{self, BadFrame, Format, Salt};

const FORMAT: Format = Format { kind: *b"glimages", version: 1 };
const BLOCK_BYTES: usize = 256 << 10;
/// Whoever else syncs on this disk waits for at most this much of a checkpoint.
const SYNC_BYTES: u64 = 2 << 20;

/// Is told of each stretch of bytes that has reached the disk. It may wait, or fail the write.
pub type Pace<'a> = &'a mut dyn FnMut(u64) -> io::Result<()>;

/// A file that is written from start to end, and hashed and synced as it goes.
pub(super) struct Draft<D> {
    file: D,
    hash: Xxh3,
    pub bytes: u64,
    unsynced: u64,
}

impl<D: File> Draft<D> {
    pub fn new(file: D) -> Self {
        Draft { file, hash: Xxh3::new(), bytes: 0, unsynced: 0 }
    }

    pub fn append(&mut self, bytes: &[u8], pace: Pace) -> io::Result<()> {
        self.file.write_at(self.bytes, bytes)?;
        self.hash.update(bytes);
        self.bytes += bytes.len() as u64;
        self.unsynced += bytes.len() as u64;
        if self.unsynced >= SYNC_BYTES { self.sync(pace) } else { Ok(()) }
    }

    pub fn finish(mut self, id: FileId, slot: Slot, pace: Pace) -> io::Result<FileInfo> {
        self.sync(pace)?;
        Ok(FileInfo { id, slot, bytes: self.bytes, hash: self.hash.digest() })
    }

    fn sync(&mut self, pace: Pace) -> io::Result<()> {
        self.file.sync().map_err(fatal)?;
        pace(std::mem::take(&mut self.unsynced))
    }
}

pub struct FileWriter<'a, D> {
    draft: Draft<D>,
    pace: Pace<'a>,
    block: Vec<u8>,
    framed: Vec<u8>,
}

impl<'a, D: File> FileWriter<'a, D> {
    pub(super) fn new(file: D, pace: Pace<'a>) -> Self {
        let framed = FORMAT.preamble(Salt::default());
        FileWriter { draft: Draft::new(file), pace, block: Vec::new(), framed }
    }

    pub(super) fn finish(mut self, id: FileId, slot: Slot) -> io::Result<FileInfo> {
        if !self.block.is_empty() {
            self.frame_block();
        }
        self.frame_block();
        self.draft.append(&self.framed, self.pace)?;
        self.draft.finish(id, slot, self.pace)
    }

    fn frame_block(&mut self) {
        let salt = Salt::default().at(self.draft.bytes + self.framed.len() as u64);
        frame::append(salt, &mut self.framed, |framed| framed.append(&mut self.block));
    }
}

impl<D: File> Write for FileWriter<'_, D> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.frame_block();
            self.draft.append(&self.framed, self.pace)?;
            self.framed.clear();
        }
        let taken = bytes.len().min(BLOCK_BYTES - self.block.len());
        self.block.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives only bytes whose checksum it has verified.
pub struct FileReader<D> {
    raw: Hashed<D>,
    block: Vec<u8>,
    consumed: usize,
    ended: bool,
}

struct Hashed<D> {
    file: D,
    offset: u64,
    hash: Xxh3,
}

impl<D: File> FileReader<D> {
    pub(super) fn new(file: D) -> io::Result<Self> {
        let mut raw = Hashed { file, offset: 0, hash: Xxh3::new() };
        FORMAT.read(&mut raw)?;
        Ok(FileReader { raw, block: Vec::new(), consumed: 0, ended: false })
    }

    pub fn is_at_end(&mut self) -> io::Result<bool> {
        Ok(self.fill_buf()?.is_empty())
    }

    pub(super) fn finish(mut self, id: FileId, slot: Slot) -> io::Result<FileInfo> {
        if !self.is_at_end()? {
            return Err(BadFrame::Damaged.into());
        }
        Ok(FileInfo { id, slot, bytes: self.raw.offset, hash: self.raw.hash.digest() })
    }
}

impl<D: File> BufRead for FileReader<D> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed == self.block.len() && !self.ended {
            self.consumed = 0;
            let salt = Salt::default().at(self.raw.offset);
            let read = frame::read(salt, &mut self.raw, &mut self.block);
            if !matches!(read, Ok(true)) {
                self.block.clear();
                return Err(read.err().unwrap_or_else(|| BadFrame::Truncated.into()));
            }
            self.ended = self.block.is_empty();
        }
        Ok(&self.block[self.consumed..])
    }

    fn consume(&mut self, bytes: usize) {
        self.consumed += bytes;
    }
}

impl<D: File> Read for FileReader<D> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.fill_buf()?.read(buffer)?;
        self.consume(read);
        Ok(read)
    }
}

impl<D: File> Read for Hashed<D> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.file.read_at(self.offset, buffer)?;
        self.offset += read as u64;
        self.hash.update(&buffer[..read]);
        Ok(read)
    }
}
