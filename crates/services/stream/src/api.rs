//! Commands, queries and their answers, in the encoding of `gridlog_machine::codec`.
//!
//! Commands and their results are stored, so add variants only at the end, and change none.

use std::collections::BTreeSet;

use gridlog_machine::{PartitionId, Route, codec};
use serde::{Deserialize, Serialize};

use crate::{MAX_BATCH_BYTES, MAX_RECORD_BYTES};

pub const MAX_NAME_BYTES: usize = 255;
/// The most packed records in the answer to one read.
pub const MAX_PAGE_BYTES: u32 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<'a> {
    pub stream: &'a str,
    #[serde(borrow)]
    pub op: Op<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Op<'a> {
    /// Appends [packed](crate::Batch::packed) records, and makes the stream if it is new.
    Append {
        if_end: Option<u64>,
        #[serde(with = "serde_bytes")]
        packed: &'a [u8],
    },
    /// Drops the records before a position.
    Trim {
        before: u64,
    },
    /// Sets what is given of the stream's retention, and makes the stream if it is new.
    Retain {
        max_bytes: Option<u64>,
        when_full: Option<WhenFull>,
    },
    /// Asks for the records from a position on, or from the oldest. The answer has as many as fit
    /// in `max_bytes`, but at least one if there is one.
    Read {
        from: Option<u64>,
        max_bytes: u32,
    },
    Info,
    /// Drops the stream's records and retention. Its end is kept, and a stream that is later made
    /// under its name goes on from there.
    Delete {
        if_end: Option<u64>,
    },
    /// Asks any one partition for its streams after a name. It covers the request's stream and those
    /// whose names begin with that and a `/`, or all streams if that is empty.
    List {
        after: Option<&'a str>,
    },
    /// Has any one partition forget the deleted streams of the volume that the request names, or of all
    /// volumes if that is empty. New streams there start at the highest of their ends. It needs format 5.
    Forget,
    /// Asks any one partition how many streams that would forget.
    CountDeleted,
    /// A read by a follower that may have to wait for the stream. It needs format 5.
    ///
    /// `last_delete` is that of the follower's last [`Answer::Absent`]. If it is still the same, the follower
    /// has missed no deleted records, and so may pass over the positions that a `Forget` has skipped.
    #[strum(serialize = "read")]
    Follow {
        from: Option<u64>,
        last_delete: Option<u64>,
    },
}

/// How much a stream keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// A record counts for its bytes, and for one to three more that give its length.
    pub max_bytes: u64,
    pub when_full: WhenFull,
}

impl Retention {
    /// A new stream loses no record until somebody says that it may.
    pub const DEFAULT: Retention = Retention { max_bytes: 1 << 30, when_full: WhenFull::Refuse };
}

/// What becomes of an append that would take a stream past its limit.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "lowercase")]
pub enum WhenFull {
    /// It is refused.
    Refuse,
    /// It succeeds, and the oldest records are trimmed, whether or not anybody has read them.
    Trim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    /// The position of the oldest record that is kept, or `end` if none is.
    pub first: u64,
    /// The position that the next record will get.
    pub end: u64,
    /// What the kept records count for, against the retention's limit.
    pub bytes: u64,
    pub retention: Retention,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer<'a> {
    Rejected(Rejection),
    /// The batch's records have the positions from `first` on.
    Appended {
        first: u64,
    },
    /// The stream as it is after a trim or a change of retention, or when asked.
    Info(Info),
    /// The records from `first` up to `next`, of a stream that ends at `end`.
    Page {
        first: u64,
        next: u64,
        end: u64,
        #[serde(with = "serde_bytes")]
        packed: &'a [u8],
    },
    Deleted,
    /// Encoded pairs of a name and its [`Info`]. The partition may have more after `more_after`.
    Listing {
        #[serde(with = "serde_bytes")]
        streams: &'a [u8],
        more_after: Option<&'a str>,
    },
    /// A number of deleted streams.
    Count(u64),
    /// The stream does not exist, and its follower has missed nothing. It would be made at `end`.
    Absent {
        end: u64,
        /// The log position at which its partition last deleted a stream.
        last_delete: u64,
    },
}

/// Why the service refused a request. The request has changed nothing.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    thiserror::Error,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    #[error("the request is malformed")]
    Invalid,
    #[error("a stream's name is 1 to {MAX_NAME_BYTES} bytes, without control characters")]
    #[strum(serialize = "invalid")]
    BadName,
    #[error("there is no such stream; the first append makes one")]
    NotFound,
    #[error("the stream does not end where expected: its next position is {end}")]
    EndMismatch { end: u64 },
    #[error("that position has been trimmed: the stream now begins at {first}")]
    Trimmed { first: u64 },
    #[error(
        "that position is beyond the stream, whose next position is {end}, or was when it was restored"
    )]
    BeyondEnd { end: u64 },
    #[error(
        "the stream is full: it may keep {max_bytes} bytes, and these records do not fit; \
         trim it, or change its retention"
    )]
    Full { max_bytes: u64 },
    #[error("a record may have at most {MAX_RECORD_BYTES} bytes")]
    #[strum(serialize = "too_large")]
    RecordTooLarge,
    #[error("one append may have at most {MAX_BATCH_BYTES} bytes; send the records in several")]
    #[strum(serialize = "too_large")]
    BatchTooLarge,
    #[error(
        "the stream's shard is short of memory; trim its streams, forget deleted ones, or give it more"
    )]
    NoSpace,
    #[error("the stream has been deleted; an append makes it again, from position {end}")]
    #[strum(serialize = "not_found")]
    Deleted { end: u64 },
}

impl<'a> Request<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Request<'a>, Rejection> {
        codec::decode::<Request>(bytes).map_err(|_| Rejection::Invalid)?.checked()
    }

    pub fn checked(self) -> Result<Request<'a>, Rejection> {
        let is_name = (usize::from(!self.is_for_any_partition())..=MAX_NAME_BYTES)
            .contains(&self.stream.len())
            && !self.stream.contains(char::is_control);
        if self.is_about_deleted() && self.stream.contains('/') {
            return Err(Rejection::Invalid);
        }
        if is_name { Ok(self) } else { Err(Rejection::BadName) }
    }

    pub fn partition(&self) -> PartitionId {
        PartitionId::of(self.stream.as_bytes())
    }

    pub fn is_read(&self) -> bool {
        matches!(
            self.op,
            Op::Read { .. } | Op::Follow { .. } | Op::Info | Op::List { .. } | Op::CountDeleted
        )
    }

    /// Whether it may be sent to `partition`.
    pub fn belongs_in(&self, partition: PartitionId) -> bool {
        self.is_for_any_partition() || partition == self.partition()
    }

    fn is_for_any_partition(&self) -> bool {
        matches!(self.op, Op::List { .. }) || self.is_about_deleted()
    }

    pub(crate) fn is_about_deleted(&self) -> bool {
        matches!(self.op, Op::Forget | Op::CountDeleted)
    }
}

/// A stream's volume is its name up to the first `/`.
pub(crate) fn volume_of(stream: &str) -> &str {
    stream.split_once('/').map_or(stream, |(volume, _)| volume)
}

/// Whether a certificate for these volumes, or for all, covers a stream.
pub fn covers(volumes: Option<&BTreeSet<String>>, stream: &str) -> bool {
    volumes.is_none_or(|volumes| volumes.contains(volume_of(stream)))
}

/// The gate that a node puts a client's requests through. It also checks the route, since even a
/// refused command has its result stored in the partition that it names.
pub fn permits(volumes: Option<&BTreeSet<String>>, route: &Route, request: &[u8]) -> bool {
    let is_own = |it: Request<'_>| {
        covers(volumes, it.stream) && matches!(*route, Route::One(to) if it.belongs_in(to))
    };
    volumes.is_none() || Request::parse(request).is_ok_and(is_own)
}
