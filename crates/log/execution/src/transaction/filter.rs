//! A Bloom filter of the [outlines](Outline) of a partition's granted locks.
//!
//! Nearly every command meets no lock, and the filter shows that without comparing keys. It only saves
//! work: whatever it cannot rule out is decided by the [keys](super::granted). So it may differ between replicas.
//!
//! Bits cannot be taken out of a Bloom filter. But transactions end in about the order in which they
//! began, so there are two generations. New locks go into one while those of the other are released.

use gridlog_machine::{Outline, alteration};

/// A generation has this many words for each command that holds locks when it begins, within these bounds.
const WORDS_PER_COMMAND: usize = 16;
const LEAST_WORDS: usize = 32;
const MOST_WORDS: usize = 2048;
/// The parts of a hash that choose four bits in its word.
const BIT_SHIFTS: [u32; 4] = [58, 52, 46, 40];

/// Invariant: each command that holds locks is counted in `unfiltered` or in one generation, which
/// has all its marks.
#[derive(Clone, Debug, Default)]
pub(super) struct Filter {
    generations: [Generation; 2],
    newer: usize,
    /// The commands whose locks have no outline. While there is one, the filter rules nothing out.
    unfiltered: usize,
}

/// Where a command is counted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Membership(Option<u8>);

/// Invariant: it has no words unless it has commands, and then a power of two. `sum` is their wrapping sum.
#[derive(Clone, Debug, Default)]
struct Generation {
    words: Vec<u64>,
    sum: u64,
    commands: usize,
}

impl Filter {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.commands() == 0
    }

    #[inline]
    fn commands(&self) -> usize {
        self.generations[0].commands + self.generations[1].commands + self.unfiltered
    }

    /// If not, no granted lock overlaps those that have this outline.
    #[inline]
    pub fn may_meet(&self, outline: &Outline) -> bool {
        let Some(probes) = outline.probes().filter(|_| self.unfiltered == 0) else {
            return !self.is_empty();
        };
        self.generations[0].has_any(probes) || self.generations[1].has_any(probes)
    }

    pub fn add(&mut self, outline: &Outline) -> Membership {
        let Some(marks) = outline.marks() else {
            self.unfiltered += 1;
            return Membership(None);
        };
        if self.generations[1 - self.newer].commands == 0 {
            self.newer = 1 - self.newer;
        }
        let wanted_words = (WORDS_PER_COMMAND * self.commands()).clamp(LEAST_WORDS, MOST_WORDS);
        let Generation { words, sum, commands } = &mut self.generations[self.newer];
        if *commands == 0 {
            *words = vec![0; wanted_words.next_power_of_two()];
        }
        *commands += 1;
        for mark in marks {
            let index = index_of(mark, words);
            let word = words[index] | bits_of(mark);
            *sum = sum.wrapping_add(word - words[index]);
            words[index] = word;
        }
        Membership(Some(self.newer as u8))
    }

    /// It [reports](alteration) if a generation that ends here was altered while it was in use.
    pub fn remove(&mut self, Membership(generation): Membership) {
        let Some(index) = generation else { return self.unfiltered -= 1 };
        let generation = &mut self.generations[usize::from(index)];
        generation.commands -= 1;
        if generation.commands == 0 && !std::mem::take(generation).is_intact() {
            alteration::report("the filter of a partition's locks does not match its checksum");
        }
    }

    pub fn is_intact(&self) -> bool {
        self.generations.iter().all(Generation::is_intact)
    }
}

impl Generation {
    #[inline]
    fn has_any(&self, probes: &[u64]) -> bool {
        // One bit rules out nearly every probe, and costs a third of all four.
        let has = |&probe: &u64| {
            let word = self.words[index_of(probe, &self.words)];
            word >> (probe >> BIT_SHIFTS[0] & 63) & 1 == 1 && !word & bits_of(probe) == 0
        };
        !self.words.is_empty() && probes.iter().any(has)
    }

    fn is_intact(&self) -> bool {
        self.words.iter().copied().fold(0, u64::wrapping_add) == self.sum
    }
}

#[inline]
fn index_of(hash: u64, words: &[u64]) -> usize {
    (hash >> Outline::LOWEST_MIXED_BIT) as usize & (words.len() - 1)
}

#[inline]
fn bits_of(hash: u64) -> u64 {
    BIT_SHIFTS.into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use gridlog_machine::Locks;

    use super::*;

    fn outline(number: u32) -> Outline {
        let mut locks = Locks::default();
        locks.add_key(format!("\0volume\0{}\0part-{number:06}.parquet", number % 50).as_bytes());
        locks.outline().clone()
    }

    #[test]
    fn held_locks_are_always_met_and_others_seldom() {
        let (mut filter, mut held, mut false_alarms) = (Filter::default(), VecDeque::new(), 0);
        for number in 0..10_000 {
            false_alarms += u32::from(filter.may_meet(&outline(number)));
            held.push_back((outline(number), filter.add(&outline(number))));
            if held.len() > 60 {
                filter.remove(held.remove(number as usize % 7).unwrap().1);
            }
            assert!(held.iter().all(|(outline, _)| filter.may_meet(outline)));
        }
        assert!(false_alarms < 50, "{false_alarms}");
        held.into_iter().for_each(|(_, membership)| filter.remove(membership));
        assert!(filter.is_empty() && alteration::take().is_none());
    }

    #[test]
    fn a_lock_without_an_outline_may_meet_any() {
        let (mut filter, mut all) = (Filter::default(), Locks::default());
        all.add_all();
        assert!(!filter.may_meet(all.outline()));
        let membership = filter.add(all.outline());
        assert!(filter.may_meet(&outline(1)));
        filter.remove(membership);
        filter.add(&outline(2));
        assert!(filter.may_meet(all.outline()) && !filter.may_meet(&outline(1)));
    }

    #[test]
    fn an_altered_bit_fails_an_audit_and_is_reported_when_its_generation_ends() {
        let mut filter = Filter::default();
        let membership = filter.add(&outline(1));
        filter.generations[filter.newer].words[3] ^= 4;
        assert!(!filter.is_intact());
        filter.remove(membership);
        assert!(alteration::take().is_some());
    }
}
