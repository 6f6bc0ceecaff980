//! Room that is set aside for undecided transactions, from a vote until the commit or the abort.
//!
//! A transaction locks only its own paths. Other writes go on under the same quotas, and must leave
//! it the room that its vote counted on. Nobody ever waits for a reservation, since two
//! transactions could then wait for each other.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use gridlog_machine::Position;
use gridlog_machine::checked::{Checked, CheckedMap};
use serde::{Deserialize, Serialize};

use super::Amounts;
use crate::store::{EntryId, Usage};

/// All that the undecided transactions have set aside in one partition.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pending {
    /// Room under this partition's limits and shares.
    pub reserved: Reservations,
    /// Extra escrow that this partition has asked the home partition for.
    pub wished: Reservations,
    /// Room that this partition, as the home, has voted to grant.
    pub promised: Reservations,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        [&self.reserved, &self.wished, &self.promised].iter().all(|it| it.amounts.is_empty())
    }

    pub fn is_intact(&self) -> bool {
        [&self.reserved, &self.wished, &self.promised].iter().all(|it| it.amounts.is_intact())
    }

    #[cfg(test)]
    pub fn spoil(&mut self) {
        self.reserved.amounts.spoil().values_mut().for_each(|amounts| amounts[0].1.bytes ^= 4);
    }

    pub fn release(&mut self, transaction: Position) {
        self.reserved.release(transaction);
        self.wished.release(transaction);
        self.promised.release(transaction);
    }
}

/// Amounts of room in directories, for each transaction.
///
/// Invariant: `totals` has the sum of the amounts in each directory, unless that is zero.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<Position, Amounts>", into = "BTreeMap<Position, Amounts>")]
pub struct Reservations {
    amounts: CheckedMap<Position, Amounts>,
    totals: HashMap<EntryId, Checked<Usage>>,
}

impl Reservations {
    #[inline]
    pub fn total(&self, directory: EntryId) -> Usage {
        if self.totals.is_empty() {
            return Usage::ZERO;
        }
        self.totals.get(&directory).map_or(Usage::ZERO, |total| *total.checked())
    }

    /// They replace any amounts that the transaction has here.
    pub fn add(&mut self, transaction: Position, mut amounts: Amounts) {
        self.release(transaction);
        amounts.retain(|&(_, amount)| amount != Usage::ZERO);
        for &(directory, amount) in &amounts {
            let total = self.totals.entry(directory).or_default();
            total.set(**total + amount);
        }
        if !amounts.is_empty() {
            self.amounts.insert(transaction, amounts);
        }
    }

    pub fn of(&self, transaction: Position) -> Option<&Amounts> {
        self.amounts.get(&transaction)
    }

    pub fn release(&mut self, transaction: Position) {
        for (directory, amount) in self.amounts.remove(&transaction).into_iter().flatten() {
            // Forged votes can ask for so much that a total stops at the greatest number.
            let Entry::Occupied(mut total) = self.totals.entry(directory) else { continue };
            match *total.get().checked() - amount {
                Usage::ZERO => drop(total.remove()),
                left => total.get_mut().set(left),
            }
        }
    }
}

impl From<BTreeMap<Position, Amounts>> for Reservations {
    fn from(all: BTreeMap<Position, Amounts>) -> Reservations {
        let mut reservations = Reservations::default();
        all.into_iter().for_each(|(transaction, amounts)| reservations.add(transaction, amounts));
        reservations
    }
}

impl From<Reservations> for BTreeMap<Position, Amounts> {
    fn from(reservations: Reservations) -> Self {
        BTreeMap::clone(&reservations.amounts)
    }
}
