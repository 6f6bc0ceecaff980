//! What the threads of a process have in common: the model of the namespace, the distributions that
//! requests are drawn from, and the registers that check the hottest files for linearizability.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use super::Verb;
use super::register::Register;
use crate::namespace::{Folder, Model};
use crate::random::{Zipf, scatter};
use crate::workload::Workload;

/// A file has a register if the popularity ranks of its volume, its folder and itself are below these.
const RANKS_WITH_REGISTERS: [u64; 3] = [8, 8, 4];
/// In the order of the mix's shares. `LeaseAcquire` stands for all three steps of a lease.
const MIX_VERBS: [Verb; 10] = [
    Verb::Create,
    Verb::Delete,
    Verb::Rename,
    Verb::SetAttr,
    Verb::LeaseAcquire,
    Verb::Mkdir,
    Verb::QuotaSet,
    Verb::Stat,
    Verb::List,
    Verb::QuotaGet,
];

pub struct Shared {
    pub(super) workload: Workload,
    pub(super) model: Model,
    pub(super) registers: Vec<Register>,
    /// The running total of the mix's shares, scaled to all of `u32`.
    thresholds: [u64; 10],
    volumes: Zipf,
    folders: Zipf,
    pub(super) files: Zipf,
}

impl Shared {
    pub fn new(workload: &Workload) -> Arc<Shared> {
        let shares = workload.mix.shares();
        let total = |verbs: usize| shares[..verbs].iter().sum::<f64>();
        let scaled = |verb: usize| (total(verb + 1) / total(shares.len()) * 2f64.powi(32)) as u64;
        Arc::new(Shared {
            workload: workload.clone(),
            model: Model::new(&workload.namespace),
            registers: (0..RANKS_WITH_REGISTERS.iter().product())
                .map(|_: u64| Register::new())
                .collect(),
            thresholds: std::array::from_fn(scaled),
            volumes: Zipf::new(workload.popularity.volumes),
            folders: Zipf::new(workload.popularity.directories),
            files: Zipf::new(workload.popularity.files),
        })
    }

    #[inline]
    pub(super) fn draw_verb(&self, rng: &mut SmallRng) -> Verb {
        let draw = u64::from(rng.random::<u32>());
        MIX_VERBS[self.thresholds.iter().filter(|&&threshold| threshold <= draw).count()]
    }

    #[inline]
    pub(super) fn draw_volume(&self, rng: &mut SmallRng) -> u32 {
        self.volumes.sample(rng, self.model.shape().volumes.into()) as u32
    }

    /// Draws a folder, and gives its popularity rank too. Popularity is independent of size.
    #[inline]
    pub(super) fn draw_folder_in(&self, volume: u32, rng: &mut SmallRng) -> (Folder, u64) {
        let model = self.model.volume(volume);
        let rank = self.folders.sample(rng, model.folders);
        (Folder { volume, number: scatter(rank, model.folders, model.seed) as u32 }, rank)
    }
}

/// Which register a file has, if any, given the ranks of its volume, its folder and itself.
#[inline]
pub fn register_of(ranks: [u64; 3]) -> Option<u8> {
    let steps = || ranks.into_iter().zip(RANKS_WITH_REGISTERS);
    // Stopping at the first rank that is too high would be a branch that nothing can predict.
    let has_register = steps().fold(true, |all, (rank, of)| all & (rank < of));
    has_register.then_some(steps().fold(0, |at, (rank, of)| at * of + rank) as u8)
}
