//! Decodes a long run of values from a stream, without holding all of their encodings at once.

use std::io::{self, Read};

use gridlog_protocol::codec;
use serde::de::DeserializeOwned;

const LEAST_READ_BYTES: usize = 64 << 10;

pub(crate) struct Pieces<'a> {
    from: &'a mut dyn Read,
    buffer: Vec<u8>,
    /// How much of the buffer has been decoded.
    used: usize,
}

impl<'a> Pieces<'a> {
    pub fn new(from: &'a mut dyn Read) -> Self {
        Pieces { from, buffer: Vec::new(), used: 0 }
    }

    /// No length comes before a value, so this reads twice as much after each try that fails.
    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            let mut rest = &self.buffer[self.used..];
            let error = match codec::take(&mut rest) {
                Ok(value) => {
                    self.used = self.buffer.len() - rest.len();
                    return Ok(value);
                }
                Err(error) => error,
            };
            self.buffer.drain(..std::mem::take(&mut self.used));
            let wanted = LEAST_READ_BYTES.max(self.buffer.len()) as u64;
            if (&mut self.from).take(wanted).read_to_end(&mut self.buffer)? == 0 {
                return Err(io::Error::new(io::ErrorKind::InvalidData, error));
            }
        }
    }

    /// All the bytes that have not been decoded.
    pub fn into_rest(mut self) -> io::Result<Vec<u8>> {
        self.buffer.drain(..self.used);
        self.from.read_to_end(&mut self.buffer).map(|_| self.buffer)
    }
}
