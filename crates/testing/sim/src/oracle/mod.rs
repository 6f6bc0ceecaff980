//! Checks the promises, from a place where everything can be seen.
//!
//! It shares no logic with the roles. It works out for itself what is chosen, from the votes that
//! reach each disk, and holds every message, applied slot and answer against that.

mod acceptor;
mod changes;
mod feed;
mod healing;
mod history;
mod log;
mod payloads;
mod replica;
mod revival;
mod transactions;
mod tree;

use std::sync::Arc;

use gridlog_protocol::{Membership, PartitionId, Slot, Time};

pub use self::acceptor::AcceptorAudit;
pub use self::changes::Changes;
pub use self::feed::Subject;
use self::feed::Watched;
pub use self::healing::kind_of_repair;
pub use self::history::{History, Request};
pub use self::log::Log;
pub use self::payloads::Payloads;
pub use self::replica::ReplicaAudit;
pub use self::revival::{Promiser, Revivals};
use self::transactions::{Ending, Transactions};
pub use self::tree::{Caller, OperationId, Tree};
use crate::machine::{Event, TreeEvent};

/// What a run can be found to have broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// What was acknowledged is on disk, and stays there.
    Durability,
    /// A slot holds one value, and replicas apply those and come to the same state.
    Agreement,
    Linearizability,
    AtMostOnce,
    /// A write or a change of membership that definitely failed has no effect.
    DefiniteRefusal,
    /// A transaction commits on all its participants at one position, or on none, and its locks
    /// hold until then. A message reaches all its recipients at one position.
    Atomicity,
    /// Log time never runs backwards, or faster than true time.
    LogTime,
    /// A node catches up before it votes or answers.
    CatchUp,
    /// A request that is not allowed has no effect and learns nothing. No other is denied.
    Authorization,
    /// A watcher sees exactly the changes that match, in order, or is told that they are gone.
    ChangeFeed,
    /// A backup restores to the state at its slot, and has all that was acknowledged before it.
    Backup,
    /// The partitions together hold exactly the true tree, with sound routing tables and escrow.
    OneTree,
    /// No process stops or panics unless its disk has failed.
    Survival,
    /// The cluster serves and mends itself once the faults end.
    Progress,
    /// Faults that last, but leave a working path, cost little.
    Liveness,
    /// Service is normal soon after a trigger has ended,
    Recovery,
    /// and so is the traffic that each answer takes.
    Amplification,
    /// An overloaded cluster does nearly as much as a full one, with bounded queues.
    Overload,
    /// A tenant that is under its share hardly notices a flood.
    Fairness,
    /// A lone tenant can use the whole cluster.
    WorkConservation,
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
    pub payloads: Payloads,
    pub history: History,
    pub transactions: Transactions,
    pub changes: Changes,
    pub revivals: Revivals,
    /// In a world that splits a tree, this judges the commands, and `history` has none.
    pub tree: Option<Tree>,
    watches: Vec<Watched>,
}

impl Oracle {
    pub fn new(first: Arc<Membership>, restored_at: Slot) -> Oracle {
        Oracle {
            log: Log::new(first, restored_at),
            payloads: Payloads::default(),
            history: History::default(),
            transactions: Transactions::default(),
            changes: Changes::default(),
            revivals: Revivals::default(),
            tree: None,
            watches: Vec::new(),
        }
    }

    pub fn on_event(&mut self, event: Event, now: Time) -> Verdict {
        let transactions = &mut self.transactions;
        match event {
            Event::Ran(run) => {
                self.history.on_execution(run, now)?;
                if run.votes.is_some() {
                    transactions.on_ended(run.partition, run.at.position, Ending::Committed)?;
                }
            }
            Event::Asked { partition, transaction, .. } => {
                transactions.on_asked(partition, transaction)
            }
            Event::Aborted { partition, transaction } => {
                transactions.on_ended(partition, transaction, Ending::Aborted)?;
            }
            Event::Sent(message) => transactions.on_sent(message),
            Event::Received { partition, message, at, to } => {
                transactions.on_received(partition, message, at, &to);
            }
            Event::Tree(event) => {
                if let TreeEvent::Ran(partition, run) = &event
                    && run.is_transaction()
                {
                    transactions.on_ended(*partition, run.at.position, Ending::Committed)?;
                }
                self.tree_mut().on_event(event)?;
            }
        }
        Ok(())
    }

    pub fn tree_mut(&mut self) -> &mut Tree {
        self.tree.as_mut().expect("this world splits a tree")
    }

    /// The partitions that writes have been sent to, with repeats.
    pub fn used_partitions(&self) -> Vec<PartitionId> {
        self.history.written().chain(self.tree.iter().flat_map(Tree::partitions)).collect()
    }

    /// Something that a transaction or a message has begun, and that has yet to end.
    pub fn unfinished(&self) -> Option<String> {
        self.transactions.unfinished().or_else(|| self.tree.as_ref()?.unfinished())
    }
}

/// Returns a [`Violation`] of the promise unless the condition holds.
macro_rules! require {
    ($promise:ident, $condition:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            let promise = $crate::oracle::Promise::$promise;
            return Err($crate::oracle::Violation { promise, detail: format!($($detail)+) }.into());
        }
    };
}
pub(crate) use require;
