//! Cuts a stream of bytes into checked frames.
//!
//! ```text
//! length: u32 | checksum: u32 | payload: `length` bytes        (little-endian)
//! ```
//!
//! TCP's own checksum lets through about one damaged packet in 65,536, and a damaged command would
//! be replicated faithfully.

use xxhash_rust::xxh3::xxh3_64;

pub const HEADER_BYTES: usize = 8;

/// After either of these the stream has lost its place, and the connection must be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame claims {length} bytes, over the limit of {limit}")]
    Oversized { length: usize, limit: usize },
    #[error("a frame does not match its checksum")]
    Garbled,
}

/// Appends `payload` to `out` as one frame.
pub fn append(payload: &[u8], out: &mut Vec<u8>) {
    let start = begin(out);
    out.extend_from_slice(payload);
    finish(out, start);
}

/// Opens a frame at the end of `out`, so that its payload can be written in place.
pub fn begin(out: &mut Vec<u8>) -> usize {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    start
}

/// Closes the frame that [`begin`] opened at `start`. Its payload is the rest of `out`.
pub fn finish(out: &mut [u8], start: usize) {
    let (header, payload) = out[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("every frame limit is below 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&checksum(payload).to_le_bytes());
}

/// Takes the first frame off `bytes` and returns its payload, if all of it is there.
pub fn take<'a>(bytes: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, FrameError> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let Some((payload, rest)) = rest.split_at_checked(length(header, limit)?) else {
        return Ok(None);
    };
    if header[4..] != checksum(payload).to_le_bytes() {
        return Err(FrameError::Garbled);
    }
    *bytes = rest;
    Ok(Some(payload))
}

fn length(&[a, b, c, d, ..]: &[u8; HEADER_BYTES], limit: usize) -> Result<usize, FrameError> {
    let length = u32::from_le_bytes([a, b, c, d]) as usize;
    if length > limit { Err(FrameError::Oversized { length, limit }) } else { Ok(length) }
}

fn checksum(payload: &[u8]) -> u32 {
    xxh3_64(payload) as u32
}

/// Finds the frames in a stream that arrives in arbitrary pieces.
///
/// Whole frames are passed on where they lie. Only a frame that straddles two pieces is copied,
/// and memory follows the bytes that have arrived, never the length that a header claims.
#[derive(Debug)]
pub struct Deframer {
    limit: usize,
    partial: Vec<u8>,
}

impl Deframer {
    /// `limit` is the largest payload to accept.
    pub fn new(limit: usize) -> Deframer {
        Deframer { limit, partial: Vec::new() }
    }

    /// The bytes of an unfinished frame that it holds.
    pub fn held_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Calls `on_frame` with each payload that `bytes` completes, and stops at the first error.
    pub fn feed<E: From<FrameError>>(
        &mut self,
        mut bytes: &[u8],
        mut on_frame: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.partial.is_empty() {
            self.top_up(HEADER_BYTES, &mut bytes);
            let Some(header) = self.partial.first_chunk() else { return Ok(()) };
            self.top_up(HEADER_BYTES + length(header, self.limit)?, &mut bytes);
            let Some(payload) = take(&mut &self.partial[..], self.limit)? else { return Ok(()) };
            on_frame(payload)?;
        }
        while let Some(payload) = take(&mut bytes, self.limit)? {
            on_frame(payload)?;
        }
        self.partial = bytes.to_vec();
        Ok(())
    }

    fn top_up(&mut self, to_length: usize, bytes: &mut &[u8]) {
        let wanted = to_length.saturating_sub(self.partial.len()).min(bytes.len());
        let (head, rest) = bytes.split_at(wanted);
        self.partial.extend_from_slice(head);
        *bytes = rest;
    }
}
