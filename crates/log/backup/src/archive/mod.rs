//! An archive of the log, from which a cluster can be restored at any slot.
//!
//! ```text
//!  PLACE/CLUSTER-LOG/            one timeline, since a restored cluster uses slot numbers again
//!    journal/SHARD/LAST-FIRST-…  a segment of one shard's journal
//!    bases/SHARD-SLOT-ID/        the manifest of a backup of one shard, whose parts are in parts/ID/
//!    anchor                      by which replicas tell this archive from others
//!    epochs/EPOCH-ID/            the manifest of a backup of no shard, which records one membership
//! ```
//!
//! Objects are only added, under names that nobody else chooses, and each after all that it depends
//! on. So whatever crashes, second archivers and pruners do, a reader sees some subset of true objects.
//! `timeline` lists such a subset, `plan` decides which slots it covers, and `judge` says which of those
//! can be restored. `archiver` writes the objects, with a `follower` for each shard, which reads `pages` and
//! takes `bases`. `crossing` replays a shard across moves. `moment` finds the
//! slot of a time, `proof` the hashes that a replay must give, and `old_site` whether the cluster still serves.
//! `prune` deletes what only old slots need. `sequel` reads what came after a moment that is restored.

mod archiver;
mod bases;
pub(crate) mod crossing;
mod follower;
mod judge;
mod moment;
mod old_site;
mod pages;
mod plan;
pub(crate) mod proof;
mod prune;
pub(crate) mod segment;
pub(crate) mod sequel;
#[cfg(test)]
pub(crate) mod tests;
mod timeline;

pub use archiver::{Event, Pace, Task, run, run_from};
use gridlog_protocol::{ShardId, Slot};
pub use judge::{Shortfall, Window};
pub use moment::{Trust, When};
pub use prune::Pruned;
pub use timeline::{Extent, Timeline};

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0} holds no archive; give the place that `gridlog archive run --to` was given")]
    Absent(String),
    #[error(
        "{place} has several timelines, and the newest may be that of an abandoned site. See \
         `gridlog archive status`, and give one of these as --timeline: {names}"
    )]
    WhichTimeline { place: String, names: String },
    #[error("{place} has no timeline {name}; see `gridlog archive status`")]
    NoTimeline { place: String, name: String },
    #[error("the archive cannot restore slot {0}; `gridlog archive status` shows what it can")]
    SlotOutside(Slot),
    #[error(
        "the archive cannot restore that time, which is in a gap or beyond an end; \
         `gridlog archive status` shows what it can, and --at latest gives the very end"
    )]
    TimeOutside,
    #[error("the archive cannot restore any slot yet; see `gridlog archive status`")]
    NoWindow,
    #[error(
        "the leaders' clocks passed that time more than once, first after slot {0}; give the moment \
         as slot:N"
    )]
    AmbiguousTime(Slot),
    #[error(
        "the archive is still growing, so the old cluster still serves, and its later writes would be \
         lost. Stop it first. For a rehearsal, give --at slot:{0}"
    )]
    StillGrowing(Slot),
    #[error(
        "the old cluster still serves, and the archive lacks its writes after slot {0}. Let an archiver \
         store them, and stop that cluster. For a rehearsal, give --at slot:{0}"
    )]
    StillServing(Slot),
    #[error(
        "the old cluster may still serve: most of its acceptors' addresses take connections, such as \
         {address}, and no certificate here lets them be asked. Stop it, or give its cluster.toml as \
         --config. For a rehearsal, or if those are other processes, give --at slot:{slot}"
    )]
    MayStillServe { address: String, slot: Slot },
    #[error(transparent)]
    Short(#[from] Shortfall),
    #[error(
        "slot {0} needs a base that only one replica vouches for, since no two agreed on a state hash \
         after it. Choose a moment that `gridlog archive status` shows, or believe that replica with \
         --unproven"
    )]
    Unproven(Slot),
    #[error("an archive needs log format 6; upgrade every node, and run `gridlog upgrade finish`")]
    OldFormat,
    #[error("there is no shard {0}; see `gridlog shard list`")]
    NoShard(ShardId),
}
