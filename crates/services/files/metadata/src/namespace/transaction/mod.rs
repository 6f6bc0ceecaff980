//! Writes that involve several partitions.
//!
//! 1. Once it holds the [locks](super::locks), each participant votes with the [facts](votes) that
//!    it knows: the entry if it owns it, its part of a split directory, the routing table if it is
//!    the home. The locks keep those facts true until the commit point.
//! 2. [`judge`] decides from the votes. It is a pure function, so all participants agree. It runs
//!    the same rules as a write in one partition, at the log time of the latest vote. Instead of
//!    deciding it may ask one participant for [room](super::quota), and then runs again.
//! 3. At the commit point each participant applies its share of the [`Effect`], if the
//!    [`preconditions`] hold.
//!
//! No participant is trusted to be the right one. Roles follow from the votes, so a missing owner
//! makes everybody answer with a redirect, and a superfluous participant has nothing to say or do.
//!
//! Each kind of write has a file, with those three steps in order: [`entry`], [`rename`] and
//! [`directory_wide`], [`import`], [`escrow`], [`limits`], [`split`] and [`transfer`]. A [`compound`] write combines several.
//! [`file_move`] is a shorter way through the usual rename.

mod collection;
mod compound;
mod costs;
mod directory_wide;
mod entry;
mod escrow;
mod file_move;
mod import;
mod layout_preconditions;
mod limits;
mod preconditions;
mod rename;
mod split;
mod transfer;
mod trash;
mod votes;

use gridlog_machine::{Actions, Moment, PartitionId, Position, Tally, Transaction, Voting, codec};

pub use self::compound::Compound;
pub use self::costs::{extra_footprint, extra_work, payload_of};
use self::file_move::FileMove;
use self::import::AtomicImport;
use self::transfer::Transfer;
pub use self::votes::summarize;
use self::votes::{End, Evidence, Fact, Statement};
use super::command::{Command, Parsed, Refusal, is_compound};
use super::import::{FirstEntry, Import};
use super::quota::{Amounts, Room, Shortfall};
use super::rename::Rename;
use super::{Namespace, format_3, format_4};
use crate::api::{Answer, Error, MAX_CARRIED_BYTES, Op, Receipt, Redirect, Reply, partition_of};
use crate::change::Aftermath;
use crate::path::Path;
use crate::store::Usage;

/// A valid command, by the kind of transaction that it is.
enum Request<'a> {
    Entry(Op<'a>, Path<'a>),
    Import(FirstEntry<'a>),
    AtomicImport(AtomicImport<'a>),
    Rename { rename: Rename<'a>, most_carried_bytes: usize },
    QuotaSet { path: Path<'a>, if_id: Option<u64>, limits: Usage },
    QuotaGet(Path<'a>),
    Split { path: Path<'a>, most_split_directories: u32, makes_room: bool },
    Merge(Path<'a>),
    Escrow { path: Path<'a>, need: Usage },
    Transfer(Transfer<'a>),
    Compound(Compound<'a>),
    Reap,
    Forget { path: Path<'a>, receipt: Receipt, is_asked: bool },
}

/// What changes at the commit point.
enum Effect<'a> {
    None,
    Entry(entry::EntryEffect<'a>),
    Import(import::ImportEffect<'a>),
    Rename(Box<rename::RenameEffect<'a>>),
    Limits(limits::LimitsEffect<'a>),
    Split(split::SplitEffect<'a>),
    Merge(split::MergeEffect<'a>),
    Transfer(transfer::TransferEffect<'a>),
    Forget(Path<'a>, Receipt),
}

impl Effect<'_> {
    fn aftermath(&self, log_ms: u64) -> Aftermath {
        match self {
            Effect::Entry(it) => Aftermath::of(log_ms, it.old_id, it.record.as_ref()),
            Effect::Rename(it) => it.aftermath(log_ms),
            _ => Aftermath::default(),
        }
    }
}

/// Why the votes so far do not let a write go ahead.
enum Halt {
    Refused(Refusal),
    Ask(PartitionId, Question),
}

enum Question {
    /// To the target's owner: reserve exactly this much room.
    Reserve(Usage),
    /// To the target's home partition: grant this room.
    Grant(Vec<Shortfall>),
    /// To the source's owner or home: deliver what a rename or a range transfer adds.
    Payload,
    /// To the home partition: say how an atomic import ends.
    Verdict,
    /// To an owner or a home partition: find room for a compound write.
    NetGrowth,
}

impl<R: Into<Refusal>> From<R> for Halt {
    fn from(refusal: R) -> Halt {
        Halt::Refused(refusal.into())
    }
}

impl<'a> Request<'a> {
    /// Fails with the reply to a command that is malformed.
    fn parse(at: Moment, command: &'a [u8]) -> Result<Self, Reply> {
        Command::with_parsed(command, |parsed @ &Parsed { op, path, options, .. }| {
            if format_3::governs(at) {
                format_3::check_is_known(*op, options)?;
            }
            format_4::check_is_known(at.format, op)?;
            format_4::check_is_meant(at, options).map_err(Reply::Redirect)?;
            match is_compound(op) || options.may_trash {
                true if op.width() > at.width => Err(Reply::Err(Error::Invalid)),
                true => Compound::parse(at.format, Command { op: *op, path, options })
                    .map(Request::Compound),
                false => Ok(Self::of_single(at, parsed)?),
            }
        })
    }

    #[inline(always)]
    fn of_single(at: Moment, parsed: &Parsed<'_, 'a>) -> Result<Self, Error> {
        let Parsed { op, general, path, options } = *parsed;
        Ok(match *general {
            Op::Reap => Request::Reap,
            Op::CollectForget { receipt, .. } => {
                Request::Forget { path, receipt, is_asked: options.asks_if_forgotten(at.format) }
            }
            Op::Check { .. } => return Err(Error::Invalid),
            _ if path.is_root() => return Err(super::entry::refusal_at_root(*op)),
            Op::Import { count, items, .. } if count <= at.width && options.is_atomic => {
                Request::AtomicImport(AtomicImport { volume: path, count, items })
            }
            Op::Import { count, items, .. } if count <= at.width => {
                Request::Import(Import::parse(path, count, items)?.first().ok_or(Error::Invalid)?)
            }
            Op::Move { .. } => Request::Rename {
                rename: Rename::of(parsed)?,
                most_carried_bytes: options.most_carried_bytes.min(MAX_CARRIED_BYTES) as usize,
            },
            Op::Limit { if_id, names, bytes, .. } => {
                Request::QuotaSet { path, if_id, limits: Usage::limited_to(names, bytes) }
            }
            Op::QuotaGet { .. } => Request::QuotaGet(path),
            Op::Split { most_split_directories, .. } => {
                Request::Split { path, most_split_directories, makes_room: options.makes_room }
            }
            Op::Merge { .. } => Request::Merge(path),
            Op::Escrow { names, bytes, .. } => {
                Request::Escrow { path, need: Usage { names, bytes } }
            }
            Op::Transfer { start, end, to, .. } => {
                let makes_room = options.makes_room;
                Request::Transfer(Transfer { directory: path, start, end, to, makes_room })
            }
            _ if op.is_read() || matches!(op, Op::Import { .. }) => return Err(Error::Invalid),
            _ => Request::Entry(*op, path),
        })
    }

    fn source(&self) -> Option<Path<'_>> {
        match self {
            Request::Rename { rename, .. } => Some(rename.from),
            Request::Compound(compound) => Some(compound.ends()[0]),
            _ => None,
        }
    }

    fn ends(&self) -> [Option<Path<'_>>; 2] {
        [self.source(), Some(self.target())]
    }

    /// Whether it holds a lock in its volumes. Without one, a `trash_set` may commit between its votes and its commit point.
    fn holds_locks(&self) -> bool {
        !matches!(self, Request::Forget { .. } | Request::QuotaGet(_) | Request::Reap)
    }

    /// Whether it is a recursive delete of a volume. Each participant then drops all that it has, which is
    /// safe even if they disagree about the layout.
    fn ends_dispute(&self, at: Moment) -> bool {
        let Request::Compound(Compound { steps, .. }) = self else { return false };
        !format_4::governs(at)
            && matches!(steps[0].op.general(), Op::RemoveAll { .. })
            && steps[0].path.depth() == 1
    }

    /// The path that is written. For a rename that is its target.
    fn target(&self) -> Path<'_> {
        match self {
            Request::Import(first) => first.path(),
            Request::Rename { rename, .. } => rename.to,
            Request::Compound(compound) => compound.ends()[1],
            Request::Reap => Path::of_stored(""),
            Request::Transfer(Transfer { directory: path, .. })
            | Request::AtomicImport(AtomicImport { volume: path, .. })
            | Request::Entry(_, path)
            | Request::QuotaSet { path, .. }
            | Request::QuotaGet(path)
            | Request::Forget { path, .. }
            | Request::Escrow { path, .. }
            | Request::Split { path, .. }
            | Request::Merge(path) => *path,
        }
    }
}

/// Decides the outcome from the votes, or says whom to ask what.
fn judge<'a>(
    at: Moment,
    request: &'a Request<'a>,
    evidence: &'a Evidence<'a>,
) -> Result<(Effect<'a>, Reply), Halt> {
    let effect = match *request {
        _ if evidence.is_unusable => return Err(Error::Invalid.into()),
        _ if evidence.would_trash => return Err(Redirect::KeepsTrash.into()),
        Request::Compound(_) => unreachable!("it has a judge of its own"),
        Request::Entry(op, path) => return entry::judge(at, op, path, evidence),
        Request::Import(ref first) => return entry::judge_import(at, first, evidence),
        Request::AtomicImport(ref import) => return import::judge(import, evidence),
        Request::Rename { ref rename, .. } => return rename::judge(at, rename, evidence),
        Request::QuotaSet { path, if_id, limits } => limits::judge(path, if_id, limits, evidence)?,
        // Only a sole participant is asked this, and it answers without a vote.
        Request::QuotaGet(_) | Request::Reap => return Err(Error::Invalid.into()),
        Request::Split { path, most_split_directories: most, makes_room } => {
            split::judge_split(path, most, makes_room, evidence)?
        }
        Request::Forget { path, receipt, is_asked } if evidence.includes(receipt.queue) => {
            let answer = if is_asked { Answer::Forgotten(evidence.has_page) } else { Answer::Done };
            return Ok((Effect::Forget(path, receipt), Reply::Ok(answer)));
        }
        Request::Forget { .. } => return Err(Redirect::Misrouted.into()),
        Request::Escrow { path, need } => escrow::judge(path, need, evidence)?,
        Request::Merge(path) => split::judge_merge(path, evidence)?,
        Request::Transfer(ref transfer) => transfer::judge(transfer, evidence)?,
    };
    Ok((effect, Reply::Ok(Answer::Done)))
}

pub fn tally(at: Moment, transaction: &Transaction<'_>) -> Tally {
    if FileMove::of(transaction).is_some() {
        return Tally::Commit;
    }
    let Ok(request) = Request::parse(at, transaction.command) else { return Tally::Commit };
    if let Request::Compound(compound) = &request {
        return compound.tally(at, transaction);
    }
    match judge(at, &request, &Evidence::of(transaction)) {
        Err(Halt::Ask(participant, _)) => Tally::Ask(participant),
        Ok(_) | Err(Halt::Refused(_)) => Tally::Commit,
    }
}

impl Namespace {
    pub(super) fn cast_vote(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        actions: &mut Actions,
    ) -> Voting {
        match Request::parse(at, transaction.command) {
            Err(_) => Voting::Cast(Vec::new()),
            Ok(request) if self.names_disputed_volume(&request) && !request.ends_dispute(at) => {
                let mut vote = Statement::default();
                vote.say(Fact::Disputed);
                vote.cast()
            }
            Ok(Request::QuotaGet(path)) if transaction.participants.len() == 1 => {
                self.vote_on_quota_get(at, transaction.position, path, actions)
            }
            Ok(Request::Reap) if transaction.participants.len() == 1 => {
                self.start_reaper(at, actions);
                Voting::Answer(codec::encode(&Reply::Ok(Answer::Done)))
            }
            Ok(request) if transaction.votes.is_empty() => {
                if self.waits_for_pause(at, transaction.command) {
                    return Voting::Wait;
                }
                if let Request::Rename { rename, .. } = &request
                    && let Some(short) = self.vote_on_file_move(at, rename, transaction)
                {
                    return short;
                }
                self.first_vote(at, transaction, &request).cast()
            }
            Ok(Request::Compound(compound)) => {
                self.vote_again_on_compound(at, &compound, transaction, actions)
            }
            Ok(request) => self.later_vote(at, transaction, &request, actions),
        }
    }

    fn names_disputed_volume(&self, request: &Request<'_>) -> bool {
        request.source().into_iter().chain([request.target()]).any(|path| self.is_disputed(path))
    }

    fn first_vote(
        &mut self,
        at: Moment,
        transaction: &Transaction,
        request: &Request,
    ) -> Statement {
        let mut vote = Statement::new(at.growth);
        let owns_every_end = match request {
            Request::Entry(..) | Request::Import(_) => {
                self.state_entry(request, transaction, &mut vote)
            }
            Request::AtomicImport(import) => {
                self.state_import(import, &mut vote);
                false
            }
            Request::Rename { rename, most_carried_bytes } => {
                self.state_rename(at, rename, *most_carried_bytes, transaction, &mut vote)
            }
            Request::QuotaSet { path, .. } | Request::Split { path, .. } | Request::Merge(path) => {
                self.state_directory(*path, transaction, &mut vote);
                false
            }
            Request::Transfer(transfer) => {
                self.state_transfer(at, transfer, transaction, &mut vote);
                false
            }
            Request::Compound(compound) => {
                self.state_compound(at, compound, transaction, &mut vote);
                false
            }
            &Request::Escrow { path, need } => {
                self.state_wishes(path, need, transaction, &mut vote);
                false
            }
            &Request::Forget { path, receipt, is_asked } => {
                if is_asked && self.queue_with_page(path.name(), receipt).is_some() {
                    vote.say(Fact::HasPage);
                }
                false
            }
            Request::QuotaGet(_) | Request::Reap => false,
        };
        self.state_volumes(request.ends(), &mut vote);
        self.state_would_trash(request.target(), transaction, &mut vote);
        // The owner of everything knows the exact need already, which saves a trip through the log.
        if owns_every_end {
            let evidence = Evidence::of_one(transaction, self.partition, &vote);
            if let Err(Halt::Ask(_, Question::Reserve(need))) = judge(at, request, &evidence) {
                vote.say(Fact::Room(self.reserve_for(at, request, need)));
            }
        }
        vote
    }

    /// States what a home partition tells every transaction about its volumes.
    fn state_volumes(&self, ends: [Option<Path<'_>>; 2], vote: &mut Statement) {
        self.state_trash(ends, vote);
        self.state_collection(ends, vote);
    }

    fn later_vote(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        request: &Request<'_>,
        actions: &mut Actions,
    ) -> Voting {
        let mut vote = Statement::default();
        let evidence = &Evidence::of(transaction);
        match judge(at, request, evidence) {
            Err(Halt::Ask(_, Question::Payload)) => {
                let payload = match request {
                    Request::Rename { rename, .. } => self.payload(rename, evidence),
                    Request::Transfer(transfer) => self.payload_of_range(transfer),
                    _ => None,
                };
                return payload.map_or(Voting::Abort, Statement::cast);
            }
            Err(Halt::Ask(_, Question::Verdict)) => {
                let Request::AtomicImport(import) = request else { return Voting::Abort };
                return self.give_verdict(at, transaction, import, evidence, actions);
            }
            Err(Halt::Ask(_, Question::Reserve(need))) => {
                vote.say(Fact::Room(self.reserve_for(at, request, need)));
            }
            Err(Halt::Ask(_, Question::Grant(shortfalls))) => {
                if !shortfalls.iter().all(|it| self.has_ledger(it.directory)) {
                    vote.say(Fact::Grant(Err(Error::Invalid.into())));
                    return vote.cast();
                }
                let grant = match evidence.room {
                    Some(Room::Blocked(_)) => self.refuse(at, &shortfalls, actions).map(Err),
                    _ => self.grant(at, transaction.position, &shortfalls, actions),
                };
                match grant {
                    Some(grant) => vote.say(Fact::Grant(grant)),
                    None => return Voting::Wait,
                }
            }
            // A lease ran out while this partition waited, which settles it. Any vote will do.
            Ok(_) | Err(Halt::Refused(_) | Halt::Ask(_, Question::NetGrowth)) => {}
        }
        vote.cast()
    }

    fn reserve_for(&mut self, at: Moment, request: &Request<'_>, need: Usage) -> Room {
        let path = request.target();
        let Ok(place) = self.locate(path) else { return Room::Refused(Error::Invalid.into()) };
        let depth = match request {
            Request::Rename { rename, .. } => rename.common_depth(),
            _ => 0,
        };
        self.reserve(at, place.parent, self.ancestor_at(depth, path, &place), need)
    }

    pub(super) fn commit_transaction(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        actions: &mut Actions,
    ) -> Reply {
        if let Some(answer) = self.commit_file_move(at, transaction) {
            return Reply::Ok(answer);
        }
        let commit = |it: &mut Self| it.judge_and_commit(at, transaction, actions);
        self.tracking_spread(transaction.command, at.commit, commit)
    }

    fn judge_and_commit(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        actions: &mut Actions,
    ) -> Reply {
        let promised = self.pending.promised.of(transaction.position).cloned();
        self.release(transaction.position);
        let request = match Request::parse(at, transaction.command) {
            Ok(request) => request,
            Err(reply) => return reply,
        };
        let evidence = &Evidence::of(transaction);
        let is_current = request.holds_locks() || format_4::governs(at);
        let current_ends = if is_current { request.ends() } else { [None; 2] };
        self.tracking_queues(at, request.ends(), evidence, actions, |it, actions| {
            it.tracking_trash(current_ends, evidence, |it| match &request {
                Request::Compound(compound) => {
                    it.commit_compound(at, compound, (transaction, evidence), promised, actions)
                }
                single => it.commit_single(at, single, evidence, promised, actions),
            })
        })
    }

    fn commit_single(
        &mut self,
        at: Moment,
        request: &Request<'_>,
        evidence: &Evidence<'_>,
        promised: Option<Amounts>,
        actions: &mut Actions,
    ) -> Reply {
        self.apply_grant(request.target(), evidence);
        match judge(at, request, evidence) {
            Ok((effect, reply)) => {
                self.last_write.had_steps(at, [effect.aftermath(at.log_ms)]);
                self.apply_effect(at, effect, promised, actions).map_or_else(Reply::Err, |()| reply)
            }
            Err(Halt::Refused(refusal)) => refusal.into(),
            // The tally would have asked. Every participant finds the same, so this is safe.
            Err(Halt::Ask(..)) => Reply::Redirect(Redirect::Busy),
        }
    }

    /// A grant holds whatever the outcome is, so that the next write need not ask again.
    fn apply_grant(&mut self, target: Path<'_>, evidence: &Evidence<'_>) {
        let Some(Ok(grant)) = &evidence.grant else { return };
        if evidence.is_unusable || grant.iter().any(|&(id, _)| self.layout.get(id).is_none()) {
            return;
        }
        let is_home = self.partition == partition_of(target.as_str());
        if is_home && grant.iter().all(|&(id, _)| self.has_ledger(id)) {
            self.record_grant(grant);
        }
        let is_owner = evidence.entry(End::Target).is_ok_and(|it| it.owner == self.partition);
        if is_owner && matches!(evidence.room, Some(Room::Short(_))) {
            self.receive_grant(grant);
        }
    }

    /// `promised` is the room that this partition, as the home, has voted to grant.
    fn apply_effect(
        &mut self,
        at: Moment,
        effect: Effect<'_>,
        promised: Option<Amounts>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        match effect {
            Effect::None => {}
            Effect::Entry(effect) => self.apply_entry(at, &effect, actions)?,
            Effect::Import(effect) => self.apply_import(at, &effect, promised)?,
            Effect::Rename(effect) => self.apply_plain_rename(at, &effect, actions)?,
            Effect::Forget(volume, receipt) => _ = self.forget_dead(volume.name(), receipt),
            Effect::Limits(effect) => self.apply_limits(&effect)?,
            Effect::Split(effect) => self.apply_split(&effect)?,
            Effect::Merge(effect) => self.apply_merge(&effect, actions)?,
            Effect::Transfer(effect) => self.apply_transfer(&effect)?,
        }
        Ok(())
    }

    /// Gives up all that a transaction has reserved or waits for.
    pub(super) fn release(&mut self, transaction: Position) {
        self.pending.release(transaction);
        self.counts.take_result(transaction);
        self.counts.pauses.release(transaction);
    }
}
