//! The votes that have been logged for a transaction, which a lane's participants share.
//!
//! Every participant gets every vote. If each stored and read them all, a transaction would cost the
//! square of their number. But all of them get the same records, and so go through the same lists of
//! votes. The first participant to get a record makes the next list, and the others take a reference.
//! Sharing decides nothing: a participant that came from a snapshot makes an equal list of its own.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use gridlog_machine::cache::fetch_span;
use gridlog_machine::checked::checksum;
use gridlog_machine::{MAX_LATER_VOTES, Transaction, Vote, alteration};
use gridlog_protocol::wire::addressed::FirstVote;
use gridlog_protocol::{PartitionId, Position, StateMachine, codec};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// The position of a first vote that has yet to be logged. No record has it.
const NOT_LOGGED: Position = Position(0);
/// The votes of this many participants are neither combined in the log nor summarized.
pub(super) const FEW_PARTICIPANTS: usize = 2;
/// Votes of up to the first size share chunks of the second. At worst, each keeps a whole chunk in memory.
const MOST_SMALL_VOTE_BYTES: usize = 64;
const CHUNK_BYTES: usize = 256;

/// One participant's view of the votes. It takes no memory until the first is logged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Votes(Option<Arc<List>>);

/// Invariant: `votes` begins with one element for each participant, `missing` of which are
/// [`NOT_LOGGED`]. `bytes` is the size of all in `votes`, with the parts that only others were given.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct List {
    votes: SmallVec<[Vote; FEW_PARTICIPANTS]>,
    missing: usize,
    bytes: usize,
    #[serde(with = "serde_bytes")]
    summary: Vec<u8>,
    /// A running sum, which equals [`List::recomputed_checksum`].
    #[serde(skip)]
    checksum: u64,
}

/// The votes in one log record, on their way to a lane's participants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoggedVotes {
    pub turn: u8,
    /// Sorted by the voter's index. A later turn has just one.
    votes: SmallVec<[(u16, Bytes); 1]>,
    /// The size of the vote's end, if that is only for another participant.
    withheld_bytes: u32,
    /// What one participant had before this record, and what it had afterwards.
    #[serde(skip)]
    step: RefCell<Option<(Votes, Votes)>>,
}

thread_local! {
    /// What is left of the chunk that takes the next small vote.
    static CHUNK: RefCell<BytesMut> = RefCell::default();
}

/// Copies a vote. Small ones share a chunk, where each would take two allocations once it is cloned.
/// A vote is kept only until its transaction ends, so few chunks are ever in use.
pub(super) fn copy_of(vote: &[u8]) -> Bytes {
    if vote.len() > MOST_SMALL_VOTE_BYTES {
        return Bytes::copy_from_slice(vote);
    }
    CHUNK.with_borrow_mut(|chunk| {
        if chunk.capacity() < vote.len() {
            *chunk = BytesMut::with_capacity(CHUNK_BYTES);
        }
        chunk.extend_from_slice(vote);
        chunk.split().freeze()
    })
}

/// These copy the votes, since a slice of the batch would keep all of it in memory.
impl LoggedVotes {
    pub fn one(voter: u16, turn: u8, vote: &[u8]) -> LoggedVotes {
        let votes = smallvec![(voter, copy_of(vote))];
        LoggedVotes { turn, votes, withheld_bytes: 0, step: RefCell::default() }
    }

    /// `encoded` is a sequence of [`FirstVote`]s.
    pub fn first(encoded: &[u8]) -> LoggedVotes {
        let encoded = Bytes::copy_from_slice(encoded);
        let all = codec::decode_each::<FirstVote>(&encoded).map_while(Result::ok);
        let mut votes = SmallVec::from_iter(all.map(|it| (it.voter, encoded.slice_ref(it.vote))));
        votes.sort_by_key(|&(voter, _)| voter);
        LoggedVotes { turn: 0, votes, withheld_bytes: 0, step: RefCell::default() }
    }

    /// Notes that the one vote lacks an end of this size.
    pub fn without(self, withheld_bytes: u32) -> LoggedVotes {
        LoggedVotes { withheld_bytes, ..self }
    }

    pub fn includes(&self, voter: u16) -> bool {
        self.votes.binary_search_by_key(&voter, |&(voter, _)| voter).is_ok()
    }
}

impl Votes {
    /// Stores the votes of the record at `position`, and returns false if all were repeats. The caller
    /// has checked that a later vote is in its turn.
    pub fn add<S: StateMachine>(
        &mut self,
        logged: &LoggedVotes,
        position: Position,
        transaction: &Transaction<'_>,
    ) -> bool {
        let mut step = logged.step.borrow_mut();
        if let Some((before, after)) = &*step
            && self.is(before)
        {
            *self = after.clone();
            return !after.is(before);
        }
        if let Some(list) = self.0.as_mut().and_then(Arc::get_mut) {
            return list.add::<S>(logged, position, transaction);
        }
        let before = self.clone();
        let mut list =
            self.0.as_deref().cloned().unwrap_or_else(|| List::new(transaction.participants));
        let has_news = list.add::<S>(logged, position, transaction);
        if has_news {
            self.0 = Some(Arc::new(list));
        }
        *step = Some((before, self.clone()));
        has_news
    }

    #[inline]
    pub fn has_any(&self) -> bool {
        self.0.is_some()
    }

    #[inline]
    pub fn prefetch(&self) {
        if let Some(list) = &self.0 {
            let counts = size_of::<[usize; 2]>();
            fetch_span(Arc::as_ptr(list).wrapping_byte_sub(counts), counts + size_of::<List>());
        }
    }

    fn is(&self, other: &Votes) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    /// The votes and their summary, which are both empty until every participant has voted.
    pub fn if_complete(&self) -> (&[Vote], &[u8]) {
        match self.0.as_deref() {
            Some(List { votes, missing: 0, summary, .. }) => (votes, summary),
            _ => (&[], &[]),
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |list| list.bytes)
    }

    /// This participant's part of the memory that the list takes.
    pub fn own_bytes(&self) -> usize {
        let Some(list) = &self.0 else { return 0 };
        (size_of_val(&list.votes[..]) + list.bytes) / Arc::strong_count(list)
    }

    /// Must be called after decoding.
    pub fn recount(&mut self) {
        if let Some(list) = self.0.as_mut().map(Arc::make_mut) {
            list.checksum = list.recomputed_checksum();
        }
    }

    pub fn are_intact(&self) -> bool {
        self.0.as_ref().is_none_or(|list| list.checksum == list.recomputed_checksum())
    }

    #[cfg(test)]
    pub fn spoil(&mut self) {
        Arc::make_mut(self.0.as_mut().unwrap()).votes[1].bytes = Bytes::from_static(b"yer");
    }

    /// Checks the invariant of votes that have been read from a snapshot.
    pub fn are_sound(&self, participants: usize) -> bool {
        let Some(List { votes, missing, bytes, .. }) = self.0.as_deref() else { return true };
        let Some((first, later)) = votes.split_at_checked(participants) else { return false };
        *missing == first.iter().filter(|vote| vote.position == NOT_LOGGED).count()
            && *bytes >= votes.iter().map(|vote| vote.bytes.len()).sum()
            && later.len() <= MAX_LATER_VOTES
    }
}

impl List {
    fn new(participants: &[PartitionId]) -> List {
        let absent = |&voter| Vote { voter, position: NOT_LOGGED, bytes: Bytes::new() };
        let votes = participants.iter().map(absent).collect();
        let missing = participants.len();
        let list = List { votes, missing, bytes: 0, summary: Vec::new(), checksum: 0 };
        List { checksum: list.checksum_of_totals(), ..list }
    }

    fn checksum_of_totals(&self) -> u64 {
        checksum(&(self.missing, self.bytes, serde_bytes::Bytes::new(&self.summary)))
    }

    fn recomputed_checksum(&self) -> u64 {
        let logged = self.votes.iter().filter(|vote| vote.position != NOT_LOGGED);
        logged.map(checksum).fold(self.checksum_of_totals(), u64::wrapping_add)
    }

    fn add<S: StateMachine>(
        &mut self,
        logged: &LoggedVotes,
        position: Position,
        transaction: &Transaction<'_>,
    ) -> bool {
        let (participants, mut has_news) = (transaction.participants, false);
        self.checksum = self.checksum.wrapping_sub(self.checksum_of_totals());
        for (index, bytes) in logged.votes.iter().map(|(voter, it)| (usize::from(*voter), it)) {
            let Some(&voter) = participants.get(index) else { continue };
            let vote = Vote { voter, position, bytes: bytes.clone() };
            let with_vote = self.checksum.wrapping_add(checksum(&vote));
            match (logged.turn, self.votes[index].position) {
                (0, NOT_LOGGED) => (self.votes[index], self.missing) = (vote, self.missing - 1),
                (0, _) => continue,
                _ => self.votes.push(vote),
            }
            self.checksum = with_vote;
            (self.bytes, has_news) =
                (self.bytes + bytes.len() + logged.withheld_bytes as usize, true);
        }
        if has_news && self.missing == 0 && participants.len() > FEW_PARTICIPANTS {
            self.summary = (S::PARTS.transactions.summarize)(&Transaction {
                votes: &self.votes,
                ..*transaction
            });
        }
        self.checksum = self.checksum.wrapping_add(self.checksum_of_totals());
        // The tally comes next. Checking here takes one pass for all of a lane's participants.
        if has_news && self.missing == 0 && self.checksum != self.recomputed_checksum() {
            alteration::report("a transaction's votes do not match their checksum");
        }
        has_news
    }
}
