//! Sums bytes as they are written, to show later that they are still the same.

use std::hash::Hasher;
use std::io::{self, Write};

use twox_hash::XxHash3_64;

/// A writer that keeps a checksum of what passes through it.
pub struct Summing<W> {
    to: W,
    hash: XxHash3_64,
}

impl<W> Summing<W> {
    pub fn new(to: W) -> Self {
        Summing { to, hash: XxHash3_64::new() }
    }

    pub fn sum(&self) -> u64 {
        self.hash.finish()
    }

    /// The writer behind this one, for bytes that the checksum is to leave out.
    pub fn unsummed(&mut self) -> &mut W {
        &mut self.to
    }
}

impl Summing<Vec<u8>> {
    /// The bytes that were written, followed by their checksum.
    pub fn seal(mut self) -> Vec<u8> {
        self.to.extend(self.sum().to_le_bytes());
        self.to
    }

    /// The inverse of [`seal`](Self::seal). It gives `None` if the bytes have changed since.
    pub fn unseal(sealed: &[u8]) -> Option<&[u8]> {
        let (bytes, &sum) = sealed.split_last_chunk()?;
        (XxHash3_64::oneshot(bytes) == u64::from_le_bytes(sum)).then_some(bytes)
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.to.write(bytes).inspect(|&taken| self.hash.write(&bytes[..taken]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.to.flush()
    }
}

/// A checksum that shows any change within one byte. It costs far less than decoding the bytes.
pub(crate) fn byte_sum(bytes: &[u8]) -> u32 {
    bytes.iter().map(|&byte| u32::from(byte)).fold(0, u32::wrapping_add)
}

/// A checksum that shows any one changed bit, for keys and commands that are checked at each use. It
/// takes a fifth of the time of a hash.
#[inline]
pub(crate) fn word_sum(bytes: &[u8]) -> u64 {
    let Some(last) = bytes.last_chunk::<16>() else { return byte_sum(bytes).into() };
    let add = |sums: [u64; 2], chunk: &[u8; 16]| {
        let words = chunk.as_chunks().0;
        [0, 1].map(|it| sums[it] ^ u64::from_le_bytes(words[it]))
    };
    // The last chunk may overlap the one before. A bit that is counted twice is then whole bytes
    // apart from itself, which the rotation by one bit cannot undo.
    let [low, high] = bytes[..bytes.len() - 1].as_chunks().0.iter().fold(add([0; 2], last), add);
    low ^ high.rotate_left(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_changed_bit_changes_the_sum_of_words() {
        for (length, filler) in (0..70).flat_map(|it| [0, 0x5a, 0xff].map(|filler| (it, filler))) {
            let sound = vec![filler; length];
            for bit in 0..8 * length {
                let mut altered = sound.clone();
                altered[bit / 8] ^= 1 << (bit % 8);
                assert_ne!(word_sum(&altered), word_sum(&sound), "{length} {bit}");
            }
        }
    }
}
