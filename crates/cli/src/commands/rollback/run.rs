//! The order of a rollback's work.
//!
//! A *pass* settles the old entries from the top down, sets their attributes, and deletes the newer ones last. Another
//! pass follows only if more has been read, if room has been freed, or if old directories have been handed their names.

use std::collections::VecDeque;

use gridlog_metadata::api::{FullEntry, Kind};
use indicatif::ProgressBar;

use super::batch::Window;
use super::clearing::Clearing;
use super::plan::{Obstacle, Plan, Step, Write};
use super::read::Reader;
use super::report::Changes;
use super::send::Files;
use super::staging::Origin;
use super::tree::{ANCHOR, STAGING};
use super::{HashMap, HashSet};

/// The first pass makes room by its deletes. The second uses it, and the third what the second has freed too late.
const PASSES_FOR_ROOM: u32 = 3;

pub struct Run<'a, F> {
    pub files: &'a F,
    pub top: &'a str,
    pub plan: Plan<'a>,
    pub is_dry: bool,
    pub changes: Changes<'a>,
    pub progress: ProgressBar,
    /// How many writes have succeeded.
    pub successes: u64,
}

impl<'a, F: Files> Run<'a, F> {
    pub async fn finish(&mut self) -> anyhow::Result<()> {
        self.check_trash().await?;
        self.reader().read_all().await?;
        let is_from_trash = |&id: &u64| self.plan.origin(id) == Origin::Trash;
        let staged = Vec::from_iter(self.plan.present.children(STAGING).filter(is_from_trash));
        self.put_back_surplus(&staged).await?;
        loop {
            self.pass_until_room_is_used().await?;
            if !self.hand_over().await? {
                break;
            }
        }
        let unused =
            self.plan.present.children(STAGING).filter(|&it| self.plan.may_be_put_back(it));
        self.attempt(unused.map(|id| (id, Write::PutBack { id })).collect()).await.map(drop)
    }

    fn reader(&mut self) -> Reader<'_, 'a, F> {
        Reader { files: self.files, top: self.top, plan: &mut self.plan }
    }

    async fn pass_until_room_is_used(&mut self) -> anyhow::Result<()> {
        for number in 0..PASSES_FOR_ROOM {
            let successes = self.successes;
            self.pass(number > 0).await?;
            let Plan { obstacles, found, .. } = &self.plan;
            let refusals = found.unopened.values().filter_map(|it| it.refusal).map(Obstacle::from);
            let lacks_room = obstacles.values().cloned().chain(refusals).any(|it| it.is_for_room());
            if !lacks_room || self.successes == successes {
                break;
            }
        }
        Ok(())
    }

    async fn pass(&mut self, resends: bool) -> anyhow::Result<()> {
        let Plan { obstacles, found, then, .. } = &mut self.plan;
        obstacles.retain(|_, it| !it.is_for_room());
        let has_chance =
            |refusal: Option<_>| refusal.is_none_or(|it| Obstacle::Refused(it).is_for_room());
        let unopened =
            found.unopened.iter().filter(|(_, it)| !it.is_above && has_chance(it.refusal));
        let (old, mut others): (Vec<u64>, _) =
            unopened.map(|it| it.0).partition(|&&id| then.tree.contains(id));
        self.open(old, resends).await?;
        loop {
            self.settle(resends).await?;
            let missing = self.plan.obstacles.iter().filter(|(_, it)| **it == Obstacle::Missing);
            let kinds = Vec::from_iter(missing.map(|(&id, _)| self.plan.past().kind(id)));
            let found = &self.plan.found;
            if !kinds.is_empty() && !others.is_empty() && !self.is_dry {
                // Old entries may have been moved into another directory, which was then deleted.
                self.open(std::mem::take(&mut others), resends).await?;
            } else if kinds.iter().any(|&it| it != Kind::File || found.is_staged_above)
                && found.moved_out.is_none()
            {
                // A directory or a link is made again only if it is not merely elsewhere.
                self.reader().search_volume().await?;
            } else {
                break;
            }
        }
        self.set_attributes().await?;
        let newcomers = self.plan.newcomers();
        self.delete(newcomers).await
    }

    /// Undeletes directories into staging, and reads them. What is not wanted of them goes back at once.
    async fn open(&mut self, mut waiting: Vec<u64>, resends: bool) -> anyhow::Result<()> {
        let mut window = Window::new(resends);
        waiting.sort_unstable();
        while !waiting.is_empty() {
            let undelete = |id| {
                let to = self.plan.staged_name(
                    STAGING,
                    Origin::Trash,
                    id,
                    &self.plan.found.unopened[&id].path,
                );
                (id, Write::Undelete { id, to })
            };
            let writes = waiting.drain(waiting.len().saturating_sub(window.size)..).map(undelete);
            let mut round = self.attempt(writes.collect()).await?;
            waiting.extend(window.take_resent(&mut round));
            for &(id, outcome) in &round {
                self.plan.found.unopened.entry(id).and_modify(|it| it.refusal = outcome.err());
            }
            let opened = Vec::from_iter(round.iter().filter(|it| it.1.is_ok()).map(|it| it.0));
            match self.is_dry {
                true => self.assume_entries(opened),
                false => {
                    self.reader().read_below(opened.clone()).await?;
                    self.put_back_surplus(&opened).await?;
                }
            }
        }
        Ok(())
    }

    /// A dry run assumes that a deleted directory has all its old entries that are nowhere else.
    fn assume_entries(&mut self, mut directories: Vec<u64>) {
        while let Some(id) = directories.pop() {
            let past = self.plan.past();
            let entries = past.children(id).filter(|&it| !self.plan.is_at_hand(it));
            let entries = entries.map(|it| past.get(it).clone()).collect();
            directories.extend(self.reader().add(id, entries));
        }
    }

    async fn put_back_surplus(&mut self, tops: &[u64]) -> anyhow::Result<()> {
        let Clearing { wanted, unwanted } = self.plan.surplus(tops);
        self.stage(wanted).await?;
        let Plan { present, .. } = &self.plan;
        let may_go_back = |&id: &u64| {
            (present.parent(id) != STAGING || self.plan.may_be_put_back(id))
                && !present.subtree(id).into_iter().any(|it| self.plan.is_wanted(it))
        };
        let writes = unwanted.into_iter().filter(may_go_back).map(|id| (id, Write::PutBack { id }));
        self.carry_out(writes.collect()).await
    }

    async fn stage(&mut self, wanted: impl IntoIterator<Item = (u64, u64)>) -> anyhow::Result<()> {
        let stage = |(id, refuge)| (id, self.plan.stage(id, refuge, self.plan.origin(id)));
        let writes = wanted.into_iter().map(stage).collect();
        self.carry_out(writes).await
    }

    /// Deletes from the bottom up. A directory that keeps an entry stays.
    async fn delete(&mut self, ids: Vec<u64>) -> anyhow::Result<()> {
        let with_depth = |id| (self.plan.present.ancestry(id).count(), id);
        let mut ids = Vec::from_iter(ids.into_iter().map(with_depth));
        ids.sort_unstable();
        ids.dedup();
        for level in ids.chunk_by(|one, other| one.0 == other.0).rev() {
            let empty = level.iter().filter(|(_, id)| self.plan.present.is_empty(*id));
            self.carry_out(empty.map(|&(_, id)| (id, Write::Delete { id })).collect()).await?;
        }
        Ok(())
    }

    async fn clear(&mut self, clearings: Vec<Clearing>) -> anyhow::Result<()> {
        let wanted = HashMap::from_iter(clearings.iter().flat_map(|it| it.wanted.iter().copied()));
        self.stage(wanted).await?;
        self.delete(clearings.into_iter().flat_map(|it| it.unwanted).collect()).await
    }

    async fn settle(&mut self, resends: bool) -> anyhow::Result<()> {
        use Obstacle::{Foreign, Missing, Replaces, Taken};
        self.plan.obstacles.retain(|_, it| !matches!(it, Missing | Taken | Foreign | Replaces));
        self.plan.settled.clear();
        let mut waiting = VecDeque::from_iter(self.plan.past().children(ANCHOR));
        let mut has_waited = HashSet::default();
        while !waiting.is_empty() {
            let mut blocked = self.advance(waiting, resends).await?;
            // An entry that has been in the way before could not be moved then.
            let hopeless =
                blocked.iter().filter(|&(&other, &past)| !has_waited.insert((other, past)));
            self.plan.obstacles.extend(hopeless.map(|(_, &past)| (past, Taken)));
            waiting = blocked.values().copied().collect();
            blocked.retain(|_, past| !self.plan.obstacles.contains_key(past));
            self.unblock(blocked).await?;
        }
        Ok(())
    }

    fn is_in_the_way(&self, (other, past): (u64, u64)) -> bool {
        let (plan, name) = (&self.plan, &self.plan.past().get(past).name);
        plan.present.child(plan.present_id(plan.past().parent(past)), name) == Some(other)
    }

    /// Takes the waiting entries, and those below them, as far as they can go. Returns those that are blocked, by the
    /// entries that have their names.
    async fn advance(
        &mut self,
        mut waiting: VecDeque<u64>,
        resends: bool,
    ) -> anyhow::Result<HashMap<u64, u64>> {
        let (mut window, mut blocked, mut under_way) =
            (Window::new(resends), HashMap::default(), 0);
        while !waiting.is_empty() {
            let mut writes = Vec::new();
            while writes.len() < under_way + window.size
                && let Some(past) = waiting.pop_front()
            {
                let plan = &mut self.plan;
                match plan.next_step(past) {
                    Ok(Step::Settled) => {
                        plan.settled.insert(past);
                        // If the old directory takes over, only the names that its stand-in uses need any move.
                        let stand_in = plan.awaits_handover(past).then(|| plan.present_id(past));
                        let is_due = |&it: &u64| {
                            stand_in.is_none_or(|id| {
                                plan.present.child(id, &plan.past().get(it).name).is_some()
                            })
                        };
                        waiting.extend(plan.past().children(past).filter(is_due));
                    }
                    Ok(Step::Write(write)) => writes.push((past, write)),
                    Ok(Step::Blocked(other)) => _ = blocked.insert(other, past),
                    Err(obstacle) => {
                        plan.obstacles.insert(past, obstacle);
                        // It must not keep room from the next. A directory may have entries that belong elsewhere.
                        if plan.may_be_put_back(past) && !plan.present.is_directory(past) {
                            writes.push((past, Write::PutBack { id: past }));
                        }
                    }
                }
            }
            let is_back = |(_, write): &(u64, Write)| matches!(write, Write::PutBack { .. });
            let spent = HashSet::from_iter(writes.iter().filter(|it| is_back(it)).map(|it| it.0));
            let mut round = self.attempt(writes).await?;
            let mut resent = window.take_resent(&mut round);
            resent.retain(|it| !spent.contains(it));
            round.retain(|it| !spent.contains(&it.0));
            self.note_refusals(&round);
            let is_staged = |past| {
                let id = self.plan.present_id(past);
                self.plan.present.contains(id) && self.plan.present.parent(id) == STAGING
            };
            under_way = round.iter().filter(|it| is_staged(it.0)).count();
            resent
                .into_iter()
                .chain(round.iter().map(|it| it.0))
                .for_each(|it| waiting.push_front(it));
        }
        Ok(blocked)
    }

    /// Frees the names that blocked entries wait for. Staging comes last, since it takes a live entry out of sight.
    async fn unblock(&mut self, mut blocked: HashMap<u64, u64>) -> anyhow::Result<()> {
        blocked.retain(|&other, past| self.is_in_the_way((other, *past)));
        let is_stuck = |&id: &u64| self.plan.is_wanted(id) && self.plan.is_stuck(id);
        let mut stuck = Vec::from_iter(blocked.keys().copied().filter(is_stuck));
        while let Some(other) = stuck.pop() {
            let Some(past) = blocked.remove(&other) else { continue };
            self.plan.obstacles.insert(past, Obstacle::Taken);
            stuck.push(past);
        }
        let clearings = blocked.into_keys().filter_map(|it| self.plan.clearing_of(it));
        self.clear(clearings.collect()).await
    }

    async fn set_attributes(&mut self) -> anyhow::Result<()> {
        let (mut writes, mut obstacles, plan) = (Vec::new(), Vec::new(), &self.plan);
        for &past in plan.settled.iter().filter(|it| !plan.obstacles.contains_key(it)) {
            match plan.update(past) {
                Ok(Some(write)) if !plan.awaits_handover(past) => writes.push((past, write)),
                Ok(_) => {}
                Err(obstacle) => obstacles.push((past, obstacle)),
            }
        }
        // The files that shrink make room for those that grow.
        let size = |it: &FullEntry| it.attributes.size.cast_signed();
        let growth =
            |past| size(plan.past().get(past)) - size(plan.present.get(plan.present_id(past)));
        writes.sort_by_cached_key(|&(past, _)| (growth(past), past));
        self.plan.obstacles.extend(obstacles);
        self.carry_out(writes).await
    }

    /// Gives old directories their names back, and so the tree their IDs and quotas. A stand-in's entries, which are all
    /// settled, move into the old directory. That then replaces the stand-in, which is refused if the tenant has put
    /// anything there meanwhile. The entries then move back. Returns whether there was any such directory.
    async fn hand_over(&mut self) -> anyhow::Result<bool> {
        let levels = self.plan.handovers();
        for level in &levels {
            let with_clearing = |&old: &u64| Some((old, self.plan.clearing_for_handover(old)?));
            let (mut olds, clearings): (Vec<_>, _) = level.iter().filter_map(with_clearing).unzip();
            self.clear(clearings).await?;
            let is_clear = |it: Clearing| it.wanted.is_empty() && it.unwanted.is_empty();
            olds.retain(|&old| self.plan.clearing_for_handover(old).is_some_and(is_clear));
            self.replace_stand_ins(olds).await?;
            self.plan.merged.extend(level);
        }
        Ok(!levels.is_empty())
    }

    async fn replace_stand_ins(&mut self, mut olds: Vec<u64>) -> anyhow::Result<()> {
        let origins = HashMap::from_iter(olds.iter().map(|&old| (old, self.plan.origin(old))));
        let writes = olds.iter().filter_map(|&old| Some((old, self.plan.stage_for_handover(old)?)));
        let staged = self.attempt(writes.collect()).await?;
        let refused = HashSet::from_iter(staged.iter().filter(|it| it.1.is_err()).map(|it| it.0));
        olds.retain(|it| !refused.contains(it));

        let plan = &self.plan;
        let entries_of =
            |&old: &u64| (old, Vec::from_iter(plan.present.children(plan.present_id(old))));
        let mut carried = Vec::from_iter(olds.iter().map(entries_of));
        self.carry(&carried, |_, old| old).await?;

        let plan = &self.plan;
        let replace = |&old: &u64| {
            let stand_in = Some(plan.present_id(old)).filter(|&it| plan.present.is_empty(it))?;
            let to = (plan.present.parent(stand_in), plan.past().get(old).name.clone());
            Some((old, Write::Move { id: old, to, over: Some(stand_in) }))
        };
        self.attempt(olds.iter().filter_map(replace).collect()).await?;

        carried.retain(|(old, _)| self.plan.stand_ins.contains_key(old));
        self.carry(&carried, Plan::present_id).await?;
        let plan = &self.plan;
        let is_as_before = |(old, entries): &&(u64, Vec<u64>)| {
            origins[old] != plan.origin(*old)
                && entries.iter().all(|&it| plan.present.parent(it) != *old)
        };
        let writes = carried
            .iter()
            .filter(is_as_before)
            .map(|&(old, _)| (old, plan.stage(old, STAGING, origins[&old])));
        self.attempt(writes.collect()).await.map(drop)
    }

    /// Moves the entries that are listed with each old directory to the directory that `to` gives for it.
    async fn carry(
        &mut self,
        lists: &[(u64, Vec<u64>)],
        to: fn(&Plan<'a>, u64) -> u64,
    ) -> anyhow::Result<()> {
        let (plan, mut writes) = (&self.plan, Vec::new());
        for (old, entries) in lists {
            let directory = to(plan, *old);
            for &id in entries.iter().filter(|&&it| plan.present.parent(it) != directory) {
                let to = (directory, plan.present.get(id).name.clone());
                // The anchor is the subject, since this changes nothing that an operator should hear of.
                writes.push((ANCHOR, Write::Move { id, to, over: None }));
            }
        }
        self.attempt(writes).await.map(drop)
    }
}
