//! What clients and nodes say to each other. A frame holds one or more of these, end to end.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::catch_up::{Answer, Question};
use super::feed;
use super::load::Sample;
use super::status::Status;
use super::varint::{take_string, take_u16, take_u32, take_u64};
pub use crate::log_format::{PROVISIONAL_TTL_MS, REMEMBERED_WRITES};
use crate::{
    BackupPlaces, ClientId, ConnId, Epoch, LogId, Membership, NodeId, Participants, PartitionId,
    Position, Principal, Route, Seq, Tag, codec,
};

pub use gridlog_machine::MAX_COMMAND_BYTES;

/// No frame from a client is larger.
pub const MAX_REQUEST_FRAME_BYTES: usize = 1 << 20;

/// The parts of a logged read may take this much together. Beyond it, the read may be refused as
/// [invalid](Refusal::Invalid).
pub const MAX_LOGGED_READ_BYTES: usize = 8 << 20;

/// The floor of a client that does not say which results it has collected.
pub const NO_FLOOR: Seq = Seq(0);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request<'a> {
    Write {
        tag: Tag,
        client: ClientId,
        seq: Seq,
        /// See [`Command::floor`](crate::wire::value::Command::floor).
        floor: Seq,
        route: Route,
        /// How many positions the command needs: from 1 up to its length in bytes.
        width: u32,
        #[serde(borrow, with = "serde_bytes")]
        command: &'a [u8],
    },
    Read {
        tag: Tag,
        partition: PartitionId,
        #[serde(borrow, with = "serde_bytes")]
        query: &'a [u8],
    },
    /// Holds the number of a request that no client of release 0.2 or later sends. It is denied.
    Retired {
        tag: Tag,
    },
    /// Keeps an idle session alive; writes do so by themselves. It has no response.
    Renew {
        client: ClientId,
        floor: Seq,
    },
    /// Asks any node for a [`Response::Welcome`]. It also serves as a ping.
    Hello {
        tag: Tag,
        /// The unbatcher that the client uses with this batcher, or would use.
        unbatcher: Option<NodeId>,
    },
    /// Tells a batcher where results should go: the `conn` that this unbatcher's welcome named.
    /// It must come before any write, read or session, and may be repeated. Knowing `conn` is the
    /// only proof of owning it: it is random, and no client but its own is ever told it.
    Attach {
        unbatcher: NodeId,
        conn: ConnId,
    },
    /// Asks any node for a [`Response::Membership`].
    Membership {
        tag: Tag,
    },
    Admin {
        tag: Tag,
        order: Admin,
    },
    /// From a gateway, before it attaches: this connection opens and uses that principal's
    /// sessions. From anybody else it means nothing.
    ActFor {
        principal: Principal,
    },
    /// Opens a session that is about to be used. If the answer is lost, or the request is logged
    /// twice, the session that nobody knows of ends after [`PROVISIONAL_TTL_MS`].
    OpenProvisionalSession {
        tag: Tag,
    },
    /// Ends a session. Its writes that are not yet in the log will never run, and its results are
    /// dropped. The response is an empty [`Response::Result`].
    CloseSession {
        tag: Tag,
        client: ClientId,
    },
    /// A logged read: a query that several partitions answer as of one position in the log. It
    /// needs no session. Each partition sends a [`Response::Part`].
    ReadMany {
        tag: Tag,
        partitions: Participants,
        #[serde(borrow, with = "serde_bytes")]
        query: &'a [u8],
    },
    /// Gives a provisional session its whole TTL, without a write. The response is an empty
    /// [`Response::Result`], unless the session has ended.
    ConfirmSession {
        tag: Tag,
        client: ClientId,
    },
}

/// Whether a write is within the protocol's limits. One that is no wider than it is long cannot use
/// up a generation's positions faster than the acceptors store bytes.
#[inline]
pub(crate) fn is_valid_write(seq: Seq, floor: Seq, width: u32, command: &[u8]) -> bool {
    command.len() <= MAX_COMMAND_BYTES
        && floor <= seq
        && (1..=command.len().max(1)).contains(&(width as usize))
}

/// The same for a logged read.
pub(crate) fn is_valid_logged_read(partitions: &Participants, query: &[u8]) -> bool {
    query.len() <= MAX_COMMAND_BYTES && partitions.is_valid() && !query.starts_with(feed::PREFIX)
}

impl Request<'_> {
    /// The place of [`Request::Admin`] among the variants, which is how it is encoded.
    const ADMIN_VARIANT: u32 = 7;

    /// The tag of the request at the front of `bytes` if it is an order, without decoding the order.
    #[inline]
    pub(crate) fn tag_of_order(mut bytes: &[u8]) -> Option<Tag> {
        let is_order = codec::take(&mut bytes) == Ok(Request::ADMIN_VARIANT);
        is_order.then(|| codec::take(&mut bytes).ok())?
    }

    /// Decodes a read or a write of one partition from the front of `bytes`, several times as quickly as the
    /// codec does. Anything else is left there for the codec.
    #[inline(always)]
    pub(crate) fn take_usual<'a>(bytes: &mut &'a [u8]) -> Option<Request<'a>> {
        const WRITE: u8 = 0;
        const READ: u8 = 1;
        const ONE_PARTITION: u8 = 0;
        let (&variant, mut rest) = bytes.split_first()?;
        let from = &mut rest;
        let tag = Tag(take_u64(from)?);
        let request = match variant {
            READ => Request::Read {
                tag,
                partition: PartitionId(take_u16(from)?),
                query: take_string(from)?,
            },
            WRITE => {
                let client = ClientId(take_u64(from)?);
                let (seq, floor) = (Seq(take_u64(from)?), Seq(take_u64(from)?));
                from.split_off_first().filter(|&&it| it == ONE_PARTITION)?;
                let (route, width) = (Route::One(PartitionId(take_u16(from)?)), take_u32(from)?);
                Request::Write {
                    tag,
                    client,
                    seq,
                    floor,
                    route,
                    width,
                    command: take_string(from)?,
                }
            }
            _ => return None,
        };
        *bytes = rest;
        Some(request)
    }

    /// Whether it only sets up a connection, so that the requests that follow can be answered.
    pub(crate) fn needs_no_rights(&self) -> bool {
        matches!(self, Request::Hello { .. } | Request::Attach { .. } | Request::Membership { .. })
    }

    /// `None` if the request has no response.
    pub fn tag(&self) -> Option<Tag> {
        match *self {
            Request::Write { tag, .. }
            | Request::Read { tag, .. }
            | Request::ReadMany { tag, .. }
            | Request::Retired { tag }
            | Request::OpenProvisionalSession { tag }
            | Request::ConfirmSession { tag, .. }
            | Request::CloseSession { tag, .. }
            | Request::Hello { tag, .. }
            | Request::Membership { tag }
            | Request::Admin { tag, .. } => Some(tag),
            Request::Renew { .. } | Request::Attach { .. } | Request::ActFor { .. } => None,
        }
    }
}

/// An operator's order to one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admin {
    Status,
    /// To the active leader: make this the membership. Its epoch must be the next one.
    Reconfigure(Arc<Membership>),
    /// To an acceptor: your disk was not rolled back.
    Vouch,
    /// To a replica: answer as you would a peer that is copying you. This is how backups are made.
    AskReplica(Question),
    /// To a replica: show the requests that you have lately sampled for this partition.
    Samples(PartitionId),
    /// To an acceptor or a replica: begin to save this place, if one is given, and show the places
    /// that you have saved so far.
    BackupPlaces(Option<String>),
    /// As `Vouch`, and no copy of your folder or saved image of your machine will ever start.
    VouchForOnlyCopy,
    /// Send each of these members a message. Their statuses then show whether the links work.
    Greet(Vec<NodeId>),
    /// To a replica: check that all your state in memory still matches its digests.
    Audit,
    /// As `Vouch`, and no process has run in your seat on another disk since yours last caught up.
    VouchNeverReplaced,
    /// To an acceptor or a replica: record that this backup is complete.
    BackupFinished(String),
    /// Show your latest audit records.
    AuditTrail,
    /// Since format 5: succeed if your machine has one of these addresses.
    HasAddress(Vec<IpAddr>),
}

/// Appends the encoding of a [`Response::Result`], in a third of the time that the codec takes.
#[inline]
pub fn append_result(tag: Tag, result: &[u8], to: &mut Vec<u8>) {
    const VARIANT: u8 = 0;
    to.push(VARIANT);
    super::varint::append(tag.0, to);
    super::varint::append(result.len() as u64, to);
    to.extend_from_slice(result);
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response<'a> {
    /// The state machine's answer to a write or a read.
    Result {
        tag: Tag,
        #[serde(borrow, with = "serde_bytes")]
        result: &'a [u8],
    },
    Refused {
        tag: Tag,
        why: Refusal,
    },
    SessionOpened {
        tag: Tag,
        client: ClientId,
        /// The session lasts at least this long after each renewal, whatever is set later.
        ttl_ms: u64,
    },
    Welcome {
        tag: Tag,
        welcome: Welcome,
    },
    Membership {
        tag: Tag,
        #[serde(with = "crate::membership::encoding::for_clients")]
        membership: Arc<Membership>,
    },
    Status {
        tag: Tag,
        status: Box<Status>,
    },
    /// An order has been carried out, or has been refused for the reason given.
    Done {
        tag: Tag,
        outcome: Result<(), String>,
    },
    ReplicaAnswer {
        tag: Tag,
        answer: Answer,
    },
    /// The leader lost its ballot while it was carrying out an order, which may yet take effect.
    InDoubt {
        tag: Tag,
    },
    Samples {
        tag: Tag,
        samples: Vec<Sample>,
    },
    /// One partition's answer to a [`Request::ReadMany`]. A request may be logged twice, so parts
    /// with the same tag belong together only if they also have the same log and position.
    Part {
        tag: Tag,
        log: Option<LogId>,
        position: Position,
        /// The partition's place in the request's list.
        index: u16,
        #[serde(borrow, with = "serde_bytes")]
        part: &'a [u8],
    },
    BackupPlaces {
        tag: Tag,
        places: BackupPlaces,
    },
    Audited {
        tag: Tag,
        audit: Audit,
    },
    AuditTrail {
        tag: Tag,
        records: Vec<crate::audit_trail::AuditRecord>,
    },
}

impl<'a> Response<'a> {
    const RESULT_VARIANT: u8 = 0;

    /// Takes the fields of a [`Response::Result`] off `bytes`, if they begin with one. Nearly every
    /// response is one, and this spares building and dropping the whole enum.
    #[inline]
    pub fn take_result(bytes: &mut &'a [u8]) -> Option<(Tag, &'a [u8])> {
        let mut rest = bytes.strip_prefix(&[Response::RESULT_VARIANT])?;
        let fields = codec::take(&mut rest).ok()?;
        *bytes = rest;
        Some(fields)
    }
}

/// What came of [`Admin::Audit`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audit {
    Passed,
    /// The state has been altered in memory, as described.
    Failed(String),
    /// The replica has no state at present, or too many are waiting.
    Unable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub node: NodeId,
    pub conn: ConnId,
    pub epoch: Epoch,
    /// The client should go to this batcher instead.
    pub redirect: Option<NodeId>,
    /// The node is stopping, or cannot reach the rest of the cluster: send new requests elsewhere.
    pub leave: bool,
    /// A batcher's [distance](crate::peers::Distance) from the parts of the cluster that requests need.
    /// A client moves to a batcher that is much nearer.
    pub distance: Duration,
    /// The same if the results go to the unbatcher that the client named.
    pub distance_with_unbatcher: Duration,
    /// How long a batcher's quickest proxy leader says that a write takes to be logged. Results are
    /// that late at any batcher, and a client that moved would only lose them.
    pub log_delay: Duration,
    /// The log that all later results on this connection are of. A node that joins another log first
    /// sends a new welcome.
    pub log: Option<LogId>,
    /// About how long the ping waited for the node to read it. Time for which the node's threads
    /// were kept from running may be left out, and then looks like time on the way.
    pub read_wait: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    /// There is too much load. This attempt went no further.
    Overloaded,
    /// A part of the cluster that is needed is down. This attempt went no further.
    Unavailable,
    /// The request breaks a limit of the protocol. This attempt went no further.
    Invalid,
    /// The client's credentials do not cover the data or the session. It had no effect.
    Denied,
    /// A replica passed over the request. Send it again: but batches are sometimes logged twice,
    /// so a write may yet take effect even if it is not.
    Again,
    /// The session has ended, or the write is below its floor. It will never run again.
    SessionExpired,
    /// The tenant's stored results take their whole share of a replica's memory, so each session may
    /// send only its oldest write. This attempt went no further.
    TooManyResults,
    /// The tenant has its whole share of the session table. No session was opened.
    TooManySessions,
}
