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

use std::io::{self, Write};
use std::ops::ControlFlow;

use gridlog_machine::codec;

use super::breadth_first::BreadthFirst;
use super::{Packed, Store};
use crate::tree::{LONGEST_WITH_ONE_BYTE_OF_LENGTH, Page, Tree, split_cell};

pub const FORMAT: u8 = 1;
/// A block ends with the item that takes it past this.
const BLOCK_BYTES: usize = 32 << 10;
pub const MAX_BLOCK_BYTES: usize = 2 * BLOCK_BYTES;

/// A directory's limits on names and bytes.
pub type Limits = (Option<u64>, Option<u64>);

impl Store {
    /// Lets go of each leaf once it is written.
    pub fn into_checkpoint(mut self, to: &mut dyn Write) -> io::Result<()> {
        to.write_all(&[FORMAT])?;
        let (mut block, empty) = (Vec::new(), Tree::default());
        let mut waiting = BreadthFirst::from_root();
        while let Some(directory) = waiting.pop(&self) {
            let entries =
                std::mem::replace(&mut self.directory_mut(directory).entries, empty.clone());
            let scanned = entries.drain_leaves(&mut |leaf| {
                self.write_leaf(leaf, &mut waiting, &mut block, to)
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

    /// The cell of a file with a short name is its item, so a run of those is copied at once.
    fn write_leaf(
        &self,
        leaf: &Page,
        waiting: &mut BreadthFirst,
        block: &mut Vec<u8>,
        to: &mut dyn Write,
    ) -> io::Result<()> {
        let (cells, ends) = leaf.cells(0..leaf.len());
        let (mut copied, mut start) = (0, 0);
        for end in ends {
            let (name, value) = split_cell(&cells[start..end]);
            let contents = Packed(value).contents();
            if contents.is_some() || name.len() > LONGEST_WITH_ONE_BYTE_OF_LENGTH {
                block.extend_from_slice(&cells[std::mem::replace(&mut copied, end)..start]);
                codec::append(serde_bytes::Bytes::new(name), block);
                block.extend_from_slice(Packed(value).logical());
            }
            if let Some(contents) = contents {
                codec::append::<Limits>(&self.directory(contents).limits().limits(), block);
                waiting.push(contents);
            }
            if block.len() + end - copied >= BLOCK_BYTES {
                block.extend_from_slice(&cells[std::mem::replace(&mut copied, end)..end]);
                flush_if(true, block, to)?;
            }
            start = end;
        }
        block.extend_from_slice(&cells[copied..]);
        Ok(())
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
