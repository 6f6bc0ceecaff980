//! What the threads of a process have in common: the model of the namespace, the distributions that
//! requests are drawn from, and the registers that check the hottest files for linearizability.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use super::Verb;
use super::expectation::Target;
use super::hot_set::{HotPlace, RANKS_WITH_REGISTERS, REGISTERS_PER_PLACE};
use super::register::Register;
use crate::namespace::{Folder, Model};
use crate::random::{Zipf, scatter};
use crate::workload::Workload;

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
        let places = workload.hot_set.map_or(1, |hot_set| hot_set.places);
        Arc::new(Shared {
            workload: workload.clone(),
            model: Model::new(&workload.namespace),
            registers: (0..places * REGISTERS_PER_PLACE).map(|_| Register::new()).collect(),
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

    /// Draws a volume, and gives its popularity rank too.
    #[inline]
    pub(super) fn draw_volume(&self, hot: HotPlace, rng: &mut SmallRng) -> (u32, u64) {
        let volumes = self.model.shape().volumes;
        let rank = self.volumes.sample(rng, volumes.into());
        (hot.volume_with_rank(rank as u32, volumes), rank)
    }

    /// Draws a folder, and gives its popularity rank too. Popularity is independent of size.
    #[inline]
    pub(super) fn draw_folder_in(
        &self,
        volume: u32,
        hot: HotPlace,
        rng: &mut SmallRng,
    ) -> (Folder, u64) {
        let model = self.model.volume(volume);
        let rank = self.folders.sample(rng, model.folders);
        let number = scatter(rank, model.folders, model.seed.wrapping_add(hot.salt));
        (Folder { volume, number: number as u32 }, rank)
    }

    /// Draws a folder of `volume` other than `avoided`, unless that is its only one.
    #[inline]
    pub(super) fn draw_other_folder(
        &self,
        volume: u32,
        avoided: Folder,
        hot: HotPlace,
        rng: &mut SmallRng,
    ) -> Folder {
        let (folder, _) = self.draw_folder_in(volume, hot, rng);
        let number = u64::from(folder.number) + u64::from(folder == avoided);
        Folder { volume, number: (number % self.model.volume(volume).folders) as u32 }
    }

    /// Draws a volume by popularity and a file evenly within it, and writes its path over `path`.
    #[inline]
    pub(super) fn draw_cold_target(
        &self,
        hot: HotPlace,
        rng: &mut SmallRng,
        path: &mut Vec<u8>,
    ) -> Target {
        let (volume, _) = self.draw_volume(hot, rng);
        let number = rng.random_range(0..self.model.volume(volume).folders) as u32;
        let folder = Folder { volume, number };
        let files = self.model.files_in(folder);
        let file = rng.random_range(0..files.count);
        let seed = self.model.file_path(folder, files, file, path);
        Target { folder, file: file as u32, register: None, seed }
    }
}

/// Which register a file has, if any, given the ranks of its volume, its folder and itself.
#[inline]
pub fn register_of(ranks: [u64; 3], hot: HotPlace) -> Option<u16> {
    let steps = || ranks.into_iter().zip(RANKS_WITH_REGISTERS);
    // Stopping at the first rank that is too high would be a branch that nothing can predict.
    let has_register = steps().fold(true, |all, (rank, of)| all & (rank < of));
    let within_place = steps().fold(0, |at, (rank, of)| at * of + rank);
    has_register.then_some((u64::from(hot.first_register) + within_place) as u16)
}
