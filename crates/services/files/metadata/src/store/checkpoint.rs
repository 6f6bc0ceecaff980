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

use std::hint::black_box;
use std::io::{self, Write};
use std::ops::ControlFlow;

use gridlog_machine::{alteration, codec};

use super::breadth_first::BreadthFirst;
use super::{DirectoryId, EntryId, Packed, Store, entry_digest, limits_digest};
use crate::parity::xor_of_words;
use crate::tree::{LONGEST_WITH_ONE_BYTE_OF_LENGTH, Page, Tree, split_cell};

pub const FORMAT: u8 = 1;
/// A block ends with the item that takes it past this.
const BLOCK_BYTES: usize = 32 << 10;
pub const MAX_BLOCK_BYTES: usize = 2 * BLOCK_BYTES;

/// A directory's limits on names and bytes.
pub type Limits = (Option<u64>, Option<u64>);

/// Turns a store into blocks, and adds up the digest of what it puts in them.
struct Encoder<'a> {
    to: &'a mut dyn Write,
    block: Vec<u8>,
    waiting: BreadthFirst,
    digest: u64,
    /// The last name so far of the directory that is being written.
    last_name: Vec<u8>,
}

/// [Reports](alteration) a fault, and returns the error with which the checkpoint ends.
#[cold]
pub fn altered(fault: &'static str) -> io::Error {
    alteration::report(fault);
    io::Error::other(fault)
}

impl Store {
    /// Lets go of each leaf once it is written. It [reports](alteration) and fails unless what it has
    /// written is in order and matches the digest, so a checkpoint that succeeds will load.
    pub fn into_checkpoint(mut self, to: &mut dyn Write) -> io::Result<()> {
        to.write_all(&[FORMAT])?;
        self.audit_root().map_err(altered)?;
        let (block, waiting, empty) = (Vec::new(), BreadthFirst::from_root(), Tree::default());
        let mut encoder = Encoder { to, block, waiting, digest: 0, last_name: Vec::new() };
        while let Some(id) = encoder.waiting.pop(&self) {
            let mut directory = self.directory_mut(id);
            let entries = std::mem::replace(&mut directory.entries, empty.clone());
            let parent = (id, directory.id());
            drop(directory);
            encoder.last_name.clear();
            let scanned = entries.drain_leaves(&mut |leaf| {
                encoder
                    .add_leaf(&self, parent, leaf)
                    .map_or_else(ControlFlow::Break, ControlFlow::Continue)
            });
            scanned.break_value().map_or(Ok(()), Err)?;
            codec::append("", &mut encoder.block);
            if encoder.block.len() >= BLOCK_BYTES || encoder.waiting.is_empty() {
                encoder.flush()?;
            }
        }
        if encoder.digest != self.digest() {
            return Err(altered("its entries do not match their digest"));
        }
        to.write_all(&self.digest().to_le_bytes())
    }
}

impl Encoder<'_> {
    /// The cell of a file with a short name is its item, so a run of those is copied at once.
    fn add_leaf(
        &mut self,
        store: &Store,
        (parent, parent_id): (DirectoryId, EntryId),
        leaf: &Page,
    ) -> io::Result<()> {
        leaf.audit_seal().map_err(altered)?;
        let last = leaf.last_if_rising_from(&self.last_name);
        let last = last.ok_or_else(|| altered("its names are out of order"))?;
        last.clone_into(&mut self.last_name);
        let (cells, ends) = leaf.cells(0..leaf.len());
        let (mut copied, mut start) = (0, 0);
        for end in ends {
            let (name, value) = split_cell(&cells[start..end]);
            let (packed, block) = (Packed(value), &mut self.block);
            self.digest = self.digest.wrapping_add(entry_digest(parent_id.0, name, packed));
            let contents = packed.contents();
            if contents.is_some() || name.len() > LONGEST_WITH_ONE_BYTE_OF_LENGTH {
                block.extend_from_slice(&cells[std::mem::replace(&mut copied, end)..start]);
                codec::append(serde_bytes::Bytes::new(name), block);
                block.extend_from_slice(packed.logical());
            }
            if let Some(contents) = contents {
                store.audit_entry(parent, name, packed, &mut self.waiting).map_err(altered)?;
                let directory = store.unchecked_directory(contents);
                let limits = directory.limits();
                codec::append::<Limits>(&limits.limits(), block);
                self.digest = self.digest.wrapping_add(limits_digest(directory.id(), limits));
            }
            if block.len() + end - copied >= BLOCK_BYTES {
                block.extend_from_slice(&cells[std::mem::replace(&mut copied, end)..end]);
                self.flush()?;
            }
            start = end;
        }
        self.block.extend_from_slice(&cells[copied..]);
        Ok(())
    }

    /// A write may pause for long, so the block is summed before it and after it.
    fn flush(&mut self) -> io::Result<()> {
        let checksum = xor_of_words(&self.block);
        self.to.write_all(&(self.block.len() as u32).to_le_bytes())?;
        self.to.write_all(&self.block)?;
        if xor_of_words(black_box(&self.block)) != checksum {
            return Err(altered("it changed while it was written"));
        }
        self.block.clear();
        Ok(())
    }
}
