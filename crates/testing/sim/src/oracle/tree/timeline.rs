//! Runs the writes on the reference model, in the order of their commit points.

use std::collections::BTreeMap;
use std::rc::Rc;

use gridlog_check::history::{OwnedOp, error_of, import_entries, verb_of};
use gridlog_check::model::{Corpse, Deaths, Namespace as Model};
use gridlog_metadata::api::{Answer, Error, Op, Outcome, Redirect, Reply, volume_of};
use gridlog_protocol::Generation;
use gridlog_protocol::{Moment, Position};

use super::{OperationId, Run, Tree, circumstances, decode};
use crate::machine::TreeExecution;
use crate::oracle::{Verdict, Violation, require};

const AFTER_EVERY_FLOOR_MS: u64 = 1 << 50;

/// Every state that the true tree has had. It is never empty.
pub struct Timeline(pub Vec<Point>);

/// The tree as a write has left it, or as a query may have found it.
#[derive(Clone, Default)]
pub struct Point {
    /// That of the last write.
    pub position: Position,
    pub log_ms: u64,
    pub model: Rc<Model>,
}

/// A write as the model takes it, and its real outcome. An import has one for each entry.
pub struct Part {
    pub op: OwnedOp,
    pub at: Moment,
    pub outcome: Outcome,
}

/// What became of a write.
pub struct Ending {
    pub outcome: Outcome,
    /// The point at which it ran.
    pub point: usize,
    /// A part that was refused for quota though there was room at its commit point. Such a refusal
    /// rests on a count, and must have been right at some time since the write was called.
    pub early_refusal: Option<(OwnedOp, Outcome)>,
}

pub type Endings = BTreeMap<OperationId, Ending>;

impl Default for Timeline {
    fn default() -> Timeline {
        Timeline(vec![Point::default()])
    }
}

impl Timeline {
    pub fn start(&self) -> Position {
        self.0[0].position
    }

    pub fn model(&self) -> &Model {
        &self.last().model
    }

    /// The timeline of a cluster that is restored from a backup of `position`.
    pub fn restored_at(&self, position: Position) -> Timeline {
        let last = self.0.iter().rfind(|it| it.position <= position).expect("it begins at zero");
        let position = Position(Generation(1).first_position().0 - 1);
        Timeline(vec![Point { position, log_ms: 0, model: last.model.clone() }])
    }

    fn last(&self) -> &Point {
        self.0.last().expect("it is never empty")
    }

    fn pass_time(&mut self, log_ms: u64) {
        self.0.push(Point { log_ms, ..self.last().clone() });
    }
}

/// `exists` says whether a path was taken before the write.
pub fn parts_of(op: Op<'_>, at: Moment, reply: &Reply, exists: impl Fn(&str) -> bool) -> Vec<Part> {
    let (entries, imported) = match (op, reply) {
        (Op::Import { path, items, .. }, &Reply::Ok(Answer::Imported(imported))) => {
            (import_entries(path, items), imported)
        }
        (Op::Import { path, .. }, &Reply::Err(error)) => {
            return vec![Part { op: Op::Stat { path }.into(), at, outcome: Err(error) }];
        }
        (_, Reply::Ok(answer)) => {
            return vec![Part { op: op.into(), at, outcome: Ok(answer.clone()) }];
        }
        (_, &Reply::Err(error)) => return vec![Part { op: op.into(), at, outcome: Err(error) }],
        _ => panic!("{op:?} got {reply:?}"),
    };
    let (done, mut parts) = ((imported.created + imported.skipped) as usize, Vec::new());
    for (index, entry) in entries.iter().enumerate().take(done + 1) {
        let (op, path) = (entry.get(), entry.get().path());
        let id = at.position.0 + index as u64;
        let outcome = match imported.stopped {
            Some(error) if index == done => Err(error),
            None if index == done => break,
            _ if exists(path) || entries[..index].iter().any(|it| it.get().path() == path) => {
                Err(Error::Exists)
            }
            _ => Ok(Answer::Made { id }),
        };
        let at = Moment { position: Position(id), width: 1, ..at };
        parts.push(Part { op: op.into(), at, outcome });
    }
    parts
}

fn revived_by(run: &Run) -> Option<Corpse> {
    match decode(&run.execution) {
        (Op::Revive { row, fields, if_version, .. }, Reply::Ok(_)) => {
            Some((row.id, if_version.is_some(), fields.data?.into()))
        }
        _ => None,
    }
}

impl Tree {
    /// Fills in the timeline. Each write must have the outcome on the model that it really had.
    pub(super) fn replay(&mut self) -> Result<Endings, Violation> {
        let (mut endings, mut read_times) = (Endings::new(), self.read_times.clone());
        for (commit, Run { execution, reported_by, operation }) in std::mem::take(&mut self.runs) {
            let (op, reply) = decode(&execution);
            let is_whole = reported_by.len() == execution.participants;
            require!(Atomicity, is_whole, "only {reported_by:?} committed {op:?} at {commit}");
            self.note_paths(&execution, op, &reply);
            if let (Op::RemoveAll { path, .. }, Reply::Redirect(Redirect::NeedsSplit)) =
                (op.general(), &reply)
            {
                let moves = self.timeline.model().keeps_trash(path);
                require!(OneTree, moves, "{op:?} moves nothing, and needs a split at {commit}");
            }
            let log_ms = execution.at.log_ms;
            require!(LogTime, log_ms >= self.timeline.last().log_ms, "time ran back at {commit}");
            let later = read_times.split_off(&(log_ms + 1));
            let earlier = std::mem::replace(&mut read_times, later);
            earlier.into_iter().for_each(|log_ms| self.timeline.pass_time(log_ms));
            if let Some(id) = operation {
                self.run(id, &execution, &mut endings)?;
            }
            if let Some(copies) = &mut self.copies {
                copies.check_at(commit, execution.is_transaction())?;
            }
            self.runs.insert(commit, Run { execution, reported_by, operation });
        }
        read_times.into_iter().for_each(|log_ms| self.timeline.pass_time(log_ms));
        Ok(endings)
    }

    /// Nobody forgets a dead file here, so the last states must have them all. A restored cluster has
    /// some from before its timeline.
    pub(super) fn check_dead_files(&mut self) -> Verdict {
        let Some(copies) = self.copies.as_ref().filter(|_| self.timeline.start() == Position(0))
        else {
            return Ok(());
        };
        let mut deaths = Deaths::default();
        let has_revivals = self.runs.values().any(|run| revived_by(run).is_some());
        for pair in self.timeline.0.windows(2) {
            let (before, &Point { position, log_ms, ref model }) = (&pair[0], &pair[1]);
            deaths.observe(&before.model, log_ms);
            if has_revivals {
                let pages_of = |path: &String| copies.dead_files_at(before.position, log_ms, path);
                let volumes = before.model.collecting_volumes();
                let told = deaths.on_listing(&Vec::from_iter(volumes.iter().flat_map(pages_of)));
                require!(
                    OneTree,
                    told.is_ok(),
                    "it is reported before {position}, and lives: {told:?}"
                );
            }
            let run = self.runs.get(&position).filter(|_| position != before.position);
            if let Some(corpse) = run.and_then(revived_by) {
                let is_fair = deaths.on_revival(corpse.clone());
                require!(
                    OneTree,
                    is_fair,
                    "{corpse:?} is revived at {position}, and may be erased"
                );
            }
            deaths.observe(model, log_ms);
        }
        let Point { position, model, .. } = self.timeline.last();
        let mut is_reached = false;
        for path in &model.collecting_volumes() {
            for page in copies.dead_files_at(*position, AFTER_EVERY_FLOOR_MS, path) {
                let judged = deaths.on_page(path, &page);
                require!(OneTree, judged.is_ok(), "it is reported, and has not died: {judged:?}");
                is_reached = true;
            }
        }
        let leaked = deaths.owed_at_once().next();
        require!(OneTree, leaked.is_none(), "it has died, and is not reported: {leaked:?}");
        if is_reached {
            self.reach("a dead file reported");
        }
        Ok(())
    }

    fn run(&mut self, id: OperationId, real: &TreeExecution, endings: &mut Endings) -> Verdict {
        let ((op, reply), at) = (decode(real), real.at);
        let (mut model, mut early_refusal) = (self.timeline.last().model.clone(), None);
        let parts = parts_of(op, at, &reply, |path| model.stat(path, 0).is_ok());
        for part in &parts {
            // Which writes need memory depends on the layout, so only the lack of an effect is judged.
            if error_of(&part.outcome) == Some(Error::NoSpace)
                && self.out_of_memory.contains(&at.position)
            {
                continue;
            }
            // The model has no rows, so it cannot tell whether one has gone.
            if matches!(op, Op::Revive { .. }) && part.outcome == Err(Error::NotFound) {
                continue;
            }
            let mut next = Model::clone(&model);
            let expected = next.execute(part.op.get(), circumstances(part));
            if error_of(&part.outcome) == Some(Error::QuotaExceeded) && expected != part.outcome {
                self.reach("a refusal for quota that was right earlier");
                early_refusal = Some((part.op.clone(), part.outcome.clone()));
                continue;
            }
            let (op, got) = (&part.op, &part.outcome);
            require!(
                Linearizability,
                *got == expected,
                "{op:?} at {at:?}: {got:?}, not {expected:?}"
            );
            if expected.is_ok() {
                model = next.into();
                self.copies.iter_mut().for_each(|copies| copies.run_unsplit(part));
            }
        }
        self.timeline.0.push(Point { position: at.commit, log_ms: at.log_ms, model });
        let outcome = match reply {
            Reply::Ok(answer @ Answer::Imported(imported)) => {
                let made = parts.iter().filter(|part| part.outcome.is_ok()).count();
                require!(Linearizability, made == imported.created as usize, "{op:?} miscounted");
                Ok(answer)
            }
            _ => parts[0].outcome.clone(),
        };
        endings.insert(id, Ending { outcome, point: self.timeline.0.len() - 1, early_refusal });
        Ok(())
    }

    fn note_paths(&mut self, execution: &TreeExecution, op: Op<'_>, reply: &Reply) {
        let how = match reply {
            Reply::Err(error) => format!("{error:?}"),
            Reply::Redirect(why) => format!("{why:?}"),
            Reply::NeedsParticipants { .. } => "needs participants".into(),
            _ => "Ok".into(),
        };
        let place = if execution.is_transaction() { "transaction" } else { "local" };
        self.reach(format!("{place} {} {how}", verb_of(op)));
        let is_below =
            |path: &str, top| path.strip_prefix(top).is_some_and(|it| it.starts_with('/'));
        if let (Op::Move { from, to, .. }, Reply::Ok(_)) = (op.general(), reply)
            && self.timeline.model().paths().any(|(path, _)| is_below(path, from))
        {
            let span = if volume_of(from) == volume_of(to) { "within" } else { "between" };
            let participants = execution.participants.min(4);
            self.reach(format!("a full directory renamed {span} volumes by {participants}"));
        }
    }
}
