//! Decodes the entries of a page. There are several for each operation of a mix, and the general
//! decoder mispredicts a branch in nearly every number.

use gridlog_metadata::api::{Attributes, Flags, Kind};

pub type Entry<'a> = (&'a [u8], Attributes);

/// Takes an entry of the usual sort off `bytes`. Any other is left to the general decoder.
#[inline]
pub fn take_usual<'a>(bytes: &mut &'a [u8]) -> Option<Entry<'a>> {
    let mut rest = *bytes;
    let length = take_number(&mut rest)? as usize;
    let name = rest.split_off(..length)?;
    let flags = Flags(*rest.split_off_first()?);
    if flags.0 & !(Kind::Directory as u8 | Flags::VERSION) != Flags::FORMAT_4 {
        return None;
    }
    let kind = if flags.has(Kind::Directory as u8) { Kind::Directory } else { Kind::File };
    let (id, size) = (take_number(&mut rest)?, take_number(&mut rest)?);
    let (mode, owner) = (take_small_number(&mut rest)?, take_small_number(&mut rest)?);
    let mtime_ms = take_number(&mut rest)?;
    let version = match flags.has(Flags::VERSION) {
        true => id + take_number(&mut rest).filter(|&since_id| since_id != 0)?,
        false => id,
    };
    let (group, ctime_ms, lease) = (0, mtime_ms, None);
    let attributes =
        Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease };
    *bytes = rest;
    Some((name, attributes))
}

#[inline]
fn take_small_number(bytes: &mut &[u8]) -> Option<u32> {
    let before = bytes.len();
    take_number(bytes).filter(|_| before - bytes.len() <= 4).map(|number| number as u32)
}

/// A varint that ends within the next eight bytes, all of which must be there.
#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    const HIGH_BITS: u64 = 0x8080_8080_8080_8080;
    let word = u64::from_le_bytes(*bytes.first_chunk()?);
    let ends = std::num::NonZero::new(!word & HIGH_BITS)?;
    *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
    let x = word & (ends.get() ^ (ends.get() - 1));
    let x = (x & 0x007f_007f_007f_007f) | (x & 0x7f00_7f00_7f00_7f00) >> 1;
    let x = (x & 0x0000_3fff_0000_3fff) | (x & 0x3fff_0000_3fff_0000) >> 2;
    Some((x & 0x0fff_ffff) | (x & 0x0fff_ffff_0000_0000) >> 4)
}

#[cfg(test)]
mod tests {
    use gridlog_metadata::api::Lease;
    use gridlog_protocol::codec;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn whatever_it_takes_the_general_decoder_reads_the_same_way() {
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let mut number = || rng.random::<u64>() >> rng.random_range(0..64);
            let (id, mtime_ms) = (number(), number());
            let attributes = Attributes {
                kind: [Kind::File, Kind::Directory][number() as usize % 2],
                id,
                size: number(),
                mode: (number() >> 32) as u32,
                owner: (number() >> 32) as u32,
                group: u32::from(number() % 64 == 1),
                mtime_ms,
                ctime_ms: mtime_ms,
                version: id.wrapping_add(number()),
                lease: (number() % 8 == 0).then_some(Lease { token: 1, remaining_ms: 1 }),
            };
            let entry = (vec![b'a'; number() as usize % 200], attributes);
            let mut bytes = codec::encode(&[&entry; 2]);
            let damaged = rng.random_range(0..bytes.len());
            bytes[damaged] = rng.random();
            let mut rest = &bytes[..];
            match take_usual(&mut rest) {
                Some(entry) => assert_eq!(postcard::take_from_bytes(&bytes), Ok((entry, rest))),
                None => assert_eq!(rest, bytes),
            }
            taken += usize::from(rest != bytes);
        }
        assert!(taken > 20_000, "only {taken} were usual");
    }
}
