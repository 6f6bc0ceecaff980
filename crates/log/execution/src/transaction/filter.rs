//! A Bloom filter of the [outlines](Outline) of a partition's granted locks.
//!
//! Nearly every command meets no lock, and the filter shows that without comparing keys. It only saves
//! work: whatever it cannot rule out is decided by the [keys](super::granted). So it may differ between replicas.
//!
//! Bits cannot be taken out of a Bloom filter. But transactions end in about the order in which they
//! began, so there are two generations. New locks go into one while those of the other are released.

use gridlog_machine::Outline;
use gridlog_machine::checked::Checked;

/// A generation has this many words for each command that holds locks when it begins, within these bounds.
const WORDS_PER_COMMAND: usize = 16;
const LEAST_WORDS: usize = 32;
const MOST_WORDS: usize = 1024;
/// The parts of a hash that choose four bits in its word.
const BIT_SHIFTS: [u32; 4] = [58, 52, 46, 40];

/// Invariant: each command that holds locks is counted in `unfiltered` or in one generation, which
/// has all its marks.
#[derive(Clone, Debug, Default)]
pub(super) struct Filter {
    generations: [Generation; 2],
    newer: bool,
    /// The commands whose locks have no outline. While there is one, the filter rules nothing out.
    unfiltered: Checked<usize>,
}

/// The generation in which a command is counted, if any.
#[derive(Clone, Copy, Debug)]
pub(super) struct Membership(Checked<Option<bool>>);

/// Invariant: it has no words unless it has commands, and then a power of two.
#[derive(Clone, Debug, Default)]
struct Generation {
    /// Each word is kept twice, and a bit counts if either copy has it. So bad memory hides no lock.
    words: Vec<[u64; 2]>,
    commands: Checked<usize>,
}

impl Filter {
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self.unfiltered.checked() == 0 && self.generations.iter().all(Generation::is_empty)
    }

    /// If not, no granted lock overlaps those that have this outline.
    #[inline]
    pub fn may_meet(&self, outline: &Outline) -> bool {
        let Some(probes) = outline.probes().filter(|_| *self.unfiltered.checked() == 0) else {
            return !self.is_empty();
        };
        self.generations[0].has_any(probes) || self.generations[1].has_any(probes)
    }

    pub fn add(&mut self, outline: &Outline) -> Membership {
        let Some(marks) = outline.marks() else {
            *self.unfiltered.edit() += 1;
            return Membership(Checked::new(None));
        };
        self.newer ^= self.generations[usize::from(!self.newer)].is_empty();
        let held: usize = self.generations.iter().map(|it| *it.commands).sum();
        let Generation { words, commands } = &mut self.generations[usize::from(self.newer)];
        if words.is_empty() {
            let wanted = WORDS_PER_COMMAND.saturating_mul(held).clamp(LEAST_WORDS, MOST_WORDS);
            *words = vec![[0; 2]; wanted.next_power_of_two()];
        }
        *commands.edit() += 1;
        for mark in marks {
            let index = index_of(mark, words);
            words[index] = words[index].map(|copy| copy | bits_of(mark));
        }
        Membership(Checked::new(Some(self.newer)))
    }

    pub fn remove(&mut self, Membership(generation): Membership) {
        let Some(index) = *generation.checked() else {
            return self.unfiltered.set(self.unfiltered.saturating_sub(1));
        };
        let Generation { words, commands } = &mut self.generations[usize::from(index)];
        commands.set(commands.saturating_sub(1));
        if **commands == 0 {
            *words = Vec::new();
        }
    }
}

impl Generation {
    #[inline]
    fn is_empty(&self) -> bool {
        self.words.is_empty() && *self.commands == 0
    }

    #[inline]
    fn has_any(&self, probes: &[u64]) -> bool {
        // One bit rules out nearly every probe, and costs a third of all four.
        let has = |&probe: &u64| {
            let [one, other] = self.words[index_of(probe, &self.words)];
            let word = one | other;
            word >> (probe >> BIT_SHIFTS[0] & 63) & 1 == 1 && !word & bits_of(probe) == 0
        };
        if self.words.is_empty() { *self.commands > 0 } else { probes.iter().any(has) }
    }
}

#[inline]
fn index_of(hash: u64, words: &[[u64; 2]]) -> usize {
    (hash >> Outline::LOWEST_MIXED_BIT) as usize & (words.len() - 1)
}

#[inline]
fn bits_of(hash: u64) -> u64 {
    BIT_SHIFTS.into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use gridlog_machine::{Locks, alteration};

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
    fn no_one_altered_bit_hides_a_lock() {
        let mut sound = Filter::default();
        sound.add(&outline(1));
        for bit in 0..2 * 64 * LEAST_WORDS {
            let mut filter = sound.clone();
            filter.generations[usize::from(filter.newer)].words.as_flattened_mut()[bit / 64] ^=
                1 << (bit % 64);
            assert!(filter.may_meet(&outline(1)), "bit {bit}");
        }
    }

    #[test]
    fn an_altered_count_is_reported_before_it_lets_a_command_pass() {
        let mut filter = Filter::default();
        let [first, _] = [1, 2].map(|_| filter.add(&outline(1)));
        filter.generations.iter_mut().for_each(|it| *it.commands.spoil() ^= 1);
        assert!(!filter.is_empty() && filter.may_meet(&outline(1)));
        filter.remove(first);
        assert!(alteration::take().is_some());
        *filter.unfiltered.spoil() ^= 1;
        filter.may_meet(&outline(2));
        assert!(alteration::take().is_some());
    }
}
