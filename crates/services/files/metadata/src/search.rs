//! Finding a byte among a few dozen. At that length `memchr` spends longer on being called, and on
//! branches that cannot be predicted, than on searching.

use wide::u8x16;

pub const WINDOW_BYTES: usize = 64;

/// A bit for each place that holds `byte`.
#[inline]
pub fn places_of(byte: u8, window: &[u8; WINDOW_BYTES]) -> u64 {
    let in_part =
        |part: &[u8; 16]| u8x16::from_array(*part).simd_eq(u8x16::splat(byte)).to_bitmask();
    window.as_chunks().0.iter().rev().fold(0, |later, part| later << 16 | u64::from(in_part(part)))
}

/// The sixteen bytes from `at`.
#[inline(always)]
pub fn vector(bytes: &[u8], at: usize) -> u8x16 {
    u8x16::from_array(*bytes[at..].first_chunk().expect("the caller has checked the length"))
}

/// As [`str::from_utf8`], but several times faster for a path.
#[inline(always)]
pub fn as_text(bytes: &[u8]) -> Option<&str> {
    let any_in = |window: &[u8; WINDOW_BYTES]| {
        vector(window, 0) | vector(window, 16) | vector(window, 32) | vector(window, 48)
    };
    if let Some(last) = bytes.last_chunk()
        && bytes.as_chunks().0.iter().fold(any_in(last), |any, it| any | any_in(it)).to_bitmask()
            == 0
    {
        // The library takes three times as long, since it copies the last bytes before it reads them.
        #[allow(unsafe_code)]
        // SAFETY: the windows cover every byte, and none has its highest bit set. So all are ASCII.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    simdutf8::basic::from_utf8(bytes).ok()
}

#[inline]
pub fn first_slash(path: &[u8]) -> Option<usize> {
    match path.first_chunk().map_or(0, |window| places_of(b'/', window)) {
        0 => memchr::memchr(b'/', path),
        places => Some(places.trailing_zeros() as usize),
    }
}

#[inline]
pub fn last_slash(path: &[u8]) -> Option<usize> {
    match path.last_chunk().map_or(0, |window| places_of(b'/', window)) {
        0 => memchr::memrchr(b'/', path),
        places => Some(path.len() - 1 - places.leading_zeros() as usize),
    }
}

#[inline]
pub fn count_slashes(bytes: &[u8]) -> usize {
    let Some(last) = bytes.last_chunk() else { return memchr::memchr_iter(b'/', bytes).count() };
    // Not every x86-64 processor has an instruction that counts bits, but all can add up a vector's bytes.
    static COUNTED: [[u8; WINDOW_BYTES]; 2] = [[0; _], [1; _]];
    let count = |window: &[u8; WINDOW_BYTES], counted: &[u8]| {
        let weights = window.iter().zip(&counted[..WINDOW_BYTES]);
        let slashes = weights.map(|(&byte, &weight)| u8::from(byte == b'/') & weight);
        usize::from(slashes.fold(0, u8::wrapping_add))
    };
    let (windows, rest) = bytes.as_chunks();
    // The last window overlaps the one before, so only its end is new.
    let at_end = count(last, &COUNTED.as_flattened()[rest.len()..]);
    windows.iter().map(|window| count(window, &COUNTED[1])).sum::<usize>() + at_end
}

/// How many bytes at the start are the same in both.
#[inline]
pub fn shared_prefix_len(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(ours, theirs)| ours == theirs).count();
    start
        + one[start..]
            .iter()
            .zip(&other[start..])
            .take_while(|(ours, theirs)| ours == theirs)
            .count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_that_is_not_ascii_is_seen_wherever_it_is() {
        for (length, at) in (1..300).flat_map(|length| (0..length).map(move |at| (length, at))) {
            let mut bytes = vec![b'a'; length];
            assert_eq!(as_text(&bytes).map(str::len), Some(length));
            bytes[at] = 0xa9;
            assert_eq!(as_text(&bytes), None);
            bytes.insert(at, 0xc3);
            assert_eq!(as_text(&bytes).map(str::len), Some(length + 1));
        }
    }

    #[test]
    fn slashes_are_found_inside_and_outside_the_window() {
        for length in [1, 63, 64, 65, 150] {
            let mut path = vec![b'a'; length];
            assert_eq!((first_slash(&path), last_slash(&path)), (None, None));
            for (first, last) in (0..length).flat_map(|last| [(last / 2, last), (last, last)]) {
                path.fill(b'a');
                (path[first], path[last]) = (b'/', b'/');
                assert_eq!((first_slash(&path), last_slash(&path)), (Some(first), Some(last)));
                assert_eq!(count_slashes(&path), 1 + usize::from(first != last));
            }
        }
    }
}
