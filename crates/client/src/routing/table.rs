//! A client's copy of the volumes' routing tables, put together from the slices that it was sent.
//!
//! The slices are of different ages, so the copy may never have been true as a whole. Where it has
//! no slice, it guesses. A wrong owner costs a redirect and nothing else.

use foldhash::HashMap;
use gridlog_metadata::Path;
use gridlog_metadata::api::DirectoryRoutes;
use gridlog_protocol::PartitionId;

use super::hints::Hints;

#[derive(Debug, Default)]
pub struct Table {
    /// Stands for `/`, which has no ranges. Its children are the split volumes.
    root: Directory,
    size_bytes: usize,
    patches: u64,
}

/// A directory that is believed to be split.
#[derive(Debug, Default)]
pub struct Directory {
    /// In order, and never empty. The first also covers the names before its start.
    ranges: Vec<Range>,
    children: HashMap<Box<str>, Directory>,
    /// The number of the last patch that reached it.
    patched: u64,
    pub hints: Hints,
}

#[derive(Debug)]
struct Range {
    /// The first bytes of `start`, so that a search seldom follows the pointer.
    prefix: u64,
    start: Box<str>,
    owner: PartitionId,
}

/// How far a path leads through the split directories.
pub struct Walk<'a> {
    /// How many of the path's names, from the volume down, are split directories.
    pub split_depth: usize,
    /// The owner of the path's own entry, unless that is the home partition by default.
    pub owner: Option<PartitionId>,
    /// Set if the path itself is a split directory.
    pub directory: Option<&'a Directory>,
}

impl Table {
    #[inline]
    pub fn walk(&self, path: Path<'_>) -> Walk<'_> {
        let (mut directory, mut split_depth, mut last) = (&self.root, 0, None);
        for name in path.names() {
            let Some(child) = directory.children.get(name) else {
                return Walk { split_depth, owner: directory.owner_of(name), directory: None };
            };
            (last, directory, split_depth) = (Some((directory, name)), child, split_depth + 1);
        }
        let owner = last.and_then(|(parent, name)| parent.owner_of(name));
        Walk { split_depth, owner, directory: last.map(|_| directory) }
    }

    /// The [keys](super::AnchorRange::keys) around that of `path` whose entries have the same owner:
    /// its range, as far as the nearest split directories. `path` must be below a volume.
    pub fn keys_owned_with(&self, path: Path<'_>) -> std::ops::Range<String> {
        let (mut directory, mut above, mut names) = (&self.root, String::new(), path.names());
        let mut name = names.next().unwrap_or_default();
        while let Some((child, next)) = directory.children.get(name).zip(names.next()) {
            above.extend(["\0", name]);
            (directory, name) = (child, next);
        }
        let below = |name: &str| format!("{above}\0{name}\0")..format!("{above}\0{name}\x01");
        let index = directory.index_of(name);
        let Some(range) = directory.ranges.get(index) else { return below(name) };
        let start = format!("{above}\0{}", if index == 0 { "" } else { &range.start });
        let end = match directory.ranges.get(index + 1) {
            Some(next) => format!("{above}\0{}", next.start),
            None => format!("{above}\x01"),
        };
        let split = || directory.children.keys().map(|it| &**it);
        let earlier = split().filter(|&it| it < name).max().map(|it| below(it).end);
        let later = split().filter(|&it| it >= name).min().map(|it| below(it).start);
        earlier.into_iter().fold(start, Ord::max)..later.into_iter().fold(end, Ord::min)
    }

    /// Takes in the home partition's answer to a question about `path`.
    pub fn patch<'a>(
        &mut self,
        path: Path<'_>,
        slices: impl Iterator<Item = &'a DirectoryRoutes> + Clone,
    ) {
        self.patches += 1;
        let split_depth = slices.clone().filter(|slice| is_on(path, &slice.path)).count();
        self.remove(path, split_depth);
        for slice in slices.filter(|slice| !slice.ranges.is_empty()) {
            self.insert(slice);
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn has_volume(&self, name: &str) -> bool {
        self.root.children.contains_key(name)
    }

    /// Forgets volumes, the least recently patched first, until at most `most_bytes` are left.
    /// Returns their names.
    pub fn shrink_to(&mut self, most_bytes: usize) -> Vec<Box<str>> {
        let volumes = self.root.children.iter();
        let mut by_age: Vec<_> = volumes.map(|(name, it)| (it.patched, name.clone())).collect();
        by_age.sort_unstable_by(|a, b| b.cmp(a));
        let mut forgotten = Vec::new();
        while self.size_bytes > most_bytes
            && let Some((_, name)) = by_age.pop()
        {
            self.size_bytes -= self.root.remove_child(&name);
            forgotten.push(name);
        }
        forgotten
    }

    /// Forgets the directory on `path` that has `depth` names above it, and all below that.
    fn remove(&mut self, path: Path<'_>, depth: usize) {
        if let Some(name) = path.names().nth(depth)
            && let Some(parent) = self.root.descend(path.names().take(depth))
        {
            self.size_bytes -= parent.remove_child(name);
        }
    }

    fn insert(&mut self, slice: &DirectoryRoutes) {
        let Some((above, name)) = Path::parse_followed(&slice.path).ok().and_then(Path::split_last)
        else {
            return;
        };
        let Some(parent) = self.root.descend(above.names()) else { return };
        let before = parent.children.get(name).map_or(0, |known| known.own_bytes(name));
        let directory = parent.children.entry(name.into()).or_default();
        directory.replace_ranges(slice);
        directory.patched = self.patches;
        self.size_bytes = self.size_bytes - before + directory.own_bytes(name);
    }
}

impl Directory {
    #[inline]
    pub fn owner_of(&self, name: &str) -> Option<PartitionId> {
        self.ranges.get(self.index_of(name)).map(|range| range.owner)
    }

    pub fn has_child(&self, name: &str) -> bool {
        self.children.contains_key(name)
    }

    /// The owners of the range that has `name` and of those after it, in order, with repeats.
    pub fn owners_from(&self, name: &str) -> impl Iterator<Item = PartitionId> {
        self.ranges[self.index_of(name)..].iter().map(|range| range.owner)
    }

    #[inline]
    fn index_of(&self, name: &str) -> usize {
        let key = (prefix_of(name), name);
        self.ranges.partition_point(|range| (range.prefix, &*range.start) <= key).saturating_sub(1)
    }

    fn descend<'a>(&mut self, mut names: impl Iterator<Item = &'a str>) -> Option<&mut Directory> {
        names.try_fold(self, |directory, name| directory.children.get_mut(name))
    }

    /// The names beyond the slice keep the owners that they were believed to have.
    fn replace_ranges(&mut self, slice: &DirectoryRoutes) {
        let count_before = |name: &str| self.ranges.partition_point(|it| *it.start < *name);
        let from = count_before(&slice.ranges[0].start);
        let to = slice.end.as_deref().map_or(self.ranges.len(), count_before).max(from);
        let beyond = (slice.end.as_deref())
            .filter(|&end| self.ranges.get(to).is_none_or(|next| *next.start != *end))
            .and_then(|end| Some(Range::new(end, self.owner_of(end)?)));
        let ranges = slice.ranges.iter().map(|range| Range::new(&range.start, range.owner));
        self.ranges.splice(from..to, ranges.chain(beyond));
    }

    /// Returns how many bytes that frees.
    fn remove_child(&mut self, name: &str) -> usize {
        let (mut freed, mut removed) = (0, Vec::from_iter(self.children.remove_entry(name)));
        while let Some((name, mut directory)) = removed.pop() {
            freed += directory.own_bytes(&name);
            removed.extend(directory.children.drain());
        }
        freed
    }

    fn own_bytes(&self, name: &str) -> usize {
        let ranges = self.ranges.iter().map(|range| size_of::<Range>() + range.start.len());
        size_of::<(Box<str>, Directory)>() + name.len() + ranges.sum::<usize>()
    }
}

impl Range {
    fn new(start: &str, owner: PartitionId) -> Range {
        Range { prefix: prefix_of(start), start: start.into(), owner }
    }
}

/// A number that sorts as the name's first eight bytes do.
#[inline]
fn prefix_of(name: &str) -> u64 {
    if let Some(&bytes) = name.as_bytes().first_chunk() {
        return u64::from_be_bytes(bytes);
    }
    name.bytes().zip((0..8).rev()).map(|(byte, place)| u64::from(byte) << (8 * place)).sum()
}

/// Whether `directory` is `path` or one of its ancestors.
pub fn is_on(path: Path<'_>, directory: &str) -> bool {
    path.as_str().strip_prefix(directory).is_some_and(|it| it.is_empty() || it.starts_with('/'))
}
