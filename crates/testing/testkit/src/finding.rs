//! What the kit can find.

use crate::Request;

/// A flaw, and the request at which it showed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{flaw}\n  at request {index} of seed {seed}: {request}")]
pub struct Finding {
    pub flaw: Flaw,
    pub seed: u64,
    pub index: usize,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error(
        "the machine is not deterministic: {0}. Look for a clock, randomness, a static, or the \
         order of a hash map"
    )]
    Nondeterministic(String),
    #[error("the machine does not restore exactly: {0}")]
    InexactRestore(String),
    #[error("a clone changed when the original did, so checkpoints would be of no one position")]
    SharedClone,
    #[error("the machine panicked, which would stop every replica at every start: {0}")]
    Panic(String),
    #[error("the digest of an empty partition must be zero")]
    EmptyDigest,
    #[error("a command changed the answer to a query, but not the digest")]
    BlindDigest,
    #[error("`size_bytes` rose from {0} to {1} while the partition was out of memory")]
    GrewWhileStopped(u64, u64),
    #[error("`audit` failed on memory that nothing had altered: {0}")]
    FalseAlarm(String),
    #[error("`{0}` must give the same bytes as `{1}`")]
    WrongShortcut(&'static str, &'static str),
    #[error(
        "a transaction had an empty result; implement `Transactions`, and name it in `PARTS` \
         with `with_transactions`"
    )]
    NoTransactions,
}
