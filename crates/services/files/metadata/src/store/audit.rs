//! Checks that a store still holds what was put in it, since memory can go bad.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::codec;

use super::breadth_first::BreadthFirst;
use super::{
    Directory, DirectoryId, Packed, Record, Store, Usage, entry_digest, leases, limits_digest,
};
use crate::tree::{Page, Tree};

impl Store {
    /// Visits every entry. The digest covers the names, the records and the limits. What is derived
    /// from those, and used in answers, is derived again.
    pub fn audit(&self) -> Result<(), &'static str> {
        self.audit_root()?;
        let (mut digest, mut waiting) = (0u64, BreadthFirst::from_root());
        let mut lease_bytes = 0;
        while let Some(id) = waiting.pop(self) {
            let (directory, mut used) = (self.directory(id), Usage::ZERO);
            digest = digest.wrapping_add(limits_digest(directory.id(), directory.limits()));
            let scanned = directory.entries.scan_leaves(&[], &mut |leaf, _| {
                if !can_find_all_of(&directory.entries, leaf) {
                    return Break("an entry cannot be found by its name");
                }
                for (name, value) in leaf.all() {
                    match self.audit_entry(id, name, Packed(value), &mut waiting) {
                        Ok(weight) => used = used + weight,
                        Err(fault) => return Break(fault),
                    }
                    let of_entry = entry_digest(directory.id().0, name, Packed(value));
                    digest = digest.wrapping_add(of_entry);
                    lease_bytes += leases::bytes_of(name, Packed(value));
                }
                Continue(())
            });
            scanned.break_value().map_or(Ok(()), Err)?;
            if id != DirectoryId::ROOT && used != directory.used {
                return Err("a directory's usage is not the sum of its entries");
            }
        }
        if digest == self.digest() && (lease_bytes != self.leases.bytes || !self.are_leases_sound())
        {
            return Err("its index of leases does not match its entries");
        }
        if digest == self.digest() { Ok(()) } else { Err("its entries do not match their digest") }
    }

    pub(super) fn audit_root(&self) -> Result<(), &'static str> {
        let has_its_id = self.directory(DirectoryId::ROOT).id().0 == 0;
        if has_its_id { Ok(()) } else { Err("the root has another ID") }
    }

    /// Returns the entry's weight. A directory is accepted under one name only, so the walk ends.
    /// A file's record is not decoded, since the digest covers all of it.
    #[inline]
    pub(super) fn audit_entry(
        &self,
        parent: DirectoryId,
        name: &[u8],
        packed: Packed<'_>,
        waiting: &mut BreadthFirst,
    ) -> Result<Usage, &'static str> {
        const GARBLED: &str = "an entry's attributes are garbled";
        let Some(id) = packed.contents() else { return packed.weight_of_file().ok_or(GARBLED) };
        let record: Record = codec::decode(packed.logical()).map_err(|_| GARBLED)?;
        let leads_back = |directory: &Directory| {
            (directory.parent, directory.name()) == (parent, name)
                && directory.id().0 == record.id
                && directory.has_moved() == (record.moved_at != 0)
        };
        if id.0 as usize >= self.directories.len() || !leads_back(self.directory(id)) {
            return Err("a directory and its entry disagree");
        }
        waiting.push(id);
        Ok(self.weight(&record, Some(id)))
    }
}

/// If a leaf's first and last names lead to it, then so do those between them.
fn can_find_all_of(tree: &Tree, leaf: &Page) -> bool {
    let leads_here = |index| std::ptr::eq(tree.unchecked_leaf(leaf.entry(index).0), leaf);
    leaf.is_well_formed() && (leaf.len() == 0 || leads_here(0) && leads_here(leaf.len() - 1))
}

#[cfg(test)]
impl Store {
    /// Changes a directory behind the back of its checksum, as bad memory would.
    pub fn alter(&mut self, id: DirectoryId, change: impl FnOnce(&mut Directory)) {
        change(&mut self.directories[id.0 as usize]);
    }

    /// The same for its entries alone. The directory's own checksum stays right.
    pub fn alter_entries(&mut self, id: DirectoryId, change: impl FnOnce(&mut Tree)) {
        change(&mut self.directory_mut(id).entries);
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::alteration;

    use super::*;
    use crate::api::Kind;
    use crate::path::Path;

    const DIRECTORY: DirectoryId = DirectoryId(2);

    fn record(kind: Kind, id: u64) -> Record {
        Record { size: u64::from(kind == Kind::File), ..Record::blank(kind, id) }
    }

    fn store() -> Store {
        let mut store = Store::new();
        let directories = ["/v", "/v/d", "/v/e"].map(|path| (path.to_owned(), Kind::Directory));
        let files = (0..200).map(|n| (format!("/v/d/file-{n}"), Kind::File));
        for ((path, kind), id) in directories.into_iter().chain(files).zip(1..) {
            let place = store.locate(Path::parse(&path).unwrap()).unwrap();
            store.set(&place, Some(&record(kind, id)));
        }
        store.set_limits(DIRECTORY, Usage::limited_to(Some(1000), None));
        store
    }

    fn stops_a_checkpoint(store: Store) -> bool {
        alteration::take();
        store.into_checkpoint(&mut std::io::sink()).is_err() && alteration::take().is_some()
    }

    #[test]
    fn any_bit_that_changes_in_a_record_is_found_though_the_digest_stays() {
        let sound = store();
        assert_eq!(sound.audit(), Ok(()));
        for (parent, name) in [(DIRECTORY, "file-7"), (DirectoryId(1), "d")] {
            let value = sound.get(parent, name).unwrap().0;
            for bit in 0..8 * value.len() {
                let (mut store, mut value) = (sound.clone(), value.to_vec());
                value[bit / 8] ^= 1 << (bit % 8);
                store.directory_mut(parent).entries.put(name.as_bytes(), &value);
                assert_eq!(store.digest(), sound.digest());
                assert!(store.audit().is_err(), "bit {bit} of {name}");
                assert!(stops_a_checkpoint(store), "bit {bit} of {name}");
            }
        }
    }

    #[test]
    fn a_change_to_the_bytes_of_the_lease_index_is_found() {
        let mut store = store();
        store.leases.bytes ^= 1 << 30;
        assert!(store.audit().is_err());
    }

    /// The digest is a sum, and so does not show their order.
    #[test]
    fn names_that_are_out_of_order_are_found() {
        let mut store = store();
        let mut volume = store.directory_mut(DirectoryId(1));
        let Tree::Leaf(leaf) = &mut volume.entries else { panic!("it has two entries") };
        *leaf = [1, 0].map(|index| leaf.entry(index)).into_iter().collect();
        drop(volume);
        assert!(store.audit().is_err() && stops_a_checkpoint(store));
    }

    /// Its entries are then summed under the wrong ID, so a load would reject their snapshot.
    #[test]
    fn an_id_that_changed_while_its_directory_was_empty_is_found() {
        let mut stores =
            [(Store::new(), DirectoryId::ROOT, "/w"), (store(), DirectoryId(3), "/v/e/w")];
        for (store, empty, path) in &mut stores {
            store.alter(*empty, |it| it.set_id(it.id().0 ^ 1 << 20));
            let place = store.locate(Path::parse(path).unwrap()).unwrap();
            store.set(&place, Some(&record(Kind::Directory, 999)));
            assert!(store.audit().is_err(), "{path}");
            assert!(stops_a_checkpoint(store.clone()), "{path}");
        }
    }

    #[test]
    fn a_change_to_anything_else_that_answers_depend_on_is_found() {
        let changes: [fn(&mut crate::store::Directory); 7] = [
            |it| it.entries.remove(b"file-7"),
            |it| it.used.bytes += 1,
            |it| it.set_limits(Usage::limited_to(Some(1001), None)),
            |it| it.set_name("e"),
            |it| it.parent = DirectoryId(3),
            |it| it.set_id(it.id().0 + 1),
            |it| it.set_has_moved(true),
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let mut store = store();
            change(&mut store.directory_mut(DIRECTORY));
            assert!(store.audit().is_err(), "change {index}");
            // A checkpoint does not hold the usage.
            assert_eq!(stops_a_checkpoint(store), index != 1, "change {index}");
        }
    }
}
