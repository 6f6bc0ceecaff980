//! Finds out that the length of an unfinished frame has been damaged.
//!
//! The checksum covers only the payload. A length that has grown would have all later frames taken for
//! that payload, which on a quiet link goes on for hours. No timeout can tell that from a large frame on
//! a thin link, and a check in the header would not reach peers of earlier releases.
//!
//! The sign of such damage is a piece of the stream that begins with a sound frame. It is no proof, since
//! a payload may hold any bytes. The proof is that a part of the payload matches the header's checksum.

use std::hash::Hasher;

use twox_hash::XxHash3_64;

use super::{FrameError, HEADER_BYTES, length, take};

/// So much of the payload is searched for each sign, which bounds the time of one read.
const STEP_BYTES: usize = 256 << 10;
/// TCP's smallest full segment. A sender does not keep cutting one frame into shorter pieces.
const SEGMENT_BYTES: usize = 536;
/// So many signs that are shorter count as proof too, since the damage may have spoiled the checksum.
const SHORT_SIGNS: u8 = 8;

/// The state of that check, for one frame.
#[derive(Debug, Default)]
pub(super) struct LengthCheck {
    searched_bytes: usize,
    short_signs: u8,
}

impl LengthCheck {
    /// `partial` is all that has arrived of the frame, and it ends with `piece`.
    pub fn on_piece(
        &mut self,
        partial: &[u8],
        piece: &[u8],
        limit: usize,
    ) -> Result<(), FrameError> {
        if !matches!(take(&mut { piece }, limit), Ok(Some([_, ..]))) {
            return Ok(());
        }
        self.short_signs += u8::from(piece.len() < SEGMENT_BYTES);
        let is_damaged = self.short_signs >= SHORT_SIGNS || self.finds_true_end(partial, limit);
        if is_damaged { Err(FrameError::Garbled) } else { Ok(()) }
    }

    fn finds_true_end(&mut self, partial: &[u8], limit: usize) -> bool {
        let (header, payload) = partial.split_at(HEADER_BYTES);
        let (mut hasher, mut hashed) = (XxHash3_64::new(), 0);
        let next_headers = payload.array_windows().enumerate().skip(self.searched_bytes);
        next_headers.take(STEP_BYTES).any(|(end, next_header)| {
            self.searched_bytes = end + 1;
            length(next_header, limit).is_ok_and(|it| it > 0) && {
                hasher.write(&payload[std::mem::replace(&mut hashed, end)..end]);
                header[4..] == (hasher.finish() as u32).to_le_bytes()
            }
        })
    }
}
