//! How much of a link's bytes a node decodes, which depends on who sent them.
//!
//! A decoded message can take forty times the memory of its bytes, and the event loop does the
//! work. So the sender's rights are settled first.

use super::message::{
    Envelope, LogInquiryKind, Message, MessageKind, ToAcceptorKind, ToProxyKind, ToReplicaKind,
};
use crate::codec::{self, Malformed};
use crate::membership::encoding::unserved_in;
use crate::{Epoch, LogId, Membership, NodeId, Role, Ticket, Time};

/// No list in a sidecar's message is longer. A batch has at most one slice for each shard number.
const MAX_LIST_ITEMS: usize = 1 << u16::BITS;

/// What the sender on a link is, by the receiver's present membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// A [trusted](crate::Member::is_trusted) member, which may send anything.
    Server,
    /// A member that may send only what a batcher or an unbatcher must.
    Sidecar,
    /// The ID is no member's. Any node's key can claim it, so only its epoch is of interest.
    Outsider,
    /// An outsider whose certificate is that of a node which has been removed.
    Removed,
    /// The ID is the receiver's own, or belongs to another name than the certificate's.
    Impostor,
}

impl Trust {
    /// Judges a link on which somebody claims to be `from`. `name` is the one in its certificate,
    /// and is `None` in a cluster without TLS.
    #[inline]
    pub fn of(from: NodeId, name: Option<&str>, me: NodeId, membership: &Membership) -> Trust {
        match membership.nodes.get(&from) {
            _ if from == me => Trust::Impostor,
            None if name.is_some_and(|name| membership.is_former_name(name)) => Trust::Removed,
            None => Trust::Outsider,
            Some(member) if name.is_some_and(|name| name != member.name) => Trust::Impostor,
            Some(member) if member.is_trusted() => Trust::Server,
            Some(_) => Trust::Sidecar,
        }
    }

    /// Whether the ID is no member's.
    pub fn is_outsider(self) -> bool {
        matches!(self, Trust::Outsider | Trust::Removed)
    }

    /// Takes the next message off `frame`, as far as such a sender may send it.
    ///
    /// An outsider's frame becomes one [`Message::Hello`], unless it begins with a fingerprint. That of a
    /// removed node names no log, so its epoch holds up this log's elections only for a while,
    /// whichever ID it claims.
    ///
    /// `None` is a message that was refused. The rest of its frame goes with it, since only decoding
    /// finds where a message ends.
    #[inline]
    pub fn take(self, frame: &mut &[u8]) -> Result<Option<Envelope>, Malformed> {
        match self {
            Trust::Server => {
                codec::take(frame).or_else(|fault| unserved(frame).ok_or(fault)).map(Some)
            }
            Trust::Sidecar if is_sidecars_kind(frame)? => codec::take(frame).map(Some),
            Trust::Outsider | Trust::Removed => {
                let bytes = &mut std::mem::take(frame);
                let (log, epoch): (Option<_>, _) = codec::take(bytes)?;
                let message = match codec::take(bytes) {
                    Ok((MessageKind::Fingerprint, claimed)) => Message::Fingerprint(claimed),
                    _ => Message::Hello,
                };
                let log = log.filter(|_| self == Trust::Outsider);
                Ok(Some(Envelope { log, epoch, message }))
            }
            Trust::Sidecar | Trust::Impostor => {
                *frame = &[];
                Ok(None)
            }
        }
    }
}

/// Takes the whole of a frame whose first message holds a membership of a later format or another
/// draft. A vote for one counts: a node that cannot read that vote would stall its slot.
#[cold]
fn unserved(frame: &mut &[u8]) -> Option<Envelope> {
    let why = unserved_in::<Envelope>(frame)?;
    let (log, epoch) = codec::take(&mut std::mem::take(frame)).ok()?;
    Some(Envelope { log, epoch, message: Message::Unserved(why) })
}

/// Whether the envelope at the front of `bytes` is of a kind that sidecars send, and has no list that
/// is too long. It reads the fields that come before each list's length, and allocates nothing.
fn is_sidecars_kind(mut bytes: &[u8]) -> Result<bool, Malformed> {
    let bytes = &mut bytes;
    let (_, _, kind): (Option<LogId>, Epoch, MessageKind) = codec::take(bytes)?;
    let list_items = match kind {
        MessageKind::Proxy => match codec::take(bytes)? {
            ToProxyKind::Submit => codec::take::<(Ticket, u32, u32, &[u8], usize)>(bytes)?.4,
            ToProxyKind::Gather => 0,
            ToProxyKind::Ping => codec::take::<(Role, Time, usize)>(bytes)?.2,
            _ => return Ok(false),
        },
        MessageKind::Replica => match codec::take(bytes)? {
            ToReplicaKind::Ping | ToReplicaKind::Report => codec::take::<(Time, usize)>(bytes)?.1,
            ToReplicaKind::Read | ToReplicaKind::Receipt => 0,
            _ => return Ok(false),
        },
        MessageKind::Acceptor => match codec::take(bytes)? {
            ToAcceptorKind::Watermark => 0,
            _ => return Ok(false),
        },
        MessageKind::Log => match codec::take(bytes)? {
            LogInquiryKind::Ask => 0,
            LogInquiryKind::Answer => return Ok(false),
        },
        MessageKind::AskEcho | MessageKind::Hello | MessageKind::Fingerprint => 0,
        MessageKind::Mark | MessageKind::MarkReceipt | MessageKind::Introduction => 0,
        _ => return Ok(false),
    };
    Ok(list_items <= MAX_LIST_ITEMS)
}

#[cfg(test)]
mod tests;
