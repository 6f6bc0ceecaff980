//! Finds a leased file by its token, wherever renames have taken it.
//!
//! The index is derived from the records, so no checkpoint or digest has it. It names a file's
//! directory by its place in the table, and so the rename of a directory does not touch it.

use std::ops::ControlFlow::{Break, Continue};

use super::{DirectoryId, Packed, Record, Store};
use crate::api::MAX_NAME_BYTES;
use crate::tree::{ENTRY_OVERHEAD_BYTES, Tree};

type Key = [u8; 16];

/// Maps a token and an ID to a directory and a name.
///
/// Invariant: it has one entry for each record that has a grant, even one that has run out.
#[derive(Clone, Default)]
pub struct LeaseIndex {
    places: Tree,
    pub bytes: u64,
}

fn key(token: u64, id: u64) -> Key {
    (u128::from(token) << 64 | u128::from(id)).to_be_bytes()
}

fn key_of(record: &Record) -> Option<Key> {
    record.grant.map(|grant| key(grant.token, record.id))
}

fn split_place(place: &[u8]) -> (DirectoryId, &[u8]) {
    let (parent, name) = place.split_first_chunk().expect("a place begins with its directory");
    (DirectoryId(u32::from_le_bytes(*parent)), name)
}

fn bytes_with(name: &[u8]) -> u64 {
    (ENTRY_OVERHEAD_BYTES + size_of::<Key>() + size_of::<DirectoryId>() + name.len()) as u64
}

impl LeaseIndex {
    /// Follows the record of one name as it changes from `old` to `new`.
    #[inline]
    pub fn change(
        &mut self,
        parent: DirectoryId,
        name: &[u8],
        old: Option<&Record>,
        new: Option<&Record>,
    ) {
        if old.into_iter().chain(new).any(|record| record.grant.is_some()) {
            self.replace(parent, name, old.and_then(key_of), new.and_then(key_of));
        }
    }

    #[inline]
    pub fn add(&mut self, parent: DirectoryId, name: &[u8], packed: Packed<'_>) {
        if packed.has_grant() {
            self.replace(parent, name, None, key_of(&packed.unpack()));
        }
    }

    #[inline]
    pub fn remove(&mut self, parent: DirectoryId, name: &[u8], packed: Packed<'_>) {
        if packed.has_grant() {
            self.replace(parent, name, key_of(&packed.unpack()), None);
        }
    }

    fn put(&mut self, key: &[u8], DirectoryId(parent): DirectoryId, name: &[u8]) {
        let mut buffer = [0; size_of::<DirectoryId>() + MAX_NAME_BYTES];
        let place = &mut buffer[..size_of::<DirectoryId>() + name.len()];
        let (start, rest) = place.split_at_mut(size_of::<DirectoryId>());
        start.copy_from_slice(&parent.to_le_bytes());
        rest.copy_from_slice(name);
        self.places.put(key, place);
    }

    #[inline(never)]
    fn replace(&mut self, parent: DirectoryId, name: &[u8], old: Option<Key>, new: Option<Key>) {
        if let Some(key) = old.filter(|_| old != new) {
            self.places.remove(&key);
            self.bytes -= bytes_with(name);
        }
        if let Some(key) = new.filter(|_| old != new) {
            self.put(&key, parent, name);
            self.bytes += bytes_with(name);
        }
    }
}

impl Store {
    /// The path of the file in `volume` that has this lease, unless that is longer than `most_bytes`.
    pub fn find_lease(
        &self,
        volume: &str,
        token: u64,
        id: Option<u64>,
        most_bytes: usize,
    ) -> Option<String> {
        let (first, last) = (key(token, id.unwrap_or(0)), key(token, id.unwrap_or(u64::MAX)));
        let found = self.leases.places.scan_from(&first, |key, place| {
            if key > &last[..] {
                return Break(None);
            }
            let (parent, name) = split_place(place);
            let above = self.upwards(parent, DirectoryId::ROOT).map(|it| it.checked().name());
            let mut bytes = 0;
            let names = Vec::from_iter([name].into_iter().chain(above).take_while(|name| {
                bytes += 1 + name.len();
                bytes <= most_bytes
            }));
            if bytes > most_bytes || names.last() != Some(&volume.as_bytes()) {
                return Continue(());
            }
            Break(Some(
                names
                    .iter()
                    .rev()
                    .flat_map(|name| ["/".into(), String::from_utf8_lossy(name)])
                    .collect(),
            ))
        });
        found.break_value().flatten()
    }

    /// Follows a compaction, which has moved the directories from the index `kept` on to `new_places`.
    pub(super) fn move_leases(&mut self, kept: usize, new_places: &[Option<DirectoryId>]) {
        let mut moved = Vec::new();
        _ = self.leases.places.scan_from::<()>(&[], |key, old| {
            let (parent, name) = split_place(old);
            let new = (parent.0 as usize).checked_sub(kept).and_then(|cut| new_places[cut]);
            moved.extend(new.map(|new| (key.to_vec(), new, name.to_vec())));
            Continue(())
        });
        moved.iter().for_each(|(key, parent, name)| self.leases.put(key, *parent, name));
    }

    /// Whether each entry of the index leads to its record.
    pub(super) fn are_leases_sound(&self) -> bool {
        let scanned = self.leases.places.scan_from(&[], |key, place| {
            let (parent, name) = split_place(place);
            let directory =
                ((parent.0 as usize) < self.directories.len()).then(|| self.directory(parent));
            let record =
                directory.and_then(|it| it.entries.get(name)).map(|it| Packed(it).unpack());
            if record.as_ref().and_then(key_of).is_some_and(|it| it == key) {
                Continue(())
            } else {
                Break(())
            }
        });
        scanned.is_continue()
    }
}
