//! Reads and checks a file on one thread while another parses it.

use std::io::{self, BufRead, Cursor, Read};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use super::FileReader;
use crate::File;

const BLOCKS_AHEAD: usize = 8;

impl<D: File> FileReader<D> {
    /// Passes the rest of the file to `parse`, which must read it to its end.
    pub fn read_ahead<T>(&mut self, parse: impl FnOnce(&mut dyn BufRead) -> T) -> T {
        let (queue, blocks) = mpsc::sync_channel(BLOCKS_AHEAD);
        thread::scope(|scope| {
            scope.spawn(move || {
                while let Some(block) = self.take_block().transpose() {
                    let is_sound = block.is_ok();
                    if queue.send(block).is_err() || !is_sound {
                        return;
                    }
                }
            });
            parse(&mut Blocks { blocks, current: Cursor::default() })
        })
    }
}

struct Blocks {
    blocks: Receiver<io::Result<Vec<u8>>>,
    current: Cursor<Vec<u8>>,
}

impl BufRead for Blocks {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.current.fill_buf()?.is_empty()
            && let Ok(block) = self.blocks.recv()
        {
            self.current = Cursor::new(block?);
        }
        self.current.fill_buf()
    }

    fn consume(&mut self, bytes: usize) {
        self.current.consume(bytes);
    }
}

impl Read for Blocks {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.fill_buf()?.read(buffer)?;
        self.consume(read);
        Ok(read)
    }
}
