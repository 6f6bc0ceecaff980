//! Requests that have been read from a client's socket, but not yet served.
//!
//! One frame may hold hundreds of thousands of requests, so serving stops in the middle of a frame
//! when the turn's budget is spent. The socket is not read again until the rest has been served,
//! which bounds this buffer by one frame and one read.

use std::collections::VecDeque;

use crate::frame::Payload;

/// Invariant: a read completes at most one frame that began in an earlier read, and that one comes
/// first. So `assembled` is served before `copied`.
#[derive(Default)]
pub struct Unserved {
    /// A frame that took several reads. It may be long, so it is kept as it is and not copied.
    assembled: Vec<u8>,
    /// How many bytes at the end of `assembled` have yet to be served.
    assembled_left: usize,
    /// The payloads of frames that came in one read.
    copied: Vec<u8>,
    /// Where the next request in `copied` begins.
    next: usize,
    /// Where each unfinished frame in `copied` ends.
    frame_ends: VecDeque<usize>,
}

impl Unserved {
    pub fn is_empty(&self) -> bool {
        self.assembled_left == 0 && self.frame_ends.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        let frame_ends = self.frame_ends.capacity() * size_of::<usize>();
        self.assembled.capacity() + self.copied.capacity() + frame_ends
    }

    /// Keeps the last `left_bytes` of a frame for a later turn.
    #[inline]
    pub fn push(&mut self, payload: Payload<'_>, left_bytes: usize) {
        match payload {
            _ if left_bytes == 0 => {}
            Payload::Assembled(frame) => {
                assert!(self.is_empty(), "a socket is not read while it has unserved requests");
                (self.assembled, self.assembled_left) = (frame, left_bytes);
            }
            Payload::InPlace(payload) => {
                self.copied.extend_from_slice(&payload[payload.len() - left_bytes..]);
                self.frame_ends.push_back(self.copied.len());
            }
        }
    }

    /// What is left of the oldest frame.
    pub fn front(&self) -> Option<&[u8]> {
        match self.assembled_left {
            0 => self.frame_ends.front().map(|&end| &self.copied[self.next..end]),
            left => Some(&self.assembled[self.assembled.len() - left..]),
        }
    }

    /// All but `left_bytes` of the [`front`](Self::front) have been served.
    pub fn advance(&mut self, left_bytes: usize) {
        if self.assembled_left > 0 {
            self.assembled_left = left_bytes;
        } else {
            self.next = self.frame_ends[0] - left_bytes;
            self.frame_ends.pop_front_if(|_| left_bytes == 0);
        }
        if self.is_empty() {
            *self = Unserved::default();
        }
    }
}
