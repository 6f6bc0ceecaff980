//! Sends many writes at once, and chooses how many when room is short.

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::Error;
use gridlog_metadata::api::{self, MAX_NUMBER};

use super::HashSet;
use super::plan::{Obstacle, Plan, Write};
use super::read::trash_page;
use super::run::Run;
use super::send::{Files, pretend, send};

const WRITES_AT_ONCE: usize = 1024;
/// At most so many entries begin their way in one round, which bounds how many are staged at a time.
const LARGEST_WINDOW: usize = 32 * WRITES_AT_ONCE;

/// The entry that a write was sent for, and why the write was refused, if it was.
pub type Outcome = (u64, Result<(), api::Error>);

/// How many entries may begin their way in the next round. A staged entry takes room beside its successor, so under a
/// nearly full quota only a few can be on their way at a time.
///
/// A write that was refused for room is sent again only if another of its round succeeded, and the next round then
/// begins at most twice as many as succeeded. So the refusals grow only in proportion to the entries.
pub struct Window {
    pub size: usize,
    pub resends: bool,
}

impl Window {
    pub fn new(resends: bool) -> Window {
        Window { size: LARGEST_WINDOW, resends }
    }

    /// Takes the outcomes that are not final out of a round's, and returns their entries.
    pub fn take_resent(&mut self, round: &mut Vec<Outcome>) -> Vec<u64> {
        let successes = round.iter().filter(|it| it.1.is_ok()).count();
        let may_resend = self.resends && successes > 0;
        let lacked_room = |it: &mut Outcome| it.1.is_err_and(|it| Obstacle::from(it).is_for_room());
        let resent = round.extract_if(.., |it| may_resend && lacked_room(it));
        let resent = Vec::from_iter(resent.map(|it| it.0));
        self.size = LARGEST_WINDOW.min(2 * if resent.is_empty() { self.size } else { successes });
        resent
    }
}

impl Write {
    fn may_trash(&self) -> bool {
        matches!(
            self,
            Write::Move { over: Some(_), .. } | Write::Delete { .. } | Write::PutBack { .. }
        )
    }

    /// The entry that it takes from its place.
    fn moved(&self) -> Option<u64> {
        match *self {
            Write::Move { id, .. } | Write::Exchange { id, .. } | Write::PutBack { id } => Some(id),
            _ => None,
        }
    }

    /// The entries of the present whose paths it needs.
    fn named(&self) -> impl Iterator<Item = u64> {
        let ids = match self {
            Write::Move { id, to, .. } => [Some(*id), Some(to.0)],
            Write::Exchange { id, other } => [Some(*id), Some(*other)],
            Write::Undelete { to, .. }
            | Write::Make { to, .. }
            | Write::Revive { to: Some(to), .. } => [Some(to.0), None],
            Write::Update { id, .. }
            | Write::Revive { id, .. }
            | Write::Delete { id }
            | Write::PutBack { id } => [Some(*id), None],
        };
        ids.into_iter().flatten()
    }
}

/// Takes the writes that must wait out of `writes`: a path would be out of date if a directory on it moved at the same time.
fn take_later(plan: &Plan<'_>, writes: &mut Vec<(u64, Write)>) -> Vec<(u64, Write)> {
    let directory = |write: &Write| write.moved().filter(|&it| plan.present.is_directory(it));
    if !writes.iter().any(|(_, write)| directory(write).is_some()) {
        return Vec::new();
    }
    let (mut moving, mut needed) = (HashSet::default(), HashSet::default());
    let must_wait = |(_, write): &mut (u64, Write)| {
        let on_paths = || write.named().flat_map(|it| plan.present.ancestry(it));
        let moved = directory(write);
        if on_paths().any(|it| moving.contains(&it)) || moved.is_some_and(|it| needed.contains(&it))
        {
            return true;
        }
        needed.extend(on_paths());
        moving.extend(moved);
        false
    };
    writes.extract_if(.., must_wait).collect()
}

impl<F: Files> Run<'_, F> {
    pub async fn check_trash(&self) -> anyhow::Result<()> {
        let volume = &self.plan.staging.volume;
        let page = trash_page(self.files, volume, Some(MAX_NUMBER)).await;
        ensure!(
            page.map_err(|it| self.files.explain(it, volume))?.keep_s > 0,
            "a rollback deletes newer entries, so the volume must keep a trash; see `gridlog trash set`"
        );
        Ok(())
    }

    /// Sends writes, each with the entry that it is for. A refusal becomes that entry's obstacle.
    pub async fn carry_out(&mut self, writes: Vec<(u64, Write)>) -> anyhow::Result<()> {
        let outcomes = self.attempt(writes).await?;
        self.note_refusals(&outcomes);
        Ok(())
    }

    pub fn note_refusals(&mut self, outcomes: &[Outcome]) {
        let refusals = outcomes.iter().filter_map(|&(id, it)| Some((id, it.err()?.into())));
        self.plan.obstacles.extend(refusals);
    }

    /// The same, but the refusals are left to the caller.
    pub async fn attempt(&mut self, mut writes: Vec<(u64, Write)>) -> anyhow::Result<Vec<Outcome>> {
        let mut outcomes = Vec::with_capacity(writes.len());
        while !writes.is_empty() {
            let later = take_later(&self.plan, &mut writes);
            for (subject, write, sent) in self.send_all(writes).await? {
                let outcome = match sent {
                    Ok(entry) => {
                        self.changes.add(&self.plan, subject, &write)?;
                        self.plan.note(write, entry);
                        self.successes += 1;
                        Ok(())
                    }
                    Err(refusal) => Err(refusal),
                };
                outcomes.push((subject, outcome));
            }
            writes = later;
        }
        Ok(outcomes)
    }

    async fn send_all(&self, writes: Vec<(u64, Write)>) -> anyhow::Result<Vec<Sent>> {
        if !self.is_dry && writes.iter().any(|(_, write)| write.may_trash()) {
            self.check_trash().await?;
        }
        self.progress.inc_length(writes.len() as u64);
        let send_one = async |(subject, write): (u64, Write)| {
            let sent = match self.is_dry {
                true => Ok(pretend(&self.plan, &write)),
                false => send(self.files, &self.plan, &write).await,
            };
            self.progress.inc(1);
            match sent {
                Ok(entry) => Ok((subject, write, Ok(entry))),
                Err(Error::Rejected(refusal)) => Ok((subject, write, Err(refusal))),
                Err(error) => {
                    let error = self.files.explain(error, self.top);
                    Err(error.context("the rollback is unfinished, so run it again"))
                }
            }
        };
        stream::iter(writes).map(send_one).buffer_unordered(WRITES_AT_ONCE).try_collect().await
    }
}

type Sent = (u64, Write, Result<Option<api::FullEntry>, api::Error>);
