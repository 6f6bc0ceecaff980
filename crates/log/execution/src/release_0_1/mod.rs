//! A replica's state as release 0.1 encoded it, so that its backups can still be restored.
//!
//! `gridlog_backup` has a module of the same name, which decodes that release's log and calls this
//! one. Nothing else may use these types. The samples in `crates/log/backup/samples` test them all.
//!
//! That release's journal must also be replayed under its own limits, or acknowledged writes would
//! be refused. These are all the differences in what a logged record does:
//!
//! - The session table was smaller and had no shares. See `SessionRules`.
//! - Stored results were limited by their number only. See `ResultLimit`.
//! - A shard was stopped as a whole, by a record of its own that is still understood.
//! - A stopped shard refused less. See [`gridlog_protocol::Growth::StoppedInRelease01`].
//! - Bulk commands were never held back. Nor are they now until a replica has logged its memory
//!   limit, which that release never did.
//! - Commands for two partitions locked them whole, and had no commit point. See `transactions`.

mod global;
mod sessions;
mod snapshot;
mod transactions;

use serde::{Deserialize, Serialize};

pub use global::{GlobalState, genesis, late_commands};
pub use sessions::MAX_SESSIONS;
use sessions::SessionRules;
pub(crate) use snapshot::upgrade_header;
pub(crate) use transactions::Queue;
pub use transactions::Unfinished;

/// The part of the global state that exists only while a journal of release 0.1 is being replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replay {
    pub sessions: SessionRules,
    undecided: transactions::Undecided,
}
