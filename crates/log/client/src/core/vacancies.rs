//! Which places of a window are free.

/// Gives out the lowest first, so that requests which are made together lie together in memory.
#[derive(Default)]
pub struct Vacancies {
    /// A bit for each place, set while it is taken.
    words: Vec<u64>,
    /// The words before this one are full.
    first_open: usize,
    taken: usize,
}

impl Vacancies {
    pub fn taken(&self) -> usize {
        self.taken
    }

    #[inline]
    pub fn prefetch(&self) {
        gridlog_machine::cache::fetch_line(self.words.as_ptr());
    }

    #[inline]
    pub fn take(&mut self) -> usize {
        while self.words.get(self.first_open) == Some(&u64::MAX) {
            self.first_open += 1;
        }
        if self.first_open == self.words.len() {
            self.words.push(0);
        }
        let word = &mut self.words[self.first_open];
        let bit = word.trailing_ones() as usize;
        *word |= 1 << bit;
        self.taken += 1;
        self.first_open * 64 + bit
    }

    #[inline]
    pub fn give_back(&mut self, place: usize) {
        self.words[place / 64] &= !(1 << (place % 64));
        self.first_open = self.first_open.min(place / 64);
        self.taken -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_free_place_is_taken_next() {
        let mut vacancies = Vacancies::default();
        assert!((0..200).all(|place| vacancies.take() == place));
        [130, 3, 64].into_iter().for_each(|place| vacancies.give_back(place));
        assert_eq!([(); 4].map(|()| vacancies.take()), [3, 64, 130, 200]);
        assert_eq!(vacancies.taken(), 201);
    }
}
