//! What a replica keeps on its disk, and how it starts from that.
//!
//! The [`journal_writer`] appends every applied slot to a journal. Now and then the
//! [`checkpointer`] saves a snapshot of each partition that has changed, so that the older journal
//! can go. A restart loads the snapshots and replays the journal. The files themselves are
//! [`gridlog_storage::checkpoint`]'s.

pub(crate) mod checkpointer;
mod copy_guard;
pub(crate) mod journal_writer;
mod load;
mod outgrown;
pub(crate) mod plan;
mod replay_check;
pub(crate) mod transplant;
