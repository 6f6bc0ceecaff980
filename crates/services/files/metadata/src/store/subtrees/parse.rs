//! Reads exported subtrees, and checks all that inserting them relies on.

use std::ops::Range;

use gridlog_machine::codec;

use super::{Contents, Names};
use crate::api::{Kind, MAX_NUMBER};
use crate::path::is_encoded_name;
use crate::store::{Packed, Record, Usage};

/// Exported subtrees that are known to be well formed.
pub struct Subtrees<'a> {
    /// Grouped by directory, in the order of `directories`.
    pub(super) entries: Vec<Entry<'a>>,
    /// The first is the range itself, and every other comes after its parent.
    pub(super) directories: Vec<ParsedDirectory>,
    split_children: Vec<(&'a str, Record)>,
}

pub(super) struct Entry<'a> {
    pub name: &'a [u8],
    /// The record's logical bytes.
    pub record: &'a [u8],
}

#[derive(Default)]
pub(super) struct ParsedDirectory {
    /// The index of its parent among the directories, and of its own entry among the entries.
    pub parent: usize,
    pub entry: usize,
    pub entries: Range<usize>,
    pub limits: Usage,
    pub used: Usage,
}

impl<'a> Subtrees<'a> {
    /// Returns `None` for bytes that no store could have exported.
    pub fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        let (entries, split_children) = (Vec::new(), Vec::new());
        let directories = vec![ParsedDirectory::default()];
        let mut subtrees = Subtrees { entries, directories, split_children };
        let mut next = 0;
        while next < subtrees.directories.len() {
            subtrees.parse_directory(next, &mut bytes)?;
            next += 1;
        }
        for index in (1..subtrees.directories.len()).rev() {
            let ParsedDirectory { parent, used, .. } = subtrees.directories[index];
            subtrees.directories[parent].used = subtrees.directories[parent].used + used;
        }
        (bytes.is_empty() && subtrees.weight().bytes <= MAX_NUMBER).then_some(subtrees)
    }

    /// What the entries count for in the directories above. A split directory counts one name.
    pub fn weight(&self) -> Usage {
        self.directories[0].used + Usage { names: self.split_children.len() as u64, bytes: 0 }
    }

    /// The children that are split directories, which inserting leaves to the caller.
    pub fn split_children(&self) -> &[(&'a str, Record)] {
        &self.split_children
    }

    pub fn is_within(&self, names: Names<'_>) -> bool {
        let children = self.entries[self.directories[0].entries.clone()].iter().map(|it| it.name);
        let mut all = children.chain(self.split_children.iter().map(|(name, _)| name.as_bytes()));
        all.all(|name| name >= names.start.as_bytes() && !names.ends_before(name))
    }

    /// Gives the only child another name. Returns `None` unless there is exactly one.
    pub fn renamed(mut self, name: &'a str) -> Option<Self> {
        match (&mut self.entries[self.directories[0].entries.clone()], &mut self.split_children[..])
        {
            ([only], []) => only.name = name.as_bytes(),
            ([], [only]) => only.0 = name,
            _ => return None,
        }
        Some(self)
    }

    fn parse_directory(&mut self, index: usize, bytes: &mut &'a [u8]) -> Option<()> {
        let (start, mut last_name, mut used) = (self.entries.len(), &[][..], Usage::ZERO);
        while let name @ [_, ..] = codec::take::<&[u8]>(bytes).ok()? {
            let encoded: &[u8] = codec::take(bytes).ok()?;
            let record: Record = codec::decode(encoded).ok()?;
            let is_canonical = Packed::of_file(encoded).is_some();
            let is_entry = record.is_sound() && !record.is_placeholder();
            if name <= last_name || !is_encoded_name(name) || !is_entry || !is_canonical {
                return None;
            }
            last_name = name;
            if record.kind == Kind::Directory {
                match codec::take(bytes).ok()? {
                    Contents::Follow((names, bytes)) if names.max(bytes) <= Some(MAX_NUMBER) => {
                        self.add_directory(index, Usage::limited_to(names, bytes));
                    }
                    Contents::Stay if index == 0 => {
                        self.split_children.push((str::from_utf8(name).ok()?, record));
                        continue;
                    }
                    _ => return None,
                }
            }
            used = used + Usage { names: 1, bytes: record.size };
            self.entries.push(Entry { name, record: encoded });
        }
        let directory = &mut self.directories[index];
        (directory.entries, directory.used) = (start..self.entries.len(), used);
        Some(())
    }

    /// Notes a directory whose entry is about to be added.
    fn add_directory(&mut self, parent: usize, limits: Usage) {
        let entry = self.entries.len();
        self.directories.push(ParsedDirectory { parent, entry, limits, ..Default::default() });
    }
}
