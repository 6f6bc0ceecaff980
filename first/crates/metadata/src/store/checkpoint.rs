//! A store as a stream of bytes. Equal contents give equal bytes, whatever their history.
//!
//! ```text
//! checkpoint = FORMAT │ block… │ digest: u64
//! block      = length: u32 │ item…
//! item       = name │ record │ limits, for a directory     an entry of the current directory
//!            | the empty name                              the end of the current directory
//! ```
//!
//! Directories come breadth first, so a reader needs no ids to know whose entries are next, and no
//! bytes can describe a cycle. Use is not written: it is counted again.

use std::collections::VecDeque;
use std::io::{self, BufRead, Write};
use std::ops::ControlFlow;

use gridlog_protocol::codec;
use serde::Deserialize;

use super::record::PackBuffer;
use super::{Directory, DirectoryId, Packed, Record, Store, Summary, Usage};
use crate::api::{Kind, MAX_NUMBER};
use crate::path::is_name;
use crate::tree::{OutOfOrder, TreeBuilder};

const FORMAT: u8 = 1;
/// A block ends with the item that takes it past this.
const BLOCK_BYTES: usize = 32 << 10;
const MAX_BLOCK_BYTES: usize = 2 * BLOCK_BYTES;

/// A directory's limits on names and bytes.
type Limits = (Option<u64>, Option<u64>);

impl Store {
    pub fn checkpoint(&self, to: &mut dyn Write) -> io::Result<()> {
        to.write_all(&[FORMAT])?;
        let mut block = Vec::new();
        let mut waiting = VecDeque::from([DirectoryId::ROOT]);
        while let Some(directory) = waiting.pop_front() {
            let scanned = self.directory(directory).entries.scan(&[], &mut |name, value| {
                codec::append(serde_bytes::Bytes::new(name), &mut block);
                block.extend_from_slice(Packed(value).logical());
                if let Some(contents) = Packed(value).contents() {
                    codec::append::<Limits>(&self.directory(contents).limits.limits(), &mut block);
                    waiting.push_back(contents);
                }
                flush_if(block.len() >= BLOCK_BYTES, &mut block, to)
                    .map_or_else(ControlFlow::Break, ControlFlow::Continue)
            });
            if let ControlFlow::Break(error) = scanned {
                return Err(error);
            }
            codec::append("", &mut block);
            flush_if(block.len() >= BLOCK_BYTES || waiting.is_empty(), &mut block, to)?;
        }
        to.write_all(&self.digest().to_le_bytes())
    }

    pub fn restore(from: &mut dyn BufRead) -> io::Result<Store> {
        if read_array(from)? != [FORMAT] {
            return Err(damaged("its format is unknown"));
        }
        let mut reader =
            Reader { store: Store::new(), current: 0, entries: TreeBuilder::default() };
        let mut block = Vec::new();
        while !reader.is_done() {
            let length = u32::from_le_bytes(read_array(from)?) as usize;
            if !(1..=MAX_BLOCK_BYTES).contains(&length) {
                return Err(damaged("a block has an impossible length"));
            }
            block.resize(length, 0);
            from.read_exact(&mut block)?;
            let mut items = &block[..];
            while !items.is_empty() {
                reader.take_item(&mut items)?;
            }
        }
        if u64::from_le_bytes(read_array(from)?) != reader.store.digest() {
            return Err(damaged("its digest does not match its contents"));
        }
        reader.count_use()
    }
}

/// Directories get their places in the order in which they are named, which is also the order in
/// which their entries come.
struct Reader {
    store: Store,
    current: u32,
    entries: TreeBuilder,
}

impl Reader {
    fn is_done(&self) -> bool {
        self.current as usize == self.store.directories.len()
    }

    fn take_item(&mut self, items: &mut &[u8]) -> io::Result<()> {
        if self.is_done() {
            return Err(damaged("something follows the last directory"));
        }
        let parent = DirectoryId(self.current);
        let name: &str = take(items)?;
        if name.is_empty() {
            self.store.directory_mut(parent).entries = self.entries.finish();
            self.current += 1;
            return Ok(());
        }
        let record: Record = take(items)?;
        let is_stray_file = record.kind == Kind::File && parent == DirectoryId::ROOT;
        if !is_name(name) || !record.is_sound() || is_stray_file {
            return Err(damaged("an entry is impossible"));
        }
        let contents = match record.kind {
            Kind::File => None,
            Kind::Directory => {
                Some(self.add_directory(Directory::new(record.id, parent, name), take(items)?)?)
            }
        };
        let mut buffer = PackBuffer::default();
        let packed = record.pack(contents, &mut buffer);
        let directory = &mut self.store.directories[self.current as usize];
        directory.used = directory.used + Usage { names: 1, bytes: record.size };
        self.store.summary.add(Summary::of_entry(directory.id, name.as_bytes(), packed));
        (self.entries.push(name.as_bytes(), packed.0))
            .map_err(|OutOfOrder| damaged("its names are out of order"))
    }

    fn add_directory(
        &mut self,
        directory: Directory,
        (names, bytes): Limits,
    ) -> io::Result<DirectoryId> {
        if names.max(bytes) > Some(MAX_NUMBER) {
            return Err(damaged("a quota is impossible"));
        }
        let directory = self.store.allocate(directory);
        self.store.set_limits(directory, Usage::limited_to(names, bytes));
        Ok(directory)
    }

    /// Each directory has counted its own entries. Children come after their parents, so one pass
    /// backwards carries the sums up.
    fn count_use(self) -> io::Result<Store> {
        let mut store = self.store;
        for index in (1..store.directories.len()).rev() {
            let (used, parent) = (store.directories[index].used, store.directories[index].parent);
            if used.bytes > MAX_NUMBER {
                return Err(damaged("a volume is impossibly large"));
            }
            let parent = store.directory_mut(parent);
            parent.used = parent.used + used;
        }
        store.directory_mut(DirectoryId::ROOT).used = Usage::ZERO;
        Ok(store)
    }
}

fn flush_if(due: bool, block: &mut Vec<u8>, to: &mut dyn Write) -> io::Result<()> {
    if due {
        to.write_all(&(block.len() as u32).to_le_bytes())?;
        to.write_all(block)?;
        block.clear();
    }
    Ok(())
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> io::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| damaged("it is garbled"))?;
    *bytes = rest;
    Ok(value)
}

fn read_array<const N: usize>(from: &mut dyn BufRead) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes)
}

fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("cannot restore a namespace: {why}"))
}
