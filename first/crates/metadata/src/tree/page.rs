//! A sorted run of names and values in one allocation.
//!
//! ```text
//! count: u16 │ tags: [u8; count] │ ends: [u16; count] │ cells │ slack
//! cell = name length: u8 │ name │ value
//! ```
//!
//! A tag is one byte of a name's hash, so that a lookup reads one cell rather than bisecting
//! several. The allocation follows the contents both ways, so a half-empty page wastes nothing.

use std::cmp::Ordering;
use std::ops::Range;

use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64;

const COUNT_BYTES: usize = 2;
const SLOT_BYTES: usize = 3;
/// The reference count, which shares the allocation.
const ARC_BYTES: usize = size_of::<usize>();

/// What a page spends on an entry beside its name and value.
pub const ENTRY_OVERHEAD_BYTES: usize = SLOT_BYTES + 1;

#[derive(Clone)]
pub struct Page(Arc<[u8]>);

impl Default for Page {
    fn default() -> Self {
        Page(allocate(&[&[0; COUNT_BYTES]], COUNT_BYTES))
    }
}

impl Page {
    #[inline]
    pub fn len(&self) -> usize {
        read_u16(&self.0, 0)
    }

    #[inline]
    pub fn entry(&self, index: usize) -> (&[u8], &[u8]) {
        let cell = &self.0[self.cell(index)];
        cell[1..].split_at(usize::from(cell[0]))
    }

    pub fn entries(&self, range: Range<usize>) -> impl Iterator<Item = (&[u8], &[u8])> {
        range.map(|index| self.entry(index))
    }

    pub fn all(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.entries(0..self.len())
    }

    /// The index and value of `name`.
    #[inline]
    pub fn find(&self, name: &[u8]) -> Option<(usize, &[u8])> {
        self.candidates(name).find_map(|index| {
            let (found, value) = self.entry(index);
            (found == name).then_some((index, value))
        })
    }

    /// The cell that most likely holds `name`, found without reading any cell.
    #[inline]
    pub fn likely_cell(&self, name: &[u8]) -> Option<&[u8]> {
        self.candidates(name).next().map(|index| &self.0[self.cell(index)])
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// How many names are less than or equal to `name`.
    #[inline]
    pub fn rank(&self, name: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = (low + high) / 2;
            match compare(self.entry(middle).0, name) {
                Ordering::Greater => high = middle,
                _ => low = middle + 1,
            }
        }
        low
    }

    pub fn insert(&mut self, index: usize, name: &[u8], value: &[u8]) {
        let (count, used) = (self.len(), self.used());
        let (tag_at, end_at, cell_at) = self.places(index);
        let cell_bytes = 1 + name.len() + value.len();
        let start = cell_at - cells_at(count);

        let bytes = self.make_mut(used, used + SLOT_BYTES + cell_bytes);
        bytes.copy_within(cell_at..used, cell_at + SLOT_BYTES + cell_bytes);
        bytes.copy_within(end_at..cell_at, end_at + SLOT_BYTES);
        bytes.copy_within(tag_at..end_at, tag_at + 1);
        write_u16(bytes, 0, count + 1);
        bytes[tag_at] = tag(name);
        write_u16(bytes, end_at + 1, start);
        shift_ends(&mut bytes[end_at + 1..cells_at(count + 1)], 0, cell_bytes);

        let cell = &mut bytes[cell_at + SLOT_BYTES..][..cell_bytes];
        cell[0] = name_length(name);
        cell[1..=name.len()].copy_from_slice(name);
        cell[1 + name.len()..].copy_from_slice(value);
    }

    pub fn remove(&mut self, index: usize) {
        let (count, used) = (self.len(), self.used());
        let (tag_at, end_at, cell_at) = self.places(index);
        let cell_bytes = self.cell(index).len();

        let bytes = self.make_mut(used, used);
        shift_ends(&mut bytes[end_at + 2..cells_at(count)], cell_bytes, 0);
        bytes.copy_within(tag_at + 1..end_at, tag_at);
        bytes.copy_within(end_at + 2..cell_at, end_at - 1);
        bytes.copy_within(cell_at + cell_bytes..used, cell_at - SLOT_BYTES);
        write_u16(bytes, 0, count - 1);
        self.fit(used - SLOT_BYTES - cell_bytes);
    }

    pub fn replace(&mut self, index: usize, value: &[u8]) {
        let (count, used) = (self.len(), self.used());
        let (_, end_at, _) = self.places(index);
        let old_end = self.cell(index).end;
        let old_bytes = self.entry(index).1.len();
        let start = old_end - old_bytes;
        let new_used = used - old_bytes + value.len();

        let bytes = self.make_mut(used, used.max(new_used));
        if value.len() != old_bytes {
            bytes.copy_within(old_end..used, start + value.len());
            shift_ends(&mut bytes[end_at..cells_at(count)], old_bytes, value.len());
        }
        bytes[start..][..value.len()].copy_from_slice(value);
        self.fit(new_used);
    }

    #[inline]
    fn candidates(&self, name: &[u8]) -> impl Iterator<Item = usize> + use<'_> {
        memchr::memchr_iter(tag(name), &self.0[COUNT_BYTES..][..self.len()])
    }

    /// Where the tag, the end and the cell of entry `index` begin. It may be one past the last.
    #[inline]
    fn places(&self, index: usize) -> (usize, usize, usize) {
        let count = self.len();
        let end_at = COUNT_BYTES + count + 2 * index;
        let start = if index == 0 { 0 } else { read_u16(&self.0, end_at - 2) };
        (COUNT_BYTES + index, end_at, cells_at(count) + start)
    }

    #[inline]
    fn cell(&self, index: usize) -> Range<usize> {
        let (_, end_at, cell_at) = self.places(index);
        cell_at..cells_at(self.len()) + read_u16(&self.0, end_at)
    }

    fn used(&self) -> usize {
        self.places(self.len()).2
    }

    /// An unshared allocation of at least `needed` bytes that keeps the first `used`.
    fn make_mut(&mut self, used: usize, needed: usize) -> &mut [u8] {
        if !self.0.is_unique() || self.0.len() < needed {
            self.0 = allocate(&[&self.0[..used]], needed);
        }
        Arc::get_mut(&mut self.0).expect("it was unshared or has just been copied")
    }

    fn fit(&mut self, used: usize) {
        if capacity_for(used) < self.0.len() {
            self.0 = allocate(&[&self.0[..used]], used);
        }
    }
}

/// Collects entries, in order, for a new page. It can be used again.
#[derive(Default)]
pub struct PageBuilder {
    tags: Vec<u8>,
    ends: Vec<u8>,
    cells: Vec<u8>,
}

impl PageBuilder {
    pub fn len(&self) -> usize {
        self.tags.len()
    }

    pub fn push(&mut self, name: &[u8], value: &[u8]) {
        self.tags.push(tag(name));
        self.cells.push(name_length(name));
        self.cells.extend_from_slice(name);
        self.cells.extend_from_slice(value);
        self.ends.extend_from_slice(&to_u16(self.cells.len()));
    }

    pub fn finish(&mut self) -> Page {
        let parts = [&to_u16(self.len())[..], &self.tags, &self.ends, &self.cells];
        let page = Page(allocate(&parts, cells_at(self.len()) + self.cells.len()));
        self.tags.clear();
        self.ends.clear();
        self.cells.clear();
        page
    }
}

impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Page {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(entries: I) -> Self {
        let mut builder = PageBuilder::default();
        entries.into_iter().for_each(|(name, value)| builder.push(name, value));
        builder.finish()
    }
}

fn allocate(parts: &[&[u8]], needed: usize) -> Arc<[u8]> {
    let mut page: Arc<[u8]> = std::iter::repeat_n(0, capacity_for(needed)).collect();
    let mut rest = Arc::get_mut(&mut page).expect("it is new");
    for part in parts {
        let (filled, after) = rest.split_at_mut(part.len());
        filled.copy_from_slice(part);
        rest = after;
    }
    page
}

/// Allocators round up to one of four sizes between powers of two. Asking for those sizes turns
/// what would be lost into room to grow.
fn capacity_for(used: usize) -> usize {
    let whole = used + ARC_BYTES;
    let step = (whole.next_power_of_two() / 8).max(16);
    ((whole + step - 1) & !(step - 1)) - ARC_BYTES
}

/// Byte order. Most names differ at once, and settling that here saves a call to `memcmp`.
#[inline]
fn compare(left: &[u8], right: &[u8]) -> Ordering {
    left.first().cmp(&right.first()).then_with(|| left.cmp(right))
}

#[inline]
fn tag(name: &[u8]) -> u8 {
    xxh3_64(name) as u8
}

#[inline]
fn cells_at(count: usize) -> usize {
    COUNT_BYTES + SLOT_BYTES * count
}

fn shift_ends(ends: &mut [u8], removed: usize, added: usize) {
    let change = (added as u16).wrapping_sub(removed as u16);
    for end in ends.as_chunks_mut().0 {
        *end = u16::from_le_bytes(*end).wrapping_add(change).to_le_bytes();
    }
}

fn name_length(name: &[u8]) -> u8 {
    u8::try_from(name.len()).expect("names are checked before they are stored")
}

#[inline]
fn read_u16(bytes: &[u8], at: usize) -> usize {
    let pair = &bytes[at..at + 2];
    usize::from(u16::from_le_bytes([pair[0], pair[1]]))
}

fn write_u16(bytes: &mut [u8], at: usize, value: usize) {
    bytes[at..at + 2].copy_from_slice(&to_u16(value));
}

fn to_u16(value: usize) -> [u8; 2] {
    u16::try_from(value).expect("the tree splits a page long before 64 KiB").to_le_bytes()
}
