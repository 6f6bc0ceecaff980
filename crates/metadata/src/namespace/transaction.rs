//! Cross-partition transactions: a rename between two partitions, or a change to a volume's own
//! entry, which the catalogue in partition 0 must copy.
//!
//! Everything that can differ between the participants, such as free memory, is captured in their
//! read sets. The outcome is then a function of the command and the two read sets alone, so both
//! participants reach the same one.

use gridlog_machine::{Growth, Moment, Participant, codec};
use serde::{Deserialize, Serialize};

use super::rename::{End, Rename, Target};
use super::{Namespace, entry, parse};
use crate::api::{Answer, Error, Kind, Op, Outcome};
use crate::path::Path;
use crate::store::{DirectoryId, Record};

/// What one participant tells the other in its vote.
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

impl Namespace {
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
            (Op::Rename { .. }, Participant::Second) => {
                ReadSet::Target(self.target(at, &place, DirectoryId::ROOT))
            }
            (_, Participant::First) => {
                self.decide(at, op, &place).map_or_else(ReadSet::Refused, ReadSet::Volume)
            }
            (Op::Mkdir { .. }, Participant::Second) if at.growth != Growth::Allowed => {
                ReadSet::Refused(Error::NoSpace)
            }
            (_, Participant::Second) => ReadSet::CatalogueAgrees,
        }
    }

    pub(super) fn commit_transaction(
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
                let moved = Rename::parse(op, Path::parse(op.path())?)?.judge(source, &target)?;
                ((participant == Participant::Second).then_some(moved), Answer::Done)
            }
            [ReadSet::Volume(record), ReadSet::CatalogueAgrees] => {
                (record, entry::answer(op, record))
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
        let (op, path) = parse(command)?;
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
        let is_possible = record.is_none_or(|new| new.is_sound() && new.kind == kind)
            && place.occupant.is_none_or(|old| match record {
                Some(new) if kind == Kind::Directory => new.id == old.record.id,
                _ => old.record.kind == kind && !old.has_entries(),
            });
        let size = |record: Option<Record>| record.map_or(0, |record| record.size);
        let growth = size(record).saturating_sub(size(place.occupant.map(|old| old.record)));
        if !is_possible || growth > self.store.room(place.parent, DirectoryId::ROOT).bytes {
            return Err(Error::Invalid);
        }
        self.store.set(&place, record.as_ref());
        Ok(())
    }
}
