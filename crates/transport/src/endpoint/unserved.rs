//! Requests that have been read from a client's socket, but not yet served.
//!
//! One frame may hold hundreds of thousands of requests, so serving stops in the middle of a frame
//! when the turn's budget is spent. The socket is not read again until the rest has been served,
//! which bounds this buffer by one frame and one read.

use std::collections::VecDeque;

#[derive(Default)]
pub struct Unserved {
    bytes: Vec<u8>,
    /// Where the next request begins.
    next: usize,
    /// Where each unfinished frame ends.
    frame_ends: VecDeque<usize>,
}

impl Unserved {
    pub fn is_empty(&self) -> bool {
        self.frame_ends.is_empty()
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.next
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity() + self.frame_ends.capacity() * size_of::<usize>()
    }

    /// Keeps a frame, or the rest of one, for a later turn.
    pub fn push(&mut self, requests: &[u8]) {
        if !requests.is_empty() {
            self.bytes.extend_from_slice(requests);
            self.frame_ends.push_back(self.bytes.len());
        }
    }

    /// What is left of the oldest frame.
    pub fn front(&self) -> Option<&[u8]> {
        self.frame_ends.front().map(|&end| &self.bytes[self.next..end])
    }

    /// All but `left_bytes` of the [`front`](Self::front) have been served.
    pub fn advance(&mut self, left_bytes: usize) {
        self.next = self.frame_ends[0] - left_bytes;
        self.frame_ends.pop_front_if(|_| left_bytes == 0);
        if self.is_empty() {
            *self = Unserved::default();
        }
    }
}
