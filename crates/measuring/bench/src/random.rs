//! Cheap hashing and Zipf distributions, which give the same results on every machine.

use rand::Rng;
use rand::rngs::SmallRng;

/// The finalizer of SplitMix64, over two words.
#[inline]
pub fn hash(seed: u64, word: u64) -> u64 {
    let mut x = seed.wrapping_add(word.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Scales random bits to `0..bound` without dividing.
#[inline]
pub fn below(bits: u64, bound: u64) -> u64 {
    ((u128::from(bits) * u128::from(bound)) >> 64) as u64
}

/// A prime, so multiplying by it permutes the numbers below any smaller bound.
pub const SCATTER: u64 = 4_294_967_291;

/// Maps `0..count` onto itself, so that neighbouring ranks land far apart.
#[inline]
pub fn scatter(rank: u64, count: u64, seed: u64) -> u64 {
    (rank * SCATTER + (seed >> 32)) % count
}

/// Each doubling of the rank is cut into `1 << STEP_BITS` steps.
const STEP_BITS: u32 = 4;
const STEPS: usize = 512;
/// Each doubling of the mass is cut into `1 << CELL_BITS` cells.
const CELL_BITS: u32 = 10;

/// Rank `r`, from 0, weighs `(r + 1)^-exponent`.
///
/// One small table serves every population up to 2^32, as each directory needs its own. The first
/// 32 ranks have a step each; later ones share a step, and a weight, with ranks within 6% of them.
#[derive(Clone, Debug)]
pub struct Zipf {
    /// The weight of all the ranks before each step.
    before: Box<[f64; STEPS]>,
    /// The weight of one rank in each step.
    weight: Box<[f64; STEPS]>,
    /// For each cell, the step that it begins in. Few cells reach into a second one.
    guide: Vec<u16>,
}

/// The bits of a float rise with its logarithm.
#[inline]
fn cell_of(mass: f64) -> usize {
    let bits = (1.0 + mass).to_bits() - 1f64.to_bits();
    (bits >> (f64::MANTISSA_DIGITS - 1 - CELL_BITS)) as usize
}

/// The first rank of a step, and how many ranks it has.
#[inline]
fn span(step: usize) -> (u64, u64) {
    let shift = (step >> STEP_BITS).saturating_sub(1);
    (((step - (shift << STEP_BITS)) as u64) << shift, 1 << shift)
}

#[inline]
fn step_of(rank: u64) -> usize {
    let shift = (rank | 1).ilog2().saturating_sub(STEP_BITS);
    ((u64::from(shift) << STEP_BITS) + (rank >> shift)) as usize
}

impl Zipf {
    pub fn new(exponent: f64) -> Zipf {
        let (mut before, mut weight) = (Box::new([0.0; STEPS]), Box::new([0.0; STEPS]));
        let (mut guide, mut total) = (Vec::new(), 0.0);
        for step in 0..STEPS {
            let (first, ranks) = span(step);
            // The system's `pow` may round differently from one machine to the next.
            weight[step] = libm::pow(first as f64 + (ranks + 1) as f64 / 2.0, -exponent);
            before[step] = total;
            total += weight[step] * ranks as f64;
            guide.resize(cell_of(total) + 1, step as u16);
        }
        Zipf { before, weight, guide }
    }

    /// The weight of the ranks `0..count`.
    #[inline]
    fn mass(&self, count: u64) -> f64 {
        let step = step_of(count);
        self.before[step] + self.weight[step] * f64::from((count - span(step).0) as u32)
    }

    /// Draws a rank from `0..count`.
    #[inline]
    pub fn sample(&self, rng: &mut SmallRng, count: u64) -> u64 {
        let share = rng.random::<f64>();
        if count == 1 {
            return 0;
        }
        let mass = share * self.mass(count);
        let mut step = usize::from(self.guide[cell_of(mass)]);
        while self.before[step + 1] < mass {
            step += 1;
        }
        let within = (mass - self.before[step]) / self.weight[step];
        (span(step).0 + u64::from(within as u32)).min(count - 1)
    }

    /// Deals `items` to `holders` by weight, at least one each, and says how many go to the
    /// holders before `holder`.
    #[inline]
    pub fn dealt_before(&self, holder: u64, holders: u64, items: u64) -> u64 {
        let share = self.mass(holder) / self.mass(holders);
        holder + ((items - holders) as f64 * share) as u64
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn samples_follow_the_exact_distribution() {
        let (count, draws) = (100_000, 2_000_000);
        let (zipf, mut rng) = (Zipf::new(0.99), SmallRng::seed_from_u64(1));
        let ranks: Vec<u64> = (0..draws).map(|_| zipf.sample(&mut rng, count)).collect();
        let exact = |ranks: u64| (1..=ranks).map(|r| (r as f64).powf(-0.99)).sum::<f64>();
        for top in [1, 2, 31, 33, 1000, 77_777, count] {
            let seen = ranks.iter().filter(|&&rank| rank < top).count() as f64 / f64::from(draws);
            assert!((seen - exact(top) / exact(count)).abs() < 0.002, "top {top} drew {seen}");
        }
    }

    #[test]
    fn dealing_gives_out_every_item_and_leaves_nobody_empty() {
        for (exponent, holders, items) in [(1.0, 1000, 1000), (3.0, 5000, 9999), (0.0, 7, 1 << 31)]
        {
            let zipf = Zipf::new(exponent);
            let starts: Vec<_> =
                (0..=holders).map(|h| zipf.dealt_before(h, holders, items)).collect();
            assert_eq!((starts[0], starts[holders as usize]), (0, items));
            assert!(starts.is_sorted_by(|a, b| a < b));
        }
    }
}
