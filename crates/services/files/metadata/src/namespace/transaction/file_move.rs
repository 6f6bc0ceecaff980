//! The usual transaction, made cheap: a rename of a file to a free name that another partition owns.
//!
//! An owner whose end raises no question casts a [`ShortVote`]. If two of those are all that the votes
//! say, and the file fits the room that is reserved, the rename succeeds. So nobody need gather
//! evidence or judge it, and each owner looks only at its own path.
//!
//! Invariant: a short vote abbreviates exactly the facts that [`rename`](super::rename) would have
//! stated, and [`Evidence`](super::votes::Evidence) expands it. So the general code can take over at
//! any step, and gives the same outcome.

use gridlog_machine::{Growth, Moment, PartitionId, Transaction, Voting, codec};

use super::votes::{MAX_UNPACED_DETAILS_BYTES, Statement};
use crate::api::Answer;
use crate::change::Aftermath;
use crate::namespace::header::OperationHeader;
use crate::namespace::rename::Rename;
use crate::namespace::{Namespace, format_3};
use crate::path::Path;
use crate::search::{as_text, count_slashes, shared_prefix_len};
use crate::store::{DirectoryId, Record, Usage};

/// Beside the owners there may be an anchor and the home partition.
const MOST_PARTICIPANTS: usize = 4;

/// A whole vote, in a layout that needs no decoding. It begins with a byte that begins no
/// [`Fact`](super::votes::Fact), and then has an amount of room.
pub enum ShortVote<'a> {
    /// From the source's owner: the file has this weight and this record.
    Sends(Usage, &'a [u8]),
    /// From the target's owner: the name is free, and it has reserved this room.
    Receives(Usage),
}

const SENDS: u8 = 126;
const RECEIVES: u8 = 127;

impl<'a> ShortVote<'a> {
    #[inline]
    pub fn parse(vote: &'a [u8]) -> Option<Self> {
        let (&[tag, names, ref bytes @ ..], record) = vote.split_first_chunk::<10>()?;
        let amount = Usage { names: names.into(), bytes: u64::from_le_bytes(*bytes) };
        match tag {
            SENDS => Some(ShortVote::Sends(amount, record)),
            RECEIVES => Some(ShortVote::Receives(amount)),
            _ => None,
        }
    }

    fn cast(self) -> Voting {
        let (tag, amount, record) = match self {
            ShortVote::Sends(weight, record) => (SENDS, weight, record),
            ShortVote::Receives(room) => (RECEIVES, room, &[][..]),
        };
        let names = amount.names.try_into().expect("few names are reserved in advance");
        Voting::Cast([&[tag, names][..], &amount.bytes.to_le_bytes(), record].concat())
    }
}

/// A rename whose votes show that it succeeds.
pub struct FileMove<'a> {
    from: &'a [u8],
    to: &'a [u8],
    source_owner: PartitionId,
    target_owner: PartitionId,
    record: &'a [u8],
}

impl<'a> FileMove<'a> {
    pub fn of(transaction: &Transaction<'a>) -> Option<Self> {
        let (mut source, mut target) = (None, None);
        let votes = Some(transaction.votes).filter(|votes| votes.len() <= MOST_PARTICIPANTS)?;
        for vote in votes.iter().filter(|vote| !vote.bytes.is_empty()) {
            match ShortVote::parse(&vote.bytes)? {
                ShortVote::Sends(weight, record) if source.is_none() => {
                    source = Some((vote.voter, weight, record))
                }
                ShortVote::Receives(room) if target.is_none() => target = Some((vote.voter, room)),
                _ => return None,
            }
        }
        let ((source_owner, weight, record), (target_owner, room)) = source.zip(target)?;
        let (OperationHeader::Rename(from, to), _) = OperationHeader::of(transaction.command)?
        else {
            return None;
        };
        weight.fits(room).then_some(FileMove { from, to, source_owner, target_owner, record })
    }
}

impl Namespace {
    /// Casts a short vote, or returns `None` if this partition has more to say.
    pub(super) fn vote_on_file_move(
        &mut self,
        at: Moment,
        rename: &Rename<'_>,
        transaction: &Transaction<'_>,
    ) -> Option<Voting> {
        if format_3::governs(at)
            || transaction.participants.len() > MOST_PARTICIPANTS
            || at.growth != Growth::Allowed
            || rename.has_guards()
            || rename.crosses_volumes()
        {
            return None;
        }
        let mut facts = Statement::default();
        self.state_volumes([Some(rename.from), Some(rename.to)], &mut facts);
        if !facts.bytes().is_empty() {
            return None;
        }
        // A client names the source's owner first, unless the write has another anchor.
        let is_first = transaction.participants[0] == self.partition;
        let other_end = |is_source| if is_source { rename.to } else { rename.from };
        let is_source = [is_first, !is_first]
            .into_iter()
            .find(|&it| self.layout.is_elsewhere(other_end(it), self.partition))?;
        let path = other_end(!is_source);
        let (parent, name) = path.split_last()?;
        let parent = self.store.resolve(parent).ok().filter(|&it| self.owns_name(it, name))?;
        match (is_source, self.store.get_prefetched(parent, name)) {
            (true, Some(record))
                if record.is_plain_file() && record.0.len() <= MAX_UNPACED_DETAILS_BYTES =>
            {
                Some(ShortVote::Sends(record.weight_of_file()?, record.0).cast())
            }
            (false, None) => {
                let common = self.above_both(parent, path, rename.from.as_str().as_bytes());
                Some(
                    ShortVote::Receives(self.reserve_in_advance(at.position, parent, common))
                        .cast(),
                )
            }
            _ => None,
        }
    }

    /// Returns `None`, and changes nothing, unless the [preconditions](super::preconditions) hold.
    pub(super) fn commit_file_move(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
    ) -> Option<Answer> {
        let FileMove { from, to, source_owner, target_owner, record } = FileMove::of(transaction)?;
        let record: &Record = &codec::decode(record).ok()?;
        if !record.is_sound()
            || record.is_directory()
            || record.is_format_3
            || record.grant.is_some()
        {
            return None;
        }
        if self.partition == source_owner {
            self.move_end(from, to, Some(record), None)?;
        } else if self.partition == target_owner {
            self.move_end(to, from, None, Some(record))?;
        }
        self.release(transaction.position);
        self.last_write.had_steps(at, [Aftermath::of(at.log_ms, None, Some(record))]);
        let is_general = OperationHeader::is_general(transaction.command);
        Some(if is_general { Answer::Changed { version: record.version } } else { Answer::Done })
    }

    /// Replaces `old` by `new` at `path`. In the directories above `other` too, the share goes with the file.
    fn move_end(
        &mut self,
        path: &[u8],
        other: &[u8],
        old: Option<&Record>,
        new: Option<&Record>,
    ) -> Option<()> {
        let path = Path::parse(as_text(path)?).ok()?;
        let place = &self.locate(path).ok()?;
        let common = self.above_both(place.parent, path, other);
        let [lost, gained] = [old, new].map(|record| record.map_or(Usage::ZERO, Record::weight));
        let volume = self.store.upwards(common, DirectoryId::ROOT).last()?;
        if place.record() != old
            || self.split(common).is_none()
            || !gained.fits(Usage::MOST - volume.used)
        {
            return None;
        }
        self.shift_shares(common, DirectoryId::ROOT, lost, gained);
        self.store.set(place, new);
        Some(())
    }

    /// The lowest directory above both `other` and `path`, which is in `parent`.
    fn above_both(&self, parent: DirectoryId, path: Path<'_>, other: &[u8]) -> DirectoryId {
        let path = path.as_str().as_bytes();
        self.store.ancestor(parent, count_slashes(&path[shared_prefix_len(path, other)..]))
    }
}
