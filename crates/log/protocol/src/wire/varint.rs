//! The [codec](crate::codec)'s numbers, for the few fields that every request and answer has. The codec
//! takes several times as many instructions for them.
//!
//! Invariant: these accept and make exactly the bytes that the codec does.

/// The high bit of each byte, which says that another follows.
const MORE: u64 = 0x8080_8080_8080_8080;

#[inline(always)]
pub(super) fn take_u64(from: &mut &[u8]) -> Option<u64> {
    let Some(&word) = from.first_chunk() else { return take_bytewise(from, 0, 0) };
    let word = u64::from_le_bytes(word);
    let ends = !word & MORE;
    let number = pack(word & (ends ^ ends.wrapping_sub(1)));
    if ends == 0 {
        *from = &from[8..];
        return take_bytewise(from, number, 56);
    }
    *from = from.get(ends.trailing_zeros() as usize / 8 + 1..)?;
    Some(number)
}

/// A number may be padded, but only to five bytes.
#[inline(always)]
pub(super) fn take_u32(from: &mut &[u8]) -> Option<u32> {
    let before = from.len();
    take_bytewise(from, 0, 0).filter(|_| before - from.len() <= 5)?.try_into().ok()
}

/// The same, to three.
#[inline(always)]
pub(super) fn take_u16(from: &mut &[u8]) -> Option<u16> {
    let before = from.len();
    take_bytewise(from, 0, 0).filter(|_| before - from.len() <= 3)?.try_into().ok()
}

/// Bytes that follow their length.
#[inline(always)]
pub(super) fn take_string<'a>(from: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_bytewise(from, 0, 0)?.try_into().ok()?;
    from.split_off(..length)
}

#[inline(always)]
fn take_bytewise(from: &mut &[u8], mut number: u64, mut shift: u32) -> Option<u64> {
    loop {
        let &byte = from.split_off_first()?;
        if shift == 63 && byte > 1 {
            return None;
        }
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

/// Joins the low seven bits of each byte.
#[inline(always)]
fn pack(word: u64) -> u64 {
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

#[inline(always)]
pub(super) fn append(mut number: u64, to: &mut Vec<u8>) {
    while number >= 0x80 {
        to.push(number as u8 | 0x80);
        number >>= 7;
    }
    to.push(number as u8);
}

/// Writes at the front of `to`, which must have room for ten bytes, and returns the length.
#[inline(always)]
pub(super) fn put(mut number: u64, to: &mut [u8]) -> usize {
    let mut length = 0;
    while number >= 0x80 {
        to[length] = number as u8 | 0x80;
        (number, length) = (number >> 7, length + 1);
    }
    to[length] = number as u8;
    length + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    /// Every length and every ending, with and without bytes after it.
    #[test]
    fn all_agree_with_the_codec_on_sound_padded_overlong_and_unfinished_numbers() {
        for (filler, length) in
            [0x80, 0xa5, 0xff].into_iter().flat_map(|it| (0..12).map(move |n| (it, n)))
        {
            for (last, after) in (0..=u8::MAX).flat_map(|it| [0, 1, 9].map(|after| (it, after))) {
                let bytes = [vec![filler; length], vec![last], vec![1; after]].concat();
                let (mut ours, mut theirs) = (&bytes[..], &bytes[..]);
                let number = take_u64(&mut ours).map(|it| (it, ours));
                assert_eq!(number, codec::take(&mut theirs).ok().map(|it| (it, theirs)));
                (ours, theirs) = (&bytes, &bytes);
                let short = take_u32(&mut ours).map(|it| (it, ours));
                assert_eq!(short, codec::take(&mut theirs).ok().map(|it| (it, theirs)));
                if let Some((number, _)) = number {
                    let mut appended = Vec::new();
                    append(number, &mut appended);
                    assert_eq!(appended, codec::encode(&number));
                }
            }
        }
    }
}
