//! `quota_set` as a transaction. It locks the directory's subtree, so nothing below is reserved.
//!
//! Lowering a split directory's limit below its granted total needs all its holders, who give up
//! their escrow. Otherwise they could go on to spend it beyond the new limit.

use gridlog_machine::{PartitionId, Transaction};

use super::preconditions::require;
use super::votes::{End, Evidence, Fact, Owned, Statement};
use super::{Effect, Halt};
use crate::api::{Error, Kind, ROOT_PARTITION, Redirect};
use crate::layout::Ledger;
use crate::namespace::Namespace;
use crate::namespace::command::Refusal;
use crate::namespace::entry::check_id;
use crate::namespace::ownership::Found;
use crate::namespace::quota::check_space_for_limits;
use crate::path::Path;
use crate::store::Usage;

pub struct LimitsEffect<'a> {
    path: Path<'a>,
    limits: Usage,
    scope: Scope,
}

enum Scope {
    /// The directory is not split, and this partition owns it.
    Owner(PartitionId),
    /// Only the home partition's ledger changes.
    Home,
    /// All escrow is taken back, which leaves this usage as the granted total.
    Holders(Usage),
}

impl Namespace {
    /// States the facts for a write to a directory as a whole: its limits, a split or a merge.
    pub(super) fn state_directory(
        &self,
        path: Path<'_>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) {
        let place = self.state_path(End::Target, path, transaction, vote);
        if let Some(contents) = place.and_then(|place| place.contents())
            && self.split(contents).is_none()
        {
            vote.say(Fact::Limits(self.store.directory(contents).limits()));
        }
        self.state_ancestors(path, path.parent(), transaction, vote);
    }
}

/// What the target's owner said, if the target is a directory.
pub fn directory(evidence: &Evidence<'_>) -> Result<(Owned, Found), Refusal> {
    let target = evidence.entry(End::Target)?;
    match target.found.clone().ok_or(Error::NotFound)? {
        found if found.record.kind == Kind::Directory => Ok((target, found)),
        _ => Err(Error::NotADirectory.into()),
    }
}

pub fn judge<'a>(
    path: Path<'a>,
    if_id: Option<u64>,
    limits: Usage,
    evidence: &Evidence<'_>,
) -> Result<Effect<'a>, Halt> {
    if if_id.is_some() {
        check_id(if_id, directory(evidence)?.1.record.id)?;
    }
    let scope = if let Some(split) = evidence.split(End::Target) {
        let growth = evidence.growth(evidence.home(path)?);
        check_space_for_limits(growth, path, split.ledger.limits, limits)?;
        if split.ledger.allows(limits) {
            Scope::Home
        } else {
            Scope::Holders(evidence.usage_below(End::Target).ok_or(Redirect::NeedsHolders)?)
        }
    } else {
        let (Owned { owner, .. }, _) = directory(evidence)?;
        let old = evidence.limits.ok_or(Redirect::NeedsHome)?;
        check_space_for_limits(evidence.growth(owner), path, old, limits)?;
        Scope::Owner(owner)
    };
    Ok(Effect::Limits(LimitsEffect { path, limits, scope }))
}

impl Namespace {
    pub(super) fn apply_limits(
        &mut self,
        &LimitsEffect { path, limits, ref scope }: &LimitsEffect<'_>,
    ) -> Result<(), Error> {
        let split = self.layout.find(path).map(|split| (split.row.id, split.row.ledger));
        match (scope, split) {
            (Scope::Owner(owner), _) if *owner == self.partition => {
                self.check_has_directory(path)?;
                require(split.is_none() && self.partition != ROOT_PARTITION)?;
                self.store.set_limits(self.known_directory(path), limits);
            }
            (Scope::Home, Some((id, Some(ledger)))) => {
                self.layout.set_ledger(id, Some(Ledger { limits, ..ledger }));
            }
            (&Scope::Holders(granted), Some((id, ledger))) => {
                self.store.set_limits(self.known_directory(path), Usage::ZERO);
                self.layout.set_ledger(id, ledger.map(|_| Ledger { limits, granted }));
            }
            _ => {}
        }
        Ok(())
    }
}
