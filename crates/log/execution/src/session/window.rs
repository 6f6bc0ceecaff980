//! One session's stored results in one partition.

use std::collections::VecDeque;

use gridlog_machine::cache::{fetch_line, fetch_span};
use gridlog_protocol::log_format::{INLINE_RESULT_BYTES, MAX_KEPT_RESULT_BYTES, MAX_KEPT_RESULTS};
use gridlog_protocol::wire::frontend::{NO_FLOOR, REMEMBERED_WRITES, Refusal};
use gridlog_protocol::{Principal, Seq};
use serde::{Deserialize, Deserializer, Serialize, de};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A window with capacity for no more than this many results is never shrunk.
const SPARE_RESULTS: usize = 8;
/// A full window with no floor grows by this fraction at a time.
const GROWTH_DIVISOR: usize = 16;

type Kept = (Seq, SmallVec<[u8; INLINE_RESULT_BYTES]>);

/// The results of one session's recent commands, by sequence number.
///
/// Invariant: `kept` is sorted by sequence number, and `long_bytes` is the sum of [`long_bytes()`] over
/// it. `checksum` is the sum of [`digest()`] over it, plus `floor` and `tenant`, and `ends` is
/// [`ends_of`] it. A command that has run is either in `kept` or below `floor`, so it cannot run again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    /// Results below this may be gone, so commands below it must never run.
    floor: Seq,
    #[serde(deserialize_with = "in_order")]
    kept: VecDeque<Kept>,
    #[serde(skip)]
    long_bytes: usize,
    #[serde(skip)]
    checksum: u64,
    /// A copy of the lowest and highest numbers in `kept`. A state hash visits every window while its
    /// lane waits, and reading them from `kept` would cost it a cache miss for each.
    #[serde(skip)]
    ends: (Seq, Seq),
    newest: Option<Box<Newest>>,
    tenant: Principal,
}

/// Decodes stored results, and rejects them unless they are sorted. Lookups are binary searches,
/// which could otherwise miss a result and let its command run again.
fn in_order<'de, D: Deserializer<'de>>(from: D) -> Result<VecDeque<Kept>, D::Error> {
    let kept = VecDeque::<Kept>::deserialize(from)?;
    let is_sorted = kept.iter().is_sorted_by(|(before, _), (after, _)| before < after);
    is_sorted.then_some(kept).ok_or_else(|| de::Error::custom("stored results are out of order"))
}

/// The sequence numbers of the latest commands that carried no floor, in the order in which they
/// ran.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Newest(VecDeque<Seq>);

/// Which limits on a window can make a command wait until its client has collected some results.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ResultLimit {
    CountAndBytes,
    /// For a client that sends no floor. It cannot acknowledge results, and is promised its newest
    /// ones whatever their size. Its tenant's budget bounds those. Release 0.1 treated all clients
    /// this way.
    Count,
}

/// What to do with a command.
pub(crate) enum Verdict<'a> {
    Run,
    Repeat(&'a [u8]),
    Refuse(Refusal),
}

impl Window {
    pub(super) fn new(tenant: Principal) -> Window {
        let kept = VecDeque::with_capacity(1);
        let (checksum, ends) = (tenant.0, ends_of(&kept));
        Window { floor: Seq(0), kept, long_bytes: 0, checksum, ends, newest: None, tenant }
    }

    /// Restores the invariant of a window that has just been decoded.
    pub(super) fn recount(&mut self) {
        self.long_bytes = self.kept.iter().map(|(_, result)| long_bytes(result)).sum();
        self.checksum = self.recomputed_checksum();
        self.ends = ends_of(&self.kept);
    }

    pub(super) fn is_intact(&self) -> bool {
        self.checksum == self.recomputed_checksum() && self.ends == ends_of(&self.kept)
    }

    fn recomputed_checksum(&self) -> u64 {
        let digests = self.kept.iter().map(|(seq, it)| digest(*seq, it));
        digests.fold(self.checksum_if_empty(), u64::wrapping_add)
    }

    fn checksum_if_empty(&self) -> u64 {
        self.floor.0.wrapping_add(self.tenant.0)
    }

    /// A digest of the results that are not below `floor`. It is zero if there are none.
    #[inline]
    pub(super) fn digest_from(&self, floor: Seq) -> u64 {
        debug_assert_eq!(self.ends, ends_of(&self.kept));
        let (lowest, highest) = self.ends;
        if highest < floor {
            return 0;
        }
        let all = self.checksum.wrapping_sub(self.checksum_if_empty());
        if lowest >= floor {
            return all;
        }
        let below = self.kept.iter().take_while(|(seq, _)| *seq < floor);
        below.map(|(seq, result)| digest(*seq, result)).fold(all, u64::wrapping_sub)
    }

    pub(super) fn tenant(&self) -> Principal {
        self.tenant
    }

    /// The heap memory that the window has allocated, including unused capacity.
    #[inline]
    pub(super) fn heap_bytes(&self) -> u64 {
        let newest = |it: &Newest| size_of::<Newest>() + it.0.capacity() * size_of::<Seq>();
        let kept = self.kept.capacity() * size_of::<Kept>() + self.long_bytes;
        (kept + self.newest.as_deref().map_or(0, newest)) as u64
    }

    /// Prefetches the results that the next command will drop, and the place where it will store
    /// its own.
    #[inline]
    pub(super) fn prefetch(&self) {
        let (front, back) = self.kept.as_slices();
        let last = if back.is_empty() { front } else { back }.as_ptr_range().end;
        fetch_line(front.as_ptr());
        fetch_span(last.wrapping_sub(1), 2 * size_of::<Kept>());
    }

    /// Drops the results below `floor`. Returns false if the window can be deleted, because a new
    /// one would behave the same.
    pub(super) fn sweep(&mut self, floor: Seq) -> bool {
        self.raise(floor);
        self.shrink();
        self.floor > floor || !self.kept.is_empty()
    }

    /// Looks up the command numbered `seq`, after raising the floor to `floor`.
    #[inline]
    pub fn admit(&mut self, seq: Seq, floor: Seq, limit: ResultLimit) -> Verdict<'_> {
        self.raise(floor);
        match self.find(seq) {
            Ok(index) => Verdict::Repeat(&self.kept[index].1),
            Err(_) if seq < self.floor => Verdict::Refuse(Refusal::SessionExpired),
            // The oldest command always runs: until it has, the client cannot raise its floor.
            Err(_) if self.has_room(limit) || seq == self.floor => Verdict::Run,
            Err(_) => Verdict::Refuse(Refusal::Again),
        }
    }

    /// Stores the result of a command that carried `floor`, and returns the stored copy.
    #[inline]
    pub fn keep(&mut self, seq: Seq, floor: Seq, result: &[u8]) -> &[u8] {
        let mut index = self.find(seq).expect_err("a command runs once");
        if floor == NO_FLOOR {
            self.grow_by_little();
        }
        self.kept.insert(index, (seq, SmallVec::from_slice(result)));
        self.long_bytes += long_bytes(result);
        self.checksum = self.checksum.wrapping_add(digest(seq, result));
        self.ends = ends_of(&self.kept);
        if floor == NO_FLOOR {
            self.count(seq);
            index = self.find(seq).expect("the newest is kept");
        }
        &self.kept[index].1
    }

    #[inline]
    fn has_room(&self, limit: ResultLimit) -> bool {
        self.kept.len() < MAX_KEPT_RESULTS
            && match limit {
                ResultLimit::CountAndBytes => self.long_bytes < MAX_KEPT_RESULT_BYTES,
                ResultLimit::Count => true,
            }
    }

    /// A full window with no floor holds one more result for a moment, which must not double it.
    #[cold]
    fn grow_by_little(&mut self) {
        if self.kept.len() == self.kept.capacity() && self.kept.len() >= REMEMBERED_WRITES {
            self.kept.reserve_exact(self.kept.len() / GROWTH_DIVISOR);
        }
    }

    /// Bounds the results of a client that sends no floor. A result is dropped once it is among
    /// neither the [`REMEMBERED_WRITES`] newest nor as many with the highest sequence numbers.
    ///
    /// Clients are promised the newest. Keeping the highest too holds the floor down, so that one
    /// stray high number does not cause all later commands with lower numbers to be refused.
    #[cold]
    fn count(&mut self, seq: Seq) {
        let Newest(newest) = &mut **self.newest.get_or_insert_default();
        let aged = if newest.len() < REMEMBERED_WRITES { None } else { newest.pop_front() };
        newest.push_back(seq);
        let Some(last_low) = self.kept.len().checked_sub(REMEMBERED_WRITES + 1) else { return };
        let outranked = self.kept[last_low].0;
        if aged != Some(outranked) && !newest.contains(&outranked) {
            self.forget(outranked);
        }
        if let Some(aged) = aged.filter(|&aged| aged <= outranked) {
            self.forget(aged);
        }
    }

    /// Drops one result and raises the floor past it. A result with a higher number must remain.
    fn forget(&mut self, seq: Seq) {
        if let Some((_, result)) = self.find(seq).ok().and_then(|index| self.kept.remove(index)) {
            self.discount(seq, &result);
            self.set_floor(self.floor.max(Seq(seq.0 + 1)));
        }
    }

    #[inline]
    fn raise(&mut self, floor: Seq) {
        if floor > self.floor {
            self.set_floor(floor);
            while let Some((seq, result)) = self.kept.pop_front_if(|(seq, _)| *seq < floor) {
                self.discount(seq, &result);
            }
        }
    }

    #[inline]
    fn set_floor(&mut self, floor: Seq) {
        self.checksum = self.checksum.wrapping_add(floor.0.wrapping_sub(self.floor.0));
        self.floor = floor;
    }

    /// Restores the invariant after a result has been dropped.
    #[inline]
    fn discount(&mut self, seq: Seq, result: &[u8]) {
        self.long_bytes -= long_bytes(result);
        self.checksum = self.checksum.wrapping_sub(digest(seq, result));
        self.ends = ends_of(&self.kept);
    }

    /// Frees unused capacity. A stall makes every client's window long at once, and the window of a
    /// busy client is never deleted, so it would otherwise keep that memory.
    fn shrink(&mut self) {
        if self.kept.capacity() > SPARE_RESULTS.max(4 * self.kept.len()) {
            self.kept.shrink_to(2 * self.kept.len());
        }
    }

    #[inline]
    fn find(&self, seq: Seq) -> Result<usize, usize> {
        match self.kept.back() {
            Some(&(last, _)) if last >= seq => self.kept.binary_search_by_key(&seq, |kept| kept.0),
            _ => Err(self.kept.len()),
        }
    }
}

/// The lowest and highest sequence numbers, or zeros if there are no results.
#[inline]
fn ends_of(kept: &VecDeque<Kept>) -> (Seq, Seq) {
    kept.front().zip(kept.back()).map(|(first, last)| (first.0, last.0)).unwrap_or_default()
}

/// The heap memory of a result that is too long to be stored inline.
#[inline]
fn long_bytes(result: &[u8]) -> usize {
    if result.len() > INLINE_RESULT_BYTES { result.len() } else { 0 }
}

#[inline]
fn digest(seq: Seq, result: &[u8]) -> u64 {
    xxh3_64_with_seed(result, seq.0)
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::codec;

    use super::*;

    impl Window {
        /// Changes one bit of the first result, as bad memory would.
        pub fn spoil(&mut self) {
            self.kept[0].1[0] ^= 1;
        }
    }

    #[test]
    fn a_window_with_no_floor_has_little_room_to_spare() {
        let mut window = Window::new(Principal(0));
        for seq in 1..=3 * REMEMBERED_WRITES as u64 {
            window.keep(Seq(seq), NO_FLOOR, b"done");
        }
        assert_eq!(window.kept.len(), REMEMBERED_WRITES);
        assert!(window.kept.capacity() < REMEMBERED_WRITES * 9 / 8, "{}", window.kept.capacity());
    }

    #[test]
    fn a_result_that_is_altered_in_memory_no_longer_matches_the_digest() {
        let mut window = Window::new(Principal(0));
        window.keep(Seq(1), NO_FLOOR, b"done");
        assert!(window.is_intact());
        window.spoil();
        assert!(!window.is_intact());
    }

    /// State hashes are stored in journals and backups, so this value must never change.
    #[test]
    fn the_digest_is_the_sum_over_the_results_from_the_floor_on_whatever_came_before() {
        let check = |window: &Window| {
            assert!(window.is_intact());
            let numbers = window.kept.iter().map(|(seq, _)| seq.0);
            let ends = numbers.clone().take(3).chain(numbers.rev().take(3));
            for floor in ends.flat_map(|it| [it - 1, it, it + 1]).chain([0, u64::MAX]).map(Seq) {
                let counted = window.kept.iter().filter(|(seq, _)| *seq >= floor);
                let digests = counted.map(|(seq, result)| xxh3_64_with_seed(result, seq.0));
                assert_eq!(window.digest_from(floor), digests.fold(0, u64::wrapping_add));
            }
        };
        let mut window = Window::new(Principal(3));
        for (floor, seq) in [(1, 5), (1, 3), (1, 9), (4, 7), (8, 2), (20, 21)] {
            window.raise(Seq(floor));
            check(&window);
            window.keep(Seq(seq), Seq(floor), b"done");
            check(&window);
        }
        for seq in 30..40 + REMEMBERED_WRITES as u64 {
            window.keep(Seq(seq), NO_FLOOR, b"done");
        }
        check(&window);
        let mut decoded: Window = codec::decode(&codec::encode(&window)).unwrap();
        decoded.recount();
        check(&decoded);
        decoded.ends.0.0 ^= 4;
        assert!(!decoded.is_intact());
    }

    /// A floor that has fallen would let a command run twice.
    #[test]
    fn an_altered_floor_or_tenant_is_found_even_after_the_floor_has_risen_again() {
        let alterations: [fn(&mut Window); 2] = [|it| it.floor.0 ^= 4, |it| it.tenant.0 ^= 4];
        for alter in alterations {
            let mut window = Window::new(Principal(3));
            window.raise(Seq(5));
            assert!(window.is_intact());
            alter(&mut window);
            window.raise(Seq(9));
            assert!(!window.is_intact());
        }
    }

    #[test]
    fn results_that_are_out_of_order_do_not_decode() {
        for (numbers, is_valid) in [([1, 2], true), ([2, 1], false), ([1, 1], false)] {
            let kept = numbers.map(|seq| (Seq(seq), SmallVec::new())).into();
            let encoded = codec::encode(&Window { kept, ..Window::new(Principal(0)) });
            assert_eq!(codec::decode::<Window>(&encoded).is_ok(), is_valid, "{numbers:?}");
        }
    }
}
