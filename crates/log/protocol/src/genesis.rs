//! A hash of the state that a log begins from.
//!
//! That state is not in the log: each node reads it from its own configuration file. A replica that
//! replayed the log from another placement, or an acceptor that voted in another first grid, would
//! get other results. So every disk and every connection carries the hash, and a file whose
//! starting state has been edited is refused.

use serde::{Deserialize, Serialize};
use strum::VariantArray;
use xxhash_rust::xxh3::xxh3_64;

use crate::{ClusterSettings, LogFormat, Member, Membership, Setting, Slot, codec};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenesisHash(pub u64);

impl GenesisHash {
    /// What to tell an operator when two hashes differ.
    pub const ADVICE: &str = "in the configuration, only `seeds`, [settings], [tls] and the nodes' \
        addresses and zones may be edited; put the rest back as it was when the cluster was formatted";

    /// `restored_at` is the slot of the backup that the log continues from, or else zero.
    ///
    /// Addresses and zones are left out, since no result depends on them. So are settings that have
    /// their initial values, so that a new setting does not change the hash of an existing cluster.
    /// Format 3 is left out for the same reason.
    pub fn of(first: &Membership, restored_at: Slot) -> GenesisHash {
        let Membership { nodes, grid, placement, plain, settings, .. } = first;
        let node = |(id, member): (_, &Member)| {
            (id, member.name.clone(), member.roles.clone(), member.shard)
        };
        let nodes: Vec<_> = nodes.iter().map(node).collect();
        let is_set = |it: &&Setting| settings.get(**it) != ClusterSettings::INITIAL.get(**it);
        let set = Setting::VARIANTS.iter().filter(is_set);
        let settings: Vec<_> = set.map(|&it| (it.to_string(), settings.get(it))).collect();
        let grid = (&grid.columns, grid.write_quorum);
        let all = (nodes, grid, &placement.map, plain, settings, restored_at);
        GenesisHash(xxh3_64(&match first.format {
            LogFormat::V3 => codec::encode(&all),
            format => codec::encode(&(all, format, first.copies, &first.healing)),
        }))
    }
}
