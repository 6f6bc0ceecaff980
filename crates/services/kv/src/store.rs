//! One partition of the store.

use std::io;

use gridlog_machine::checked::Checked;
use gridlog_machine::parts::{Parts, Release01Replay, Transactions};
use gridlog_machine::{
    Actions, Growth, Locks, Moment, Participant, PartitionId, Route, StateMachine, Transaction,
    Voting, codec,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::table::{Blob, Table};
use crate::{Answer, MAX_ENTRY_BYTES, Op};

/// What an entry costs beyond its bytes, roughly.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

#[derive(Clone)]
pub struct Store {
    partition: Checked<PartitionId>,
    entries: Table,
    totals: Totals,
}

/// Sums over the entries, kept up as they come and go.
#[derive(Clone, Copy, Default)]
struct Totals {
    digest: u64,
    size_bytes: u64,
}

/// What one participant in a swap tells the other.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Offer<'a> {
    Nothing,
    Value(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
    /// This participant is out of memory, and takes nothing larger than it gives.
    Stopped(#[serde(borrow, with = "serde_bytes")] Option<&'a [u8]>),
}

impl<'a> Offer<'a> {
    fn new(value: Option<&'a [u8]>, growth: Growth) -> Self {
        match growth {
            Growth::Stopped => Offer::Stopped(value),
            _ => value.map_or(Offer::Nothing, Offer::Value),
        }
    }

    fn value(self) -> Option<&'a [u8]> {
        match self {
            Offer::Nothing => None,
            Offer::Value(value) => Some(value),
            Offer::Stopped(value) => value,
        }
    }

    fn refuses(self, other: Offer<'_>) -> bool {
        matches!(self, Offer::Stopped(own) if other.value().map(<[u8]>::len) > own.map(<[u8]>::len))
    }
}

impl StateMachine for Store {
    const NAME: &'static str = "kv";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_transactions().with_release_0_1_replay();

    fn new(partition: PartitionId) -> Store {
        Store {
            partition: Checked::new(partition),
            entries: Table::new(),
            totals: Totals::default(),
        }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let answer = self.own(command).map_or(Answer::Invalid, |op| self.write(op, at.growth));
        codec::append(&answer, result);
    }

    fn read(&self, _log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        let answer = match self.own(query) {
            Some(Op::Get { key }) => Answer::Value(self.get(key)),
            _ => Answer::Invalid,
        };
        codec::append(&answer, result);
    }

    fn prefetch(upcoming: &[(&Store, &[u8])]) {
        for (store, request) in upcoming {
            if let Some(Op::Get { key } | Op::Put { key, .. }) = Op::parse(request) {
                store.entries.prefetch(key);
            }
        }
    }

    fn digest(&self) -> u64 {
        self.totals.digest
    }

    fn audit(&self) -> Result<(), String> {
        if self.entries.unordered().count() != self.entries.len() {
            return Err("its entries do not match their count".into());
        }
        let mut totals = Totals::default();
        for (key, value) in self.entries.unordered() {
            if self.entries.get(key) != Some(value) {
                return Err("an entry cannot be found by its key".into());
            }
            totals.add(Totals::of(key, value));
        }
        let is_sound = totals.digest == self.totals.digest;
        if is_sound { Ok(()) } else { Err("its entries do not match their digest".into()) }
    }

    fn size_bytes(&self) -> u64 {
        self.totals.size_bytes
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&(self.entries.len() as u64).to_le_bytes())?;
        for blob in self.entries.iter().flat_map(|(key, value)| [key, value]) {
            to.write_all(&(blob.len() as u64).to_le_bytes())?;
            to.write_all(blob)?;
        }
        Ok(())
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Store> {
        let mut store = Store::new(partition);
        for _ in 0..read_count(from)? {
            let (key, value) = (read_blob(from)?, read_blob(from)?);
            store.set(&key, Some(&value));
        }
        Ok(store)
    }
}

impl Transactions for Store {
    fn locks(command: &[u8], _is_transaction: bool, locks: &mut Locks) {
        match Op::parse(command) {
            Some(Op::Put { key, .. } | Op::Delete { key } | Op::Increment { key, .. }) => {
                locks.add_key(key);
            }
            Some(Op::Swap { first, second }) => {
                [first, second].iter().for_each(|it| locks.add_key(it))
            }
            Some(Op::Get { .. }) | None => {}
        }
    }

    fn vote(&mut self, at: Moment, swap: &Transaction<'_>, _: &mut Actions) -> Voting {
        Voting::Cast(
            self.role_in(swap).map_or(Vec::new(), |role| self.offer(at, role, swap.command)),
        )
    }

    fn commit(&mut self, _: Moment, swap: &Transaction<'_>, result: &mut Vec<u8>, _: &mut Actions) {
        let answer = match (self.role_in(swap), swap.votes) {
            (Some(role), [one, other]) => self.swap(role, swap.command, [&one.bytes, &other.bytes]),
            _ => Answer::Invalid,
        };
        codec::append(&answer, result);
    }
}

impl Release01Replay for Store {
    fn read_set_in_release_0_1(&self, at: Moment, role: Participant, command: &[u8]) -> Vec<u8> {
        self.offer(at, role, command)
    }

    fn commit_in_release_0_1(
        &mut self,
        _: Moment,
        role: Participant,
        command: &[u8],
        offers: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        codec::append(&self.swap(role, command, offers), result);
    }
}

impl Store {
    /// The request, if it really is for this partition alone. The client chose the route.
    fn own<'a>(&self, request: &'a [u8]) -> Option<Op<'a>> {
        Op::parse(request).filter(|op| op.route() == Route::One(*self.partition.checked()))
    }

    /// Which of a swap's two participants this is. The client chose them, so there may be others.
    fn role_in(&self, swap: &Transaction<'_>) -> Option<Participant> {
        let &[first, _] = swap.participants else { return None };
        Some(if first == *self.partition.checked() {
            Participant::First
        } else {
            Participant::Second
        })
    }

    /// An encoded [`Offer`]. A participant that finds the command invalid says nothing, which vetoes it.
    fn offer(&self, at: Moment, role: Participant, command: &[u8]) -> Vec<u8> {
        let offer = self.swapped_key(role, command).map(|key| Offer::new(self.get(key), at.growth));
        offer.map_or(Vec::new(), |offer| codec::encode(&offer))
    }

    /// Takes the value that the other participant has offered, unless either refuses.
    fn swap(&mut self, role: Participant, command: &[u8], offers: [&[u8]; 2]) -> Answer<'static> {
        let (Some(key), [Ok(first), Ok(second)]) =
            (self.swapped_key(role, command), offers.map(codec::decode::<Offer>))
        else {
            return Answer::Invalid;
        };
        if first.refuses(second) || second.refuses(first) {
            return Answer::NoRoom;
        }
        self.set(key, if role == Participant::First { second } else { first }.value());
        Answer::Done
    }

    /// This participant's key, if the command really is a swap with this partition in that role.
    fn swapped_key<'a>(&self, participant: Participant, command: &'a [u8]) -> Option<&'a [u8]> {
        let op = Op::parse(command)?;
        let route = op.route();
        let (Op::Swap { first, second }, &[one, other]) = (op, route.partitions()) else {
            return None;
        };
        let (key, partition) =
            if participant == Participant::First { (first, one) } else { (second, other) };
        (partition == *self.partition.checked()).then_some(key)
    }

    fn write(&mut self, op: Op<'_>, growth: Growth) -> Answer<'static> {
        match op {
            Op::Get { .. } => return Answer::Invalid,
            Op::Put { .. } | Op::Increment { .. } if growth != Growth::Allowed => {
                return Answer::NoRoom;
            }
            Op::Put { key, value } => self.set(key, Some(value)),
            Op::Delete { key } => self.set(key, None),
            Op::Increment { key, by } => return self.increment(key, by),
            Op::Swap { first, second } => {
                let [one, other] = [first, second].map(|key| self.entries.get(key).cloned());
                let moves_to_longer_key = match (&one, &other) {
                    (Some(_), None) => second.len() > first.len(),
                    (None, Some(_)) => first.len() > second.len(),
                    _ => false,
                };
                if moves_to_longer_key && growth == Growth::Stopped {
                    return Answer::NoRoom;
                }
                self.set(first, other.as_deref());
                self.set(second, one.as_deref());
            }
        }
        Answer::Done
    }

    fn increment(&mut self, key: &[u8], by: u64) -> Answer<'static> {
        let Ok(old) = self.get(key).map_or(Ok([0; 8]), <[u8; 8]>::try_from) else {
            return Answer::NotACounter;
        };
        let count = u64::from_le_bytes(old).wrapping_add(by);
        self.set(key, Some(&count.to_le_bytes()));
        Answer::Count(count)
    }

    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.entries.get(key).map(Blob::as_slice)
    }

    /// Every change comes through here, which keeps the totals true.
    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        if let Some(value) = value {
            self.totals.add(Totals::of(key, value));
        }
        if let Some(old) = self.entries.replace(key, value) {
            self.totals.subtract(Totals::of(key, &old));
        }
    }
}

impl Totals {
    fn of(key: &[u8], value: &[u8]) -> Totals {
        Totals {
            digest: xxh3_64_with_seed(value, xxh3_64(key)),
            size_bytes: ENTRY_OVERHEAD_BYTES + (key.len() + value.len()) as u64,
        }
    }

    fn add(&mut self, entry: Totals) {
        self.digest = self.digest.wrapping_add(entry.digest);
        self.size_bytes += entry.size_bytes;
    }

    fn subtract(&mut self, entry: Totals) {
        self.digest = self.digest.wrapping_sub(entry.digest);
        self.size_bytes -= entry.size_bytes;
    }
}

fn read_count(from: &mut dyn io::BufRead) -> io::Result<u64> {
    let mut bytes = [0; 8];
    from.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

fn read_blob(from: &mut dyn io::BufRead) -> io::Result<Blob> {
    let length = read_count(from)?;
    if length > MAX_ENTRY_BYTES as u64 {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a key or value is too long"));
    }
    let mut blob = Blob::from_elem(0, length as usize);
    from.read_exact(&mut blob)?;
    Ok(blob)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_is_altered_in_memory_fails_the_audit() {
        let mut store = Store::new(PartitionId(1));
        (0..=u8::MAX).for_each(|key| store.set(&[key], Some(b"value")));
        assert_eq!(store.audit(), Ok(()));
        store.entries.replace(&[7], Some(b"valud"));
        assert!(store.audit().is_err());
    }

    /// A checkpoint begins with the count, so a load would misread it.
    #[test]
    fn a_count_that_is_altered_in_memory_fails_the_audit() {
        let mut store = Store::new(PartitionId(1));
        store.entries.spoil_count();
        assert!(store.audit().is_err());
    }
}
