//! The checksummed frames that every file is made of.
//!
//! ```text
//! frame:    length: u32 | check of the length: u32 | hash of the payload: u64 | payload
//! preamble: a frame with no salt, holding  kind: [u8; 8] | version: u32 | salt: u64
//! ```
//!
//! Both checks take a [`Salt`], so frames left over from a file's earlier use do not verify.

use std::io;

use gridlog_protocol::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub const HEADER_BYTES: usize = 16;
pub const PREAMBLE_BYTES: usize = HEADER_BYTES + 20;
/// No payload is larger.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 20;

/// Tells one use of a file from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub u64);

/// What a file holds, and in which layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    pub kind: [u8; 8],
    pub version: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("it ends in the middle of a record")]
    Truncated,
    #[error("a record does not match its checksum")]
    Damaged,
    #[error("it is another kind of file")]
    WrongKind,
    #[error(
        "it has format version {found}, and this program reads {known}; run the release that wrote it"
    )]
    UnknownVersion { found: u32, known: u32 },
}

impl From<BadFrame> for io::Error {
    fn from(bad: BadFrame) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, bad)
    }
}

impl Salt {
    /// A salt for the frame at `offset` alone, so that a write which lands in the wrong place, or
    /// a payload that imitates a frame, does not verify.
    pub fn at(self, offset: u64) -> Salt {
        Salt(self.0 ^ offset.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// This library of XXH3 chooses the widest instructions that the processor has when it runs.
    fn hash(self, bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.0, bytes)
    }

    fn length_check(self, length: [u8; 4]) -> [u8; 4] {
        // Never zero, so that blank space is never a header.
        (self.hash(&length) as u32 | 1).to_le_bytes()
    }
}

/// Appends a frame whose payload is whatever `fill` appends.
pub fn append(salt: Salt, bytes: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; HEADER_BYTES]);
    fill(bytes);
    let (header, payload) = bytes[start..].split_at_mut(HEADER_BYTES);
    assert!(payload.len() <= MAX_PAYLOAD_BYTES, "a record is too large to be read back");
    let length = (payload.len() as u32).to_le_bytes();
    header[..4].copy_from_slice(&length);
    header[4..8].copy_from_slice(&salt.length_check(length));
    header[8..].copy_from_slice(&salt.hash(payload).to_le_bytes());
}

/// Appends a frame that holds one encoded value.
pub fn append_value<T: Serialize + ?Sized>(salt: Salt, bytes: &mut Vec<u8>, value: &T) {
    append(salt, bytes, |bytes| codec::append(value, bytes));
}

/// The payload of the frame that `bytes` starts with, and what follows it.
pub fn split(salt: Salt, bytes: &[u8]) -> Result<(&[u8], &[u8]), BadFrame> {
    let (header, rest) = bytes.split_first_chunk().ok_or(BadFrame::Truncated)?;
    let length = payload_length(salt, header)?;
    let (payload, rest) = rest.split_at_checked(length).ok_or(BadFrame::Truncated)?;
    verify(salt, header, payload)?;
    Ok((payload, rest))
}

/// Reads the next frame's payload into `payload`. False if the stream ends where a frame would
/// begin. A bad frame is an error of kind [`io::ErrorKind::InvalidData`] that holds a [`BadFrame`].
pub fn read(salt: Salt, from: &mut impl io::Read, payload: &mut Vec<u8>) -> io::Result<bool> {
    if fill(from, HEADER_BYTES, payload)? == 0 {
        return Ok(false);
    }
    let header = *payload.first_chunk().ok_or(BadFrame::Truncated)?;
    let length = payload_length(salt, &header)?;
    if fill(from, length, payload)? < length {
        return Err(BadFrame::Truncated.into());
    }
    verify(salt, &header, payload)?;
    Ok(true)
}

fn fill(from: &mut impl io::Read, length: usize, buffer: &mut Vec<u8>) -> io::Result<usize> {
    buffer.clear();
    buffer.reserve(length);
    io::Read::read_to_end(&mut io::Read::take(from, length as u64), buffer)
}

/// Whether these bytes could be a frame's header, with some salt.
pub fn may_be_header(header: &[u8; HEADER_BYTES]) -> bool {
    let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]);
    header[4] & 1 == 1 && length as usize <= MAX_PAYLOAD_BYTES
}

fn payload_length(salt: Salt, header: &[u8; HEADER_BYTES]) -> Result<usize, BadFrame> {
    let encoded = [header[0], header[1], header[2], header[3]];
    let length = u32::from_le_bytes(encoded) as usize;
    let sound = may_be_header(header) && header[4..8] == salt.length_check(encoded);
    sound.then_some(length).ok_or(BadFrame::Damaged)
}

fn verify(salt: Salt, header: &[u8; HEADER_BYTES], payload: &[u8]) -> Result<(), BadFrame> {
    let sound = header[8..] == salt.hash(payload).to_le_bytes();
    sound.then_some(()).ok_or(BadFrame::Damaged)
}

impl Format {
    /// The first [`PREAMBLE_BYTES`] of a file whose frames have this salt.
    pub fn preamble(self, salt: Salt) -> Vec<u8> {
        let fields = [&self.kind[..], &self.version.to_le_bytes(), &salt.0.to_le_bytes()];
        let mut bytes = Vec::new();
        append(Salt::default(), &mut bytes, |bytes| bytes.extend(fields.concat()));
        bytes
    }

    /// Checks the preamble that `bytes` starts with, and gives its salt and what follows it.
    pub fn split(self, bytes: &[u8]) -> Result<(Salt, &[u8]), BadFrame> {
        let (fields, rest) = split(Salt::default(), bytes)?;
        let fields = fields.strip_prefix(&self.kind).ok_or(BadFrame::WrongKind)?;
        let (version, salt) = fields.split_first_chunk().ok_or(BadFrame::WrongKind)?;
        let found = u32::from_le_bytes(*version);
        if found != self.version {
            return Err(BadFrame::UnknownVersion { found, known: self.version });
        }
        let salt = salt.try_into().map_err(|_| BadFrame::WrongKind)?;
        Ok((Salt(u64::from_le_bytes(salt)), rest))
    }

    /// Whether a file is of this kind, in any version.
    pub fn is_kind_of(self, file: &[u8]) -> bool {
        matches!(self.split(file), Ok(_) | Err(BadFrame::UnknownVersion { .. }))
    }

    /// Reads and checks a preamble, failing as [`read`] does.
    pub fn read(self, from: &mut impl io::Read) -> io::Result<Salt> {
        let mut bytes = Vec::new();
        fill(from, PREAMBLE_BYTES, &mut bytes)?;
        Ok(self.split(&bytes)?.0)
    }

    /// A whole file that holds one value.
    pub fn encode<T: Serialize>(self, value: &T) -> Vec<u8> {
        let mut bytes = self.preamble(Salt::default());
        append_value(Salt::default(), &mut bytes, value);
        bytes
    }

    pub fn decode<T: DeserializeOwned>(self, file: &[u8]) -> Result<T, BadFrame> {
        let (salt, rest) = self.split(file)?;
        match split(salt, rest)? {
            (payload, []) => codec::decode(payload).map_err(|_| BadFrame::Damaged),
            _ => Err(BadFrame::Damaged),
        }
    }
}
