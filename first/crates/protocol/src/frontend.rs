//! What clients and nodes say to each other. A frame holds one or more of these, end to end.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::status::Status;
use crate::{ClientId, ConnId, Epoch, Membership, NodeId, PartitionId, Route, Seq, Tag};

/// No command or query is larger.
pub const MAX_COMMAND_BYTES: usize = 256 << 10;
/// No frame from a client is larger.
pub const MAX_REQUEST_FRAME_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request<'a> {
    Write {
        tag: Tag,
        client: ClientId,
        seq: Seq,
        /// See [`Command::floor`](crate::value::Command::floor).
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
    OpenSession {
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
    },
    /// Tells a batcher where results should go: the `conn` that this unbatcher's welcome named.
    /// It must come before any write, read or session, and may be repeated.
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
}

impl Request<'_> {
    /// `None` if the request has no response.
    pub fn tag(&self) -> Option<Tag> {
        match *self {
            Request::Write { tag, .. }
            | Request::Read { tag, .. }
            | Request::OpenSession { tag }
            | Request::Hello { tag }
            | Request::Membership { tag }
            | Request::Admin { tag, .. } => Some(tag),
            Request::Renew { .. } | Request::Attach { .. } => None,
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
    },
    Welcome {
        tag: Tag,
        welcome: Welcome,
    },
    Membership {
        tag: Tag,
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}
