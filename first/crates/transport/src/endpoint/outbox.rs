//! The bytes that wait to be written to one connection.

use crate::frame;

/// Records share a frame until it is this long, which keeps down what a reader must copy.
const FULL_FRAME_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    written: usize,
    /// Where the frame that is still taking records begins.
    open_frame: Option<usize>,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.bytes.len() - self.written
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds whatever `write` appends to the open frame.
    #[inline]
    pub fn record(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let start = *self.open_frame.get_or_insert_with(|| frame::begin(&mut self.bytes));
        write(&mut self.bytes);
        if self.bytes.len() - start >= FULL_FRAME_BYTES {
            self.seal();
        }
    }

    /// The end of the stream, for bytes that need no framing.
    pub fn raw(&mut self) -> &mut Vec<u8> {
        self.seal();
        &mut self.bytes
    }

    pub fn unwritten(&mut self) -> &[u8] {
        self.seal();
        &self.bytes[self.written..]
    }

    /// Lets go of the first `count` bytes of [`unwritten`](Self::unwritten).
    pub fn advance(&mut self, count: usize) {
        self.written += count;
        if self.written >= self.len() {
            self.bytes.drain(..self.written);
            self.written = 0;
        }
    }

    /// Frees the buffer if it is empty and larger than `keep_bytes`.
    pub fn release(&mut self, keep_bytes: usize) {
        if self.bytes.is_empty() && self.bytes.capacity() > keep_bytes {
            self.bytes = Vec::new();
        }
    }

    fn seal(&mut self) {
        if let Some(start) = self.open_frame.take() {
            frame::finish(&mut self.bytes, start);
        }
    }
}
