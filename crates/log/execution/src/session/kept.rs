//! One stored result, with a checksum that shows whether bad memory has altered it.

use gridlog_protocol::log_format::INLINE_RESULT_BYTES;
use gridlog_protocol::{Seq, alteration};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The result of the command numbered `seq`.
#[derive(Clone, Debug)]
pub(super) struct Kept {
    pub seq: Seq,
    bytes: Stored,
}

/// `checksum` is the low half of [`Kept::digest`]. It is in each variant because there it takes only
/// what would be padding.
#[derive(Clone, Debug)]
enum Stored {
    Inline { checksum: u32, len: u8, bytes: [u8; INLINE_RESULT_BYTES] },
    Long { checksum: u32, bytes: Box<[u8]> },
}

impl Kept {
    /// Returns the stored result and its digest.
    #[inline]
    pub fn new(seq: Seq, result: &[u8]) -> (Kept, u64) {
        let digest = digest(seq, result);
        let checksum = digest as u32;
        let bytes = if result.len() > INLINE_RESULT_BYTES {
            Stored::Long { checksum, bytes: result.into() }
        } else {
            let mut bytes = [0; INLINE_RESULT_BYTES];
            bytes[..result.len()].copy_from_slice(result);
            Stored::Inline { checksum, len: result.len() as u8, bytes }
        };
        (Kept { seq, bytes }, digest)
    }

    #[inline]
    pub fn result(&self) -> &[u8] {
        match &self.bytes {
            // An altered length must fail the check, and not panic.
            Stored::Inline { len, bytes, .. } => bytes.get(..usize::from(*len)).unwrap_or(b"?"),
            Stored::Long { bytes, .. } => bytes,
        }
    }

    /// The heap memory of a result that is too long to be stored inline.
    #[inline]
    pub fn long_bytes(&self) -> usize {
        match &self.bytes {
            Stored::Inline { .. } => 0,
            Stored::Long { bytes, .. } => bytes.len(),
        }
    }

    #[inline]
    pub fn digest(&self) -> u64 {
        digest(self.seq, self.result())
    }

    /// Returns the digest, and [reports](alteration) if the result or its number has been altered.
    #[inline]
    pub fn check(&self) -> u64 {
        let (Stored::Inline { checksum, .. } | Stored::Long { checksum, .. }) = self.bytes;
        let digest = self.digest();
        if digest as u32 != checksum {
            alteration::report("a stored result does not match its checksum");
        }
        digest
    }
}

#[inline]
fn digest(seq: Seq, result: &[u8]) -> u64 {
    xxh3_64_with_seed(result, seq.0)
}

impl Serialize for Kept {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.seq, self.result()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Kept {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Kept, D::Error> {
        let (seq, result) =
            <(Seq, SmallVec<[u8; INLINE_RESULT_BYTES]>)>::deserialize(deserializer)?;
        Ok(Kept::new(seq, &result).0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Kept {
        /// Changes one bit of the result, as bad memory would.
        pub fn spoil(&mut self) {
            match &mut self.bytes {
                Stored::Inline { bytes, .. } => bytes[0] ^= 1,
                Stored::Long { bytes, .. } => bytes[0] ^= 1,
            }
        }
    }

    #[test]
    fn the_checksum_takes_no_memory() {
        assert_eq!(size_of::<Kept>(), size_of::<(Seq, SmallVec<[u8; INLINE_RESULT_BYTES]>)>());
    }
}
