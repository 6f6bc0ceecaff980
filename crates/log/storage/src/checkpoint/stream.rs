//! The encoding of a checkpoint file: a header, and a stream of checksummed blocks that ends with an
//! empty one.

use std::hash::Hasher;
use std::io::{self, BufRead, Read, Write};

use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{Slot, alteration, codec};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Origin, fatal};
use crate::File;
use crate::frame::{self, BadFrame, Format, PREAMBLE_BYTES, Salt};
use crate::fs::{Reader, is_unreadable, read_with_retries};

/// The format of the manifest, the snapshots and the bundles.
pub const SNAPSHOT_FORMAT: Format = Format { kind: *b"glimages", version: 3 };
/// The format before files had headers and manifests had floors. Only a restore reads it.
pub const SNAPSHOT_FORMAT_2: Format = Format { version: 2, ..SNAPSHOT_FORMAT };
const BLOCK_BYTES: usize = 256 << 10;
/// A file that is being read leaves the page cache in steps of this size, so that the next bytes reuse its
/// pages. A load would otherwise touch twice the memory, and make the system reclaim and compact.
const EVICTED_BYTES: u64 = 4 << 20;

/// The first frame of a file. It is apart from the contents, so that it outlasts damage to them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Header {
    pub origin: Origin,
    pub id: FileId,
}

impl Header {
    /// Reads the start of a file, and also gives the salt of its frames. A file of format 2 has no
    /// header, and is refused unless `accepts_format_2`.
    pub fn read(
        from: &mut impl Read,
        accepts_format_2: bool,
    ) -> io::Result<(Option<Header>, Salt)> {
        let mut bytes = vec![0; PREAMBLE_BYTES];
        from.read_exact(&mut bytes)?;
        if accepts_format_2 && let Ok((salt, _)) = SNAPSHOT_FORMAT_2.split(&bytes) {
            return Ok((None, salt));
        }
        let (salt, _) = SNAPSHOT_FORMAT.split(&bytes)?;
        if !frame::read(salt, from, &mut bytes)? {
            return Err(BadFrame::Truncated.into());
        }
        Ok((Some(codec::decode(&bytes).map_err(|_| BadFrame::Damaged)?), salt))
    }
}

/// How many bytes of a checkpoint are written between syncs. Twice as many are freed between syncs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride(pub(super) u64);

impl Stride {
    /// The usual stride. Other syncs on the same disk wait behind at most this much.
    pub const SHORT: Stride = Stride(512 << 10);
    /// For when frequent syncs would make a checkpoint too slow.
    pub const LONG: Stride = Stride(4 << 20);
}

/// A callback that is given the number of bytes after each sync. It may sleep to limit the write
/// rate, or return an error to cancel the write.
pub type Pace<'a> = &'a mut dyn FnMut(u64) -> io::Result<()>;

/// A file that is written from start to end, and hashed and synced as it goes.
pub(super) struct Draft<D> {
    file: D,
    hash: XxHash3_64,
    pub bytes: u64,
    unsynced: u64,
    stride: Stride,
    /// Whether the file is about to be loaded, and so should stay in the page cache.
    is_wanted: bool,
}

impl<D: File> Draft<D> {
    pub fn new(file: D, stride: Stride) -> Self {
        Draft { file, stride, hash: XxHash3_64::new(), bytes: 0, unsynced: 0, is_wanted: false }
    }

    /// The replica serves nothing until it has this file, so slow syncs must not set its pace.
    pub fn for_loading(file: D) -> Self {
        Draft { is_wanted: true, ..Draft::new(file, Stride::LONG) }
    }

    pub fn append(&mut self, bytes: &[u8], pace: Pace) -> io::Result<()> {
        self.file.write_at(self.bytes, bytes)?;
        self.hash.write(bytes);
        self.bytes += bytes.len() as u64;
        self.unsynced += bytes.len() as u64;
        if self.unsynced >= self.stride.0 { self.sync(pace) } else { Ok(()) }
    }

    pub fn finish(mut self, id: FileId, slot: Slot, pace: Pace) -> io::Result<FileInfo> {
        self.sync(pace)?;
        Ok(FileInfo { id, slot, bytes: self.bytes, hash: self.hash.finish() })
    }

    fn sync(&mut self, pace: Pace) -> io::Result<()> {
        self.file.sync().map_err(fatal)?;
        if !self.is_wanted {
            self.file.evict();
        }
        pace(std::mem::take(&mut self.unsynced))
    }
}

/// Truncates a file in steps, and tells `between` the remaining size after each. On a disk that
/// discards freed blocks, freeing is slower than writing and stalls every sync. The last step is
/// not synced.
pub(super) fn shrink(
    file: &impl File,
    to_bytes: u64,
    stride: Stride,
    between: Pace,
) -> io::Result<()> {
    let mut size = file.size()?;
    while size > to_bytes + 2 * stride.0 {
        size -= 2 * stride.0;
        file.truncate(size)?;
        file.sync().map_err(fatal)?;
        between(size)?;
    }
    if size > to_bytes { file.truncate(to_bytes) } else { Ok(()) }
}

/// Counts the size that a [`FileWriter`] would give a file, and writes nothing.
pub(super) struct FileMeter {
    head_bytes: usize,
    content_bytes: u64,
}

impl FileMeter {
    pub fn new(header: Header) -> FileMeter {
        let head_bytes = PREAMBLE_BYTES + frame::HEADER_BYTES + codec::encode(&header).len();
        FileMeter { head_bytes, content_bytes: 0 }
    }

    pub fn file_bytes(&self) -> u64 {
        let frames = self.content_bytes.div_ceil(BLOCK_BYTES as u64) + 1;
        self.head_bytes as u64 + self.content_bytes + frames * frame::HEADER_BYTES as u64
    }
}

impl Write for FileMeter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.content_bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes a file, which is about to replace a good one. So its bytes are summed as they enter and leave
/// each buffer, in case a bit changes while they wait there.
pub(super) struct FileWriter<'a, D> {
    draft: Draft<D>,
    pace: Pace<'a>,
    salt: Salt,
    block: Vec<u8>,
    framed: Vec<u8>,
    /// The sums of all that has entered `block`, left it, and entered `framed`.
    taken: XxHash3_64,
    passed_on: XxHash3_64,
    sealed: XxHash3_64,
}

impl<'a, D: File> FileWriter<'a, D> {
    /// Overwrites `file`. The checksums get a new salt, so that old blocks cannot pass for new
    /// ones.
    pub(super) fn new(file: D, header: Header, stride: Stride, pace: Pace<'a>) -> Self {
        let earlier = SNAPSHOT_FORMAT.read(&mut Reader { file: &file, offset: 0 });
        let salt = earlier.map_or(Salt::default(), |salt| Salt(salt.0.wrapping_add(1)));
        let mut framed = SNAPSHOT_FORMAT.preamble(salt);
        frame::append_value(salt, &mut framed, &header);
        let (taken, passed_on, mut sealed) =
            (XxHash3_64::new(), XxHash3_64::new(), XxHash3_64::new());
        sealed.write(&framed);
        let draft = Draft::new(file, stride);
        FileWriter { draft, pace, salt, block: Vec::new(), framed, taken, passed_on, sealed }
    }

    pub(super) fn finish(mut self, id: FileId, slot: Slot) -> io::Result<FileInfo> {
        if !self.block.is_empty() {
            self.frame_block();
        }
        self.frame_block();
        self.write_whole_pages()?;
        let Draft { file, bytes, stride, .. } = &self.draft;
        shrink(file, *bytes, *stride, &mut |_| (self.pace)(stride.0))?;
        self.draft.append(&self.framed, self.pace)?;
        if self.taken.finish() != self.passed_on.finish()
            || self.sealed.finish() != self.draft.hash.finish()
        {
            let fault = "a checkpoint file changed in memory while it was written";
            alteration::report(fault);
            return Err(io::Error::other(fault));
        }
        self.draft.finish(id, slot, self.pace)
    }

    /// To write a part of a page, the system must read the rest. A power cut may have left that
    /// page of a spare unreadable.
    fn write_whole_pages(&mut self) -> io::Result<()> {
        let whole = self.framed.len() - self.framed.len() % self.draft.file.page_bytes() as usize;
        self.draft.append(&self.framed[..whole], self.pace)?;
        self.framed.drain(..whole);
        Ok(())
    }

    fn frame_block(&mut self) {
        let start = self.framed.len();
        let salt = self.salt.at(self.draft.bytes + start as u64);
        frame::append(salt, &mut self.framed, |framed| framed.append(&mut self.block));
        self.sealed.write(&self.framed[start..]);
        self.passed_on.write(&self.framed[start + frame::HEADER_BYTES..]);
    }
}

impl<D: File> Write for FileWriter<'_, D> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.block.len() == BLOCK_BYTES {
            self.frame_block();
            self.write_whole_pages()?;
        }
        let taken = bytes.len().min(BLOCK_BYTES - self.block.len());
        self.taken.write(&bytes[..taken]);
        self.block.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads a checkpoint file, and returns only bytes whose checksum it has verified.
pub struct FileReader<D> {
    raw: Hashed<D>,
    salt: Salt,
    block: Vec<u8>,
    consumed: usize,
    ended: bool,
}

struct Hashed<D> {
    file: D,
    offset: u64,
    hash: XxHash3_64,
    met_unreadable: bool,
}

impl<D: File> FileReader<D> {
    /// Also returns the file's header. See [`Header::read`].
    pub(super) fn new(file: D, accepts_format_2: bool) -> io::Result<(Self, Option<Header>)> {
        let mut raw = Hashed { file, offset: 0, hash: XxHash3_64::new(), met_unreadable: false };
        let (header, salt) = Header::read(&mut raw, accepts_format_2)?;
        Ok((FileReader { raw, salt, block: Vec::new(), consumed: 0, ended: false }, header))
    }

    /// Whether a read gave `EIO`. A parser may have turned that into an error of its own.
    pub(super) fn met_unreadable(&self) -> bool {
        self.raw.met_unreadable
    }

    fn is_at_end(&mut self) -> io::Result<bool> {
        Ok(self.fill_buf()?.is_empty())
    }

    /// What is left of the current block, or else the next. `None` at the end.
    pub(super) fn take_block(&mut self) -> io::Result<Option<Vec<u8>>> {
        if self.is_at_end()? {
            return Ok(None);
        }
        self.block.drain(..std::mem::take(&mut self.consumed));
        Ok(Some(std::mem::take(&mut self.block)))
    }

    pub(super) fn finish(&mut self, id: FileId, slot: Slot) -> io::Result<FileInfo> {
        if !self.is_at_end()? {
            return Err(BadFrame::Damaged.into());
        }
        Ok(FileInfo { id, slot, bytes: self.raw.offset, hash: self.raw.hash.finish() })
    }
}

impl<D: File> BufRead for FileReader<D> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed == self.block.len() && !self.ended {
            self.consumed = 0;
            let salt = self.salt.at(self.raw.offset);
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
        let read = read_with_retries(&self.file, self.offset, buffer)
            .inspect_err(|error| self.met_unreadable |= is_unreadable(error))?;
        if self.offset % EVICTED_BYTES + read as u64 >= EVICTED_BYTES {
            self.file.evict_before(self.offset);
        }
        self.offset += read as u64;
        self.hash.write(&buffer[..read]);
        Ok(read)
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::{ClusterId, ShardId};

    use super::*;
    use crate::checkpoint::Owner;
    use crate::{Fs, MemFs};

    #[test]
    fn a_file_is_not_finished_if_a_bit_changes_in_either_of_its_buffers() {
        let (id, owner) = (FileId::Manifest, Owner { cluster: ClusterId(1), shard: ShardId(0) });
        let header = Header { origin: Origin { owner, log: None }, id };
        for (in_block, in_framed) in [(0, 0), (1, 0), (0, 1)] {
            let (file, pace) = (MemFs::new().create("draft").unwrap(), &mut |_| Ok(()));
            let mut writer = FileWriter::new(file, header, Stride::SHORT, pace);
            writer.write_all(&vec![7; BLOCK_BYTES + 1]).unwrap();
            writer.block[0] ^= in_block;
            writer.framed[0] ^= in_framed;
            let is_sound = in_block == in_framed;
            assert_eq!(writer.finish(id, Slot(1)).is_ok(), is_sound);
            assert_eq!(alteration::take().is_none(), is_sound);
        }
    }
}
