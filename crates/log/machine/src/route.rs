//! Routes: which partitions a command or query is for.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::PartitionId;

/// The most partitions that take part in one transaction, message or logged read.
pub const MAX_PARTICIPANTS: usize = 1024;

/// A list this short needs no allocation.
const INLINE_PARTICIPANTS: usize = 8;

/// The partitions that a command touches. The client computes the route and sends it with the
/// command, so that batchers need not parse commands.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Route {
    One(PartitionId),
    /// A transaction. The first participant stores the result and answers the client.
    Many(Participants),
}

/// A list of partitions, in an order that matters. It derefs to a slice.
///
/// A list that comes from a client may be empty or have repeats: see [`is_valid`](Self::is_valid).
/// One that is longer than [`MAX_PARTICIPANTS`] does not decode.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Participants(SmallVec<[PartitionId; INLINE_PARTICIPANTS]>);

impl Route {
    /// A transaction of these partitions, in this order, with repeats left out.
    pub fn many(partitions: impl IntoIterator<Item = PartitionId>) -> Route {
        Route::Many(Participants::distinct(partitions))
    }

    /// A transaction of two partitions, even if they are the same, which is not valid.
    pub fn two(first: PartitionId, second: PartitionId) -> Route {
        Route::Many([first, second].into())
    }

    #[inline]
    pub fn partitions(&self) -> &[PartitionId] {
        match self {
            Route::One(partition) => std::slice::from_ref(partition),
            Route::Many(participants) => participants,
        }
    }

    /// The partition that stores the result and answers. Panics if there is none.
    #[inline]
    pub fn first(&self) -> PartitionId {
        self.partitions()[0]
    }

    #[inline]
    pub fn is_valid(&self) -> bool {
        match self {
            Route::One(_) => true,
            Route::Many(participants) => participants.is_valid(),
        }
    }
}

impl Participants {
    /// These partitions in this order, with repeats left out.
    pub fn distinct(partitions: impl IntoIterator<Item = PartitionId>) -> Participants {
        let mut list = Participants::default();
        partitions.into_iter().for_each(|partition| list.add(partition));
        list
    }

    /// Appends a partition, unless it is in the list already.
    pub fn add(&mut self, partition: PartitionId) {
        if !self.contains(&partition) {
            self.0.push(partition);
        }
    }

    /// Whether these are 1 to [`MAX_PARTICIPANTS`] different partitions.
    pub fn is_valid(&self) -> bool {
        if let [one, other] = **self {
            return one != other;
        }
        let mut sorted = self.0.clone();
        sorted.sort_unstable();
        (1..=MAX_PARTICIPANTS).contains(&self.len()) && sorted.is_sorted_by(|a, b| a < b)
    }
}

/// The derived method would copy one element at a time.
impl Clone for Participants {
    #[inline]
    fn clone(&self) -> Participants {
        Participants(SmallVec::from_slice(self))
    }
}

impl Deref for Participants {
    type Target = [PartitionId];

    #[inline]
    fn deref(&self) -> &[PartitionId] {
        &self.0
    }
}

impl FromIterator<PartitionId> for Participants {
    fn from_iter<I: IntoIterator<Item = PartitionId>>(partitions: I) -> Participants {
        Participants(partitions.into_iter().collect())
    }
}

impl From<&[PartitionId]> for Participants {
    fn from(partitions: &[PartitionId]) -> Participants {
        Participants(SmallVec::from_slice(partitions))
    }
}

impl<const N: usize> From<[PartitionId; N]> for Participants {
    fn from(partitions: [PartitionId; N]) -> Participants {
        partitions[..].into()
    }
}

impl fmt::Debug for Participants {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Serialize for Participants {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0[..].serialize(to)
    }
}

impl<'de> Deserialize<'de> for Participants {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Participants, D::Error> {
        from.deserialize_seq(BoundedList)
    }
}

/// Stops at the limit, so that a client cannot make a node decode a list of any length.
struct BoundedList;

impl<'de> de::Visitor<'de> for BoundedList {
    type Value = Participants;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at most {MAX_PARTICIPANTS} partitions")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut from: A) -> Result<Participants, A::Error> {
        let mut list = Participants::default();
        while let Some(partition) = from.next_element()? {
            if list.len() == MAX_PARTICIPANTS {
                return Err(de::Error::invalid_length(MAX_PARTICIPANTS + 1, &self));
            }
            list.0.push(partition);
        }
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    fn list(ids: impl IntoIterator<Item = u16>) -> Participants {
        ids.into_iter().map(PartitionId).collect()
    }

    #[test]
    fn a_valid_list_is_not_empty_or_too_long_and_has_no_repeats() {
        assert!(list([7]).is_valid() && list([9, 2, 5]).is_valid() && list(0..1024).is_valid());
        assert!(!list([]).is_valid() && !list([9, 2, 9]).is_valid() && !list(0..1025).is_valid());
        assert_eq!(Participants::distinct(list([9, 2, 9, 5]).iter().copied()), list([9, 2, 5]));
    }

    #[test]
    fn a_list_that_is_too_long_does_not_decode() {
        assert_eq!(codec::decode(&codec::encode(&list(0..1024))), Ok(list(0..1024)));
        assert!(codec::decode::<Participants>(&codec::encode(&list(0..1025))).is_err());
    }
}
