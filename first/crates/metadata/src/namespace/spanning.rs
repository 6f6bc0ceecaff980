//! Commands for two partitions: a rename between them, or a change to a volume itself, which the
//! catalogue in partition 0 must copy.
//!
//! Everything that can differ between the sides, such as memory, is settled in the halves. The
//! verdict is then a function of the command and the two halves alone.

use gridlog_protocol::{Moment, Route, Side, codec};
use serde::{Deserialize, Serialize};

use super::rename::{End, Rename, Target};
use super::{Namespace, entry, parse};
use crate::api::{Answer, Error, Kind, Op, Outcome};
use crate::path::Path;
use crate::store::{DirectoryId, Record};

/// One side's facts.
#[derive(Debug, Serialize, Deserialize)]
pub enum Half {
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
    pub(super) fn state_half(&self, at: Moment, side: Side, command: &[u8]) -> Half {
        let Ok((op, path)) = self.admit_side(side, command) else { return Half::Stray };
        let place = match self.store.locate(path) {
            Ok(place) => place,
            Err(error) => return Half::Refused(error),
        };
        match (op, side) {
            (Op::Rename { .. }, Side::First) => Half::Source(End::at(&place, at.log_ms)),
            (Op::Rename { .. }, Side::Second) => {
                Half::Target(self.target(at, &place, DirectoryId::ROOT))
            }
            (_, Side::First) => {
                self.decide(at, op, &place).map_or_else(Half::Refused, Half::Volume)
            }
            (Op::Mkdir { .. }, Side::Second) if !at.may_grow => Half::Refused(Error::NoSpace),
            (_, Side::Second) => Half::CatalogueAgrees,
        }
    }

    pub(super) fn join_halves(&mut self, side: Side, command: &[u8], facts: [&[u8]; 2]) -> Outcome {
        let (op, path) = self.admit_side(side, command)?;
        let (record, answer) = match facts.map(|half| codec::decode(half).unwrap_or(Half::Stray)) {
            [Half::Stray, _] | [_, Half::Stray] => return Err(Error::Invalid),
            [Half::Refused(error), _] | [_, Half::Refused(error)] => return Err(error),
            [Half::Source(source), Half::Target(target)] => {
                let moved = Rename::parse(op, Path::parse(op.path())?)?.judge(source, &target)?;
                ((side == Side::Second).then_some(moved), Answer::Done)
            }
            [Half::Volume(record), Half::CatalogueAgrees] => (record, entry::answer(op, record)),
            _ => return Err(Error::Invalid),
        };
        self.commit_half(path, record).map(|()| answer)
    }

    /// The operation, and the path that is this side's.
    fn admit_side<'a>(&self, side: Side, command: &'a [u8]) -> Result<(Op<'a>, Path<'a>), Error> {
        let (op, path) = parse(command)?;
        let Route::Two(first, second) = op.route() else { return Err(Error::Invalid) };
        let second_path = match op {
            Op::Rename { .. } => Rename::parse(op, path)?.to,
            _ => path,
        };
        match side {
            Side::First if first == self.partition => Ok((op, path)),
            Side::Second if second == self.partition => Ok((op, second_path)),
            _ => Err(Error::Invalid),
        }
    }

    /// Halves that partitions really stated always pass these checks. Forged ones must not be able
    /// to break the store.
    fn commit_half(&mut self, path: Path<'_>, record: Option<Record>) -> Result<(), Error> {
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
