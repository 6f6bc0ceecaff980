//! Chooses the rates to try when looking for the highest that holds.

const FIRST_RATE: f64 = 50_000.0;
/// Below this there is too little traffic for a percentile to mean much.
const LOWEST_RATE: f64 = 500.0;
/// The search ends when a rate that held and one that did not are this close.
const PRECISION: f64 = 1.05;

/// Doubles the rate until it fails, then bisects.
#[derive(Debug, Default)]
pub struct Search {
    held: Option<f64>,
    failed: Option<f64>,
}

impl Search {
    pub fn next_rate(&self) -> Option<f64> {
        match (self.held, self.failed) {
            (None, None) => Some(FIRST_RATE),
            (Some(held), None) => Some(held * 2.0),
            (None, Some(failed)) => Some(failed / 4.0).filter(|&rate| rate >= LOWEST_RATE),
            (Some(held), Some(failed)) => {
                (failed / held > PRECISION).then(|| (held * failed).sqrt().round())
            }
        }
    }

    pub fn record(&mut self, rate: f64, holds: bool) {
        *if holds { &mut self.held } else { &mut self.failed } = Some(rate);
    }

    /// The rates for the full-length trials: what held briefly, and then ever less.
    pub fn candidates(&self) -> impl Iterator<Item = f64> + use<> {
        let best = self.held.unwrap_or(LOWEST_RATE);
        [1.0, 0.95, 0.88, 0.8, 0.65, 0.5].into_iter().map(move |share| (best * share).round())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ends_just_below_the_capacity() {
        for capacity in [900.0, 49_000.0, 3_900_000.0] {
            let mut search = Search::default();
            while let Some(rate) = search.next_rate() {
                search.record(rate, rate <= capacity);
            }
            let found = search.candidates().next().unwrap();
            assert!(found <= capacity && found * PRECISION >= capacity, "{found} of {capacity}");
        }
    }
}
