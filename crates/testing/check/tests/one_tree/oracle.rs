//! Judges every result against the reference model, which is one unsplit tree.
//!
//! A write is run on the model at its commit point, and must have the same result. A read, and a
//! refusal for quota, must be right for one of the model's states between request and answer.

use std::collections::BTreeSet;
use std::rc::Rc;

use gridlog_check::history::{OwnedOp, error_of, import_entries, verb_of};
use gridlog_check::model::{Circumstances, Deaths, Namespace as Model};
use gridlog_client::Failure;
use gridlog_metadata::api::{
    Answer, Error, Imported, Op, Outcome, Reply, decode_command, decode_reply, volume_of,
};
use gridlog_protocol::{Moment, Position};

use crate::client::Finished;
use crate::spy::{Execution, IS_SHORT_OF_MEMORY, OperationId};

/// What an empty import gives. The workload has none.
const WITHDRAWN: Outcome = Ok(Answer::Imported(Imported { created: 0, skipped: 0, stopped: None }));

pub struct Oracle {
    /// Every state that the model has had, with the log time. The *clock* is an index into this.
    states: Vec<(Rc<Model>, u64)>,
    operations: Vec<Record>,
    last_commit: Position,
    /// The kinds of outcome and the slow paths that have been seen.
    pub reached: BTreeSet<String>,
    pub deaths: Deaths,
}

struct Record {
    op: OwnedOp,
    began: usize,
    /// How many have sent it, less those who were told that it had no effect and never will. Only
    /// an anchored write has more than one.
    callers: u32,
    /// Its result at its commit point.
    outcome: Option<Outcome>,
    /// Whether a caller has been told that it is too wide. It may then never run, for any caller.
    is_too_wide: bool,
}

impl Oracle {
    pub fn new() -> Oracle {
        let (operations, last_commit, reached, deaths) = Default::default();
        Oracle { states: vec![Default::default()], operations, last_commit, reached, deaths }
    }

    pub fn clock(&self) -> usize {
        self.states.len() - 1
    }

    pub fn model(&self) -> &Model {
        &self.states[self.clock()].0
    }

    pub fn op(&self, id: OperationId) -> &OwnedOp {
        &self.operations[id as usize].op
    }

    pub fn reach(&mut self, what: impl Into<String>) {
        self.reached.insert(what.into());
    }

    pub fn begin(&mut self, op: OwnedOp) -> OperationId {
        let began = self.clock();
        self.operations.push(Record { op, began, callers: 0, outcome: None, is_too_wide: false });
        self.operations.len() as OperationId - 1
    }

    pub fn add_caller(&mut self, id: OperationId) {
        self.operations[id as usize].callers += 1;
    }

    /// Takes in what one slot has executed, on all shards.
    pub fn on_slot(&mut self, mut executions: Vec<Execution>, log_ms: u64) {
        if log_ms != self.states[self.clock()].1 {
            self.states.push((self.states[self.clock()].0.clone(), log_ms));
        }
        executions.sort_by_key(|it| it.at.commit);
        for reports in executions.chunk_by(|a, b| a.at.commit == b.at.commit) {
            let first = &reports[0];
            let agrees = |it: &Execution| (it.at, &it.result) == (first.at, &first.result);
            let is_unanimous = reports.len() == first.participants && reports.iter().all(agrees);
            assert!(
                is_unanimous,
                "the participants differ about {:?}: {reports:?}",
                self.op(first.operation)
            );
            assert!(std::mem::replace(&mut self.last_commit, first.at.commit) < first.at.commit);
            self.on_execution(first);
        }
    }

    fn on_execution(&mut self, execution: &Execution) {
        let Execution { at, operation: id, ref command, ref result, .. } = *execution;
        let op = decode_command(command).unwrap().0;
        let reply = decode_reply(result).unwrap();
        if crate::is_tracing() {
            println!(
                "{} ms, {}: #{id} {op:?} on {}: {reply:?}",
                at.log_ms, at.commit, execution.participants
            );
        }
        self.note_paths(execution, op, &reply);
        match (op, reply) {
            (_, reply) if reply.is_redirect() => {}
            _ if op.is_about_layout() || op.is_read() => {}
            (Op::Import { .. }, reply) => self.on_import(id, at, op, reply),
            (_, Reply::Ok(answer)) => self.on_write(id, at, op, Ok(answer)),
            (_, Reply::Err(error)) => self.on_write(id, at, op, Err(error)),
            (_, reply) => panic!("{op:?} got {reply:?}"),
        }
    }

    fn note_paths(&mut self, execution: &Execution, op: Op<'_>, reply: &Reply) {
        let verb = verb_of(op);
        let how = match reply {
            Reply::Err(error) => format!("{error:?}"),
            Reply::Redirect(why) => format!("{why:?}"),
            Reply::NeedsParticipants { misrouted: Some(_), .. } => "needs owners".into(),
            Reply::NeedsParticipants { misrouted: None, .. } => "needs holders".into(),
            Reply::Ok(Answer::Imported(Imported { created: 1.., stopped: Some(why), .. })) => {
                format!("stopped by {why:?}")
            }
            Reply::Ok(Answer::Txn(Err(step))) => format!("{:?}", step.error),
            Reply::Ok(_) => "Ok".into(),
            Reply::PartlyImported(..) | Reply::Unfinished { .. } => panic!("{op:?} ran in part"),
            Reply::PagePart(_)
            | Reply::FullPagePart(_)
            | Reply::PageCounts(_)
            | Reply::Queues(_)
            | Reply::QuotaPart { .. } => unreachable!(),
        };
        let place = if execution.is_transaction { "transaction" } else { "local" };
        self.reach(format!("{place} {verb} {how}"));
        if execution.later_votes > 0 {
            self.reach(format!("{} later votes", execution.later_votes));
        }
        if !execution.is_transaction && execution.at.commit != execution.at.position {
            self.reach("a local write that waited");
        }
        if let (Op::Move { from, to, .. }, Reply::Ok(_)) = (op.general(), reply)
            && self
                .model()
                .paths()
                .any(|(path, _)| path.strip_prefix(from).is_some_and(|it| it.starts_with('/')))
        {
            let span = if volume_of(from) == volume_of(to) { "within" } else { "between" };
            let participants = execution.participants.min(5);
            self.reach(format!("a full directory renamed {span} volumes by {participants}"));
        }
    }

    fn on_write(&mut self, id: OperationId, at: Moment, op: Op<'_>, outcome: Outcome) {
        let record = &mut self.operations[id as usize];
        let (followed, began) = (record.op.get().held_lease(), record.began);
        let not_found = followed.filter(|_| op.held_lease() != followed);
        let expected = following_to(op.path(), record.op.get());
        assert!(not_found.is_some() || expected == op, "#{id} ran as {op:?}");
        let has_left_volume = volume_of(record.op.get().path()) != volume_of(op.path());
        assert!(record.callers > 0, "#{id} {op:?} ran after a definite failure");
        assert_eq!(record.outcome.replace(outcome.clone()), None, "#{id} {op:?} ran twice");
        if let Some(lease) = not_found {
            let lacks_it = |(model, log_ms): &(Rc<Model>, u64)| {
                model.leases(*log_ms).all(|(_, token)| token != lease.token)
            };
            assert!(self.states[began..].iter().any(lacks_it), "#{id} did not find its lease");
            return assert_eq!(outcome, Err(Error::LeaseLost));
        }
        if has_left_volume && outcome.is_ok() {
            self.reach("a lease followed to another volume");
        }
        // The model has no queues of dead files, and so cannot say whether a page was still there.
        let outcome =
            if let Ok(Answer::Forgotten(_)) = outcome { Ok(Answer::Done) } else { outcome };
        self.run(id, op, Circumstances::in_log(op, at), &outcome);
    }

    /// Runs a write on the model, where it must have the real one's outcome.
    fn run(&mut self, id: OperationId, op: Op<'_>, at: Circumstances, real: &Outcome) {
        let error = error_of(real);
        // Which writes need memory depends on the layout, so only the lack of an effect is judged.
        if error == Some(Error::NoSpace) && IS_SHORT_OF_MEMORY.get() {
            return;
        }
        let mut next = self.model().clone();
        let expected = next.execute(op, at);
        if error == Some(Error::QuotaExceeded) && expected != *real {
            self.reach("a refusal for quota that was right earlier");
            return self.assert_was_right(id, op, real, self.operations[id as usize].began);
        }
        assert_eq!(*real, expected, "#{id} {op:?} at {at:?} on {:?}", self.model());
        if expected.is_ok() {
            self.deaths.observe(&self.states[self.clock()].0, at.log_ms);
            self.deaths.observe(&next, at.log_ms);
            self.states.push((next.into(), at.log_ms));
        }
    }

    #[track_caller]
    fn assert_was_right(&self, id: OperationId, op: Op<'_>, real: &Outcome, since: usize) {
        let outcome_in = |(model, log_ms): &(Rc<Model>, u64)| {
            let at =
                Circumstances { number: 0, log_ms: *log_ms, wall_ms: 0, has_free_memory: true };
            if op.is_read() {
                model.read(op, at.log_ms)
            } else {
                Model::clone(model).execute(op, at)
            }
        };
        let mut possible = self.states[since..].iter().map(outcome_in);
        if !possible.clone().rev().any(|outcome| outcome == *real) {
            let (first, last) = (possible.next(), possible.next_back());
            panic!(
                "#{id} {op:?} got {real:?}, but went from {first:?} to {last:?} on {:?}",
                self.model()
            );
        }
    }

    /// An import is the same as making its entries one by one. An empty one that runs in its place
    /// withdraws it.
    fn on_import(&mut self, id: OperationId, at: Moment, op: Op<'_>, reply: Reply) {
        let Op::Import { path: volume, count, items } = op else { unreachable!() };
        let outcome = match reply {
            Reply::Ok(answer) => Ok(answer),
            Reply::Err(error) => Err(error),
            _ => panic!("#{id} got {reply:?}"),
        };
        let record = &mut self.operations[id as usize];
        assert!(count == 0 || op == record.op.get(), "#{id} ran in part");
        assert!(record.callers > 0 && !record.is_too_wide, "#{id} ran after a definite failure");
        assert_eq!(record.outcome.replace(outcome.clone()), None, "#{id} ran twice");
        match outcome {
            Ok(Answer::Imported(done)) => {
                self.run_import(id, at, &import_entries(volume, items), done);
            }
            _ => assert_eq!(self.model().stat(volume, 0).err(), outcome.err()),
        }
        if count == 0 {
            self.reach("an import withdrawn");
        }
    }

    fn run_import(&mut self, id: OperationId, at: Moment, sent: &[OwnedOp], step: Imported) {
        let (done, mut created) = ((step.created + step.skipped) as usize, 0);
        for (index, entry) in sent.iter().enumerate().take(done + 1) {
            let (op, path) = (entry.get(), entry.get().path());
            let number = at.position.0 + index as u64;
            let outcome = match step.stopped {
                Some(error) if index == done => Err(error),
                None if index == done => break,
                _ if self.model().stat(path, 0).is_ok() => Err(Error::Exists),
                _ => Ok(Answer::Made { id: number }),
            };
            created += u32::from(outcome.is_ok());
            self.run(id, op, Circumstances { number, ..Circumstances::in_log(op, at) }, &outcome);
        }
        assert_eq!(created, step.created, "#{id} miscounted");
    }

    /// Judges what a caller was told. Returns the outcome, if it got one.
    pub fn on_finished(
        &mut self,
        Finished { id, asked_at, outcome, .. }: Finished,
    ) -> Option<Outcome> {
        let owned = self.op(id).clone();
        let (op, reply) = (owned.get(), outcome.map(|result| decode_reply(&result).unwrap()));
        if crate::is_tracing() {
            println!("    #{id} {op:?} is told {reply:?}");
        }
        let outcome = match reply {
            Ok(Reply::Ok(answer)) => Ok(answer),
            Ok(Reply::Err(error)) => Err(error),
            Ok(Reply::Redirect(_)) if op.is_about_layout() => return None,
            Ok(reply) => panic!("the caller of {op:?} saw {reply:?}"),
            Err(failure) => {
                self.reach(format!(
                    "{} fails as {failure:?}",
                    if op.is_read() { "a read" } else { "a write" }
                ));
                assert!(failure.is_definite() || !op.is_read(), "a read is in doubt");
                if failure == Failure::ImportTooWide {
                    self.on_too_wide(id);
                } else if failure.is_definite() {
                    self.rule_out(id);
                }
                return None;
            }
        };
        assert_ne!(outcome, WITHDRAWN, "#{id} was given the answer to an empty import");
        match op {
            _ if op.is_about_layout() => {}
            Op::CollectList { path, .. } => {
                let (model, log_ms) = &self.states[self.clock()];
                self.deaths.observe(model, *log_ms);
                let mut blank = outcome.clone();
                if let Ok(Answer::Dead(page)) = &mut blank {
                    self.deaths.on_page(path, &std::mem::take(page)).expect("it has not died");
                }
                self.assert_was_right(id, op, &blank, self.operations[id as usize].began);
            }
            _ if op.is_read() => self.assert_was_right(id, op, &outcome, asked_at),
            _ => assert_eq!(self.operations[id as usize].outcome.as_ref(), Some(&outcome), "#{id}"),
        }
        Some(outcome)
    }

    fn on_too_wide(&mut self, id: OperationId) {
        let record = &mut self.operations[id as usize];
        let has_run = record.outcome.as_ref().is_some_and(|it| *it != WITHDRAWN);
        assert!(!has_run, "#{id} ran, and is called too wide");
        if std::mem::replace(&mut record.is_too_wide, true) {
            self.reach("a repeat of a withdrawn import");
        }
    }

    fn rule_out(&mut self, id: OperationId) {
        let record = &mut self.operations[id as usize];
        record.callers -= 1;
        assert!(record.callers > 0 || record.outcome.is_none(), "#{id} ran, and failed definitely");
    }
}

/// A write that follows a lease may run at another path, and may differ in nothing else.
fn following_to<'a>(path: &'a str, op: Op<'a>) -> Op<'a> {
    match op {
        Op::UpdateHeld { fields, guard, .. } => Op::UpdateHeld { path, fields, guard },
        Op::LeaseHeld { if_id, action, .. } => Op::LeaseHeld { path, if_id, action },
        _ => op,
    }
}
