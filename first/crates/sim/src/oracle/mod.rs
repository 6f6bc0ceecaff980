//! Checks the promises, from a place where everything can be seen.
//!
//! It shares no logic with the roles. It works out for itself what is chosen, from the votes that
//! reach each disk, and holds every message, applied slot and answer against that.

mod acceptor;
mod history;
mod log;

use std::sync::Arc;

use gridlog_protocol::Membership;

pub use self::acceptor::AcceptorAudit;
pub use self::history::{History, Request};
pub use self::log::Log;

/// What a run can be found to have broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// What was acknowledged is on disk, and stays there.
    Durability,
    /// A slot holds one value, and replicas apply those and come to the same state.
    Agreement,
    Linearizability,
    AtMostOnce,
    /// A write that definitely failed has no effect.
    DefiniteRefusal,
    /// A command for two partitions runs on both or on neither.
    Atomicity,
    /// Log time never runs backwards, or faster than true time.
    LogTime,
    /// A node catches up before it votes or answers.
    CatchUp,
    /// No process stops or panics unless its disk has failed.
    Survival,
    /// The cluster serves and mends itself once the faults end.
    Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub type Verdict = Result<(), Violation>;

pub struct Oracle {
    pub log: Log,
    pub history: History,
}

impl Oracle {
    pub fn new(first: Arc<Membership>) -> Oracle {
        Oracle { log: Log::new(first), history: History::default() }
    }
}

/// Returns a [`Violation`] of the promise unless the condition holds.
macro_rules! require {
    ($promise:ident, $condition:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            let promise = $crate::oracle::Promise::$promise;
            return Err($crate::oracle::Violation { promise, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;
