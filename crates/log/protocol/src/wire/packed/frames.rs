//! Compresses records so that no Zstandard frame holds the bytes of two principals.
//!
//! TLS does not hide lengths. A tenant whose write shared a frame with another's would see, in the
//! length of a packet or of an archive's segment, whether it had guessed the other's path.

use std::cell::RefCell;

use zstd::bulk::Compressor;

use super::{LEAST_COMPRESSED_BYTES, saves_enough};
use crate::Principal;
use crate::wire::addressed::Addressed;
use crate::wire::record::{CommandDecoder, Entry};

/// A run of this length is worth a frame, however many other runs there are. Zstandard is slower on
/// shorter ones, so many of those would take the proxy leader's thread.
const LONG_RUN_BYTES: usize = 4 << 10;
/// Whether long bytes are worth it is judged by so many stretches of this length.
const SAMPLED_STRETCHES: usize = 4;
const STRETCH_BYTES: usize = 512;
/// The quickest level that also codes single bytes by their frequency.
const LEVEL: i32 = 1;
/// RFC 8878, section 3.1.1: the magic number, no optional field, and a window of one largest block.
const RAW_FRAME_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 7 << 3];
const MOST_BLOCK_BYTES: usize = 128 << 10;

thread_local! {
    // It only keeps its buffers. What it makes depends on nothing but its input.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
}

/// Consecutive bytes that have one owner.
#[derive(Clone, Copy)]
pub(super) struct Run {
    /// `None` for replicas' votes and messages, which may hold any tenant's paths.
    pub owner: Option<Principal>,
    pub bytes: usize,
}

impl Run {
    /// Divides a slice's encoded records into runs. No batcher writes garbled ones, which count as
    /// those of the principal that no certificate has.
    pub fn all_in(records: &[u8]) -> Vec<Run> {
        let (mut entries, mut decoder) = (Entry::each(records), CommandDecoder::default());
        let (mut runs, mut unread) = (Vec::new(), records.len());
        while let Some(entry) = entries.next() {
            let owner = match entry {
                Entry::Command(record) => Some(decoder.principal(record).unwrap_or_default()),
                // A record whose body lies among the common ones has no owner here.
                Entry::Addressed(envelope) => match envelope.open(&[]).map(|it| it.record) {
                    Some(Addressed::Transaction { command, .. }) => Some(command.principal),
                    Some(Addressed::Read { principal, .. }) => Some(principal),
                    _ => None,
                },
            };
            Run { owner, bytes: unread - entries.unread_bytes() }.add_to(&mut runs);
            unread = entries.unread_bytes();
        }
        if unread > 0 || runs.is_empty() {
            Run { owner: Some(Principal::default()), bytes: unread }.add_to(&mut runs);
        }
        runs
    }

    #[inline]
    pub fn add_to(self, runs: &mut Vec<Run>) {
        match runs.last_mut() {
            Some(last) if last.owner == self.owner => last.bytes += self.bytes,
            _ => runs.push(self),
        }
    }
}

/// Frames that together decompress to `bytes`, which consist of `runs`. `None` unless they are shorter,
/// since a reader takes a piece of the full length for one that is not compressed.
pub(super) fn frames_of(bytes: &[u8], runs: &[Run]) -> Option<Vec<u8>> {
    let least_bytes = (bytes.len() / 2).clamp(LEAST_COMPRESSED_BYTES, LONG_RUN_BYTES);
    let (mut frames, mut framed, mut end) = (Vec::new(), 0, 0);
    for run in runs {
        let start = end;
        end += run.bytes;
        let own = &bytes[start..end];
        let is_worth_trying = run.owner.is_some() && own.len() >= least_bytes && sample_gains(own);
        if let Some(frame) = is_worth_trying.then(|| frame_of(own)).flatten() {
            append_raw_frame(&bytes[framed..start], &mut frames);
            frames.extend_from_slice(&frame);
            framed = end;
        }
    }
    if framed == 0 {
        return None;
    }
    append_raw_frame(&bytes[framed..], &mut frames);
    (frames.len() < bytes.len()).then_some(frames)
}

/// Short bytes are not sampled.
pub(super) fn sample_gains(bytes: &[u8]) -> bool {
    let step = bytes.len() / SAMPLED_STRETCHES;
    if step < 4 * STRETCH_BYTES {
        return true;
    }
    let stretches: [_; SAMPLED_STRETCHES] =
        std::array::from_fn(|it| &bytes[it * step..][..STRETCH_BYTES]);
    frame_of(&stretches.concat()).is_some()
}

/// `None` unless it saves enough.
fn frame_of(bytes: &[u8]) -> Option<Vec<u8>> {
    let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).ok()?;
    saves_enough(bytes.len(), frame.len()).then_some(frame)
}

/// Appends a frame that holds `bytes` as they are, if there are any. The library cannot make one.
fn append_raw_frame(bytes: &[u8], frames: &mut Vec<u8>) {
    if bytes.is_empty() {
        return;
    }
    frames.extend_from_slice(&RAW_FRAME_HEADER);
    let last = (bytes.len() - 1) / MOST_BLOCK_BYTES;
    for (index, block) in bytes.chunks(MOST_BLOCK_BYTES).enumerate() {
        // The lowest bit marks the last block, and the next two are 0 for a raw one.
        let header = (block.len() as u32) << 3 | u32::from(index == last);
        frames.extend_from_slice(&header.to_le_bytes()[..3]);
        frames.extend_from_slice(block);
    }
}
