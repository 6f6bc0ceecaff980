//! What passes between the client library and a partition, beside operations and their outcomes.

use gridlog_machine::codec::{self, Malformed};
use gridlog_machine::{Participants, PartitionId};
use serde::{Deserialize, Serialize};

use super::{
    Answer, Entry, Error, FullEntry, Imported, MAX_CARRIED_BYTES, Op, Outcome, Quota, Rider, Scan,
};

/// What may follow the operation in a command. A command without options has the defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Options {
    /// Whether every attempt is sent to the home partition first, under one sequence number. A
    /// redirect is then not stored as that number's result.
    pub is_anchored: bool,
    /// The largest directory that a rename carries between partitions, up to
    /// [`MAX_CARRIED_BYTES`]. Tests lower it to make every rename split.
    pub most_carried_bytes: u32,
    /// Only older logs have this, from when an import went in steps. On the first step of one that its
    /// caller had numbered: which of the calls with that number sent it. See [`Reply::Unfinished`].
    /// It is encoded after the other fields, if at all.
    #[serde(skip)]
    pub call: Option<CallId>,
    /// On the later steps of such an import: the ID of its caller's session, with which they end.
    /// It is encoded with `call`.
    #[serde(skip)]
    pub on_behalf_of: Option<u64>,
    /// On a split or a transfer that makes room, and so must go on where a tenant's writes stop. The
    /// split may use the [reserve](super::RESERVED_SPLIT_DIRECTORIES) of the routing table, and needs
    /// no free memory. The transfer needs none if its source has none either, so the sender must
    /// know that both are on one shard. It is encoded after the other fields, if it is set.
    #[serde(skip)]
    pub makes_room: bool,
    /// On an import: it takes effect at one position, or is redirected and changes nothing. Without
    /// this, an import goes as far as one partition can take it. It is encoded after `call`, if it is set.
    #[serde(skip)]
    pub is_atomic: bool,
    /// On a delete or a rename: it is ready to put an entry in the volume's trash. See
    /// [`Redirect::KeepsTrash`]. It is encoded after the other fields, if it is set.
    #[serde(skip)]
    pub may_trash: bool,
    /// It is encoded in the place of `most_carried_bytes`.
    #[serde(skip)]
    pub rider: Option<Rider>,
}

/// Tells one call of a numbered import from its repeats. Each call drew one at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

impl Default for Options {
    fn default() -> Self {
        Options {
            is_anchored: false,
            most_carried_bytes: MAX_CARRIED_BYTES,
            call: None,
            on_behalf_of: None,
            makes_room: false,
            is_atomic: false,
            may_trash: false,
            rider: None,
        }
    }
}

impl Options {
    /// Appends these to an encoded operation, unless they are the defaults.
    pub fn append_to(&self, command: &mut Vec<u8>) {
        if *self != Options::default() {
            codec::append(&self.folding_rider(), command);
            if self.call.is_some() || self.on_behalf_of.is_some() || self.is_atomic {
                codec::append(&(self.call, self.on_behalf_of), command);
            }
            if self.makes_room || self.is_atomic || self.may_trash {
                codec::append(&true, command);
            }
        }
    }
}

/// Reads a query. Only a [`Scan`] makes that differ from reading a command.
#[inline(always)]
pub fn decode_query(query: &[u8]) -> Result<(Op<'_>, Options), Malformed> {
    Scan::decode(query).map_or_else(|| decode_command(query), |op| Ok((op, Options::default())))
}

/// Reads a command, or any query but a [`Scan`].
#[inline(always)]
pub fn decode_command(mut command: &[u8]) -> Result<(Op<'_>, Options), Malformed> {
    let op = codec::take(&mut command)?;
    Ok((op, decode_options(&op, command)?))
}

/// Reads all that follows `op` in a command.
#[inline(always)]
pub(crate) fn decode_options(op: &Op<'_>, rest: &[u8]) -> Result<Options, Malformed> {
    if rest.is_empty() { Ok(Options::default()) } else { decode_given_options(op, rest) }
}

fn decode_given_options(op: &Op<'_>, mut command: &[u8]) -> Result<Options, Malformed> {
    let mut options = codec::take::<Options>(&mut command)?.unfolding_rider();
    match op {
        Op::Import { .. } if !command.is_empty() => {
            (options.call, options.on_behalf_of) = codec::take(&mut command)?;
            options.is_atomic = command == [u8::from(true)];
            if !options.is_atomic {
                codec::decode::<()>(command)?;
            }
        }
        Op::Split { .. } | Op::Transfer { .. } if !command.is_empty() => {
            options.makes_room = codec::decode(command)?;
        }
        Op::Delete { .. } | Op::Remove { .. } | Op::Rename { .. } | Op::Move { .. }
            if command == [u8::from(true)] =>
        {
            options.may_trash = true;
        }
        _ => codec::decode::<()>(command)?,
    }
    Ok(options)
}

/// The command's [`Options::on_behalf_of`]. Only an import is decoded.
#[inline]
pub fn on_behalf_of(command: &[u8]) -> Option<u64> {
    const IMPORT: u8 = 12;
    if command.first() != Some(&IMPORT) {
        return None;
    }
    decode_command(command).ok()?.1.on_behalf_of
}

/// A partition's result for a command or a query. The first two variants are encoded as an
/// [`Outcome`] is. The client library acts on the others, and its callers never see them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    Ok(Answer),
    Err(Error),
    Redirect(Redirect),
    /// An import has dealt with its first `created + skipped` entries, which are at least one.
    /// The client library never gets this, since its imports are [atomic](Options::is_atomic).
    PartlyImported(Imported, Option<Redirect>),
    /// One partition's part of a page that spans ranges: its ranges beyond `after`, in order.
    PagePart(Vec<ListedRange>),
    /// The same ranges, each with only the number of its entries. See [`Wanted::Counts`].
    PageCounts(Vec<ListedRange<usize>>),
    /// A redirect or a [`PartlyImported`](Reply::PartlyImported), for an import that has a
    /// [`CallId`]. The home partition stores it for the import's number, so every repeat gets it too.
    /// Only older logs and stored results have it.
    Unfinished {
        call: CallId,
        step: Imported,
        redirect: Option<Redirect>,
    },
    /// The home partition's redirect for an [atomic](Options::is_atomic) import: send it as a
    /// transaction of these partitions. `misrouted` is the index of an entry whose owner was missing.
    NeedsParticipants {
        participants: Participants,
        misrouted: Option<u32>,
    },
    /// The [`PagePart`](Reply::PagePart) for an [`Op::ListFull`].
    FullPagePart(Vec<ListedRange<Vec<FullEntry>>>),
    /// One partition's part of a logged [`Op::QuotaGet`] of a split directory: the usage that it holds.
    /// Only the home partition gives the limits, and the holders whose parts make up the whole.
    QuotaPart {
        quota: Quota,
        holders: Participants,
    },
    /// The home partition's redirect for an [`Op::CollectList`]: ask these partitions, in this order.
    Queues(Vec<PartitionId>),
}

impl Reply {
    /// Whether the request had no effect, and is to be sent in another way.
    pub fn is_redirect(&self) -> bool {
        matches!(self, Reply::Redirect(_) | Reply::NeedsParticipants { .. })
    }

    /// Names the call that may go on from an import's reply, unless that reply is final.
    pub fn for_call(self, call: CallId) -> Reply {
        match self {
            Reply::Redirect(why) => {
                Reply::Unfinished { call, step: Imported::default(), redirect: Some(why) }
            }
            Reply::PartlyImported(step, redirect) => Reply::Unfinished { call, step, redirect },
            other => other,
        }
    }

    /// The reply as it was before [`for_call`](Self::for_call).
    pub fn without_call(self) -> Reply {
        match self {
            Reply::Unfinished { step, redirect: Some(why), .. } if step == Imported::default() => {
                Reply::Redirect(why)
            }
            Reply::Unfinished { step, redirect, .. } => Reply::PartlyImported(step, redirect),
            other => other,
        }
    }
}

/// Why a request had no effect, and how to send it so that it will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Redirect {
    /// It did not reach the owner of one of its paths. Ask the home partition for routes.
    Misrouted,
    /// Send it as a transaction that includes the home partition of each of its paths.
    NeedsHome,
    /// Send it as a directory-wide transaction, which includes the holders of each of its paths.
    NeedsHolders,
    /// Split its ancestors first and, for a rename, the source and the target's ancestors.
    NeedsSplit,
    /// The page runs past this partition's range. Send a logged read to the next few owners.
    SpansRanges,
    /// Room that undecided transactions have reserved is in the way. Try again shortly.
    Busy,
    /// The volume's routing table has reached one of its limits, or too many wait for a count.
    TableFull,
    /// A transfer would move more than [`MAX_TRANSFER_BYTES`](super::MAX_TRANSFER_BYTES).
    TooLarge,
    /// It would put an entry in the volume's trash. Send it with [`Options::may_trash`], as a
    /// transaction that includes the home partition of each of its paths.
    KeepsTrash,
    /// The leased file that it follows is not at its path. Ask with [`Op::FindLease`].
    Moved,
    /// It may free room under a full quota that is being counted. Send it as a transaction, even of one
    /// partition, so that it can wait for the count.
    Paused,
    /// A client of release 0.3 has sent a stand-in, which only format 4 ran. Send what it stands for.
    NeedsTrueCommand,
    /// It has locked too little. Send it [with this depth](Options::locking_at).
    NeedsLockAt { depth: u16 },
}

/// The entries of one range that follow a page's `after`.
///
/// A part stops once it has one entry more than the page's limit, even within a range. So whoever
/// joins the parts has a full page, and knows that more follow, before reaching anything left out.
/// In a full page, and in the counts for one, an entry counts as its [places](FullEntry::places).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListedRange<Entries = Vec<Entry>> {
    pub start: String,
    /// `None` for the directory's last range.
    pub end: Option<String>,
    pub entries: Entries,
}

/// What an [`Op::ListPart`] asks each owner for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wanted<'a> {
    /// How many entries its ranges have, until they add up to [`COUNTED_PAGES`] pages. These show
    /// where the page ends. Answers [`Reply::PageCounts`].
    Counts,
    /// Its part of the page, without the ranges that start at this name or later. Answers
    /// [`Reply::PagePart`].
    RangesBefore(&'a str),
}

/// More than one page is counted, because entries may be deleted before they are fetched.
pub const COUNTED_PAGES: usize = 2;

impl From<Outcome> for Reply {
    fn from(outcome: Outcome) -> Reply {
        outcome.map_or_else(Reply::Err, Reply::Ok)
    }
}

/// Reads the result bytes of any command or query.
pub fn decode_reply(result: &[u8]) -> Result<Reply, Malformed> {
    codec::decode(result)
}

/// The redirect that `result` consists of, if it is one. Other results are not decoded.
#[inline]
pub fn redirect_in(result: &[u8]) -> Option<Redirect> {
    const REDIRECT: u8 = 2;
    codec::decode(result.strip_prefix(&[REDIRECT])?).ok()
}

/// As [`Reply::is_redirect`], without decoding.
#[inline]
pub(crate) fn is_redirect(result: &[u8]) -> bool {
    const NEEDS_PARTICIPANTS: u8 = 7;
    redirect_in(result).is_some() || result.first() == Some(&NEEDS_PARTICIPANTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_extends_the_encoding_of_an_outcome() {
        for outcome in [Ok(Answer::Created { id: 7 }), Err(Error::Exists)] {
            let result = codec::encode(&outcome);
            assert_eq!(decode_reply(&result), Ok(Reply::from(outcome)));
            assert_eq!(redirect_in(&result), None);
        }
        let busy = codec::encode(&Reply::Redirect(Redirect::Busy));
        assert_eq!(redirect_in(&busy), Some(Redirect::Busy));
        let wider = Reply::NeedsParticipants { participants: Default::default(), misrouted: None };
        assert!(is_redirect(&busy) && is_redirect(&codec::encode(&wider)));
    }
}
