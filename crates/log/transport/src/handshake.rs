//! The first words on a connection: the caller's [`Greeting`], and the listener's [`Reply`].
//!
//! Each is the magic, the wire version and one small frame. The magic and the version keep their
//! place for ever, so that any two releases can tell each other why they cannot talk. The caller
//! need not wait for the reply: frames may follow the greeting at once.
//!
//! The frame ends with the [`Formats`] in which its sender serves. Messages are laid out as the log's
//! format says, so two releases can talk if they have a format in common. A caller is also told the
//! listener's [`Edition`], and leaves a log of another [`Draft`] alone.

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::wire::message::MAX_MESSAGE_BYTES;
use gridlog_protocol::wire::message::Message;
use gridlog_protocol::{
    ClusterId, Draft, Formats, GenesisHash, LogFormat, MachineId, MachineMismatch, NodeId,
    OtherDraft,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{self, Deframer, FrameError};

pub const MAGIC: [u8; 8] = *b"gridlog\0";
/// Goes up only if the greeting itself changes, which rules out a rolling upgrade.
pub const WIRE_VERSION: u16 = 7;
/// No frame that a node sends, to a node or to a client, is larger.
pub const MAX_NODE_FRAME_BYTES: usize = MAX_MESSAGE_BYTES + (1 << 20);

const MAX_BODY_BYTES: usize = 128;
/// The first byte of a TLS handshake record, and of a TLS alert.
const TLS_RECORDS: [u8; 2] = [0x16, 0x15];

/// Two nodes keep a connection of each class, so that nothing urgent waits behind a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Class {
    Urgent,
    Bulky,
}

impl Class {
    #[inline]
    pub fn of(message: &Message) -> Class {
        if message.is_bulky() { Class::Bulky } else { Class::Urgent }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Speaker {
    Node { id: NodeId, class: Class },
    Client,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// A client that has only seed addresses does not know it yet. A node must say.
    pub cluster: Option<ClusterId>,
    /// The state machine whose commands the caller speaks. A node must say, and so does every
    /// client made from a `Cluster`.
    pub machine: Option<MachineId>,
    /// What the caller's configuration says that the log begins from. A node must say.
    pub genesis: Option<GenesisHash>,
    pub speaker: Speaker,
    /// Whom the caller means to reach, if it cares. Addresses are reused and node IDs never are.
    pub callee: Option<NodeId>,
}

/// A node of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub machine: MachineId,
    pub genesis: GenesisHash,
    pub node: NodeId,
}

/// The listener says who it is, or why it is about to close the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply(pub Result<Identity, Rejection>);

/// What follows the formats in a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// The log's format, as far as the listener knows.
    pub format: LogFormat,
    /// The listener's draft of the newest format that both sides serve, whatever the log's format.
    pub draft: Draft,
}

impl Edition {
    /// What a listener tells a caller that serves these formats.
    pub fn for_caller(format: LogFormat, caller: Formats) -> Option<Edition> {
        Draft::of(caller.newest).map(|draft| Edition { format, draft })
    }
}

/// The end of a greeting or a reply.
pub(crate) struct Trailer {
    pub formats: Formats,
    pub edition: Option<Edition>,
}

/// Worded for the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the node could not read the greeting; run matching releases of gridlog")]
    Unreadable,
    #[error("the node belongs to another cluster ({0}); check the addresses in the configuration")]
    OtherCluster(ClusterId),
    #[error("another node ({0}) listens at that address; check the addresses in the configuration")]
    OtherNode(NodeId),
    #[error("the node has as many connections as it can hold; try another")]
    Full,
    #[error("the node requires TLS; give this side a certificate from `gridlog certs`")]
    TlsRequired,
    #[error("the certificate does not allow its holder to speak as that node")]
    WrongCertificate,
    #[error("the node {0}; check the program, and `machine` in the configuration")]
    OtherMachine(MachineMismatch),
    #[error("the node's log begins from another state: {}", GenesisHash::ADVICE)]
    OtherGenesis,
    #[error("denied: this is the key of a node that has been removed from the cluster")]
    Removed,
}

/// Why a connection's bytes cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the other side does not speak gridlog's protocol; check the address")]
    NotGridlog,
    #[error("the other side speaks TLS and this side does not")]
    UnexpectedTls,
    #[error(
        "the other side speaks wire version {0} and this side {WIRE_VERSION}; \
         run matching releases of gridlog"
    )]
    Version(u16),
    #[error(
        "the other side serves log {0} and this side {ours}; upgrade the one that is older",
        ours = Formats::SERVED
    )]
    Formats(Formats),
    #[error("the cluster is in {0}")]
    OtherDraft(OtherDraft),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// The cause is part of the message, so it is not also the error's source.
impl From<OtherDraft> for WireError {
    fn from(other: OtherDraft) -> WireError {
        WireError::OtherDraft(other)
    }
}

impl Greeting {
    pub fn client(cluster: Option<ClusterId>, callee: Option<NodeId>) -> Greeting {
        Greeting { cluster, machine: None, genesis: None, speaker: Speaker::Client, callee }
    }

    pub fn append(&self, out: &mut Vec<u8>) {
        append(self, None, out);
    }

    /// Takes a greeting off the front of `bytes`, if all of it is there.
    pub fn take(bytes: &mut &[u8]) -> Result<Option<Greeting>, WireError> {
        take(bytes)
    }

    /// Whether the caller has reached the cluster, the state machine and the node that it meant to.
    pub fn check(&self, listener: Identity) -> Result<(), Rejection> {
        let may_be_unsure = self.speaker == Speaker::Client;
        if self.cluster.map_or(!may_be_unsure, |cluster| cluster != listener.cluster) {
            return Err(Rejection::OtherCluster(listener.cluster));
        }
        match self.machine {
            Some(wanted) => listener.machine.must_be(wanted).map_err(Rejection::OtherMachine)?,
            None if may_be_unsure => {}
            None => return Err(Rejection::Unreadable),
        }
        if self.genesis.map_or(!may_be_unsure, |genesis| genesis != listener.genesis) {
            return Err(Rejection::OtherGenesis);
        }
        if self.callee.map_or(!may_be_unsure, |callee| callee != listener.node) {
            return Err(Rejection::OtherNode(listener.node));
        }
        Ok(())
    }
}

impl Reply {
    pub fn append(&self, out: &mut Vec<u8>) {
        append(self, None, out);
    }

    pub fn append_with(&self, edition: Option<Edition>, out: &mut Vec<u8>) {
        append(self, edition, out);
    }

    /// Takes a reply off the front of `bytes`, if all of it is there.
    pub fn take(bytes: &mut &[u8]) -> Result<Option<Reply>, WireError> {
        take(bytes)
    }
}

fn append(body: &impl Serialize, edition: Option<Edition>, out: &mut Vec<u8>) {
    out.extend_from_slice(&MAGIC);
    out.extend_from_slice(&WIRE_VERSION.to_le_bytes());
    let mut bytes = codec::encode(&(body, Formats::SERVED));
    edition.iter().for_each(|it| codec::append(it, &mut bytes));
    frame::append(&bytes, out);
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Option<T>, WireError> {
    Ok(take_with_trailer(bytes)?.map(|(body, _)| body))
}

/// Takes a greeting or a reply, and what its sender says of its build.
pub(crate) fn take_with_trailer<T: DeserializeOwned>(
    bytes: &mut &[u8],
) -> Result<Option<(T, Trailer)>, WireError> {
    if bytes.first().is_some_and(|first| TLS_RECORDS.contains(first)) {
        return Err(WireError::UnexpectedTls);
    }
    let (magic, rest) = bytes.split_at(MAGIC.len().min(bytes.len()));
    if !MAGIC.starts_with(magic) {
        return Err(WireError::NotGridlog);
    }
    let Some((&version, mut rest)) = rest.split_first_chunk() else { return Ok(None) };
    let version = u16::from_le_bytes(version);
    if version != WIRE_VERSION {
        return Err(WireError::Version(version));
    }
    let Some(mut frame) = frame::take(&mut rest, MAX_BODY_BYTES)? else { return Ok(None) };
    *bytes = rest;
    let (body, formats) = codec::take(&mut frame)?;
    if !Formats::SERVED.overlaps(formats) {
        return Err(WireError::Formats(formats));
    }
    let edition = (!frame.is_empty()).then(|| codec::decode(frame)).transpose()?;
    Ok(Some((body, Trailer { formats, edition })))
}

/// The caller's reading half of a connection: the reply, and then frames.
#[derive(Debug)]
pub struct CallerReader {
    listener: Option<Identity>,
    draft: Option<Draft>,
    partial_reply: Vec<u8>,
    frames: Deframer,
}

impl Default for CallerReader {
    fn default() -> CallerReader {
        let frames = Deframer::checking_lengths(MAX_NODE_FRAME_BYTES);
        CallerReader { listener: None, draft: None, partial_reply: Vec::new(), frames }
    }
}

impl CallerReader {
    /// Who has accepted the connection, once the reply is in.
    pub fn listener(&self) -> Option<Identity> {
        self.listener
    }

    /// The draft of the listener's build, once the reply is in.
    pub fn draft(&self) -> Option<Draft> {
        self.draft
    }

    /// Whether a part of a frame has arrived, and its rest has not.
    pub fn is_within_frame(&self) -> bool {
        self.frames.held_bytes() > 0
    }

    /// Calls `on_frame` with each payload that `bytes` completes. Any error ends the connection.
    pub fn feed(
        &mut self,
        bytes: &[u8],
        on_frame: impl FnMut(&[u8]) -> Result<(), WireError>,
    ) -> Result<(), WireError> {
        self.feed_checked(bytes, |_| Ok(()), on_frame)
    }

    /// As [`feed`](Self::feed), but no frame is passed on unless `check` has accepted the listener.
    pub fn feed_checked(
        &mut self,
        bytes: &[u8],
        check: impl FnOnce(Identity) -> Result<(), Rejection>,
        on_frame: impl FnMut(&[u8]) -> Result<(), WireError>,
    ) -> Result<(), WireError> {
        if self.listener.is_some() {
            return self.frames.feed(bytes, on_frame);
        }
        let mut held = std::mem::take(&mut self.partial_reply);
        held.extend_from_slice(bytes);
        let mut rest = &held[..];
        match take_with_trailer(&mut rest)? {
            Some((Reply(outcome), Trailer { edition, .. })) => {
                let listener = outcome?;
                check(listener)?;
                edition.map_or(Ok(()), |it| it.draft.check(it.format))?;
                (self.listener, self.draft) = (Some(listener), edition.map(|it| it.draft));
                self.frames.feed(rest, on_frame)
            }
            None => {
                self.partial_reply = held;
                Ok(())
            }
        }
    }
}
