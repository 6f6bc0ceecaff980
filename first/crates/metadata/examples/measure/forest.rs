//! A namespace shaped like the benchmark's, in which a file's name is computed, not remembered.

use std::ops::Range;

use gridlog_metadata::api::Op;
use rand::prelude::*;

const VOLUMES: usize = 1000;
const MEAN_FILES: usize = 25;
/// Depths below a volume, chosen so that a file's path averages six names.
const DEPTHS: [usize; 12] = [1, 2, 3, 3, 4, 4, 4, 4, 5, 5, 5, 6];
const LETTERS: &[u8; 64] = b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_";

#[derive(Clone, Copy, Debug)]
pub enum Popularity {
    /// Zipf 1.0 over volumes, directories and files.
    Skewed,
    /// Every directory alike: the worst case for caches.
    Flat,
}

#[derive(Clone, Copy, Debug)]
pub enum Task {
    Stat,
    List,
    SetAttr,
    /// Creates a file or deletes one, by turns.
    Churn,
}

struct Directory {
    path: String,
    /// Files are numbered. The lowest is deleted next.
    files: Range<u64>,
}

pub struct Forest {
    /// Each after its parent.
    directories: Vec<Directory>,
    volumes: Vec<Range<usize>>,
    rng: SmallRng,
    path: String,
    creates_next: bool,
}

impl Forest {
    pub fn new(files: usize, one_directory: bool) -> Forest {
        let rng = SmallRng::seed_from_u64(1);
        let (directories, volumes, path) = Default::default();
        let mut forest = Forest { directories, volumes, rng, path, creates_next: true };
        if one_directory {
            forest.plant_volume(1);
            forest.directories[0].files = 0..files as u64;
            return forest;
        }
        let harmonic: f64 = (1..=VOLUMES).map(|rank| 1.0 / rank as f64).sum();
        for rank in 1..=VOLUMES {
            forest
                .plant_volume(((files / MEAN_FILES) as f64 / harmonic / rank as f64) as usize + 1);
        }
        forest
    }

    pub fn files(&self) -> u64 {
        self.directories.iter().map(|directory| directory.files.end - directory.files.start).sum()
    }

    /// Emits the operations that make it all.
    pub fn load(&mut self, mut emit: impl FnMut(Op<'_>)) {
        for index in 0..self.directories.len() {
            emit(Op::Mkdir { path: &self.directories[index].path, mode: None, owner: Some(1000) });
            for file in self.directories[index].files.clone() {
                emit(self.create(index, file));
            }
        }
    }

    pub fn next(&mut self, task: Task, popularity: Popularity) -> Op<'_> {
        let (index, file) = self.pick(popularity);
        let files = &mut self.directories[index].files;
        match task {
            Task::Stat => Op::Stat { path: self.file_path(index, file) },
            Task::List => {
                Op::List { path: &self.directories[index].path, after: None, limit: Some(100) }
            }
            Task::SetAttr => Op::SetAttr {
                size: Some(self.size()),
                path: self.file_path(index, file),
                mode: None,
                owner: None,
                if_version: None,
                token: None,
            },
            Task::Churn if self.creates_next || files.end - files.start == 1 => {
                self.creates_next = false;
                files.end += 1;
                let newest = files.end - 1;
                self.create(index, newest)
            }
            Task::Churn => {
                self.creates_next = true;
                let oldest = files.next().expect("no directory is left empty");
                Op::Delete { path: self.file_path(index, oldest), if_version: None, token: None }
            }
        }
    }

    /// Replaces every file, a little of each directory at a time, with one of another name.
    pub fn turn_over(&mut self, mut emit: impl FnMut(Op<'_>)) {
        const PASSES: u64 = 4;
        for pass in 0..PASSES {
            for index in 0..self.directories.len() {
                let Range { start, end } = self.directories[index].files;
                let share = (end - start + pass) / PASSES;
                for file in start..start + share {
                    let path = self.file_path(index, file);
                    emit(Op::Delete { path, if_version: None, token: None });
                }
                (end..end + share).for_each(|file| emit(self.create(index, file)));
                self.directories[index].files = start + share..end + share;
            }
        }
    }

    fn plant_volume(&mut self, directories: usize) {
        let first = self.directories.len();
        let mut levels: Vec<Vec<usize>> = Vec::new();
        for index in first..first + directories {
            let depth = DEPTHS[self.rng.random_range(0..DEPTHS.len())].min(levels.len());
            let mut path = depth.checked_sub(1).map_or(String::new(), |above| {
                self.directories[*levels[above].choose(&mut self.rng).unwrap()].path.clone()
            });
            push_name(&mut path, self.rng.random());
            // Pareto, with shape 1.5.
            let files = MEAN_FILES as f64 / 3.0 / (1.0 - self.rng.random::<f64>()).powf(1.0 / 1.5);
            self.directories.push(Directory { path, files: 0..files.round() as u64 });
            levels.resize(levels.len().max(depth + 1), Vec::new());
            levels[depth].push(index);
        }
        self.volumes.push(first..first + directories);
    }

    fn pick(&mut self, popularity: Popularity) -> (usize, u64) {
        let rng = &mut self.rng;
        if let Popularity::Flat = popularity {
            let index = rng.random_range(0..self.directories.len());
            return (index, rng.random_range(self.directories[index].files.clone()));
        }
        let mut zipf = |count: usize| ((count + 1) as f64).powf(rng.random()) as usize - 1;
        let volume = &self.volumes[zipf(self.volumes.len())];
        // Counted from the end, as the first directories of a volume are its shallowest.
        let index = volume.end - 1 - zipf(volume.len());
        let files = &self.directories[index].files;
        (index, files.start + zipf((files.end - files.start) as usize) as u64)
    }

    fn create(&mut self, index: usize, file: u64) -> Op<'_> {
        let size = Some(self.size());
        Op::Create { path: self.file_path(index, file), size, mode: None, owner: Some(1000) }
    }

    fn size(&mut self) -> u64 {
        let bits = self.rng.random_range(8..28);
        self.rng.random_range(0..1 << bits)
    }

    fn file_path(&mut self, index: usize, file: u64) -> &str {
        self.path.clone_from(&self.directories[index].path);
        push_name(&mut self.path, (index as u64) << 32 | file);
        &self.path
    }
}

fn push_name(path: &mut String, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut name = [0; 40];
    rng.fill_bytes(&mut name);
    name = name.map(|byte| LETTERS[usize::from(byte) % LETTERS.len()]);
    path.push('/');
    path.push_str(str::from_utf8(&name[..rng.random_range(12..=40)]).unwrap());
}
