//! Draws loaded files by their popularity.
//!
//! One draw is a long chain of lookups and divisions, each waiting for the last. Many draws, taken
//! through each step together, overlap.

use rand::rngs::SmallRng;

use super::expectation::Target;
use super::shared::{Shared, register_of};
use crate::namespace::Files;
use crate::random::scatter;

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
