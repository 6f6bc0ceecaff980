//! Sums bytes as they are written, to show later that they are still the same.

use std::io::{self, Write};

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// A writer that keeps a checksum of what passes through it.
pub struct Summing<W> {
    to: W,
    hash: Xxh3,
}

impl<W> Summing<W> {
    pub fn new(to: W) -> Self {
        Summing { to, hash: Xxh3::new() }
    }

    pub fn sum(&self) -> u64 {
        self.hash.digest()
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
        (xxh3_64(bytes) == u64::from_le_bytes(sum)).then_some(bytes)
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.to.write(bytes).inspect(|&taken| self.hash.update(&bytes[..taken]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.to.flush()
    }
}
