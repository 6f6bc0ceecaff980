//! One partition's lists of recent changes, by topic and subtopic.

use std::collections::BTreeMap;
use std::io;

use gridlog_protocol::{PartitionId, alteration};
use serde::Serialize;

use super::Changes;
use crate::partition::pieces::Pieces;

/// A list that has lost all its changes still says when it lost them. A topic keeps this many such lists
/// apart, and the older ones become one, since subtopics may come and go without end.
const MOST_EMPTIED_LISTS: usize = 16;
/// The subtopic of that one list, which no state machine can name.
const MERGED: u64 = 1 << u32::BITS;

/// A topic, and a [subtopic](gridlog_machine::parts::ChangeFeed::subtopic_of_command) of it.
///
/// It is encoded as one number. With a subtopic of zero, as before format 5, that is the topic's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "u64")]
pub(crate) struct Key {
    pub topic: PartitionId,
    pub subtopic: u64,
}

impl From<Key> for u64 {
    fn from(key: Key) -> u64 {
        key.subtopic.rotate_left(u16::BITS) ^ u64::from(key.topic.0)
    }
}

/// Each list is kept apart, so that a watcher neither searches the changes of another nor loses its own to them.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct ChangesByTopic {
    lists: BTreeMap<Key, Changes>,
    /// The exclusive or of the keys. An altered key would hide changes from their watchers.
    #[serde(skip)]
    parity: u64,
}

impl ChangesByTopic {
    pub fn of_one(topic: PartitionId, changes: Changes) -> ChangesByTopic {
        let mut all = ChangesByTopic::default();
        *all.list_mut(Key { topic, subtopic: 0 }) = changes;
        all
    }

    /// The lists must then be [recounted](Changes::recount).
    pub fn read_from(from: &mut Pieces<'_>) -> io::Result<ChangesByTopic> {
        let mut all = ChangesByTopic::default();
        for _ in 0..from.take::<usize>()? {
            let number: u64 = from.take()?;
            let key = Key { topic: PartitionId(number as u16), subtopic: number >> u16::BITS };
            *all.list_mut(key) = Changes::read_from(from)?;
        }
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Changes)> {
        self.lists.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Changes> {
        self.lists.values_mut()
    }

    /// The list, which is made if it is new.
    pub fn list_mut(&mut self, key: Key) -> &mut Changes {
        self.lists.entry(key).or_insert_with(|| {
            self.parity ^= u64::from(key);
            Changes::default()
        })
    }

    /// The lists that a watcher reads. `None` stands for every topic, and zero for every subtopic.
    pub fn seen_by(
        &self,
        topic: Option<PartitionId>,
        subtopic: u32,
    ) -> impl Iterator<Item = &Changes> {
        if !self.has_intact_keys() {
            alteration::report("the topics of recorded changes do not match their checksum");
        }
        let is_seen = move |key: &Key| {
            topic.is_none_or(|topic| topic == key.topic)
                && (subtopic == 0 || [0, subtopic.into(), MERGED].contains(&key.subtopic))
        };
        self.lists.iter().filter(move |(key, _)| is_seen(key)).map(|(_, changes)| changes)
    }

    /// Drops the topics that are not watched, and merges the older emptied lists of each that is.
    pub fn prune(&mut self, is_watched: impl Fn(PartitionId) -> bool) {
        for (key, _) in self.lists.extract_if(.., |key, _| !is_watched(key.topic)) {
            self.parity ^= u64::from(key);
        }
        let emptied =
            self.iter().filter(|(key, it)| key.subtopic != MERGED && it.oldest().is_none());
        let mut emptied = Vec::from_iter(emptied.map(|(&key, it)| (it.dropped(), key)));
        for of_topic in emptied.chunk_by_mut(|one, other| one.1.topic == other.1.topic) {
            of_topic.sort_unstable();
            for &(_, key) in of_topic.iter().rev().skip(MOST_EMPTIED_LISTS) {
                let list = self.lists.remove(&key).unwrap_or_default();
                self.parity ^= u64::from(key);
                let merged = self.list_mut(Key { subtopic: MERGED, ..key });
                if merged.last() < list.last() {
                    *merged = list;
                }
            }
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.lists.values().map(Changes::size_bytes).sum()
    }

    pub fn is_intact(&self) -> bool {
        self.has_intact_keys() && self.lists.values().all(Changes::is_intact)
    }

    fn has_intact_keys(&self) -> bool {
        self.lists.keys().fold(0, |parity, &key| parity ^ u64::from(key)) == self.parity
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::wire::feed::Entry;
    use gridlog_protocol::{Position, codec};

    use super::*;

    const TOPIC: PartitionId = PartitionId(40_000);

    /// Each list has one change, at the position after its subtopic.
    fn lists(subtopics: impl IntoIterator<Item = u64>) -> ChangesByTopic {
        let mut all = ChangesByTopic::default();
        for subtopic in subtopics {
            let entry = Entry { position: Position(subtopic + 1), change: b"x" };
            all.list_mut(Key { topic: TOPIC, subtopic }).push(entry);
        }
        all
    }

    #[test]
    fn subtopics_are_saved_and_lists_without_them_are_encoded_as_in_format_4() {
        let old = lists([0]);
        let by_topic = BTreeMap::from_iter(old.iter().map(|(key, it)| (key.topic, it)));
        assert_eq!(codec::encode(&old), codec::encode(&by_topic));
        let new = lists([0, 7, u32::MAX.into(), MERGED]);
        let read =
            ChangesByTopic::read_from(&mut Pieces::new(&mut &codec::encode(&new)[..])).unwrap();
        assert!(read.lists.keys().eq(new.lists.keys()));
    }

    #[test]
    fn emptied_lists_are_bounded_and_their_watchers_still_learn_of_the_loss() {
        let mut all = lists(1..=100);
        all.values_mut().for_each(Changes::drop_oldest);
        all.prune(|_| true);
        assert!(all.lists.len() == MOST_EMPTIED_LISTS + 1 && all.is_intact());
        for subtopic in 1..=100 {
            assert!(all.seen_by(Some(TOPIC), subtopic).any(|it| it.dropped().0 > subtopic.into()));
        }
    }

    #[test]
    fn no_watcher_misses_the_changes_under_an_altered_key_without_a_report() {
        let mut all = lists([6]);
        let (key, list) = all.lists.pop_first().unwrap();
        all.lists.insert(Key { subtopic: 7, ..key }, list);
        assert_eq!(all.seen_by(Some(TOPIC), 6).count(), 0);
        assert!(alteration::take().is_some() && !all.is_intact());
    }
}
