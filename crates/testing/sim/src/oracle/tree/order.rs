//! Checks that the answers are linearizable, given the order of the writes.
//!
//! That needs no search. The answers are taken in the order in which they were given, and each read
//! is put at the earliest point that explains it and follows all that had returned before it was
//! called. An earlier point never makes a later answer harder to explain.

use gridlog_check::model::{Circumstances, Namespace as Model};
use gridlog_metadata::api::{Op, Outcome, Reply};
use gridlog_protocol::Position;

use super::timeline::{Ending, Endings, Point};
use super::{Caller, OperationId, Tree, decode};
use crate::oracle::{Promise, Verdict, Violation, require};

pub enum Step {
    /// `seen` is the furthest that a writer or a watcher had been told of.
    Invoked { id: OperationId, seen: Position },
    /// `end` is where the log ended.
    Returned { caller: Caller, outcome: Outcome, end: Position },
}

impl Tree {
    pub(super) fn check_order(&self, endings: &Endings) -> Verdict {
        // No call may be put before the horizon. It is kept as it was at each step.
        let (points, mut horizon, mut horizons) = (&self.timeline.0, 0, Vec::new());
        let mut write_points = vec![None; self.operations.len()];
        let mut first_horizons = vec![None; self.operations.len()];
        for step in &self.steps {
            match *step {
                Step::Invoked { id, seen } => {
                    let seen = points.partition_point(|it| it.position <= seen).max(1) - 1;
                    let write = points.partition_point(|it| it.position < points[seen].position);
                    horizon = horizon.max(write);
                    first_horizons[id].get_or_insert(horizon);
                    if let (Some(ending), None) = (endings.get(&id), write_points[id]) {
                        write_points[id] = Some(self.place_write(id, ending, horizon)?);
                    }
                }
                Step::Returned { caller: Caller { id, invoked }, ref outcome, end } => {
                    let op = self.operations[id].op.get();
                    let point = if op.is_read() {
                        self.first_explaining(op, outcome, horizons[invoked], end)?
                    } else if !endings.contains_key(&id) && self.is_from_withdrawal(op, outcome) {
                        let since = first_horizons[id].unwrap_or_default();
                        self.first_explaining(Op::Stat { path: op.path() }, outcome, since, end)?
                    } else {
                        let real = endings.get(&id).map(|it| &it.outcome);
                        let is_true = real == Some(outcome);
                        require!(Durability, is_true, "{op:?} was told {outcome:?}, not {real:?}");
                        write_points[id].unwrap_or_default()
                    };
                    horizon = horizon.max(point);
                }
            }
            horizons.push(horizon);
        }
        Ok(())
    }

    /// Whether an empty import, such as withdraws one that is too wide, has had this error in the same
    /// volume. Nothing shows which import it stood for, so the error is judged as a read's.
    fn is_from_withdrawal(&self, op: Op<'_>, outcome: &Outcome) -> bool {
        let (Op::Import { path, .. }, &Err(error)) = (op, outcome) else { return false };
        let failed = (Op::Import { path, count: 0, items: &[] }, Reply::Err(error));
        self.runs.values().any(|run| decode(&run.execution) == failed)
    }

    /// The point at which a write took effect.
    fn place_write(
        &self,
        id: OperationId,
        ending: &Ending,
        horizon: usize,
    ) -> Result<usize, Violation> {
        let [at, seen] = [ending.point, horizon].map(|it| self.timeline.0[it].position);
        let op = &self.operations[id].op;
        require!(Linearizability, ending.point > horizon, "{op:?} ran at {at}, before {seen}");
        match &ending.early_refusal {
            Some((op, refusal)) => self.first_explaining(op.get(), refusal, horizon, at),
            None => Ok(ending.point),
        }
    }

    fn first_explaining(
        &self,
        op: Op<'_>,
        real: &Outcome,
        since: usize,
        end: Position,
    ) -> Result<usize, Violation> {
        let outcome_at = |&Point { ref model, log_ms, .. }: &Point| match op.is_read() {
            true => model.read(op, log_ms),
            false => {
                let at = Circumstances { number: 0, log_ms, wall_ms: 0, has_free_memory: true };
                Model::clone(model).execute(op, at)
            }
        };
        let window = self.timeline.0[since..].iter().take_while(|it| it.position <= end);
        let found = window.clone().position(|point| outcome_at(point) == *real);
        found.map(|index| since + index).ok_or_else(|| {
            let mut possible: Vec<_> = window.map(|it| (it.position, outcome_at(it))).collect();
            possible.dedup_by(|next, last| next.1 == last.1);
            let detail = format!("{op:?} got {real:?} by {end}, but could get only {possible:?}");
            Violation { promise: Promise::Linearizability, detail }
        })
    }
}
