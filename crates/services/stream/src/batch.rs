//! Packed records: each is its length as a varint, and then its bytes.
//!
//! Records have this one form in a command, in memory, in a checkpoint and in an answer, so they
//! pass from one to the next by copying.

use gridlog_machine::{MAX_COMMAND_BYTES, codec};
use serde_bytes::Bytes;

use crate::Rejection;

pub const MAX_RECORD_BYTES: usize = 255 << 10;
/// The most that one append takes, with the records' lengths. The rest of a command is for the
/// stream's name and the condition.
pub const MAX_BATCH_BYTES: usize = MAX_COMMAND_BYTES - 512;

/// Records that are appended together: all at consecutive positions, or none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    packed: Vec<u8>,
    count: u64,
}

impl Batch {
    pub fn of(records: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<Batch, Rejection> {
        let mut batch = Batch::default();
        records.into_iter().try_for_each(|record| batch.push(record.as_ref()))?;
        Ok(batch)
    }

    /// Adds a record, or changes nothing if the record or the batch would be too large.
    #[inline]
    pub fn push(&mut self, record: &[u8]) -> Result<(), Rejection> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(Rejection::RecordTooLarge);
        }
        let before = self.packed.len();
        codec::append(Bytes::new(record), &mut self.packed);
        if self.packed.len() > MAX_BATCH_BYTES {
            self.packed.truncate(before);
            return Err(Rejection::BatchTooLarge);
        }
        self.count += 1;
        Ok(())
    }

    /// The number of records.
    pub fn len(&self) -> u64 {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn clear(&mut self) {
        self.packed.clear();
        self.count = 0;
    }

    pub fn packed(&self) -> &[u8] {
        &self.packed
    }
}

/// One record among packed ones.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub bytes: &'a [u8],
    /// The same bytes, after their length.
    pub packed: &'a [u8],
}

/// The records in `packed`. It ends early at one that is malformed.
#[inline]
pub(crate) fn unpack(mut packed: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let before = packed;
        let bytes = codec::take::<&[u8]>(&mut packed).ok()?;
        Some(Record { bytes, packed: &before[..before.len() - packed.len()] })
    })
}

/// Checks records that a client has packed, and returns the packed size of the largest.
pub(crate) fn check(packed: &[u8]) -> Result<u64, Rejection> {
    let (mut total, mut largest) = (0, 0);
    for record in unpack(packed) {
        if record.bytes.len() > MAX_RECORD_BYTES {
            return Err(Rejection::RecordTooLarge);
        }
        total += record.packed.len();
        largest = largest.max(record.packed.len());
    }
    match total {
        _ if total != packed.len() => Err(Rejection::Invalid),
        0..=MAX_BATCH_BYTES => Ok(largest as u64),
        _ => Err(Rejection::BatchTooLarge),
    }
}
