//! Random-looking names, eight characters at a time.

use crate::random::{below, hash};
use crate::workload::Shape;

/// Shorter names would collide in a large directory.
pub const MIN_NAME_BYTES: u32 = 12;
/// A name's first eight characters spell a key of this many bits. Names sort as their keys do.
pub const KEY_BITS: u32 = 40;
/// Follows the key in a name that a run made. No loaded name has one.
const MADE: u8 = b'-';

const ONES: u64 = 0x0101_0101_0101_0101;

/// Spells the low five bits of each byte in `0-5a-z`.
#[inline]
fn spell(bytes: u64) -> [u8; 8] {
    let digits = bytes & (ONES * 0x1f);
    let letters = ((digits + ONES * (128 - 6)) >> 7) & ONES;
    (digits + ONES * u64::from(b'0') + letters * u64::from(b'a' - b'6')).to_be_bytes()
}

/// Spreads the low 40 bits over eight bytes, five to each.
#[inline]
fn spread(key: u64) -> u64 {
    let x = (key & 0xf_ffff) | (key & 0xff_fff0_0000) << 12;
    let x = (x & 0x0000_03ff_0000_03ff) | (x & 0x000f_fc00_000f_fc00) << 6;
    (x & 0x001f_001f_001f_001f) | (x & 0x03e0_03e0_03e0_03e0) << 3
}

#[derive(Clone, Debug)]
pub struct Names {
    prefix: Vec<u8>,
    shortest: u64,
    lengths: u64,
    /// One for each eight characters after the key.
    multipliers: Vec<u64>,
}

impl Names {
    pub fn new(shape: &Shape) -> Names {
        let [shortest, longest] = shape.name_bytes.map(u64::from);
        let prefix = (0..).flat_map(|word| spell(hash(0, word)));
        let prefix = prefix.take(shape.shared_prefix_bytes as usize).collect();
        let multipliers = (1..longest.div_ceil(8)).map(|word| hash(1, word)).collect();
        Names { prefix, shortest, lengths: longest - shortest + 1, multipliers }
    }

    /// Appends a name that sorts by `key`, and is otherwise decided by `seed`.
    #[inline]
    pub fn push(&self, key: u64, seed: u64, out: &mut Vec<u8>) {
        if !self.prefix.is_empty() {
            out.extend_from_slice(&self.prefix);
        }
        let end = out.len() + (self.shortest + below(seed, self.lengths)) as usize;
        out.extend_from_slice(&spell(spread(key)));
        // Spelling the longest name and cutting it costs less than a mispredicted loop.
        for multiplier in &self.multipliers {
            let product = u128::from(seed) * u128::from(*multiplier);
            out.extend_from_slice(&spell(product as u64 ^ (product >> 64) as u64));
        }
        out.truncate(end);
    }

    /// Appends a slash and a name.
    #[inline]
    pub fn push_part(&self, seed: u64, out: &mut Vec<u8>) {
        out.push(b'/');
        self.push(seed, seed, out);
    }

    /// Appends a slash and a name that cannot be one of the loaded ones.
    #[inline]
    pub fn push_made(&self, seed: u64, out: &mut Vec<u8>) {
        let mark = out.len() + 1 + self.prefix.len() + 8;
        self.push_part(seed, out);
        out[mark] = MADE;
    }

    #[inline]
    pub fn is_made(&self, name: &[u8]) -> bool {
        name.get(self.prefix.len() + 8) == Some(&MADE)
    }
}

/// Views a path that was built from these names as text.
#[inline]
pub fn text(path: &[u8]) -> &str {
    str::from_utf8(path).expect("names are ASCII")
}
