//! A session's ID as the key of a hash table, which is checked whenever a lookup meets it.

use std::borrow::Borrow;
use std::hash::{Hash, Hasher};

use gridlog_protocol::{ClientId, alteration};
use serde::{Deserialize, Serialize};

/// An entry whose key has been altered stays where the true key's hash put it. So a lookup of the true
/// key compares the two, and [reports](alteration) where it would otherwise find nothing.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
#[serde(from = "ClientId", into = "ClientId")]
pub(super) struct Key {
    pub client: ClientId,
    complement: Guess,
}

/// Looks an ID up for a prefetch. It equals whichever key the table offers first, which is nearly always the
/// right one. Comparing them would wait for the very memory that is to be prefetched.
///
/// It holds the complement of the ID, so that a key can lend it.
#[derive(Clone, Copy, Debug, Eq)]
pub(super) struct Guess(u64);

impl From<ClientId> for Guess {
    #[inline]
    fn from(client: ClientId) -> Guess {
        Guess(!client.0)
    }
}

impl PartialEq for Guess {
    #[inline]
    fn eq(&self, _: &Guess) -> bool {
        true
    }
}

impl Hash for Guess {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        ClientId(!self.0).hash(state);
    }
}

impl Borrow<Guess> for Key {
    #[inline]
    fn borrow(&self) -> &Guess {
        &self.complement
    }
}

impl From<ClientId> for Key {
    #[inline]
    fn from(client: ClientId) -> Key {
        Key { client, complement: client.into() }
    }
}

impl From<Key> for ClientId {
    fn from(key: Key) -> ClientId {
        key.client
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        let is_same = self.client == other.client;
        if is_same != (self.complement.0 == other.complement.0) {
            alteration::report("a session's ID does not match its copy");
        }
        is_same
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.client.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::HashSet;

    use super::*;

    /// A key that can change while it is in a table.
    #[derive(PartialEq, Eq)]
    struct Spoilable(Cell<Key>);

    impl Hash for Spoilable {
        fn hash<H: Hasher>(&self, state: &mut H) {
            self.0.get().hash(state);
        }
    }

    #[test]
    #[allow(clippy::mutable_key_type)]
    fn a_lookup_that_misses_because_its_entry_has_an_altered_key_reports_that() {
        let key = |client| Spoilable(Cell::new(ClientId(client).into()));
        for bit in 0..u64::BITS {
            let table: HashSet<_, crate::Hasher> = (0..1000).map(key).collect();
            assert!(!table.contains(&key(1000)) && alteration::take().is_none());
            let Spoilable(stored) = table.get(&key(7)).unwrap();
            stored.set(Key { client: ClientId(7 ^ 1 << bit), ..stored.get() });
            assert!(!table.contains(&key(7)) && alteration::take().is_some(), "bit {bit}");
        }
    }
}
