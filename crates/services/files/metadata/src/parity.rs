//! Short checksums, which show any one bit that bad memory has changed.

/// The exclusive or of all the words of `bytes`. Each byte is in exactly one word.
#[inline(always)]
pub fn xor_of_words(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let rest = match bytes.last_chunk() {
        // The mask drops what the last whole word has covered.
        Some(&last) => u64::from_le_bytes(last) & !(u64::MAX >> (8 * rest.len())),
        None => rest.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)),
    };
    words.iter().fold(rest, |sum, &word| sum ^ u64::from_le_bytes(word))
}

/// The sum of the 32-bit words of `bytes`, whose length must be a multiple of four.
#[inline]
pub fn sum_of_words(bytes: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if bytes.len() >= BLOCK_BYTES && is_x86_feature_detected!("avx2") {
        #[allow(unsafe_code)]
        // SAFETY: the processor has AVX2, which is all that the function needs.
        return unsafe { sum_with_avx2(bytes) };
    }
    let words = bytes.as_chunks().0.iter();
    words.fold(0, |sum, &word| sum.wrapping_add(u32::from_le_bytes(word)))
}

#[cfg(target_arch = "x86_64")]
const BLOCK_BYTES: usize = 256;

/// Every write sums a page twice, and this takes a third of the instructions. The last block overlaps
/// the one before, and a mask drops what that has covered.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn sum_with_avx2(bytes: &[u8]) -> u32 {
    use std::arch::x86_64::{__m256i, _mm256_add_epi32, _mm256_and_si256};

    use wide::bytemuck::cast;

    static MASKS: [[u8; BLOCK_BYTES]; 2] = [[0; _], [0xff; _]];
    let at = |block: &[u8], index: usize| cast::<[u8; 32], __m256i>(block.as_chunks().0[index]);
    let (blocks, rest) = bytes.as_chunks::<BLOCK_BYTES>();
    let last = &bytes[bytes.len() - BLOCK_BYTES..];
    let mask = &MASKS.as_flattened()[rest.len()..][..BLOCK_BYTES];
    let mut sums: [__m256i; 4] = cast([0u32; 32]);
    for index in 0..8 {
        let masked = _mm256_and_si256(at(last, index), at(mask, index));
        sums[index % 4] = _mm256_add_epi32(sums[index % 4], masked);
    }
    for block in blocks {
        for index in 0..8 {
            sums[index % 4] = _mm256_add_epi32(sums[index % 4], at(block, index));
        }
    }
    let [a, b, c, d] = sums;
    let all = _mm256_add_epi32(_mm256_add_epi32(a, b), _mm256_add_epi32(c, d));
    cast::<_, [u32; 8]>(all).into_iter().fold(0, u32::wrapping_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_is_summed_once() {
        let bytes =
            Vec::from_iter((0..1200u32).map(|it| (it.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        let mut expected = 0u32;
        for (index, &word) in bytes.as_chunks().0.iter().enumerate() {
            assert_eq!(sum_of_words(&bytes[..4 * index]), expected);
            expected = expected.wrapping_add(u32::from_le_bytes(word));
        }
    }

    #[test]
    fn each_bit_of_the_bytes_changes_exactly_one_bit_of_the_result() {
        for length in 1..40 {
            for bit in 0..8 * length {
                let mut bytes = vec![0; length];
                bytes[bit / 8] = 1 << (bit % 8);
                assert_eq!(xor_of_words(&bytes).count_ones(), 1, "bit {bit} of {length} bytes");
            }
        }
    }
}
