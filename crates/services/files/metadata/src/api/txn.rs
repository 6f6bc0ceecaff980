//! Guarded transactions: several writes and checks that take effect at one position, or not at all.

use gridlog_machine::codec;
use serde::{Deserialize, Serialize};

use super::{Answer, Error, Op, volume_of};

pub const MAX_TXN_STEPS: u32 = 64;
/// The most that a transaction's encoded steps take together.
pub const MAX_TXN_BYTES: usize = 64 << 10;

/// The steps of an [`Op::Txn`], which are all in the volume of the first.
///
/// ```
/// use gridlog_metadata::api::{Guard, Op, Txn};
///
/// let (guard, holds_lock) = (Guard::default(), Guard { token: Some(7), ..Guard::default() });
/// let commit = Txn::from_iter([
///     Op::Check { path: "/jobs/lock", guard: holds_lock, is_absent: false },
///     Op::Exchange { from: "/jobs/staging", to: "/jobs/output", guard, to_guard: guard },
/// ]);
/// assert_eq!(commit.op().path(), "/jobs");
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Txn {
    volume: String,
    count: u32,
    steps: Vec<u8>,
}

/// What each step answered, or why none took effect.
pub type TxnOutcome = Result<Vec<StepAnswer>, StepError>;

/// The [`Answer`] of the same name, as a step of a transaction gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StepAnswer {
    Done,
    Made { id: u64 },
    Changed { version: u64 },
    Leased { token: u64 },
}

/// The first step that failed, counted from 0. The transaction has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("step {index} of the transaction failed: {error}")]
pub struct StepError {
    pub index: u32,
    pub error: Error,
}

impl Txn {
    pub fn push(&mut self, step: Op<'_>) {
        if self.count == 0 {
            self.volume = format!("/{}", volume_of(step.path()));
        }
        self.count += 1;
        codec::append(&step, &mut self.steps);
    }

    pub fn op(&self) -> Op<'_> {
        Op::Txn { path: &self.volume, count: self.count, steps: &self.steps }
    }
}

impl<'a> FromIterator<Op<'a>> for Txn {
    fn from_iter<I: IntoIterator<Item = Op<'a>>>(steps: I) -> Txn {
        let mut txn = Txn::default();
        steps.into_iter().for_each(|step| txn.push(step));
        txn
    }
}

impl<'a> Op<'a> {
    /// A transaction's steps, as far as they are well formed. Any other operation is its own step.
    pub fn steps(self) -> impl Iterator<Item = Op<'a>> {
        let (own, encoded) = match self {
            Op::Txn { steps, .. } => (None, steps),
            other => (Some(other), &[][..]),
        };
        own.into_iter().chain(codec::decode_each(encoded).map_while(Result::ok))
    }
}

/// How many steps a command has if it is a transaction, or else 0. No other command is decoded.
#[inline]
pub(crate) fn txn_steps_in(mut command: &[u8]) -> usize {
    const TXN: u8 = 33;
    match (command.first() == Some(&TXN)).then(|| codec::take(&mut command)) {
        Some(Ok(Op::Txn { count, .. })) => count.min(MAX_TXN_STEPS) as usize,
        _ => 0,
    }
}

/// The [`Op::width`] of a transaction of so many steps. Each may be an exchange, which may give two versions.
pub(crate) fn width_of_steps(count: u32) -> u32 {
    1 + 2 * count
}

/// The [`Op::width`] of an encoded transaction, or 1 for any other command.
#[inline]
pub fn txn_width(command: &[u8]) -> u32 {
    width_of_steps(txn_steps_in(command) as u32)
}

impl From<Answer> for StepAnswer {
    fn from(answer: Answer) -> StepAnswer {
        match answer {
            Answer::Created { id } | Answer::Made { id } => StepAnswer::Made { id },
            Answer::Changed { version } => StepAnswer::Changed { version },
            Answer::Leased { token } => StepAnswer::Leased { token },
            _ => StepAnswer::Done,
        }
    }
}

impl From<StepAnswer> for Answer {
    fn from(answer: StepAnswer) -> Answer {
        match answer {
            StepAnswer::Done => Answer::Done,
            StepAnswer::Made { id } => Answer::Made { id },
            StepAnswer::Changed { version } => Answer::Changed { version },
            StepAnswer::Leased { token } => Answer::Leased { token },
        }
    }
}
