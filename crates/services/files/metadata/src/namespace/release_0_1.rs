//! Commands as release 0.1 ran them, for a restore that replays a journal of that release.
//!
//! No directory was split then. A rename between volumes, or a change to a volume's own entry, was
//! a command for exactly two partitions. Each logged a read set, and both decided from the two. The
//! types here are stored in those journals, so their encoding must not change.

use gridlog_machine::{Growth, LogFormat, Moment, Participant, Route, codec};
use serde::{Deserialize, Serialize};

use super::command::{Command, Refusal};
use super::ownership::Found;
use super::rename::Rename;
use super::{Namespace, entry};
use crate::api::{Answer, Error, Kind, Op, Outcome};
use crate::path::Path;
use crate::store::{DirectoryId, Grant, Place, Record, Usage};

/// What one participant tells the other.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReadSet {
    /// The command is malformed, or this is not its partition.
    Stray,
    Refused(Error),
    Source(Option<End>),
    Target(Target),
    /// The volume's record after the change, as its own partition decided.
    Volume(Option<Record>),
    CatalogueAgrees,
}

/// The existing entry at the source or the target of a rename.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct End {
    record: Record,
    live_grant: Option<Grant>,
    weight: Usage,
}

/// The entry that a rename would replace, and the limits that apply there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    occupant: Option<End>,
    room: Usage,
    growth: Growth,
}

impl End {
    fn at(place: &Place<'_>, log_ms: u64) -> Option<End> {
        place.occupant.as_ref().map(|occupant| End {
            record: occupant.record.clone(),
            live_grant: occupant.record.live_grant(log_ms),
            weight: occupant.weight,
        })
    }

    fn found(&self) -> Found {
        Found { record: self.record.clone(), weight: Some(self.weight), omitted_bytes: 0 }
    }

    /// A lease was judged when the read set was made. At time zero, this has it just if it lived.
    fn with_lease_judged(&self) -> Found {
        Found { record: Record { grant: self.live_grant, ..self.record.clone() }, ..self.found() }
    }
}

/// Decodes a command of that release, which had neither options nor operations on the layout.
fn parse(bytes: &[u8]) -> Result<Command<'_>, Error> {
    let is_known = codec::decode::<Op<'_>>(bytes).is_ok_and(|op| {
        !op.is_about_layout() && super::format_3::check_is_known(op, Default::default()).is_ok()
    });
    if is_known { Command::parse(bytes) } else { Err(Error::Invalid) }
}

/// Nothing is split or reserved, so there are no redirects.
fn error(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Error(error) => error,
        Refusal::Redirect(_) => Error::Invalid,
    }
}

/// Decides a rename between two partitions, and returns the record that is to move.
fn judge(rename: &Rename<'_>, source: Option<End>, target: &Target) -> Result<Record, Error> {
    let [from, to] =
        [&source, &target.occupant].map(|end| end.as_ref().map(End::with_lease_judged));
    let moved = rename.check(0, LogFormat::V1, from, to).map_err(error)?;
    let (mut moved, source) = moved.zip(source).ok_or(Error::Invalid)?;
    if !moved.growth.fits(target.room) {
        return Err(Error::QuotaExceeded);
    }
    (moved.source, moved.replaced) = (source.found(), target.occupant.as_ref().map(End::found));
    rename
        .check_space(target.growth, &moved.source, moved.replaced.as_ref(), true)
        .map(|()| source.record)
}

impl Namespace {
    /// Decodes a command that should be for this partition alone.
    pub(super) fn admit_in_release_0_1<'a>(&self, bytes: &'a [u8]) -> Result<Command<'a>, Error> {
        let is_here = |command: &Command| command.op.route() == Route::One(self.partition);
        parse(bytes).ok().filter(is_here).ok_or(Error::Invalid)
    }

    pub(super) fn gather_read_set(
        &self,
        at: Moment,
        participant: Participant,
        command: &[u8],
    ) -> ReadSet {
        let Ok((op, path)) = self.admit_participant(participant, command) else {
            return ReadSet::Stray;
        };
        let place = match self.store.locate(path) {
            Ok(place) => place,
            Err(error) => return ReadSet::Refused(error),
        };
        match (op, participant) {
            (Op::Rename { .. }, Participant::First) => ReadSet::Source(End::at(&place, at.log_ms)),
            (Op::Rename { .. }, Participant::Second) => ReadSet::Target(Target {
                occupant: End::at(&place, at.log_ms),
                room: self.free_room(place.parent, DirectoryId::ROOT),
                growth: at.growth,
            }),
            (_, Participant::First) => match self.decide(at, op, &place) {
                Ok(record) => ReadSet::Volume(record),
                Err(refusal) => ReadSet::Refused(error(refusal)),
            },
            (Op::Mkdir { .. }, Participant::Second) if at.growth != Growth::Allowed => {
                ReadSet::Refused(Error::NoSpace)
            }
            (_, Participant::Second) => ReadSet::CatalogueAgrees,
        }
    }

    pub(super) fn commit_read_sets(
        &mut self,
        participant: Participant,
        command: &[u8],
        read_sets: [&[u8]; 2],
    ) -> Outcome {
        let (op, path) = self.admit_participant(participant, command)?;
        let (record, answer) = match read_sets
            .map(|read_set| codec::decode(read_set).unwrap_or(ReadSet::Stray))
        {
            [ReadSet::Stray, _] | [_, ReadSet::Stray] => return Err(Error::Invalid),
            [ReadSet::Refused(error), _] | [_, ReadSet::Refused(error)] => return Err(error),
            [ReadSet::Source(source), ReadSet::Target(target)] => {
                let moved = judge(&Rename::parse(op, Path::parse(op.path())?)?, source, &target)?;
                ((participant == Participant::Second).then_some(moved), Answer::Done)
            }
            [ReadSet::Volume(record), ReadSet::CatalogueAgrees] => {
                let answer = entry::answer(op, record.as_ref());
                (record, answer)
            }
            _ => return Err(Error::Invalid),
        };
        self.commit_share(path, record).map(|()| answer)
    }

    /// Checks that this partition is the given participant of the command. Returns the operation,
    /// and the path that this participant is responsible for.
    fn admit_participant<'a>(
        &self,
        participant: Participant,
        command: &'a [u8],
    ) -> Result<(Op<'a>, Path<'a>), Error> {
        let Command { op, path, .. } = parse(command)?;
        let [first, second] = *op.route().partitions() else { return Err(Error::Invalid) };
        let second_path = match op {
            Op::Rename { .. } => Rename::parse(op, path)?.to,
            _ => path,
        };
        match participant {
            Participant::First if first == self.partition => Ok((op, path)),
            Participant::Second if second == self.partition => Ok((op, second_path)),
            _ => Err(Error::Invalid),
        }
    }

    /// Applies this participant's part of a transaction: it sets or deletes the entry at `path`.
    /// Genuine read sets always pass the checks here, which keep forged ones from corrupting the
    /// store.
    fn commit_share(&mut self, path: Path<'_>, record: Option<Record>) -> Result<(), Error> {
        let place = self.store.locate(path).map_err(|_| Error::Invalid)?;
        let kind = if place.parent == DirectoryId::ROOT { Kind::Directory } else { Kind::File };
        let is_possible = record
            .as_ref()
            .is_none_or(|new| new.is_sound() && !new.is_placeholder() && new.kind == kind)
            && place.occupant.as_ref().is_none_or(|old| match &record {
                Some(new) if kind == Kind::Directory => new.id == old.record.id,
                _ => old.record.kind == kind && !old.has_entries(),
            });
        let size = |record: Option<&Record>| record.map_or(0, |record| record.size);
        let growth = size(record.as_ref()).saturating_sub(size(place.record()));
        if !is_possible || growth > self.free_room(place.parent, DirectoryId::ROOT).bytes {
            return Err(Error::Invalid);
        }
        self.store.set(&place, record.as_ref());
        Ok(())
    }
}
