//! Where the hot set is: which volumes, folders and files have the best popularity ranks.
//!
//! A hot set that moves visits a fixed number of places in turn, by the wall clock, so that all the
//! generators of a run move together. Each place has registers of its own, so the hottest files are
//! checked for linearizability wherever they are.

use super::{MILLISECOND, Nanos};
use crate::workload::Workload;

/// A file has a register if the popularity ranks of its volume, its folder and itself are below these.
pub const RANKS_WITH_REGISTERS: [u64; 3] = [8, 8, 4];
/// How many files have a register at each place of the hot set.
pub const REGISTERS_PER_PLACE: u16 = {
    let [volumes, folders, files] = RANKS_WITH_REGISTERS;
    (volumes * folders * files) as u16
};

/// One place of the hot set. The default is that of a hot set that never moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HotPlace {
    /// The most popular volume. The next ones follow it, and wrap round.
    first_volume: u32,
    /// Added to the seeds that map ranks to folders and to files.
    pub salt: u64,
    pub first_register: u16,
}

impl HotPlace {
    /// `unix_time` counts from 1970.
    pub fn at(workload: &Workload, unix_time: Nanos) -> HotPlace {
        let Some(hot_set) = workload.hot_set else { return HotPlace::default() };
        let places = u64::from(hot_set.places);
        let place = unix_time / MILLISECOND / hot_set.moves_every_ms % places;
        HotPlace {
            first_volume: (place * u64::from(workload.namespace.volumes) / places) as u32,
            salt: place.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            first_register: place as u16 * REGISTERS_PER_PLACE,
        }
    }

    #[inline]
    pub fn volume_with_rank(self, rank: u32, volumes: u32) -> u32 {
        let volume = self.first_volume + rank;
        if volume >= volumes { volume - volumes } else { volume }
    }
}
