//! The directories of one partition: their entries, use and limits, and a digest of it all.
//!
//! This keeps the books and enforces nothing. An entry names a directory by its place in a table,
//! so a move touches nothing below it, and no code here follows the namespace's depth recursively.

mod checkpoint;
mod hints;
mod prefetch;
mod record;
mod table;
mod usage;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::api::{Error, Kind, MAX_NUMBER};
use crate::path::Path;
use crate::tree::{ENTRY_OVERHEAD_BYTES, Tree};
use hints::{Hints, PathHash};
pub use prefetch::{Errand, Reach, prefetch};
use record::PackBuffer;
pub use record::{Grant, Packed, Record};
use table::Table;
pub use usage::Usage;

/// A place in the table of directories. It is used again, and differs between replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryId(u32);

impl DirectoryId {
    pub const ROOT: DirectoryId = DirectoryId(0);
}

#[derive(Clone)]
pub struct Directory {
    pub entries: Tree,
    /// All that is below it. Every directory keeps this, so a new quota has nothing to count.
    pub used: Usage,
    pub limits: Usage,
    /// The id that clients see, which ties its entries to it in the digest.
    id: u64,
    /// For a free place, the next free one.
    parent: DirectoryId,
    /// Its name in its parent, for checking hints. Empty for the root and for a free place.
    name: SmallVec<[u8; 40]>,
}

impl Directory {
    fn new(id: u64, parent: DirectoryId, name: &str) -> Self {
        let (entries, name) = (Tree::default(), SmallVec::from_slice(name.as_bytes()));
        Directory { entries, used: Usage::ZERO, limits: Usage::UNLIMITED, id, parent, name }
    }
}

/// A name in a directory, and what has it now. It is stale once that entry changes.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub parent: DirectoryId,
    pub name: &'a str,
    pub occupant: Option<Occupant>,
}

#[derive(Clone, Copy)]
pub struct Occupant {
    pub record: Record,
    /// Present exactly for a directory.
    pub contents: Option<DirectoryId>,
    /// What it counts for in the directories above, with all that is below it.
    pub weight: Usage,
    summary: Summary,
}

impl Occupant {
    pub fn has_entries(&self) -> bool {
        self.weight.names > 1
    }
}

/// A sum over the logical contents, so that it follows each change in constant time and does not
/// depend on the order in which things arrived.
#[derive(Clone, Copy, Default)]
struct Summary {
    digest: u64,
    bytes: u64,
}

impl Summary {
    fn of_entry(parent_id: u64, name: &[u8], packed: Packed<'_>) -> Summary {
        let digest = xxh3_64_with_seed(packed.logical(), xxh3_64_with_seed(name, parent_id));
        let directory_bytes = packed.contents().map_or(0, |_| size_of::<Directory>() + 32);
        let bytes = ENTRY_OVERHEAD_BYTES + name.len() + packed.0.len() + directory_bytes;
        Summary { digest, bytes: bytes as u64 }
    }

    fn of_limits(directory: &Directory) -> Summary {
        if directory.limits == Usage::UNLIMITED {
            return Summary::default();
        }
        let limits = [directory.limits.names.to_le_bytes(), directory.limits.bytes.to_le_bytes()];
        Summary { digest: xxh3_64_with_seed(limits.as_flattened(), directory.id), bytes: 0 }
    }

    fn add(&mut self, other: Summary) {
        self.digest = self.digest.wrapping_add(other.digest);
        self.bytes += other.bytes;
    }

    fn remove(&mut self, other: Summary) {
        self.digest = self.digest.wrapping_sub(other.digest);
        self.bytes -= other.bytes;
    }
}

#[derive(Clone)]
pub struct Store {
    directories: Table<Directory>,
    /// The first free place in the table, or the root if there is none.
    free: DirectoryId,
    summary: Summary,
    hints: Hints,
}

impl Store {
    pub fn new() -> Self {
        Store {
            directories: Table::of(Directory::new(0, DirectoryId::ROOT, "")),
            free: DirectoryId::ROOT,
            summary: Summary::default(),
            hints: Hints::default(),
        }
    }

    pub fn digest(&self) -> u64 {
        self.summary.digest
    }

    /// The packed contents, and a quarter more for what the allocator holds beside them.
    pub fn size_bytes(&self) -> u64 {
        self.summary.bytes + self.summary.bytes / 4
    }

    #[inline]
    pub fn directory(&self, id: DirectoryId) -> &Directory {
        &self.directories[id.0 as usize]
    }

    #[inline]
    pub fn get(&self, parent: DirectoryId, name: &str) -> Option<Packed<'_>> {
        self.directory(parent).entries.get(name.as_bytes()).map(Packed)
    }

    /// The directory at `path`.
    pub fn resolve(&self, path: Path<'_>) -> Result<DirectoryId, Error> {
        let hash = PathHash::of(path.as_str());
        if let Some(guess) = self.hints.guess(hash)
            && self.has_path(guess, path)
        {
            return Ok(guess);
        }
        let found = path.names().try_fold(DirectoryId::ROOT, |parent, name| {
            self.get(parent, name).ok_or(Error::NotFound)?.contents().ok_or(Error::NotADirectory)
        })?;
        self.hints.remember(hash, found, self.directories.len());
        Ok(found)
    }

    #[inline]
    fn has_path(&self, mut id: DirectoryId, path: Path<'_>) -> bool {
        let mut rest = path.as_str().as_bytes();
        while id != DirectoryId::ROOT {
            let directory = self.directory(id);
            // A path has no empty names, so a free place never matches.
            let Some([above @ .., b'/']) = rest.strip_suffix(&directory.name[..]) else {
                return false;
            };
            (id, rest) = (directory.parent, above);
        }
        rest.is_empty()
    }

    /// The place that `path` names. `/` has none, and is `Invalid`.
    pub fn locate<'a>(&self, path: Path<'a>) -> Result<Place<'a>, Error> {
        let (parent, name) = path.split_last().ok_or(Error::Invalid)?;
        Ok(self.place(self.resolve(parent)?, name))
    }

    pub fn place<'a>(&self, parent: DirectoryId, name: &'a str) -> Place<'a> {
        let occupant = self.get(parent, name).map(|packed| {
            let (record, contents) = (packed.unpack(), packed.contents());
            let summary = Summary::of_entry(self.directory(parent).id, name.as_bytes(), packed);
            Occupant { record, contents, weight: self.weight(&record, contents), summary }
        });
        Place { parent, name, occupant }
    }

    /// How much more may be put in `directory`, judging by the limits from there up to `stop`,
    /// whose own limit is left out.
    pub fn room(&self, mut directory: DirectoryId, stop: DirectoryId) -> Usage {
        const CEILING: Usage = Usage { names: MAX_NUMBER, bytes: MAX_NUMBER };
        let mut room = Usage::UNLIMITED;
        while directory != stop {
            let Directory { limits, used, parent, .. } = *self.directory(directory);
            room = room.min(limits.min(CEILING) - used);
            directory = parent;
        }
        room
    }

    pub fn ancestor(&self, directory: DirectoryId, levels: usize) -> DirectoryId {
        (0..levels).fold(directory, |below, _| self.directory(below).parent)
    }

    /// Makes, changes or, with `None`, deletes the entry at `place`. A directory that is deleted or
    /// replaced must be empty; one that is given a directory's record keeps its contents.
    pub fn set(&mut self, place: &Place<'_>, record: Option<&Record>) {
        let (before, after) = self.set_uncharged(place, record);
        self.charge(place.parent, DirectoryId::ROOT, before, after);
    }

    /// As [`set`](Self::set), but returns the weights before and after for the caller to
    /// [`charge`](Self::charge), so that many entries can share one climb.
    pub fn set_uncharged(&mut self, place: &Place<'_>, record: Option<&Record>) -> (Usage, Usage) {
        let before = place.occupant.map_or(Usage::ZERO, |occupant| occupant.weight);
        let old_contents = place.occupant.and_then(|occupant| occupant.contents);
        let contents = match (record.filter(|record| record.kind == Kind::Directory), old_contents)
        {
            (Some(record), None) => {
                Some(self.allocate(Directory::new(record.id, place.parent, place.name)))
            }
            (None, Some(old)) => {
                self.release(old);
                None
            }
            (_, kept) => kept,
        };
        self.write(place, record.map(|record| (record, contents)));
        (before, record.map_or(Usage::ZERO, |record| self.weight(record, contents)))
    }

    /// Moves the occupant of `from` to `to`, which must be free, a file or an empty directory.
    /// `common` is the lowest directory above both.
    pub fn rename(&mut self, from: &Place<'_>, to: &Place<'_>, common: DirectoryId) {
        let moved = from.occupant.expect("the caller found something to move");
        self.write(from, None);
        self.write(to, Some((&moved.record, moved.contents)));
        if let Some(contents) = moved.contents {
            let directory = self.directory_mut(contents);
            (directory.parent, directory.name) = (to.parent, to.name.as_bytes().into());
        }
        self.charge(from.parent, common, moved.weight, Usage::ZERO);
        self.charge(to.parent, common, Usage::ZERO, moved.weight);
        if let Some(replaced) = to.occupant {
            self.charge(to.parent, DirectoryId::ROOT, replaced.weight, Usage::ZERO);
            if let Some(contents) = replaced.contents {
                self.release(contents);
            }
        }
    }

    pub fn set_limits(&mut self, id: DirectoryId, limits: Usage) {
        self.summary.remove(Summary::of_limits(self.directory(id)));
        self.directory_mut(id).limits = limits;
        self.summary.add(Summary::of_limits(self.directory(id)));
    }

    /// Exchanges `before` for `after` in the use of each directory from `id` up to, but not
    /// including, `stop`.
    pub fn charge(&mut self, mut id: DirectoryId, stop: DirectoryId, before: Usage, after: Usage) {
        while id != stop && before != after {
            let directory = self.directory_mut(id);
            directory.used = directory.used + after - before;
            id = directory.parent;
        }
    }

    fn weight(&self, record: &Record, contents: Option<DirectoryId>) -> Usage {
        let below = contents.map_or(Usage::ZERO, |id| self.directory(id).used);
        Usage { names: 1, bytes: record.size } + below
    }

    fn write(&mut self, place: &Place<'_>, entry: Option<(&Record, Option<DirectoryId>)>) {
        let name = place.name.as_bytes();
        let parent = &mut self.directories[place.parent.0 as usize];
        if let Some(old) = &place.occupant {
            self.summary.remove(old.summary);
        }
        let Some((record, contents)) = entry else { return parent.entries.remove(name) };
        let mut buffer = PackBuffer::default();
        let packed = record.pack(contents, &mut buffer);
        self.summary.add(Summary::of_entry(parent.id, name, packed));
        parent.entries.put(name, packed.0);
    }

    fn allocate(&mut self, directory: Directory) -> DirectoryId {
        let place = self.free;
        if place == DirectoryId::ROOT {
            let place = u32::try_from(self.directories.len()).expect("memory runs out long before");
            self.directories.push(directory);
            return DirectoryId(place);
        }
        self.free = std::mem::replace(self.directory_mut(place), directory).parent;
        place
    }

    fn release(&mut self, id: DirectoryId) {
        assert!(self.directory(id).entries.is_empty(), "only an empty directory is deleted");
        self.set_limits(id, Usage::UNLIMITED);
        *self.directory_mut(id) = Directory::new(0, self.free, "");
        self.free = id;
    }

    fn directory_mut(&mut self, id: DirectoryId) -> &mut Directory {
        &mut self.directories[id.0 as usize]
    }
}
