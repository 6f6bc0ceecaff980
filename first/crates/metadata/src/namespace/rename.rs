//! Renames. Each end is described on its own and one function judges the two descriptions, so the
//! outcome cannot depend on whether the ends share a partition.

use gridlog_protocol::Moment;
use serde::{Deserialize, Serialize};

use super::Namespace;
use super::entry::check_token;
use crate::api::{Answer, Error, Kind, Op, Outcome};
use crate::path::Path;
use crate::store::{DirectoryId, Grant, Place, Record, Usage};

pub struct Rename<'a> {
    pub from: Path<'a>,
    pub to: Path<'a>,
    replace: bool,
    token: Option<u64>,
    to_token: Option<u64>,
}

/// What has the name at one end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct End {
    pub record: Record,
    live_grant: Option<Grant>,
    weight: Usage,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Target {
    occupant: Option<End>,
    /// What the quotas that the move enters will take.
    room: Usage,
    may_grow: bool,
}

impl End {
    pub fn at(place: &Place<'_>, log_ms: u64) -> Option<End> {
        place.occupant.map(|occupant| End {
            record: occupant.record,
            live_grant: occupant.record.live_grant(log_ms),
            weight: occupant.weight,
        })
    }
}

impl<'a> Rename<'a> {
    pub fn parse(op: Op<'a>, from: Path<'a>) -> Result<Self, Error> {
        let Op::Rename { to, replace, token, to_token, .. } = op else {
            return Err(Error::Invalid);
        };
        let to = Path::parse(to)?;
        if from.is_root() || to.is_root() {
            return Err(Error::Invalid);
        }
        Ok(Rename { from, to, replace, token, to_token })
    }

    /// The record that is to move, if it may.
    pub fn judge(&self, source: Option<End>, target: &Target) -> Result<Record, Error> {
        let source = source.ok_or(Error::NotFound)?;
        if target.occupant.is_some() && !self.replace {
            return Err(Error::Exists);
        }
        if self.from == self.to {
            return Ok(source.record);
        }
        self.check_shape(&source, target.occupant)?;

        let crosses = self.from.volume() != self.to.volume();
        match source.record.kind {
            Kind::Directory if crosses => return Err(Error::CrossVolume),
            Kind::File if crosses && self.to.depth() == 1 => return Err(Error::Invalid),
            _ => {}
        }
        check_token(source.live_grant, self.token)?;
        check_token(target.occupant.and_then(|end| end.live_grant), self.to_token)?;
        let freed = target.occupant.map_or(Usage::ZERO, |end| end.weight);
        (source.weight - freed).within(target.room)?;
        if crosses && target.occupant.is_none() && !target.may_grow {
            return Err(Error::NoSpace);
        }
        Ok(source.record)
    }

    /// What rename(2) refuses.
    fn check_shape(&self, source: &End, replaced: Option<End>) -> Result<(), Error> {
        if self.to.is_below(self.from) {
            return Err(Error::Invalid);
        }
        if self.from.is_below(self.to) {
            return Err(Error::NotEmpty);
        }
        let Some(replaced) = replaced else { return Ok(()) };
        match (source.record.kind, replaced.record.kind) {
            (Kind::Directory, Kind::File) => Err(Error::NotADirectory),
            (Kind::File, Kind::Directory) => Err(Error::IsADirectory),
            _ if replaced.weight.names > 1 => Err(Error::NotEmpty),
            _ => Ok(()),
        }
    }
}

impl Namespace {
    /// Renames within this partition.
    pub(super) fn rename(&mut self, at: Moment, rename: &Rename<'_>) -> Outcome {
        let from = self.store.locate(rename.from)?;
        let to = self.store.locate(rename.to)?;
        let common = if from.parent == to.parent {
            to.parent
        } else {
            // If one path is below the other this is too low, but then the rename is refused.
            let levels =
                (rename.to.depth() - 1).saturating_sub(rename.from.shared_depth(rename.to));
            self.store.ancestor(to.parent, levels)
        };
        rename.judge(End::at(&from, at.log_ms), &self.target(at, &to, common))?;
        if rename.from != rename.to {
            self.store.rename(&from, &to, common);
        }
        Ok(Answer::Done)
    }

    /// `common` is the lowest directory above both ends: from there up, use cannot rise.
    pub(super) fn target(&self, at: Moment, place: &Place<'_>, common: DirectoryId) -> Target {
        let room = self.store.room(place.parent, common);
        Target { occupant: End::at(place, at.log_ms), room, may_grow: at.may_grow }
    }
}
