//! Makes one change of membership at most once, while other operators make theirs.
//!
//! A change is an *edit*: a function that checks its preconditions against a membership and then
//! alters it, and that does nothing to a membership which already has the change. The leader takes
//! a proposal only for the next epoch, so a proposal is a compare-and-swap on the membership that it
//! was derived from. One that loses is derived again from the winner.
//!
//! An edit must not be applied again once it may have taken effect, because another operator may
//! have undone it on purpose since. [`Change`] keeps track of that. It does no I/O.

use gridlog_protocol::membership::Unsound;
use gridlog_protocol::{Epoch, Membership};

/// What is known of the proposals that have been made for one edit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Change {
    /// None has taken effect, and none can.
    #[default]
    NotMade,
    /// The one for this epoch got no definite answer.
    InDoubt(Epoch),
    /// The leader has confirmed the one for this epoch.
    Made(Epoch),
}

/// What the caller should do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send this to the leader. Record a confirmation as [`Change::Made`], and anything but a
    /// definite refusal as [`Change::InDoubt`].
    Propose(Box<Membership>),
    /// The membership that was given is older than the change; fetch it again.
    Wait,
    Done,
}

/// Why a change was given up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error(
        "the change got no answer, and others have been made since, so it may have been made and \
         undone; see `gridlog status`"
    )]
    Overtaken,
    #[error(transparent)]
    Unsound(#[from] Unsound),
}

impl Change {
    /// Decides what to do, given the latest membership that the caller can find.
    pub fn step<E: From<ChangeError>>(
        &mut self,
        present: &Membership,
        edit: impl FnOnce(&mut Membership) -> Result<(), E>,
    ) -> Result<Step, E> {
        if let Change::Made(epoch) = *self {
            return Ok(if present.epoch < epoch { Step::Wait } else { Step::Done });
        }
        let mut next = present.clone();
        let edited = edit(&mut next);
        if edited.is_ok() && next == *present {
            return Ok(Step::Done);
        }
        match *self {
            Change::InDoubt(epoch) if epoch < present.epoch => Err(ChangeError::Overtaken)?,
            // That epoch's membership lacks the change, so the proposal in doubt has lost.
            Change::InDoubt(epoch) if epoch == present.epoch => *self = Change::NotMade,
            _ => {}
        }
        edited?;
        next.epoch.0 += 1;
        next.check().map_err(ChangeError::from)?;
        Ok(Step::Propose(Box::new(next)))
    }
}
