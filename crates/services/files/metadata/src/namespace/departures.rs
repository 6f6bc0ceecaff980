//! Finds a leased file for its holder, even if a rename has taken it to another volume.
//!
//! **Invariant: a volume's home partition takes part in every rename that may take a lease out of it.** It
//! notes where that went, and the holder then searches there too.

use gridlog_machine::{Moment, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::rename::Rename;
use super::{Namespace, format_3};
use crate::api::{Answer, Departure, HeldLease, MAX_FOLLOWED_PATH_BYTES, partition_of, volume_of};
use crate::hidden::is_hidden;
use crate::path::Path;
use crate::store::Names;

/// A home remembers this many pairs of volumes. The holder of an older lease may have to search every volume.
const REMEMBERED: usize = 256;
/// A rename of more entries is taken to move a lease, if their partition has any.
const MOST_ENTRIES_EXAMINED: u64 = 256;

/// The latest departure for each pair of volumes, the oldest first. A source is known by the hash of its
/// name. It outlives a deleted volume, and no write's result depends on it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departures(Vec<(u64, Departure)>);

impl Departure {
    /// Stands for the departures that the home of `volume` no longer remembers, or may not name to the asker.
    /// No lease departs to its own volume, or at this position.
    /// A client of release 0.4 only searches the volume once more.
    pub fn forgotten(volume: &str) -> Departure {
        Departure { volume: volume.into(), at: Position(0) }
    }
}

impl Departures {
    pub fn size_bytes(&self) -> u64 {
        let row_bytes = |volume: &str| 2 * size_of::<(u64, Departure)>() + volume.len();
        self.0.iter().map(|(_, it)| row_bytes(&it.volume) as u64).sum()
    }
}

impl Namespace {
    /// Whether this partition may have a leased file that `rename` would take to another volume.
    #[inline]
    pub(super) fn may_send_lease(&self, at: Moment, rename: &Rename<'_>) -> bool {
        self.store.lease_index_bytes() > 0
            && rename.crosses_volumes()
            && !format_3::governs(at)
            && [rename.from, rename.to]
                .iter()
                .all(|it| !is_hidden(volume_of(it.as_str()).as_bytes()))
            && self.may_have_lease_at(rename.from, at.log_ms)
    }

    fn may_have_lease_at(&self, path: Path<'_>, log_ms: u64) -> bool {
        self.store.locate(path).is_ok_and(|place| {
            let files = || self.store.leaves_in(place.parent, Names::only(place.name));
            place.occupant.as_ref().is_some_and(|it| it.weight.names > MOST_ENTRIES_EXAMINED)
                || files().iter().any(|file| file.live_grant(log_ms).is_some())
        })
    }

    /// It does nothing in any partition but the source's home.
    pub(super) fn note_departure(&mut self, rename: &Rename<'_>, at: Position) {
        let [from, to] = [rename.from, rename.to].map(|path| volume_of(path.as_str()));
        if partition_of(from) == self.partition {
            let (source, all) = (xxh3_64(from.as_bytes()), &mut self.departures.edit().0);
            all.retain(|(other, it)| (*other, &*it.volume) != (source, to));
            all.drain(..all.len().saturating_sub(REMEMBERED - 1));
            all.push((source, Departure { volume: to.into(), at }));
        }
    }

    /// A token is a position, so no departure before it can have taken its lease.
    pub(super) fn find_lease(&self, volume: Path, lease: HeldLease, among: Option<&str>) -> Answer {
        let name = volume_of(volume.as_str());
        let (source, all) = (xxh3_64(name.as_bytes()), &self.departures.checked().0);
        let later = all.iter().filter(|(other, it)| *other == source && it.at.0 > lease.token);
        let (mut departures, withheld): (Vec<_>, Vec<_>) =
            later.map(|(_, it)| it.clone()).partition(|it| {
                among.is_none_or(|names| names.split('/').any(|name| name == it.volume))
            });
        let split = self.layout.find(volume).filter(|split| split.row.ledger.is_some());
        let is_overrun = all.len() == REMEMBERED && all[0].1.at.0 > lease.token;
        if (is_overrun || !withheld.is_empty()) && partition_of(name) == self.partition {
            departures.push(Departure::forgotten(name));
        }
        Answer::Located {
            path: self.store.find_lease(name, lease.token, lease.id, MAX_FOLLOWED_PATH_BYTES),
            holders: split.into_iter().flat_map(|split| split.totals.holders()).collect(),
            departures,
        }
    }
}
