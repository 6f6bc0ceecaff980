//! A request for escrow, which a client sends when the one owner of an import lacks that.
//!
//! The import could win the escrow itself, as a [transaction](super::import). But it would lock the whole volume
//! in the home partition, so a volume runs one at a time, and the others wait in its lock queue with all their
//! entries. A request locks one name, and changes no entry.
//!
//! The owner only wishes, and lacks nothing. So the home partition never counts for a request, or refuses it.

use gridlog_machine::Transaction;

use super::votes::{End, Evidence, Fact, Statement};
use super::{Effect, Halt};
use crate::api::Redirect;
use crate::namespace::Namespace;
use crate::namespace::quota::{Room, Shortfall};
use crate::path::Path;
use crate::store::{Directory, DirectoryId, Usage};

/// An owner that lacks escrow wishes for this many more imports of the same size, which would fill a partition.
const IMPORTS_WISHED_FOR: u64 = 4096;

impl Namespace {
    pub(super) fn state_wishes(
        &mut self,
        path: Path<'_>,
        need: Usage,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) {
        let Some(place) = self.state_path_in_outline(End::Target, path, transaction, vote) else {
            return;
        };
        let above = self.store.upwards(place.parent, DirectoryId::ROOT);
        let split = above.filter(|it| self.layout.of(it).is_some());
        let wishes = Vec::from_iter(split.filter_map(|directory| {
            let wish = self.wish_for_imports(directory, need)?;
            // Of a burst of requests, only the first wishes for more than its own need.
            let is_coming = (wish / 2).fits(self.pending.wished.total(directory.id()));
            Some((directory.id(), if is_coming { need } else { wish }))
        }));
        if wishes.is_empty() {
            return;
        }
        let shortfall = |&(directory, wish)| Shortfall { directory, lacking: Usage::ZERO, wish };
        vote.say(Fact::Room(Room::Short(wishes.iter().map(shortfall).collect())));
        self.pending.wished.add(transaction.position, wishes);
    }

    /// What to wish for in a split directory, if it lacks escrow for an import that adds `need`.
    pub(super) fn wish_for_imports(&self, directory: &Directory, need: Usage) -> Option<Usage> {
        let Shortfall { lacking, wish, .. } = self.shortfall(directory, need);
        let [names, bytes] =
            [need.names, need.bytes].map(|it| it.saturating_mul(IMPORTS_WISHED_FOR));
        (lacking != Usage::ZERO).then(|| wish.max(Usage { names, bytes }).min(Usage::MOST))
    }
}

/// The grant takes effect whatever this decides.
pub fn judge<'a>(path: Path<'_>, need: Usage, evidence: &Evidence<'_>) -> Result<Effect<'a>, Halt> {
    evidence.entry(End::Target)?;
    if let Some(Room::Short(shortfalls)) = &evidence.room {
        evidence.check_grant(path, shortfalls.clone())?;
    }
    let mut amounts = evidence.grant.iter().flatten().flatten();
    match amounts.all(|&(_, amount)| need.fits(amount)) {
        true => Ok(Effect::None),
        false => Err(Redirect::NeedsHome.into()),
    }
}
