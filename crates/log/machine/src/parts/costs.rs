//! The part that tells the log what requests cost, and whose memory is whose.

use super::Parts;
use crate::{LogFormat, PartitionId, Payload, StateMachine};

/// Describes work and memory that the size of a request does not show, so that the log can charge
/// for them. Without this part, a request costs what its bytes cost, and each partition is an account.
pub trait Costs: StateMachine {
    /// Before this format, each partition is an account, whatever [`account_of`](Self::account_of) says.
    /// Accounts decide results, so a machine that gains them must leave those of an existing log alone.
    const ACCOUNTS_SINCE: LogFormat = LogFormat(0);

    /// At most how many lookups in memory it takes to answer a query. The sender is charged for
    /// those, and for the bytes of the query and of its answer. Called for every query.
    fn lookups(_query: &[u8]) -> usize {
        1
    }

    /// The work of making and committing a vote beyond what its size suggests, in bytes of a vote that
    /// would take as long. A byte stands for about 25 ns. It only sets the pace of a tenant's votes.
    fn extra_work(_vote: &[u8]) -> usize {
        0
    }

    /// How much memory each participant may need for a transaction's votes and reservations, if that
    /// can be far more than its command takes. A shard admits only so much at once. It leaves out
    /// [payloads](Self::payload_of), and must never change for a command that is in a log.
    fn extra_footprint(_command: &[u8]) -> usize {
        0
    }

    /// Describes a vote that this partition has cast. Implement it if a short command can make a
    /// transaction move or add much data, since nothing else tells the log about that.
    fn payload_of(_vote: &[u8]) -> Payload {
        Payload::default()
    }

    /// The *account* to which a command's memory is charged, when it runs in the partition `here`.
    /// A shard that is filling up stops its largest accounts first. Each partition is an account. A
    /// service that spreads one thing over many partitions should charge them all to the same one.
    ///
    /// It is called only for bulk commands and [payloads](Self::payload_of), and while some account is stopped.
    fn account_of(here: PartitionId, _command: &[u8]) -> PartitionId {
        here
    }

    /// The account of a command that was logged in `format`. Implement it to change an account in a new format.
    fn account_in(format: LogFormat, here: PartitionId, command: &[u8]) -> PartitionId {
        if format < Self::ACCOUNTS_SINCE { here } else { Self::account_of(here, command) }
    }

    /// Another account that the command can make larger. From format 5 on, the command may not grow
    /// while either account is stopped. It is called only while some account is.
    fn second_account_of(_command: &[u8]) -> Option<PartitionId> {
        None
    }

    /// How much of [`size_bytes`](StateMachine::size_bytes) belongs to each account but this partition's own.
    fn bytes_of_other_accounts(&self) -> Vec<(PartitionId, u64)> {
        Vec::new()
    }

    /// How much commands that are never refused for space, such as deletes, may add to
    /// [`size_bytes`](StateMachine::size_bytes). Accounts stop early enough to leave room for it.
    fn reserved_bytes(&self) -> Vec<(PartitionId, u64)> {
        Vec::new()
    }
}

/// The methods of [`Costs`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct CostCalls<S> {
    pub lookups: fn(&[u8]) -> usize,
    pub extra_work: fn(&[u8]) -> usize,
    pub extra_footprint: fn(&[u8]) -> usize,
    pub payload_of: fn(&[u8]) -> Payload,
    pub accounts_since: LogFormat,
    pub account_of: fn(PartitionId, &[u8]) -> PartitionId,
    account_in: fn(LogFormat, PartitionId, &[u8]) -> PartitionId,
    pub second_account_of: fn(&[u8]) -> Option<PartitionId>,
    pub bytes_of_other_accounts: fn(&S) -> Vec<(PartitionId, u64)>,
    pub reserved_bytes: fn(&S) -> Vec<(PartitionId, u64)>,
}

impl<S: StateMachine> CostCalls<S> {
    pub(super) const ABSENT: Self = CostCalls {
        lookups: |_| 1,
        extra_work: |_| 0,
        extra_footprint: |_| 0,
        payload_of: |_| Payload::default(),
        accounts_since: LogFormat(0),
        account_of: |here, _| here,
        account_in: |_, here, _| here,
        second_account_of: |_| None,
        bytes_of_other_accounts: |_| Vec::new(),
        reserved_bytes: |_| Vec::new(),
    };

    /// The account of a command that was logged in `format`.
    pub fn account_in(&self, format: LogFormat, here: PartitionId, command: &[u8]) -> PartitionId {
        (self.account_in)(format, here, command)
    }

    /// The bytes that `machine` holds for other accounts, while the log is in `format`.
    pub fn other_accounts_in(&self, format: LogFormat, machine: &S) -> Vec<(PartitionId, u64)> {
        if format < self.accounts_since {
            Vec::new()
        } else {
            (self.bytes_of_other_accounts)(machine)
        }
    }
}

impl<S: Costs> Parts<S> {
    /// Adds the machine's [`Costs`].
    pub const fn with_costs(mut self) -> Self {
        self.costs = CostCalls {
            lookups: S::lookups,
            extra_work: S::extra_work,
            extra_footprint: S::extra_footprint,
            payload_of: S::payload_of,
            accounts_since: S::ACCOUNTS_SINCE,
            account_of: S::account_of,
            account_in: S::account_in,
            second_account_of: S::second_account_of,
            bytes_of_other_accounts: S::bytes_of_other_accounts,
            reserved_bytes: S::reserved_bytes,
        };
        self
    }
}
