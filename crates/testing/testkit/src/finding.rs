//! What the kit can find.

use crate::Request;

/// A flaw, and where it showed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{flaw}\n  {}", self.place())]
pub struct Finding {
    pub flaw: Flaw,
    pub seed: u64,
    /// With its index. A flaw that showed in a whole cluster has none.
    pub request: Option<(usize, Request)>,
}

impl Finding {
    fn place(&self) -> String {
        match &self.request {
            Some((index, it)) => format!("at request {index} of seed {}: {it}", self.seed),
            None => format!("in the simulated cluster of seed {}", self.seed),
        }
    }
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
    #[error("an answer or a result has {0} bytes, which is more than a client can be sent")]
    LongAnswer(usize),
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
        "a transaction would be refused; implement `Transactions`, and name it in `PARTS` \
         with `with_transactions`"
    )]
    NoTransactions,
    #[error(
        "replicas came to different states or results: {0}. Look for what a vote reserves and a \
         checkpoint leaves out, and for an abort or a message that is not deterministic"
    )]
    Diverged(String),
    #[error("the cluster broke a promise while it ran the machine. {0}")]
    BrokenPromise(String),
}
