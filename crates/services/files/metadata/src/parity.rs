//! Short checksums, which show any one bit that bad memory has changed.

/// The exclusive or of all the words of `bytes`. Each byte is in exactly one word.
#[inline]
pub fn xor_of_words(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks();
    let rest = match bytes.last_chunk() {
        // The mask drops what the last whole word has covered.
        Some(&last) => u64::from_le_bytes(last) & !(u64::MAX >> (8 * rest.len())),
        None => rest.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)),
    };
    words.iter().fold(rest, |sum, &word| sum ^ u64::from_le_bytes(word))
}

#[cfg(test)]
mod tests {
    use super::*;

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
