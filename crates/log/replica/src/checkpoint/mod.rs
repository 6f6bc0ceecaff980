//! What a replica keeps on its disk, and how it recovers from that.
//!
//! The [`journal_writer`] appends every applied slot to a journal. From time to time the
//! [`checkpointer`] saves a snapshot of each partition that has changed and then a new manifest, so
//! that the older journal can be deleted. [`plan`] chooses the files, their order and the write
//! rate. The lanes keep running meanwhile, because snapshots are copy-on-write clones, and
//! [`copy_guard`] bounds the memory that the copies take. The [`busy_partitions`] are also saved
//! in between.
//!
//! On a restart, [`load`] reads the [`snapshots`] and replays the journal. After a state transfer,
//! [`preload`] has read most of them already. [`outgrown`] detects a
//! missing snapshot file, and [`replay_check`] detects a replay that gives a different state.
//! [`doubts`] decides what follows a load that fails, and the [`scrubber`] looks for damage between
//! restarts, as the [`auditor`] does in memory. [`transplant`] and [`recipients`] use the same code
//! offline, to restore a backup into a new cluster.
//!
//! The file formats, and the invariant that makes a crash safe at any point, are described in
//! [`gridlog_storage::checkpoint`].

pub(crate) mod auditor;
mod busy_partitions;
pub(crate) mod checkpointer;
pub(crate) mod copy_guard;
pub(crate) mod doubts;
pub(crate) mod journal_writer;
mod load;
mod outgrown;
pub(crate) mod plan;
mod preload;
pub(crate) mod recipients;
mod replay;
mod replay_check;
mod scrubber;
mod snapshots;
pub(crate) mod transplant;
