//! The part for a service that moves its data between partitions.

use super::Parts;
use crate::StateMachine;

/// Supports a client that must find the partitions that hold its data. Such a client is redirected,
/// writes in several steps, and reads from several partitions at once.
pub trait Routing: StateMachine {
    /// Whether to store a result, so that a repeat of the request gets it and does not run. Return
    /// false only if the command changed nothing. Its sequence number may then be used again.
    fn is_stored(_command: &[u8], _result: &[u8]) -> bool {
        true
    }

    /// The ID of the session that `command` acts for, if that is not the one that numbered it. The
    /// command is refused as denied unless that session is open and its sender's, and is dropped if
    /// that session ends while it waits for a lock or a vote. So a write that a client library carries
    /// out in steps, each with a number of its own, still ends with its caller's session.
    ///
    /// It is asked of every write, so it should be cheap.
    fn on_behalf_of(_command: &[u8]) -> Option<u64> {
        None
    }

    /// Appends this partition's part of a logged read, which several partitions answer as of one
    /// position.
    fn read_part(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        self.read(log_ms, query, result);
    }

    /// Whether this partition keeps routes to data that it has spread over others. Replicas list
    /// such partitions in their status, so that a service's planner need not ask every partition.
    fn has_routes(&self) -> bool {
        false
    }
}

/// The methods of [`Routing`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct RoutingCalls<S> {
    pub is_stored: fn(&[u8], &[u8]) -> bool,
    pub on_behalf_of: fn(&[u8]) -> Option<u64>,
    pub read_part: fn(&S, u64, &[u8], &mut Vec<u8>),
    pub has_routes: fn(&S) -> bool,
}

impl<S: StateMachine> RoutingCalls<S> {
    pub(super) const ABSENT: Self = RoutingCalls {
        is_stored: |_, _| true,
        on_behalf_of: |_| None,
        read_part: S::read,
        has_routes: |_| false,
    };
}

impl<S: Routing> Parts<S> {
    /// Adds the machine's [`Routing`].
    pub const fn with_routing(mut self) -> Self {
        self.routing = RoutingCalls {
            is_stored: S::is_stored,
            on_behalf_of: S::on_behalf_of,
            read_part: S::read_part,
            has_routes: S::has_routes,
        };
        self
    }
}
