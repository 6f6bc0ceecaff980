//! One partition of the store.

use std::io;

use gridlog_protocol::{Moment, PartitionId, Route, Side, StateMachine, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::table::{Blob, Table};
use crate::{Answer, MAX_ENTRY_BYTES, Op};

/// What an entry costs beyond its bytes, roughly.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

#[derive(Clone)]
pub struct Store {
    partition: PartitionId,
    entries: Table,
    totals: Totals,
}

/// Sums over the entries, kept up as they come and go.
#[derive(Clone, Copy, Default)]
struct Totals {
    digest: u64,
    size_bytes: u64,
}

/// What one side of a swap tells the other.
#[derive(Serialize, Deserialize)]
struct Offer<'a> {
    #[serde(borrow, with = "serde_bytes")]
    value: Option<&'a [u8]>,
}

impl StateMachine for Store {
    fn new(partition: PartitionId) -> Store {
        Store { partition, entries: Table::new(), totals: Totals::default() }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let answer = self.own(command).map_or(Answer::Invalid, |op| self.write(op, at.may_grow));
        codec::append(&answer, result);
    }

    /// A side that finds the command invalid states nothing, and so vetoes it.
    fn facts(&self, _: Moment, side: Side, command: &[u8]) -> Vec<u8> {
        let offer = self.swapped_key(side, command).map(|key| Offer { value: self.get(key) });
        offer.map_or(Vec::new(), |offer| codec::encode(&offer))
    }

    fn conclude(
        &mut self,
        _: Moment,
        side: Side,
        command: &[u8],
        facts: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        let answer = match (self.swapped_key(side, command), facts.map(codec::decode::<Offer>)) {
            (Some(key), [Ok(first), Ok(second)]) => {
                self.set(key, if side == Side::First { second.value } else { first.value });
                Answer::Done
            }
            _ => Answer::Invalid,
        };
        codec::append(&answer, result);
    }

    fn read(&self, _log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        let answer = match self.own(query) {
            Some(Op::Get { key }) => Answer::Value(self.get(key)),
            _ => Answer::Invalid,
        };
        codec::append(&answer, result);
    }

    /// Looks the keys up back to back, so that the processor waits for several at once.
    fn prefetch(upcoming: &[(&Store, &[u8])]) {
        let keys: SmallVec<[_; 64]> = upcoming
            .iter()
            .filter_map(|&(store, request)| match Op::parse(request)? {
                Op::Get { key } | Op::Put { key, .. } => Some((store, key)),
                _ => None,
            })
            .collect();
        for (store, key) in keys {
            std::hint::black_box(store.entries.get(key));
        }
    }

    fn digest(&self) -> u64 {
        self.totals.digest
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

impl Store {
    /// The request, if it really is for this partition alone. The client chose the route.
    fn own<'a>(&self, request: &'a [u8]) -> Option<Op<'a>> {
        Op::parse(request).filter(|op| op.route() == Route::One(self.partition))
    }

    /// This side's key, if the command really is a swap with this partition on that side.
    fn swapped_key<'a>(&self, side: Side, command: &'a [u8]) -> Option<&'a [u8]> {
        let op = Op::parse(command)?;
        let (Op::Swap { first, second }, Route::Two(one, other)) = (op, op.route()) else {
            return None;
        };
        let (key, partition) = if side == Side::First { (first, one) } else { (second, other) };
        (partition == self.partition).then_some(key)
    }

    fn write(&mut self, op: Op<'_>, may_grow: bool) -> Answer<'static> {
        match op {
            Op::Get { .. } => return Answer::Invalid,
            Op::Put { .. } | Op::Increment { .. } if !may_grow => return Answer::NoRoom,
            Op::Put { key, value } => self.set(key, Some(value)),
            Op::Delete { key } => self.set(key, None),
            Op::Increment { key, by } => return self.increment(key, by),
            Op::Swap { first, second } => {
                let [one, other] = [first, second].map(|key| self.entries.get(key).cloned());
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
