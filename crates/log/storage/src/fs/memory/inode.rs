//! One simulated file: what the page cache holds, and what the medium holds.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use rand::Rng;

use crate::fs::unreadable;

/// Small, so that a short record already shares a page with another, or spans two.
pub const PAGE_BYTES: usize = 64;

/// What can become of a page on the medium.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageFault {
    Garbled,
    Zeroed,
    /// Reads give `EIO`, and so does a write to a part of the page. Writing all of it mends it.
    Unreadable,
}

#[derive(Debug, Default)]
pub struct Inode {
    /// What a read gives.
    pub bytes: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Edit>,
    /// Pages that a failed sync left clean in the cache. No sync writes them unless they change.
    forgotten: BTreeSet<usize>,
    /// A failed sync forgot that the file had grown. As on XFS, the medium's size then rises only as
    /// far as later writes reach.
    is_size_forgotten: bool,
    /// Pages that the medium cannot read.
    unreadable: BTreeSet<usize>,
}

#[derive(Debug)]
pub enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl PageFault {
    pub fn random(rng: &mut impl Rng) -> PageFault {
        [PageFault::Garbled, PageFault::Zeroed, PageFault::Unreadable][rng.random_range(0..3)]
    }
}

impl Inode {
    pub fn holding(bytes: Vec<u8>) -> Inode {
        Inode { durable: bytes.clone(), bytes, ..Inode::default() }
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = offset..self.bytes.len().min(offset + buffer.len());
        if !wanted.is_empty() && self.unreadable.range(pages(wanted)).any(|&p| !self.is_cached(p)) {
            return Err(unreadable());
        }
        io::Read::read(&mut self.bytes.get(offset..).unwrap_or(&[]), buffer)
    }

    pub fn edit(&mut self, edit: Edit) -> io::Result<()> {
        if let Edit::Write(offset, bytes) = &edit {
            // The kernel must first read a page of which it is to keep a part.
            let written = *offset..offset + bytes.len();
            let keeps_part = |&page: &usize| {
                let held = span(page, self.bytes.len());
                !held.is_empty() && (held.start < written.start || held.end > written.end)
            };
            let bad = self.unreadable.range(pages(written.clone()));
            if bad.filter(|&&page| !self.is_cached(page)).any(keeps_part) {
                return Err(unreadable());
            }
        }
        edit.apply(&mut self.bytes);
        if let Edit::Resize(size) = edit {
            self.forgotten.split_off(&size.div_ceil(PAGE_BYTES));
            self.unreadable.split_off(&size.div_ceil(PAGE_BYTES));
        }
        self.unsynced.push(edit);
        Ok(())
    }

    /// Writes every dirty page whole.
    pub fn sync(&mut self) {
        let doubtful = self.forgotten.union(&self.unreadable).copied();
        let mended: Vec<usize> = doubtful.filter(|&page| self.is_written(page)).collect();
        self.unsynced.drain(..).for_each(|edit| edit.apply(&mut self.durable));
        self.is_size_forgotten &= self.durable.len() < self.bytes.len();
        if !self.is_size_forgotten {
            self.durable.resize(self.bytes.len(), 0);
        }
        mended.into_iter().for_each(|page| self.write_back(page));
    }

    /// As on Linux, every dirty page is clean afterwards, whatever became of its write.
    pub fn fail_sync(&mut self, rng: &mut impl Rng) {
        let outcomes = [(0.0, false), (0.0, true), (0.5, true), (1.0, false)];
        let (landing, forgets_size) = outcomes[rng.random_range(0..4)];
        self.is_size_forgotten |= forgets_size;
        let dirty = self.dirty_pages();
        let resizes = self.unsynced.drain(..).filter(|edit| matches!(edit, Edit::Resize(_)));
        resizes.for_each(|edit| edit.apply(&mut self.durable));
        for page in dirty {
            if rng.random_bool(landing) {
                self.write_back(page);
                continue;
            }
            self.forgotten.insert(page);
            if rng.random_bool(0.2) {
                self.harm_medium(page, PageFault::random(rng), rng);
            }
        }
    }

    /// Evicts the pages that a failed sync left clean, so that reads give what the medium holds.
    pub fn drop_cache(&mut self) {
        for page in self.forgotten.clone() {
            if !self.is_written(page) {
                self.evict(page);
            }
        }
    }

    /// Harms a page on the medium. Reads see that at once, unless the page is dirty.
    pub fn harm(&mut self, page: usize, fault: PageFault, rng: &mut impl Rng) {
        self.harm_medium(page, fault, rng);
        if !self.is_written(page) {
            self.evict(page);
        }
    }

    pub fn invert(&mut self, offset: usize) {
        let copies = [&mut self.bytes, &mut self.durable];
        for byte in copies.into_iter().filter_map(|copy| copy.get_mut(offset)) {
            *byte = !*byte;
        }
    }

    /// What a power cut leaves, if each scrap of each write lands with the chance `survival`, and
    /// each dirty page is harmed with the chance `harm`.
    pub fn remains(&self, survival: f64, harm: f64, rng: &mut impl Rng) -> Inode {
        let mut file = self.durable.clone();
        for edit in &self.unsynced {
            match edit {
                Edit::Write(offset, bytes) => {
                    let scrap_bytes = rng.random_range(bytes.len().div_ceil(8)..=bytes.len());
                    let scraps = (*offset..).step_by(scrap_bytes).zip(bytes.chunks(scrap_bytes));
                    for (offset, scrap) in scraps.filter(|_| rng.random_bool(survival)) {
                        overwrite(&mut file, offset, scrap);
                    }
                }
                Edit::Resize(_) if rng.random_bool(survival) => edit.apply(&mut file),
                Edit::Resize(_) => {}
            }
        }
        let unreadable = self.unreadable.range(pages(0..file.len())).copied().collect();
        let mut left = Inode { unreadable, ..Inode::holding(file) };
        if harm > 0.0 {
            for page in self.dirty_pages() {
                if rng.random_bool(harm) {
                    left.harm(page, PageFault::random(rng), rng);
                }
            }
        }
        left
    }

    fn is_written(&self, page: usize) -> bool {
        let writes = self.unsynced.iter().filter(|edit| matches!(edit, Edit::Write(..)));
        writes.map(Edit::pages).any(|pages| pages.contains(&page))
    }

    fn is_cached(&self, page: usize) -> bool {
        self.forgotten.contains(&page) || self.is_written(page)
    }

    fn dirty_pages(&self) -> BTreeSet<usize> {
        let held = pages(0..self.bytes.len());
        self.unsynced.iter().flat_map(Edit::pages).filter(|page| held.contains(page)).collect()
    }

    fn write_back(&mut self, page: usize) {
        let span = span(page, self.bytes.len());
        if !span.is_empty() {
            overwrite(&mut self.durable, span.start, &self.bytes[span]);
        }
        self.forgotten.remove(&page);
        self.unreadable.remove(&page);
    }

    fn evict(&mut self, page: usize) {
        self.forgotten.remove(&page);
        for offset in span(page, self.bytes.len()) {
            self.bytes[offset] = self.durable.get(offset).copied().unwrap_or(0);
        }
    }

    /// An unreadable page is garbled too, so that a copy of the disk does not bring it back.
    fn harm_medium(&mut self, page: usize, fault: PageFault, rng: &mut impl Rng) {
        let span = span(page, self.durable.len());
        match fault {
            PageFault::Zeroed => self.durable[span].fill(0),
            PageFault::Garbled | PageFault::Unreadable => rng.fill(&mut self.durable[span]),
        }
        if fault == PageFault::Unreadable && page * PAGE_BYTES < self.bytes.len() {
            self.unreadable.insert(page);
        }
    }
}

impl Edit {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Edit::Write(offset, bytes) => overwrite(file, *offset, bytes),
            Edit::Resize(size) => file.resize(*size, 0),
        }
    }

    /// Those that it makes dirty. Cutting a file inside a page zeroes the rest of that page.
    fn pages(&self) -> Range<usize> {
        match self {
            Edit::Write(offset, bytes) => pages(*offset..offset + bytes.len()),
            Edit::Resize(size) => pages(*size..*size),
        }
    }
}

fn pages(bytes: Range<usize>) -> Range<usize> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

/// The bytes of a page, in a file of `file_bytes`.
fn span(page: usize, file_bytes: usize) -> Range<usize> {
    (page * PAGE_BYTES).min(file_bytes)..((page + 1) * PAGE_BYTES).min(file_bytes)
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}
