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
use std::io::{self, Write};
use std::ops::ControlFlow;

use gridlog_machine::codec;

use super::{DirectoryId, Packed, Store};
use crate::tree::Tree;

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
        let mut waiting = VecDeque::from([DirectoryId::ROOT]);
        while let Some(directory) = waiting.pop_front() {
            let entries =
                std::mem::replace(&mut self.directory_mut(directory).entries, empty.clone());
            let scanned = entries.drain(&mut |name, value| {
                codec::append(serde_bytes::Bytes::new(name), &mut block);
                block.extend_from_slice(Packed(value).logical());
                if let Some(contents) = Packed(value).contents() {
                    codec::append::<Limits>(
                        &self.directory(contents).limits().limits(),
                        &mut block,
                    );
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
}

fn flush_if(due: bool, block: &mut Vec<u8>, to: &mut dyn Write) -> io::Result<()> {
    if due {
        to.write_all(&(block.len() as u32).to_le_bytes())?;
        to.write_all(block)?;
        block.clear();
    }
    Ok(())
}
