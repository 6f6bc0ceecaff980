//! Cuts a stream of bytes into checked frames.
//!
//! ```text
//! length: u32 | checksum: u32 | payload: `length` bytes        (little-endian)
//! ```
//!
//! TCP's own checksum lets through about one damaged packet in 65,536, and a damaged command would
//! be replicated faithfully.

mod length_check;

use std::ops::Deref;

use twox_hash::XxHash3_64;

use self::length_check::LengthCheck;

pub const HEADER_BYTES: usize = 8;
/// Records share a frame until it is this long, which keeps down what a reader must copy.
pub const FULL_BYTES: usize = 16 << 10;
/// Once this much of a frame has arrived, there is room made for all of it. A buffer that kept
/// doubling would be copied into fresh pages each time, and the event loop would stop for that.
const RESERVE_AFTER_BYTES: usize = 32 << 10;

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

/// This library of XXH3 chooses the widest instructions that the processor has when it runs.
fn checksum(payload: &[u8]) -> u32 {
    XxHash3_64::oneshot(payload) as u32
}

/// The payload of one frame.
#[derive(Debug)]
pub enum Payload<'a> {
    /// The frame arrived in one piece, and this is where it lies.
    InPlace(&'a [u8]),
    /// The frame arrived in several pieces. This is all of it, with its header.
    Assembled(Vec<u8>),
}

impl Deref for Payload<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Payload::InPlace(payload) => payload,
            Payload::Assembled(frame) => &frame[HEADER_BYTES..],
        }
    }
}

/// Finds the frames in a stream that arrives in arbitrary pieces.
///
/// Whole frames are passed on where they lie. Only a frame that straddles two pieces is copied.
/// A header alone takes no memory, whatever length it claims.
#[derive(Debug)]
pub struct Deframer {
    limit: usize,
    partial: Vec<u8>,
    length_check: Option<LengthCheck>,
}

impl Deframer {
    /// `limit` is the largest payload to accept.
    pub fn new(limit: usize) -> Deframer {
        Deframer { limit, partial: Vec::new(), length_check: None }
    }

    /// The same, but it finds a damaged length without waiting for so many bytes. This is for frames
    /// from a node. A client could make the search costly, and it leaves a silent connection by itself.
    pub fn checking_lengths(limit: usize) -> Deframer {
        Deframer { length_check: Some(LengthCheck::default()), ..Deframer::new(limit) }
    }

    /// The memory that it holds for an unfinished frame.
    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    /// Calls `on_frame` with each payload that `bytes` completes, and stops at the first error.
    pub fn feed<E: From<FrameError>>(
        &mut self,
        bytes: &[u8],
        mut on_frame: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.feed_owned(bytes, |payload| on_frame(&payload))
    }

    /// The same as [`feed`](Self::feed), for a caller that may keep a frame and need not copy it.
    pub fn feed_owned<E: From<FrameError>>(
        &mut self,
        mut bytes: &[u8],
        mut on_frame: impl FnMut(Payload<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.partial.is_empty() {
            let piece = bytes;
            self.top_up(HEADER_BYTES, &mut bytes);
            let Some(header) = self.partial.first_chunk() else { return Ok(()) };
            let frame_bytes = HEADER_BYTES + length(header, self.limit)?;
            if self.partial.len() + bytes.len() >= RESERVE_AFTER_BYTES {
                self.partial.reserve_exact(frame_bytes - self.partial.len());
            }
            self.top_up(frame_bytes, &mut bytes);
            if take(&mut &self.partial[..], self.limit)?.is_none() {
                if let Some(check) = &mut self.length_check {
                    check.on_piece(&self.partial, piece, self.limit)?;
                }
                return Ok(());
            }
            self.length_check.iter_mut().for_each(|check| *check = LengthCheck::default());
            on_frame(Payload::Assembled(std::mem::take(&mut self.partial)))?;
        }
        while let Some(payload) = take(&mut bytes, self.limit)? {
            on_frame(Payload::InPlace(payload))?;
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
