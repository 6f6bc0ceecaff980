//! A short way through the usual item of a checkpoint: a file with an ASCII name, and no lease or details.
//!
//! It looks at all the bytes of the name, and then of the record, at once. It refuses nothing: an item that is
//! unusual in any way is left to the codec and the full checks.

use wide::u8x16;

use super::Packed;
use super::numbers::Reader;
use super::packed::Sizes;
use crate::api::Flags;
use crate::search::vector;

const NAME_WINDOW_BYTES: usize = 64;
const RECORD_WINDOW_BYTES: usize = 32;
/// A number of so many bytes is below 2^28, and one of so many is below 2^49.
const SHORT_NUMBER_BYTES: usize = 4;
const LONG_NUMBER_BYTES: usize = 7;
/// An ID of eight bytes whose last is below this can have such a number added, and is still below 2^53.
const LAST_BYTE_OF_ID: u8 = 15;

/// An item that is sound, and whose record is in its shortest encoding.
pub struct PlainItem<'a> {
    pub name: &'a [u8],
    pub record: Packed<'a>,
    pub sizes: Sizes,
    pub size: u64,
    /// The items that follow.
    pub rest: &'a [u8],
}

impl<'a> PlainItem<'a> {
    /// `items` may go on beyond this one, and must for a usual item to be seen as such.
    #[inline(always)]
    pub fn read(items: &'a [u8]) -> Option<PlainItem<'a>> {
        let (&length, items) = items.split_first()?;
        let length = usize::from(length);
        if !(3..NAME_WINDOW_BYTES).contains(&length) {
            return None;
        }
        let is_unusual =
            |it: u8x16| it | it.simd_eq(u8x16::splat(b'/')) | it.simd_eq(u8x16::splat(0));
        if high_bits::<NAME_WINDOW_BYTES>(items.first_chunk()?, is_unusual) & first(length) != 0 {
            return None;
        }
        let (name, items) = items.split_at(length);
        let window = items.first_chunk::<RECORD_WINDOW_BYTES>()?;
        let flags = Flags(window[0]);
        if flags.0 & !(Flags::GROUP | Flags::VERSION | Flags::CTIME) != Flags::FORMAT_4 {
            return None;
        }
        let continues = high_bits(window, |it| it);
        let zeros = high_bits(window, |it| it.simd_eq(u8x16::splat(0)));
        let mut numbers = Numbers { ends: !continues & !1, at: 1, fit: true };
        let size_at = numbers.pass(LONG_NUMBER_BYTES + 1);
        let mode_at = numbers.pass(LONG_NUMBER_BYTES);
        numbers.pass(SHORT_NUMBER_BYTES);
        numbers.pass(SHORT_NUMBER_BYTES);
        // The ID and the optional numbers must not be zero, and nor must the last byte of a longer number.
        let mut not_zero = continues << 1 | 1 << 1;
        if flags.has(Flags::GROUP) {
            not_zero |= 1 << numbers.at;
            numbers.pass(SHORT_NUMBER_BYTES);
        }
        let times_at = numbers.at;
        numbers.pass(LONG_NUMBER_BYTES);
        for flag in [Flags::VERSION, Flags::CTIME].into_iter().filter(|&it| flags.has(it)) {
            // An odd number stands for a negative difference.
            numbers.fit &= flag == Flags::VERSION || window.get(numbers.at)? % 2 == 0;
            not_zero |= 1 << numbers.at;
            numbers.pass(LONG_NUMBER_BYTES);
        }
        let end = numbers.at;
        let is_plain = numbers.fit
            && end <= RECORD_WINDOW_BYTES
            && zeros & not_zero & first(end) == 0
            && (size_at <= 1 + LONG_NUMBER_BYTES || window[size_at - 1] < LAST_BYTE_OF_ID);
        is_plain.then(|| PlainItem {
            name,
            record: Packed(&items[..end]),
            sizes: Sizes::of(flags, size_at..mode_at, times_at, 0),
            size: Reader { bytes: window, at: size_at }.number(),
            rest: &items[end..],
        })
    }
}

/// Steps over the numbers in a window.
struct Numbers {
    /// A bit for the last byte of each number that is left. All the bytes beyond the window count as such.
    ends: u64,
    at: usize,
    /// Whether none so far was too long.
    fit: bool,
}

impl Numbers {
    /// Returns where the next begins.
    #[inline(always)]
    fn pass(&mut self, most_bytes: usize) -> usize {
        let end = self.ends.trailing_zeros() as usize + 1;
        self.fit &= end - self.at <= most_bytes;
        (self.ends, self.at) = (self.ends & (self.ends - 1), end);
        end
    }
}

/// The highest bit of each byte, once it has been mapped.
#[inline(always)]
fn high_bits<const BYTES: usize>(window: &[u8; BYTES], map: impl Fn(u8x16) -> u8x16) -> u64 {
    let part = |at| u64::from(map(vector(window, at)).to_bitmask()) << at;
    (0..BYTES).step_by(16).fold(0, |bits, at| bits | part(at))
}

#[inline(always)]
fn first(bits: usize) -> u64 {
    (1 << bits) - 1
}

#[cfg(test)]
mod tests {
    use gridlog_machine::codec;
    use rand::prelude::*;

    use super::*;
    use crate::api::Kind;
    use crate::path::is_encoded_name;
    use crate::store::Record;

    fn any_item(rng: &mut SmallRng) -> Vec<u8> {
        let name = "n".repeat(rng.random_range(1..70));
        let mut number = |most_bits: u32| {
            rng.random::<u64>().unbounded_shr(rng.random_range(64 - most_bits..=72))
        };
        let (id, mtime_ms) = (number(55), number(52));
        let record = Record {
            size: number(54),
            mode: number(32) as u32,
            owner: number(32) as u32,
            group: number(32) as u32,
            mtime_ms,
            ctime_ms: (mtime_ms + number(50)).wrapping_sub(number(8)),
            version: id + number(52),
            ..Record::blank(Kind::File, id)
        };
        let mut item = codec::encode(&(name, record));
        for _ in 0..rng.random_range(0..3) {
            let (at, any) = (rng.random_range(0..item.len()), rng.random());
            item[at] = *[0, 1, b'/', 0x80, 0xff, any].choose(rng).unwrap();
        }
        item.extend((0..NAME_WINDOW_BYTES).map(|_| *[0, 1, 0x80].choose(rng).unwrap()));
        item
    }

    #[test]
    fn a_plain_item_passes_the_full_checks_and_is_read_alike() {
        let (mut rng, mut plain) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..1_000_000 {
            let items = any_item(&mut rng);
            let Some(item) = PlainItem::read(&items) else { continue };
            let mut rest = &items[..];
            let (name, record): (&[u8], Record) = codec::take(&mut rest).unwrap();
            assert!(is_encoded_name(name) && record.is_sound(), "{items:?}");
            assert!(record.kind == Kind::File && record.grant.is_none());
            assert_eq!((item.name, item.size, item.rest), (name, record.size, rest));
            assert_eq!(item.record.0, codec::encode(&record));
            assert_eq!(item.sizes, item.record.sizes());
            plain += 1;
        }
        assert!(plain > 100_000, "{plain}");
    }
}
