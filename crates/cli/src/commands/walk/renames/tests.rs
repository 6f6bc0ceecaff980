//! Walks random trees, one entry to a read, while a tenant writes between any two reads.

use std::collections::{BTreeMap, HashMap, HashSet};

use gridlog_client::{Change, Position, Written};
use gridlog_metadata::api::{Attributes, Kind, walk_order};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Found, Renames, is_within};

const TOP: &str = "/v";

struct World {
    rng: SmallRng,
    /// The walk sees those below [`TOP`].
    entries: BTreeMap<String, Attributes>,
    last_id: u64,
    /// The IDs that have been deleted, replaced or outside the tree.
    strayed: HashSet<u64>,
}

impl World {
    fn new(seed: u64) -> World {
        let (entries, strayed) = Default::default();
        let mut world = World { rng: SmallRng::seed_from_u64(seed), entries, last_id: 0, strayed };
        [TOP, "/other"].into_iter().for_each(|path| world.make(path.into(), Kind::Directory));
        world
    }

    fn make(&mut self, path: String, kind: Kind) {
        self.last_id += 1;
        let (id, version, lease) = (self.last_id, self.last_id, None);
        let (size, mode, owner, group, mtime_ms, ctime_ms) = Default::default();
        let made =
            Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease };
        self.entries.insert(path, made);
    }

    fn pick(&mut self, is_wanted: impl Fn(Kind) -> bool) -> Option<String> {
        let paths = Vec::from_iter(self.entries.iter().filter(|it| is_wanted(it.1.kind)));
        (!paths.is_empty()).then(|| paths[self.rng.random_range(..paths.len())].0.clone())
    }

    /// Returns the write as a watch of the top shows it, if it is a rename.
    fn write(&mut self) -> Option<(Change, Written)> {
        let name = ["a", "a b", "b", "c"][self.rng.random_range(..4usize)];
        let to = format!("{}/{name}", self.pick(|it| it == Kind::Directory)?);
        let occupant = self.entries.get(&to).copied();
        match (self.rng.random_range(0..8), occupant) {
            (0..2, None) => self.make(to, Kind::File),
            (2..4, None) => self.make(to, Kind::Directory),
            (0, Some(_)) => {
                let gone = self.entries.extract_if(.., |path, _| is_within(path, &to));
                self.strayed.extend(gone.map(|it| it.1.id));
            }
            (4.., None | Some(Attributes { kind: Kind::File, .. })) => {
                let from = self.pick(|it| it == Kind::File).filter(|it| *it != to)?;
                let file = self.entries.remove(&from)?;
                self.strayed.extend(self.entries.insert(to.clone(), file).map(|it| it.id));
                let [from, to] = [from, to].map(|it| is_within(&it, TOP).then_some(it));
                self.strayed.extend(to.is_none().then_some(file.id));
                let mut written = Written::default();
                written.aftermath.entry = Some(file);
                return Some((Change::Rename { from, to }, written));
            }
            _ => {}
        }
        None
    }

    fn stat(&self, path: &str) -> Option<Found> {
        let attributes = *self.entries.get(path)?;
        Some(Found { path: path.into(), attributes, details: Default::default() })
    }

    fn after(&self, last: &str) -> Option<Found> {
        let later =
            self.entries.keys().filter(|it| is_within(it, TOP) && walk_order(it, last).is_gt());
        self.stat(later.min_by(|a, b| walk_order(a, b))?)
    }
}

fn listing_of(world: &mut World) -> Vec<Found> {
    let mut renames = Renames::new(TOP, Position(world.last_id));
    let (mut next, mut batch, mut listed) = (world.stat(TOP), Vec::new(), Vec::new());
    let mut writes_left = 60;
    while let Some(found) = next {
        let last = found.path.clone();
        batch.push(found);
        while writes_left > 0 && world.rng.random_bool(0.8) {
            writes_left -= 1;
            world.write().inspect(|(change, written)| renames.note(change, written).unwrap());
        }
        next = world.after(&last);
        if next.is_none() || world.rng.random() {
            listed.extend(batch.drain(..).filter_map(|it| renames.admit(it)));
        }
    }
    renames.end_walk();
    let missed = renames.take_missed();
    listed.extend(missed.iter().filter_map(|path| renames.pay(world.stat(path)?)));
    listed
}

#[test]
fn a_listing_is_a_tree_that_has_each_file_once_and_all_that_stayed() {
    for seed in 0..20_000 {
        let mut world = World::new(seed);
        (0..30).for_each(|_| drop(world.write()));
        world.strayed.clear();
        let before = world.entries.clone();
        let listed = listing_of(&mut world);

        let by_id =
            HashMap::<_, _>::from_iter(listed.iter().map(|it| (it.attributes.id, &it.path)));
        assert_eq!(by_id.len(), listed.len(), "seed {seed} lists a file twice");
        let paths = HashSet::<_>::from_iter(listed.iter().map(|it| &it.path));
        assert_eq!(paths.len(), listed.len(), "seed {seed} lists a path twice");
        for file in listed.iter().filter(|it| it.attributes.kind == Kind::File) {
            let within = paths.iter().filter(|it| is_within(it, &file.path));
            assert_eq!(within.count(), 1, "seed {seed} lists entries below {}", file.path);
        }
        for (path, entry) in before.iter().filter(|it| is_within(it.0, TOP)) {
            if !world.strayed.contains(&entry.id) {
                assert_eq!(by_id.get(&entry.id), Some(&path), "seed {seed}");
            }
        }
    }
}
