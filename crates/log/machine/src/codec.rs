//! The one encoding used on the wire and on disk.

use std::io::{self, Write};
use std::marker::PhantomData;

use postcard::ser_flavors::{Flavor, Size};
use serde::{Deserialize, Serialize};

/// Bytes that do not decode as what they should be.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(#[from] postcard::Error);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

#[inline]
pub fn append<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("a vector takes any value");
}

/// The length of the value's encoding.
pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("any value has a size")
}

/// Encodes a large value without holding all of its encoding in memory.
pub fn write<T: Serialize + ?Sized>(value: &T, to: &mut dyn Write) -> io::Result<()> {
    let stream = Stream { buffer: Vec::new(), to, written: Ok(()) };
    postcard::serialize_with_flavor(value, stream).expect("a stream takes any value")
}

/// Decodes a value that fills `bytes` exactly.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(postcard::Error::DeserializeBadEncoding)),
    }
}

/// Decodes a value from the front of `bytes`, and leaves the rest there.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

/// Decodes values that were appended one after another. Ends after the first error.
pub fn decode_each<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Each<'a, T> {
    Each { rest: bytes, item: PhantomData }
}

pub struct Each<'a, T> {
    rest: &'a [u8],
    item: PhantomData<T>,
}

impl<'a, T> Each<'a, T> {
    /// The bytes that have not been decoded yet.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }
}

impl<'a, T: Deserialize<'a>> Iterator for Each<'a, T> {
    type Item = Result<T, Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = std::mem::take(&mut self.rest);
        if bytes.is_empty() {
            return None;
        }
        Some(postcard::take_from_bytes(bytes).map_err(Malformed).map(|(value, rest)| {
            self.rest = rest;
            value
        }))
    }
}

const LONGEST_VARINT_BYTES: usize = 10;

struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Every number comes this way, just written a byte at a time. Copying it as a block
        // would be a call, and a stall until those writes have reached the cache.
        if bytes.len() <= LONGEST_VARINT_BYTES {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

const STREAM_BUFFER_BYTES: usize = 32 << 10;

/// Keeps the writer's first error, which postcard's own writer would replace with one of its own.
struct Stream<'a> {
    buffer: Vec<u8>,
    to: &'a mut dyn Write,
    written: io::Result<()>,
}

impl Stream<'_> {
    #[inline]
    fn drain_from(&mut self, least_bytes: usize) {
        if self.buffer.len() >= least_bytes {
            if self.written.is_ok() {
                self.written = self.to.write_all(&self.buffer);
            }
            self.buffer.clear();
        }
    }
}

impl Flavor for Stream<'_> {
    type Output = io::Result<()>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        Append(&mut self.buffer).try_push(byte)
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.drain_from(STREAM_BUFFER_BYTES);
        Append(&mut self.buffer).try_extend(bytes)
    }

    fn finalize(mut self) -> postcard::Result<io::Result<()>> {
        self.drain_from(0);
        Ok(self.written)
    }
}
