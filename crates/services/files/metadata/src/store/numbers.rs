//! Reads and writes the numbers of a stored record a word at a time, in the encoding of the codec.
//!
//! The codec takes a branch for each byte, and the lengths of sizes and owners cannot be predicted.
//! This is only for bytes that the store has packed or validated itself.

use std::num::NonZero;

use gridlog_machine::codec;

use crate::search::vector;

/// The bit of each byte which says that another follows.
const CONTINUES: u64 = 0x8080_8080_8080_8080;
const WORD_BYTES: usize = size_of::<u64>();
const VECTOR_BYTES: usize = 16;

pub struct Reader<'a> {
    pub bytes: &'a [u8],
    pub at: usize,
}

impl Reader<'_> {
    #[inline(always)]
    pub fn number(&mut self) -> u64 {
        let word = self.word();
        let ends = !word & CONTINUES;
        if ends == 0 {
            let (number, rest_bytes) = long_number(&self.bytes[self.at..]);
            self.at = self.bytes.len() - rest_bytes;
            return number;
        }
        self.at += ends.trailing_zeros() as usize / 8 + 1;
        let bits = word & (ends ^ (ends - 1));
        let bits = bits & 0x007f_007f_007f_007f | (bits & 0x7f00_7f00_7f00_7f00) >> 1;
        let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
        bits & 0x0fff_ffff | bits >> 32 << 28
    }

    #[inline(always)]
    pub fn number_if(&mut self, is_present: bool) -> u64 {
        if is_present { self.number() } else { 0 }
    }

    /// Returns the length of the number that it has passed.
    #[inline(always)]
    pub fn skip(&mut self) -> usize {
        let start = self.at;
        self.number();
        self.at - start
    }

    /// The next eight bytes, with zeros for those beyond the end.
    #[inline(always)]
    fn word(&self) -> u64 {
        let Some(last) = self.bytes.len().checked_sub(WORD_BYTES) else {
            return short_word(&self.bytes[self.at..]);
        };
        let start = self.at.min(last);
        let word = self.bytes[start..].first_chunk().expect("it starts no later than the last");
        u64::from_le_bytes(*word) >> (8 * (self.at - start))
    }
}

/// Where the number that ends at `end` begins. It must follow another. `None` if it has more than eight
/// bytes, or ends within the first word.
#[inline(always)]
pub fn start_of_number(bytes: &[u8], end: usize) -> Option<usize> {
    let before_last = bytes.get(..end.checked_sub(1)?)?.last_chunk()?;
    let ends = NonZero::new(!u64::from_le_bytes(*before_last) & CONTINUES)?;
    Some(end - 1 - ends.leading_zeros() as usize / 8)
}

/// Where a record's first numbers end: `ALWAYS` of them after its flags, and one more for each of `optional`
/// that holds. `None` if that is not within two vectors.
#[inline(always)]
pub fn end_of_head<const ALWAYS: usize>(record: &[u8], optional: [bool; 3]) -> Option<usize> {
    let second = record.len().checked_sub(VECTOR_BYTES)?.min(VECTOR_BYTES);
    let ends_from = |at| (!vector(record, at).to_bitmask() & 0xffff) << at;
    let drop_first = |ends: u32, is_dropped: bool| ends & ends.wrapping_sub(is_dropped.into());
    let ends = (ends_from(0) | ends_from(second)) & !1;
    let ends = (1..ALWAYS).map(|_| true).chain(optional).fold(ends, drop_first);
    NonZero::new(ends).map(|ends| ends.trailing_zeros() as usize + 1)
}

#[cold]
fn short_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |later, &byte| later << 8 | u64::from(byte))
}

/// The number, and how many bytes follow it.
#[cold]
fn long_number(mut bytes: &[u8]) -> (u64, usize) {
    (codec::take(&mut bytes).expect("only whole numbers are stored"), bytes.len())
}

/// The encoding of a number below 2^56, and its length.
#[inline(always)]
fn encode_short(number: u64) -> ([u8; WORD_BYTES], usize) {
    let bits = number & 0x0fff_ffff | number >> 28 << 32;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x0fff_c000_0fff_c000) << 2;
    let bits = bits & 0x007f_007f_007f_007f | (bits & 0x3f80_3f80_3f80_3f80) << 1;
    let last_at = (bits | 1).ilog2() & !7;
    ((bits | CONTINUES & !(u64::MAX << last_at)).to_le_bytes(), last_at as usize / 8 + 1)
}

/// Appends what [`codec::append`] would.
#[inline(always)]
pub fn append_number(number: u64, to: &mut Vec<u8>) {
    if number >> 56 != 0 {
        return codec::append(&number, to);
    }
    let ((word, length), start) = (encode_short(number), to.len());
    to.extend_from_slice(&word);
    to.truncate(start + length);
}

/// Writes into a buffer that has a word to spare beyond all that it is given.
pub struct Writer<'a, const BYTES: usize> {
    pub bytes: &'a mut [u8; BYTES],
    pub at: usize,
}

impl<const BYTES: usize> Writer<'_, BYTES> {
    #[inline(always)]
    pub fn number(&mut self, number: u64) {
        if number >> 56 != 0 {
            self.at += write_long_number(number, &mut self.bytes[self.at..]);
            return;
        }
        let (word, length) = encode_short(number);
        self.bytes[self.at..self.at + WORD_BYTES].copy_from_slice(&word);
        self.at += length;
    }

    #[inline(always)]
    pub fn number_unless_zero(&mut self, number: u64) {
        if number != 0 {
            self.number(number);
        }
    }

    #[inline(always)]
    pub fn copy(&mut self, bytes: &[u8]) {
        self.bytes[self.at..self.at + bytes.len()].copy_from_slice(bytes);
        self.at += bytes.len();
    }
}

#[cold]
fn write_long_number(number: u64, to: &mut [u8]) -> usize {
    postcard::to_slice(&number, to).expect("the buffer has room").len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_of_any_length_has_the_codecs_encoding_wherever_it_lies() {
        let around = |bit: u32| [(1 << bit) - 1, 1 << bit, 0xa5c3_96f0_1e87_d24b >> bit];
        for number in (0..64).flat_map(around).chain([u64::MAX]) {
            let (expected, mut appended) = (codec::encode(&number), Vec::new());
            let mut writer = Writer { bytes: &mut [0xff; 24], at: 3 };
            writer.number(number);
            append_number(number, &mut appended);
            assert_eq!((&writer.bytes[3..writer.at], &appended), (&expected[..], &expected));
            for (before, after) in (0..10).flat_map(|before| (0..10).map(move |it| (before, it))) {
                let bytes = [&vec![0xff; before], &expected[..], &vec![0xff; after]].concat();
                let mut reader = Reader { bytes: &bytes, at: before };
                assert_eq!((reader.number(), reader.at), (number, before + expected.len()));
            }
        }
    }
}
