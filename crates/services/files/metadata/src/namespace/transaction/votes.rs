//! What participants say in their votes, and what all the votes together show.
//!
//! A vote is a sequence of [`Fact`]s. Each participant states those that it is in a position to
//! know, and [`Evidence`] collects them.

use std::collections::BTreeSet;

use gridlog_machine::{Growth, LogFormat, Moment, PartitionId, Transaction, Vote, Voting, codec};
use serde::{Deserialize, Serialize};

use super::compound::{Legs, Report};
use super::file_move::ShortVote;
use super::import::{Attempt, Verdict};
use super::{Halt, Question};
use crate::api::{Collection, Error, MAX_NUMBER, Redirect, partition_of};
use crate::layout::{Ledger, SplitDirectory};
use crate::namespace::Namespace;
use crate::namespace::command::Refusal;
use crate::namespace::ownership::Found;
use crate::namespace::quota::{Amounts, Room, Shortfall};
use crate::namespace::volume::VolumeState;
use crate::path::Path;
use crate::store::{EntryId, Place, Record, Usage};

/// Enough for the vote on a rename of a file.
const USUAL_VOTE_BYTES: usize = 96;

/// A participant's [footprint](super::extra_footprint) allows for about this much of an entry's details.
pub const MAX_UNPACED_DETAILS_BYTES: usize = 1 << 10;
/// Each step of a `txn` states about as many records as a whole rename.
pub const STEP_FOOTPRINT_BYTES: usize = 2 * MAX_UNPACED_DETAILS_BYTES;

/// Which of a write's paths a fact is about. Only a rename has a source.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum End {
    Source,
    Target,
}

#[derive(Serialize, Deserialize)]
pub enum Fact<'a> {
    /// From anybody: its partition is out of memory.
    Growth(Growth),
    /// From a path's owner: the entry there, or why the path leads nowhere.
    Entry(End, Result<Option<Found>, Error>),
    /// From the target's owner: the limits of the unsplit directory there.
    Limits(Usage),
    /// From the target's owner: the room that it has reserved. A later one replaces this.
    Room(Room),
    /// From the source's owner: the entries that move, if they are not too large.
    Subtrees(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From anybody who knows the path to be a split directory: the usage that it holds below.
    Part(End, Usage),
    /// From the home partition: the path is a split directory.
    Split(End, SplitState),
    /// From the home partition: the directory that is written in is split.
    Ancestors(Ancestors),
    /// From the home partition: who owns the names that are to be transferred.
    RangeOwner(Result<PartitionId, Refusal>),
    /// From the home partition: the source's part of the routing table, for another home. The rows
    /// stay encoded, since every participant gets them and only that home reads them.
    Rows(#[serde(with = "serde_bytes")] &'a [u8]),
    /// From the home partition: a split directory would be deeper than it, or its holders, may be.
    TooDeep,
    /// From the home partition: the volume does not exist.
    NoVolume,
    /// From the home partition, in a later vote: the room that it grants.
    Grant(Result<Amounts, Refusal>),
    /// Decides nothing. The tenant is charged as if the vote were this many bytes longer.
    Work(usize),
    /// From anybody, in place of all else: a volume is [disputed](crate::namespace::uneven).
    Disputed,
    /// From the source's home: the rename adds many placeholders, and must ask this partition for a
    /// payload once nothing else stands in its way.
    HasPayload,
    /// Begins that later vote. What follows it is only for the reader. It states no growth that a
    /// claim has stated.
    Payload { growth_bytes: u64, reader: Option<PartitionId> },
    /// From a stopped partition: it would grow if the source were renamed as a split directory.
    WouldGrow,
    /// From the source's owner or home, in place of `Subtrees` or `Rows`: those are large, and follow
    /// as a payload that adds this much, once nothing else stands in the way. The log paces
    /// claims, so a burst of transactions cannot make their sources copy all their data at once.
    Claim { growth_bytes: u64 },
    /// From an owner of some of an atomic import's entries: what it would do with those.
    Attempt(#[serde(borrow)] Attempt<'a>),
    /// From the home partition, in a later vote: how that import ends.
    Verdict(Verdict),
    /// From a path's owner: the entry that it states has this many bytes of details. Every participant
    /// holds those until the transaction ends, and a rename moves them. So the log paces them as growth.
    LargeEntry(u64),
    /// From the source of a range transfer: the [latest rename](crate::namespace::old_versions) of
    /// the directory and of those above it, if there has been one.
    MovedAt(u64),
    /// From anybody: all that it knows about a compound write. It follows the facts that state [costs](super::costs).
    Report(#[serde(borrow)] Report<'a>),
    /// From the home partition: the volume keeps a [trash](crate::namespace::trash).
    KeepsTrash(End),
    /// From a path's owner: the entry there would go to the trash.
    WouldTrash,
    /// From the home partition: the volume [collects](crate::namespace::collection) its dead files.
    Collects(End, Collection),
    /// From any holder of the source: a lease may [leave its volume](crate::namespace::departures).
    SendsLease,
    /// From a path's owner, after its `Entry`: see [`Found::omitted_bytes`].
    Omitted(End, u16),
    /// From a path's owner: it would queue any data that the write replaces.
    KeepsOverwrites,
    /// From the home partition of a volume that is to be deleted: when the last entry of its trash expires.
    TrashExpiry(u64),
    /// From any holder: the end of a live lease below the target that a recursive delete may not end.
    LeasedUntil(u64),
    /// From anybody: it has files that the volume's collector has yet to erase.
    OwesFiles,
    /// From anybody: the legs of its `Report` are large, and follow once the log has admitted their growth.
    DefersLegs,
    /// That later vote.
    Legs(#[serde(borrow)] Legs<'a>),
    /// From a stopped partition: it would queue a file that the rename replaces.
    KeepsReplaced,
    /// From any holder: it has stopped looking for leases below the target, at a live one or at its limit.
    UnreadLeases,
    /// From the partition that a receipt names: it has that whole page of dead files.
    HasPage,
    /// From the home partition of a volume that does not collect: what it collected under its floor.
    KeptFloor(Collection),
    /// From any holder: how many of the leases that a recursive delete expects are below its target, and the first of their ends.
    HasExpectedLeases { count: usize, until_ms: u64 },
}

impl Fact<'_> {
    /// Whether its numbers are such as a partition can have, so that sums and checkpoints take them.
    fn is_possible(&self) -> bool {
        match self {
            Fact::Limits(limits) => limits.is_limit(),
            Fact::Split(_, state) => state.ledger.limits.is_limit() && state.size.is_possible(),
            Fact::Ancestors(ancestors) => ancestors.size.is_possible(),
            Fact::MovedAt(position) => *position <= MAX_NUMBER,
            _ => true,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SplitState {
    pub ledger: Ledger,
    /// Whether every holder is a participant, which makes the transaction directory-wide.
    pub has_all_holders: bool,
    /// The owner of its only range, if it has one range and no split child.
    pub sole_owner: Option<PartitionId>,
    /// Its part of the routing table.
    pub size: TableSize,
}

#[derive(Serialize, Deserialize)]
pub struct Ancestors {
    /// The directory that is written in, and those above it, from the volume down.
    pub ids: Vec<EntryId>,
    /// The volume's routing table.
    pub size: TableSize,
    /// How many holders the volume would have if every participant became one.
    pub most_holders: usize,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TableSize {
    pub directories: u32,
    pub ranges: u32,
}

impl TableSize {
    pub fn of(SplitDirectory { totals, .. }: &SplitDirectory) -> TableSize {
        TableSize { directories: totals.directories, ranges: totals.ranges() }
    }

    /// Undecided transactions may take a table past its limits, but never so far that sums overflow.
    fn is_possible(self) -> bool {
        self.directories <= self.ranges && self.ranges <= u32::MAX / 8
    }
}

/// A vote that is being written.
#[derive(Default)]
pub struct Statement(Vec<u8>);

impl Statement {
    pub fn new(growth: Growth) -> Statement {
        let mut statement = Statement(Vec::with_capacity(USUAL_VOTE_BYTES));
        if growth != Growth::Allowed {
            statement.say(Fact::Growth(growth));
        }
        statement
    }

    pub fn say(&mut self, fact: Fact<'_>) {
        codec::append(&fact, &mut self.0);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn append(&mut self, other: &Statement) {
        self.0.extend_from_slice(&other.0);
    }

    pub fn claims_payload(&self) -> bool {
        facts(&self.0).any(|fact| matches!(fact, Fact::HasPayload | Fact::Claim { .. }))
    }

    pub fn cast(self) -> Voting {
        Voting::Cast(self.0)
    }
}

pub fn large_details_bytes(place: &Place<'_>) -> Option<u64> {
    let bytes = place.record()?.details.encoded()?.len();
    (bytes > MAX_UNPACED_DETAILS_BYTES).then_some(bytes as u64)
}

/// Whether an outline of it lacks its details. A link counts as a file.
pub fn is_large_file(place: &Place<'_>) -> bool {
    large_details_bytes(place).is_some() && place.contents().is_none()
}

/// The facts that most kinds of transaction need.
impl Namespace {
    /// States what this partition knows about `path`, and returns its place if it owns that.
    pub(super) fn state_path<'a>(
        &self,
        end: End,
        path: Path<'a>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) -> Option<Place<'a>> {
        self.state_place((end, path), |_| false, transaction, vote)
    }

    /// The same for a write that does not depend on a file's details. Large ones are left out, since a
    /// replica holds several copies of each vote until the log has it, and nothing paces first votes.
    pub(super) fn state_path_in_outline<'a>(
        &self,
        end: End,
        path: Path<'a>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) -> Option<Place<'a>> {
        self.state_place((end, path), is_large_file, transaction, vote)
    }

    /// The same, without the large details of an entry for which `may_omit` holds.
    pub(super) fn state_place<'a>(
        &self,
        (end, path): (End, Path<'a>),
        may_omit: impl Fn(&Place<'a>) -> bool,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) -> Option<Place<'a>> {
        let place = self.locate(path);
        let split = match &place {
            Ok(place) if large_details_bytes(place).is_some() && may_omit(place) => {
                let mut found = self.found(place)?;
                let whole_bytes = found.charged_bytes();
                found.record.details = Default::default();
                let omitted_bytes = (whole_bytes - found.charged_bytes()) as u16;
                vote.say(Fact::Entry(end, Ok(Some(found))));
                vote.say(Fact::Omitted(end, omitted_bytes));
                place.contents().and_then(|contents| self.split(contents))
            }
            Ok(place) => {
                vote.say(Fact::Entry(end, Ok(self.found(place))));
                if let Some(bytes) = large_details_bytes(place) {
                    vote.say(Fact::LargeEntry(bytes));
                }
                if self.keeps_overwrites(path.as_str()) {
                    vote.say(Fact::KeepsOverwrites);
                }
                place.contents().and_then(|contents| self.split(contents))
            }
            Err(Refusal::Error(error)) => {
                vote.say(Fact::Entry(end, Err(*error)));
                None
            }
            Err(Refusal::Redirect(_)) => self.layout.find(path),
        };
        if let Some(split) = split {
            vote.say(Fact::Part(end, self.store.directory(self.known_directory(path)).used));
            if let Some(ledger) = split.row.ledger {
                vote.say(Fact::Split(end, SplitState::of(split, ledger, transaction)));
            }
        }
        place.ok()
    }

    /// If this is the home partition of `volume`, and `directory` is split or is `/`, says so.
    pub(super) fn state_ancestors(
        &self,
        volume: Path<'_>,
        directory: Path<'_>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) {
        if partition_of(volume.as_str()) != self.partition {
            return;
        }
        let ids: Vec<_> = self.layout.along(directory).map(|split| split.row.id).collect();
        if ids.len() == directory.depth() {
            let volume = ids.first().map(|&id| &self.layout[id]);
            let holders = volume.into_iter().flat_map(|volume| volume.totals.holders());
            let all = BTreeSet::from_iter(holders.chain(transaction.participants.iter().copied()));
            let size = volume.map(TableSize::of).unwrap_or_default();
            vote.say(Fact::Ancestors(Ancestors { ids, size, most_holders: all.len() }));
        }
    }
}

impl SplitState {
    fn of(split: &SplitDirectory, ledger: Ledger, transaction: &Transaction<'_>) -> SplitState {
        let participants = BTreeSet::from_iter(transaction.participants);
        SplitState {
            ledger,
            has_all_holders: split.totals.holders().all(|holder| participants.contains(&holder)),
            sole_owner: split
                .row
                .ranges
                .owner_of_all("", None)
                .filter(|_| split.children.is_empty()),
            size: TableSize::of(split),
        }
    }
}

/// Most participants of a wide transaction only say what they hold, and whether they have memory.
#[derive(Default, Serialize, Deserialize)]
struct Summary {
    /// For each end, the sum of all the parts.
    used: [Usage; 2],
    /// The indexes of the votes that say more than that.
    notable: Vec<u16>,
}

pub fn summarize(transaction: &Transaction<'_>) -> Vec<u8> {
    let mut summary = Summary::default();
    for (index, vote) in (0..).zip(transaction.votes) {
        let mut is_notable = false;
        for fact in codec::decode_each(&vote.bytes) {
            match fact {
                Ok(Fact::Part(end, used)) => {
                    summary.used[end as usize] = summary.used[end as usize] + used;
                }
                Ok(Fact::Growth(_)) => {}
                Ok(_) => is_notable = true,
                Err(_) => return Vec::new(),
            }
        }
        summary.notable.extend(is_notable.then_some(index));
    }
    codec::encode(&summary)
}

pub fn facts(vote: &[u8]) -> impl Iterator<Item = Fact<'_>> {
    codec::decode_each(vote).map_while(Result::ok)
}

/// All the facts in a transaction's votes.
#[derive(Default)]
pub struct Evidence<'a> {
    pub participants: &'a [PartitionId],
    /// The votes, if only the notable ones have been read.
    summarized: &'a [Vote],
    ends: [EndEvidence; 2],
    out_of_memory: Vec<(PartitionId, Growth)>,
    pub limits: Option<Usage>,
    pub room: Option<Room>,
    pub subtrees: Option<&'a [u8]>,
    pub ancestors: Option<Ancestors>,
    pub range_owner: Option<Result<PartitionId, Refusal>>,
    pub rows: Option<&'a [u8]>,
    pub moved_at: u64,
    /// The participant that has a payload, and whether it has delivered that.
    payload: Option<(PartitionId, bool)>,
    pub would_grow_when_stopped: bool,
    pub is_too_deep: bool,
    pub has_no_volume: bool,
    /// A volume is disputed, a vote is malformed, or a path has two owners.
    pub is_unusable: bool,
    pub grant: Option<Result<Amounts, Refusal>>,
    pub attempts: Vec<(PartitionId, Attempt<'a>)>,
    pub verdict: Option<Verdict>,
    pub reports: Vec<(PartitionId, Report<'a>)>,
    /// For each end.
    pub keeps_trash: [bool; 2],
    pub collects: [Option<Collection>; 2],
    pub would_trash: bool,
    pub sends_lease: bool,
    pub keeps_overwrites: bool,
    pub keeps_replaced: bool,
    trash_expiry_ms: u64,
    pub leased_until_ms: Option<u64>,
    pub has_unread_leases: bool,
    pub owes_files: bool,
    pub has_page: bool,
    pub kept_floor: Option<Collection>,
    /// For each holder that has any: how many, and until when they all live.
    pub expected_leases: Vec<(usize, u64)>,
    /// For a leg of an exchange: the entry that leaves the target's name.
    pub exchanged: Option<Found>,
    /// The participants that have yet to state their legs, and the legs of those that have.
    pub deferring: Vec<PartitionId>,
    pub later_legs: Vec<(PartitionId, Legs<'a>)>,
    /// The votes that have delivered a payload.
    pub payloads: Vec<(PartitionId, &'a [u8])>,
}

#[derive(Default)]
struct EndEvidence {
    entry: Option<Result<Owned, Error>>,
    split: Option<SplitState>,
    /// The sum of the parts.
    used: Usage,
}

/// A path whose parent exists, with its owner and the entry that is there.
#[derive(Clone)]
pub struct Owned {
    pub owner: PartitionId,
    pub found: Option<Found>,
    pub is_split: bool,
}

impl<'a> Evidence<'a> {
    pub fn of(transaction: &Transaction<'a>) -> Self {
        let mut evidence = Evidence { participants: transaction.participants, ..Self::default() };
        if transaction.summary.is_empty() {
            transaction.votes.iter().for_each(|vote| evidence.add(vote.voter, &vote.bytes));
            return evidence;
        }
        let Summary { used, notable } = codec::decode(transaction.summary).expect("it is our own");
        for vote in notable.into_iter().map(|index| &transaction.votes[usize::from(index)]) {
            evidence.add(vote.voter, &vote.bytes);
        }
        evidence.ends.iter_mut().zip(used).for_each(|(end, used)| end.used = used);
        evidence.summarized = transaction.votes;
        evidence
    }

    /// What one vote shows by itself.
    pub fn of_one(transaction: &Transaction<'a>, voter: PartitionId, vote: &'a Statement) -> Self {
        let mut evidence = Evidence { participants: transaction.participants, ..Self::default() };
        evidence.add(voter, &vote.0);
        evidence
    }

    /// Evidence for one leg of this compound write, to which no vote has been added yet.
    pub fn for_leg(&self) -> Evidence<'a> {
        Evidence { participants: self.participants, ..Self::default() }
    }

    /// Lets a leg pass the quotas, which judge only the whole. An exchange also frees its targets.
    pub fn assume_room(&mut self, frees_target: bool) {
        let is_split =
            matches!(&self.ends[End::Source as usize].entry, Some(Ok(it)) if it.is_split);
        self.room = (!is_split).then_some(Room::Reserved(Usage::UNLIMITED));
        self.grant = Some(Ok(Amounts::new()));
        if let (Some(Ok(target)), true) = (&mut self.ends[End::Target as usize].entry, frees_target)
        {
            (self.exchanged, target.is_split) = (target.found.take(), false);
        }
    }

    /// Lets a leg pass the checks of memory.
    pub fn assume_space(&mut self, at: Moment) {
        self.out_of_memory.clear();
        // Format 5 still refused a split directory here, and so never judged its quotas.
        self.would_grow_when_stopped &= at.format < LogFormat::V6;
    }

    pub fn add(&mut self, voter: PartitionId, vote: &'a [u8]) {
        if let Some(short) = ShortVote::parse(vote) {
            return self.add_short(voter, short);
        }
        for fact in codec::decode_each(vote) {
            let Some(fact) = fact.ok().filter(Fact::is_possible) else {
                return self.is_unusable = true;
            };
            match fact {
                Fact::Growth(growth) => self.out_of_memory.push((voter, growth)),
                Fact::Entry(end, entry) => self.add_entry(voter, end, entry),
                Fact::Part(end, used) => {
                    self.ends[end as usize].used = self.ends[end as usize].used + used;
                }
                Fact::Split(end, state) => self.ends[end as usize].split = Some(state),
                Fact::Limits(limits) => self.limits = Some(limits),
                Fact::Room(room) => self.room = Some(room),
                Fact::Subtrees(bytes) => self.subtrees = Some(bytes),
                Fact::Ancestors(ancestors) => self.ancestors = Some(ancestors),
                Fact::RangeOwner(owner) => self.range_owner = Some(owner),
                Fact::Rows(rows) => self.rows = Some(rows),
                Fact::MovedAt(position) => self.moved_at = position,
                Fact::TooDeep => self.is_too_deep = true,
                Fact::Disputed => self.is_unusable = true,
                Fact::NoVolume => self.has_no_volume = true,
                Fact::Grant(grant) => self.grant = Some(grant),
                Fact::HasPayload | Fact::Claim { .. } => self.payload = Some((voter, false)),
                Fact::Payload { .. } => {
                    self.payload = Some((voter, true));
                    self.payloads.push((voter, vote));
                }
                Fact::WouldGrow => self.would_grow_when_stopped = true,
                Fact::Attempt(attempt) => self.attempts.push((voter, attempt)),
                Fact::Verdict(verdict) => self.verdict = Some(verdict),
                Fact::Report(report) => self.reports.push((voter, report)),
                Fact::KeepsTrash(end) => self.keeps_trash[end as usize] = true,
                Fact::Collects(end, collection) => self.collects[end as usize] = Some(collection),
                Fact::KeepsOverwrites => self.keeps_overwrites = true,
                Fact::Omitted(end, bytes) => match &mut self.ends[end as usize].entry {
                    Some(Ok(Owned { found: Some(found), .. })) => {
                        found.omitted_bytes = bytes.into()
                    }
                    _ => self.is_unusable = true,
                },
                Fact::SendsLease => self.sends_lease = true,
                Fact::WouldTrash => self.would_trash = true,
                Fact::TrashExpiry(log_ms) => self.trash_expiry_ms = log_ms,
                Fact::LeasedUntil(log_ms) => {
                    self.leased_until_ms = self.leased_until_ms.max(Some(log_ms))
                }
                Fact::KeepsReplaced => self.keeps_replaced = true,
                Fact::UnreadLeases => self.has_unread_leases = true,
                Fact::HasPage => self.has_page = true,
                Fact::KeptFloor(collection) => self.kept_floor = Some(collection),
                Fact::HasExpectedLeases { count, until_ms } => {
                    self.expected_leases.push((count, until_ms))
                }
                Fact::OwesFiles => self.owes_files = true,
                Fact::DefersLegs => self.deferring.push(voter),
                Fact::Legs(legs) => {
                    self.deferring.retain(|&it| it != voter);
                    self.later_legs.push((voter, legs));
                }
                Fact::Work(_) | Fact::LargeEntry(_) => {}
            }
        }
    }

    fn add_short(&mut self, voter: PartitionId, vote: ShortVote<'_>) {
        match vote {
            ShortVote::Sends(_, record) => {
                let found = |record: Record| {
                    Some(Found { weight: Some(record.weight()), record, omitted_bytes: 0 })
                };
                let entry = codec::decode(record).map(found).map_err(|_| Error::Invalid);
                self.add_entry(voter, End::Source, entry);
            }
            ShortVote::Receives(room) => {
                self.add_entry(voter, End::Target, Ok(None));
                self.room = Some(Room::Reserved(room));
            }
        }
    }

    fn add_entry(&mut self, owner: PartitionId, end: End, entry: Result<Option<Found>, Error>) {
        let owned = |found: Option<Found>| {
            let is_split = found.as_ref().is_some_and(|found| found.weight.is_none());
            Owned { owner, found, is_split }
        };
        let other = self.ends[end as usize].entry.replace(entry.map(owned));
        self.is_unusable |= other.is_some();
    }

    /// What the owner of a path said. A split directory has a weight if all its holders voted.
    pub fn entry(&self, end: End) -> Result<Owned, Refusal> {
        let mut owned = self.ends[end as usize].entry.clone().ok_or(Redirect::Misrouted)??;
        if let Some(found) = owned.found.as_mut().filter(|_| owned.is_split) {
            found.weight = self.usage_below(end).map(|used| found.record.weight() + used);
        }
        Ok(owned)
    }

    /// What the home partition said, if it took part and the path is a split directory.
    pub fn split(&self, end: End) -> Option<SplitState> {
        self.ends[end as usize].split
    }

    /// The exact usage of a split directory, if all its holders voted.
    pub fn usage_below(&self, end: End) -> Option<Usage> {
        self.split(end).filter(|it| it.has_all_holders).map(|_| self.ends[end as usize].used)
    }

    pub fn growth(&self, participant: PartitionId) -> Growth {
        if let Some(vote) = self.summarized.iter().find(|vote| vote.voter == participant) {
            // A first vote begins with this fact, if it has it.
            return match facts(&vote.bytes).next() {
                Some(Fact::Growth(growth)) => growth,
                _ => Growth::Allowed,
            };
        }
        let stated = self.out_of_memory.iter().find(|(voter, _)| *voter == participant);
        stated.map_or(Growth::Allowed, |&(_, growth)| growth)
    }

    /// The entries or rows that a vote has `stated`, or that a payload brings. The latter are empty
    /// until the payload is delivered, and stay so for all but its reader.
    pub fn or_payload(&self, stated: Option<&'a [u8]>) -> Option<&'a [u8]> {
        stated.or(self.payload.map(|_| &[][..]))
    }

    /// Checks that the payload, if there is one, has been delivered.
    pub fn check_payload(&self) -> Result<(), Halt> {
        match self.payload {
            Some((voter, false)) => Err(Halt::Ask(voter, Question::Payload)),
            _ => Ok(()),
        }
    }

    pub fn awaits_payload_of(&self, voter: PartitionId) -> bool {
        self.payload == Some((voter, false))
    }

    /// What the home partition has said of the target's volume.
    pub fn target_volume(&self) -> VolumeState {
        VolumeState {
            collects: self.collects[End::Target as usize].is_some(),
            keeps_trash: self.keeps_trash[End::Target as usize],
            trash_expiry_ms: self.trash_expiry_ms,
        }
    }

    pub fn includes(&self, partition: PartitionId) -> bool {
        self.participants.contains(&partition)
    }

    /// The home partition of `path`, which must take part.
    pub fn home(&self, path: Path<'_>) -> Result<PartitionId, Refusal> {
        let home = partition_of(path.as_str());
        if self.includes(home) { Ok(home) } else { Err(Redirect::NeedsHome.into()) }
    }

    /// Checks that the owner of `target` has room for `need`, reserved or granted.
    pub fn check_room(&self, target: Path, owner: PartitionId, need: Usage) -> Result<(), Halt> {
        match &self.room {
            _ if need == Usage::ZERO => Ok(()),
            Some(Room::Reserved(room)) if need.fits(*room) => Ok(()),
            None | Some(Room::Reserved(_)) => Err(Halt::Ask(owner, Question::Reserve(need))),
            Some(Room::Short(shortfalls)) => self.check_grant(target, shortfalls.clone()),
            Some(Room::Blocked(shortfalls)) => {
                self.check_grant(target, shortfalls.clone()).and(Err(Redirect::Busy.into()))
            }
            Some(Room::Refused(refusal)) => Err((*refusal).into()),
        }
    }

    /// Checks that the home partition of `target` has granted what is lacking.
    pub fn check_grant(&self, target: Path<'_>, shortfalls: Vec<Shortfall>) -> Result<(), Halt> {
        match &self.grant {
            None => Err(Halt::Ask(self.home(target)?, Question::Grant(shortfalls))),
            Some(Ok(_)) => Ok(()),
            Some(Err(refusal)) => Err((*refusal).into()),
        }
    }
}
