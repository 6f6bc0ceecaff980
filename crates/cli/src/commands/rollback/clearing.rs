//! Chooses what goes to the trash, and which old entries must first be taken out of it. It sends nothing.

use super::HashMap;
use super::plan::{Obstacle, Plan, Write};
use super::staging::Origin;
use super::tree::{ANCHOR, STAGING};

/// Entries that are to go, and the wanted ones that are directly inside them.
#[derive(Default)]
pub struct Clearing {
    /// Each comes with the directory in which it is to wait.
    pub wanted: Vec<(u64, u64)>,
    pub unwanted: Vec<u64>,
}

impl Plan<'_> {
    /// The entry of the past whose name `id` has, if its directory is or stands for `directory` of the past.
    fn predecessor(&self, directory: Option<u64>, id: u64) -> Option<u64> {
        self.past().child(directory?, &self.present.get(id).name)
    }

    /// What must go back to the trash, of all that has come from there with the staged entries `tops`. Only the
    /// highest entries are listed as unwanted. A successor stays, since the entry that it replaced may be unable to return.
    pub fn surplus(&self, tops: &[u64]) -> Clearing {
        let mut surplus = Clearing::default();
        // Each comes with the directory of the past that its own directory stands for, and whether its own goes.
        let mut waiting = Vec::from_iter(tops.iter().map(|&id| (id, None, false)));
        while let Some((id, directory, is_in_surplus)) = waiting.pop() {
            let predecessor = self.predecessor(directory, id).filter(|_| self.may_be_replaced(id));
            let stands_for = if self.is_wanted(id) { Some(id) } else { predecessor };
            match (stands_for, is_in_surplus) {
                (Some(_), true) => surplus.wanted.push((id, STAGING)),
                (None, false) => surplus.unwanted.push(id),
                _ => {}
            }
            waiting
                .extend(self.present.children(id).map(|it| (it, stands_for, stands_for.is_none())));
        }
        surplus
    }

    /// Where an entry waits that has to leave `leaving`, which is itself or a directory above it. A live one stays
    /// below the quotas above that, since they might not let it in again.
    fn refuge(&self, leaving: u64) -> u64 {
        let parent = self.present.parent(leaving);
        let is_top = self.present.path(parent) == self.staging.volume;
        if is_top || self.origin(leaving) == Origin::Trash { STAGING } else { parent }
    }

    /// How to free the name of an entry, unless something at or below it has to stay.
    pub fn clearing_of(&self, id: u64) -> Option<Clearing> {
        self.clearing(vec![(id, self.refuge(id))])
    }

    /// The same for several entries, each with its refuge.
    fn clearing(&self, mut waiting: Vec<(u64, u64)>) -> Option<Clearing> {
        let mut clearing = Clearing::default();
        while let Some((id, refuge)) = waiting.pop() {
            let is_free = self.present.get(id).attributes.lease.is_none();
            if is_free && self.is_wanted(id) && !self.is_stuck(id) {
                clearing.wanted.push((id, refuge));
            } else if is_free && self.may_go(id) && !self.is_refused(id) {
                clearing.unwanted.push(id);
                waiting.extend(self.present.children(id).map(|it| (it, refuge)));
            } else {
                return None;
            }
        }
        Some(clearing)
    }

    fn is_refused(&self, id: u64) -> bool {
        matches!(self.obstacles.get(&id), Some(Obstacle::Refused(_) | Obstacle::Changed))
    }

    /// The entries that the past lacks, and that may go. Each of the others gets an obstacle.
    pub fn newcomers(&mut self) -> Vec<u64> {
        let stands_for = HashMap::from_iter(self.stand_ins.iter().map(|(&past, &id)| (id, past)));
        let name = |top| &self.past().get(top).name;
        let top =
            self.past().children(ANCHOR).filter_map(|it| self.present.child(ANCHOR, name(it)));
        let mut waiting = Vec::from_iter(top.map(|id| (id, Some(ANCHOR))));
        let is_put_back = |&id: &u64| self.may_be_put_back(id) && !self.awaits_handover(id);
        waiting.extend(self.own_leftovers().filter(|it| !is_put_back(it)).map(|id| (id, None)));
        let mut going = Vec::from_iter(self.displaced.iter().copied());
        let mut staying = Vec::new();
        while let Some((id, directory)) = waiting.pop() {
            let past =
                stands_for.get(&id).copied().or(Some(id).filter(|&it| self.past().contains(it)));
            let predecessor = self.predecessor(directory, id);
            match past {
                // The entries of an old directory have moved to its stand-in.
                Some(_) if self.merged.contains(&id) && self.stand_ins.contains_key(&id) => {
                    going.push(id)
                }
                Some(_) => {}
                None if self.displaced.contains(&id) => {}
                None if !self.may_go(id) => {
                    staying.push((id, Obstacle::Foreign));
                    continue;
                }
                None if predecessor.is_some_and(|it| !self.settled.contains(&it)) => {
                    staying.push((id, Obstacle::Replaces));
                    continue;
                }
                None => going.push(id),
            }
            waiting.extend(self.present.children(id).map(|it| (it, past)));
        }
        self.obstacles.extend(staying);
        going.retain(|&id| self.present.contains(id) && !self.is_refused(id));
        going
    }

    /// The old directories that may take over from their stand-ins, by depth, and the deepest first.
    pub fn handovers(&self) -> Vec<Vec<u64>> {
        let is_due = |past: &u64| self.settled.contains(past) && self.awaits_handover(*past);
        let with_depth = |past| (self.past().ancestry(past).count(), past);
        let mut all = Vec::from_iter(self.stand_ins.keys().copied().filter(is_due).map(with_depth));
        all.sort_unstable();
        let levels = all.chunk_by(|one, other| one.0 == other.0).rev();
        levels.map(|level| level.iter().map(|it| it.1).collect()).collect()
    }

    /// What is in the way of an old directory that is to take its stand-in's entries, and then its name.
    pub fn clearing_for_handover(&self, old: u64) -> Option<Clearing> {
        let (stand_in, mut tops) = (self.present_id(old), Vec::new());
        for id in self.present.children(stand_in) {
            let entry = self.present.get(id);
            match self.predecessor(Some(old), id) {
                None => tops.push((id, self.refuge(stand_in))),
                Some(past) if self.present_id(past) == id && entry.attributes.lease.is_none() => {
                    tops.extend(
                        self.present.child(old, &entry.name).map(|it| (it, self.refuge(old))),
                    );
                }
                Some(_) => return None,
            }
        }
        self.clearing(tops)
    }

    /// Brings an old directory beside its stand-in, if it is to take any entries of that. Those then never leave the
    /// quotas above, which might not let them in again.
    pub fn stage_for_handover(&self, old: u64) -> Option<Write> {
        let stand_in = Some(self.present_id(old)).filter(|&it| !self.present.is_empty(it))?;
        Some(self.stage(old, self.refuge(stand_in), Origin::Alive))
    }
}
