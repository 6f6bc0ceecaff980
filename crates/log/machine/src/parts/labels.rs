//! The part that names a machine's operations and errors, for its metrics and the audit record.

use super::Parts;
use crate::StateMachine;

/// Gives the labels of `gridlog_requests_total`. Without this part, every request is a `read` or a
/// `write`, and every result is `ok`. The methods are called for every request, so they should read
/// only a few bytes.
pub trait Labels: StateMachine {
    /// The name of a command's or a query's operation, if the bytes have one.
    fn operation(request: &[u8]) -> Option<&'static str>;

    /// The name of the error that a result reports, if it reports one.
    fn error(result: &[u8]) -> Option<&'static str>;

    /// What a command does, for people, if the audit record should show it.
    fn audited(_command: &[u8]) -> Option<String> {
        None
    }

    /// Whether an [audited](Self::audited) command may destroy data. All of those that only an
    /// administrator can send are recorded. Others are recorded up to a number in each hour.
    fn destroys(_command: &[u8]) -> bool {
        false
    }
}

/// The methods of [`Labels`], as the log calls them.
pub struct LabelCalls {
    pub operation: fn(&[u8]) -> Option<&'static str>,
    pub error: fn(&[u8]) -> Option<&'static str>,
    pub audited: fn(&[u8]) -> Option<String>,
    pub destroys: fn(&[u8]) -> bool,
}

impl LabelCalls {
    pub(super) const ABSENT: Self =
        LabelCalls { operation: |_| None, error: |_| None, audited: |_| None, destroys: |_| false };
}

impl<S: Labels> Parts<S> {
    /// Adds the machine's [`Labels`].
    pub const fn with_labels(mut self) -> Self {
        self.labels = LabelCalls {
            operation: S::operation,
            error: S::error,
            audited: S::audited,
            destroys: S::destroys,
        };
        self
    }
}
