//! Draws loaded files by their popularity.
//!
//! One draw is a long chain of lookups and divisions, each waiting for the last. Many draws, taken
//! through each step together, overlap.

use rand::rngs::SmallRng;

use super::expectation::Target;
use super::hot_set::HotPlace;
use super::shared::{Shared, register_of};
use crate::namespace::Files;
use crate::random::scatter;

const DRAWN_TOGETHER: usize = 32;

#[derive(Default)]
pub struct Popular {
    drawn: Vec<(Target, Files)>,
    place: HotPlace,
}

impl Popular {
    /// A file, and the files of its folder.
    #[inline]
    pub fn next(&mut self, shared: &Shared, rng: &mut SmallRng) -> (Target, Files) {
        if self.drawn.is_empty() {
            self.refill(shared, rng);
        }
        self.drawn.pop().expect("just refilled")
    }

    /// The file that [`next`](Self::next) will give, if that has been drawn.
    #[inline]
    pub fn upcoming(&self) -> Option<&Target> {
        self.drawn.last().map(|(target, _)| target)
    }

    #[inline]
    pub fn place(&self) -> HotPlace {
        self.place
    }

    pub fn move_to(&mut self, place: HotPlace) {
        if std::mem::replace(&mut self.place, place) != place {
            self.drawn.clear();
        }
    }

    fn refill(&mut self, shared: &Shared, rng: &mut SmallRng) {
        let hot = self.place;
        let volumes = [(); DRAWN_TOGETHER].map(|()| shared.draw_volume(hot, rng));
        let folders = volumes.map(|(volume, _)| shared.draw_folder_in(volume, hot, rng));
        let files = folders.map(|(folder, _)| shared.model.files_in(folder));
        let ranks = files.map(|files| shared.files.sample(rng, files.count));
        self.drawn.extend((0..DRAWN_TOGETHER).map(|draw| {
            let ((_, volume_rank), (folder, folder_rank)) = (volumes[draw], folders[draw]);
            let (files, rank) = (files[draw], ranks[draw]);
            let file = scatter(rank, files.count, files.seed.wrapping_add(hot.salt));
            let register = register_of([volume_rank, folder_rank, rank], hot);
            (Target { folder, file: file as u32, register, seed: files.seed_of(file) }, files)
        }));
    }
}
