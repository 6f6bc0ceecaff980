//! The random choices that scripts make. They follow the same popularity as the mix.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::namespace::{FileSeed, Folder, SIZE_BITS, text};
use crate::random::{hash, scatter};
use crate::traffic::Shared;
use crate::traffic::hot_set::HotPlace;
use crate::traffic::popular::Popular;
use crate::workload::Workload;

pub struct Choices {
    shared: Arc<Shared>,
    popular: Popular,
    rng: SmallRng,
    names: u64,
    names_drawn: u64,
}

impl Choices {
    pub fn new(shared: Arc<Shared>, seed: u64, names: u64) -> Choices {
        let rng = SmallRng::seed_from_u64(seed);
        Choices { shared, popular: Popular::default(), rng, names, names_drawn: 0 }
    }

    pub fn workload(&self) -> &Workload {
        &self.shared.workload
    }

    pub fn move_hot_set(&mut self, place: HotPlace) {
        self.popular.move_to(place);
    }

    /// Uniform in `0.0..1.0`.
    pub fn fraction(&mut self) -> f64 {
        self.rng.random()
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        self.rng.random_range(0..bound)
    }

    pub fn size(&mut self) -> u64 {
        self.below(1 << SIZE_BITS)
    }

    /// One of `count` files, by the workload's popularity of files.
    pub fn popular_among(&mut self, count: u64) -> u64 {
        let rank = self.shared.files.sample(&mut self.rng, count);
        scatter(rank, count, self.popular.place().salt)
    }

    pub fn popular_folder(&mut self) -> Folder {
        self.popular.next(&self.shared, &mut self.rng).0.folder
    }

    /// A popular folder of the same volume. It differs from `folder` if the volume has another.
    pub fn other_folder(&mut self, folder: Folder) -> Folder {
        self.shared.draw_other_folder(folder.volume, folder, self.popular.place(), &mut self.rng)
    }

    pub fn popular_file(&mut self) -> (String, FileSeed) {
        let (target, mut path) = (self.popular.next(&self.shared, &mut self.rng).0, Vec::new());
        target.path(&self.shared.model, &mut path);
        (text(&path).into(), target.seed)
    }

    /// A loaded file of a popular volume, drawn evenly within it.
    pub fn any_file(&mut self) -> String {
        let mut path = Vec::new();
        self.shared.draw_cold_target(self.popular.place(), &mut self.rng, &mut path);
        text(&path).into()
    }

    /// A slash and a name that no thread has used or will use.
    pub fn fresh_name(&mut self) -> String {
        self.append_fresh_name(Vec::new())
    }

    pub fn fresh_path_in(&mut self, folder: Folder) -> String {
        let mut path = Vec::new();
        self.shared.model.folder_path(folder, &mut path);
        self.append_fresh_name(path)
    }

    fn append_fresh_name(&mut self, mut path: Vec<u8>) -> String {
        self.names_drawn += 1;
        self.shared.model.names.push_made(hash(self.names, self.names_drawn), &mut path);
        String::from_utf8(path).expect("names are ASCII")
    }
}
