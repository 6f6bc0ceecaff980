//! Chooses the rates to try when looking for the highest that holds.

const FIRST_RATE: f64 = 50_000.0;
/// Below this there is too little traffic for a percentile to mean much.
const LOWEST_RATE: f64 = 500.0;
/// The search ends when a rate that held and one that did not are this close.
const PRECISION: f64 = 1.05;

/// Doubles the rate until it fails, then bisects.
///
/// One stall in a short trial must not put everything above it out of reach. So the failure that
/// would end the search is tried again, some trials later, and if it holds the search goes on up.
#[derive(Debug, Default)]
pub struct Search {
    held: Option<f64>,
    /// The rates above that which have failed, the lowest last.
    failed: Vec<f64>,
    is_over: bool,
}

impl Search {
    pub fn next_rate(&self) -> Option<f64> {
        let rate = match (self.held, self.failed.last()) {
            (None, None) => FIRST_RATE,
            (Some(held), None) => held * 2.0,
            (None, Some(&failed)) if failed / 4.0 >= LOWEST_RATE => failed / 4.0,
            (Some(held), Some(&failed)) if failed / held > PRECISION => {
                (held * failed).sqrt().round()
            }
            (_, Some(&failed)) => failed,
        };
        (!self.is_over).then_some(rate)
    }

    pub fn record(&mut self, rate: f64, holds: bool) {
        let is_second_try = self.failed.pop_if(|failed| *failed == rate).is_some();
        if holds {
            self.held = Some(rate);
        } else {
            self.failed.push(rate);
            self.is_over = is_second_try;
        }
    }

    /// The rates for the full-length trials: what held briefly, and then ever less.
    pub fn candidates(&self) -> impl Iterator<Item = f64> + use<> {
        let best = self.held.unwrap_or(LOWEST_RATE);
        [1.0, 0.95, 0.88, 0.8, 0.65, 0.5].into_iter().map(move |share| (best * share).round())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The rate found, and after how many trials. Those numbered in `stalled` fail at any rate.
    fn search(capacity: f64, stalled: Range<u32>) -> (f64, u32) {
        let (mut search, mut trials) = (Search::default(), 0);
        while let Some(rate) = search.next_rate() {
            search.record(rate, !stalled.contains(&trials) && rate <= capacity);
            trials += 1;
        }
        (search.candidates().next().unwrap(), trials)
    }

    fn assert_just_below(found: f64, capacity: f64) {
        assert!(found <= capacity && found * PRECISION >= capacity, "{found} of {capacity}");
    }

    #[test]
    fn it_ends_just_below_the_capacity_despite_a_stall_in_any_trial() {
        for capacity in [900.0, 49_000.0, 3_900_000.0] {
            for trial in 0..20 {
                assert_just_below(search(capacity, trial..trial + 1).0, capacity);
            }
        }
    }

    #[test]
    fn it_climbs_again_after_a_busy_spell() {
        for first in 0..7 {
            assert_just_below(search(3_900_000.0, first..first + 3).0, 3_900_000.0);
        }
    }

    #[test]
    fn it_takes_few_trials_even_if_nothing_holds() {
        assert_eq!(search(3_900_000.0, 0..0).1, 13);
        assert_eq!(search(0.0, 0..0), (LOWEST_RATE, 5));
    }
}
