//! Draws loaded files by their popularity.
//!
//! One draw is a long chain of lookups and divisions, each waiting for the last. Many draws, taken
//! through each step together, overlap.

use rand::rngs::SmallRng;

use super::files::{Shared, Target};
use crate::namespace::{Files, Folder};
use crate::random::scatter;

/// The hottest files of the hottest folders of the hottest volumes each have a register.
pub const WATCHED: [u64; 3] = [8, 8, 4];
const DRAWN_TOGETHER: usize = 32;

#[derive(Default)]
pub struct Popular(Vec<(Target, Files)>);

impl Popular {
    /// A file, and those of its folder.
    #[inline]
    pub fn next(&mut self, shared: &Shared, rng: &mut SmallRng) -> (Target, Files) {
        if self.0.is_empty() {
            self.refill(shared, rng);
        }
        self.0.pop().expect("just refilled")
    }

    fn refill(&mut self, shared: &Shared, rng: &mut SmallRng) {
        let volumes = [(); DRAWN_TOGETHER].map(|()| shared.draw_volume(rng));
        let folders = volumes.map(|volume| shared.draw_folder_in(volume, rng));
        let files = folders.map(|(folder, _)| shared.model.files_in(folder));
        let ranks = files.map(|files| shared.files.sample(rng, files.count));
        let drawn = folders.into_iter().zip(files).zip(ranks);
        self.0.extend(drawn.map(|(((folder, folder_rank), files), rank)| {
            let file = scatter(rank, files.count, files.seed);
            let register = register_of([folder.volume.into(), folder_rank, rank]);
            (Target { folder, file: file as u32, register, seed: files.seed_of(file) }, files)
        }));
    }
}

#[inline]
fn register_of(ranks: [u64; 3]) -> Option<u8> {
    let steps = || ranks.into_iter().zip(WATCHED);
    // Stopping at the first rank that is too high would be a branch that nothing can predict.
    let is_watched = steps().fold(true, |all, (rank, of)| all & (rank < of));
    is_watched.then_some(steps().fold(0, |at, (rank, of)| at * of + rank) as u8)
}

impl Shared {
    #[inline]
    pub(super) fn draw_volume(&self, rng: &mut SmallRng) -> u32 {
        self.volumes.sample(rng, self.model.shape().volumes.into()) as u32
    }

    /// A folder, and its rank by popularity, which has nothing to do with its size.
    #[inline]
    pub(super) fn draw_folder_in(&self, volume: u32, rng: &mut SmallRng) -> (Folder, u64) {
        let model = self.model.volume(volume);
        let rank = self.folders.sample(rng, model.folders);
        (Folder { volume, number: scatter(rank, model.folders, model.seed) as u32 }, rank)
    }
}
