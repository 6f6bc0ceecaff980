//! Turns one group's attempts into the commands that may have run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use gridlog_metadata::api::{
    Answer, Attributes, LeaseAction, MAX_PATH_BYTES, Op, Outcome, StepAnswer,
};
use gridlog_protocol::LogFormat;

use super::Violation;
use crate::history::{OwnedOp, Record, Reply};

/// Numbers from here on stand for identifiers and tokens that nobody ever saw. Real ones are lower.
pub const FIRST_UNSEEN: u64 = 1 << 53;

#[derive(Clone, Debug)]
pub struct Command {
    pub caller: u32,
    pub op: OwnedOp,
    /// When the first attempt that was not refused began.
    pub invoked_us: u64,
    /// When the first answer came, or never.
    pub returned_us: u64,
    pub outcome: Option<Outcome>,
    /// For a write with no outcome: the identifiers, versions and tokens that it may have been given.
    pub unclaimed: Arc<[u64]>,
    /// Stands for the identifier or token that the command was given, if no answer shows it. Each
    /// command has its own, so that the leases of two commands can end at different times.
    pub unseen: u64,
    /// Whether it may have run before the log had format 5.
    pub may_be_format_4: bool,
}

/// Drops the attempts that can have had no effect, and joins those made under one identity.
pub fn merge(records: &[&Record]) -> Result<Vec<Command>, Violation> {
    let unclaimed = unclaimed(records);
    let mut commands = Vec::new();
    let mut named = BTreeMap::new();
    for (record, unseen) in records.iter().zip((FIRST_UNSEEN..).step_by(MAX_PATH_BYTES)) {
        let (outcome, returned_us) = match &record.reply {
            Reply::Answered(outcome) => (Some(within_group(record, outcome)), record.returned_us),
            Reply::Unknown(_) if !record.op.get().is_read() => (None, u64::MAX),
            Reply::Unknown(_) | Reply::Refused(_) => continue,
        };
        let attempt = Command {
            caller: record.caller,
            op: record.op.clone(),
            invoked_us: record.invoked_us,
            returned_us,
            outcome,
            unclaimed: unclaimed.clone(),
            unseen,
            may_be_format_4: record.format < Some(LogFormat::V5),
        };
        let Some(identity) = record.identity else {
            commands.push(attempt);
            continue;
        };
        let command = named.entry(identity).or_insert_with(|| attempt.clone());
        command.invoked_us = command.invoked_us.min(attempt.invoked_us);
        command.may_be_format_4 |= attempt.may_be_format_4;
        command.returned_us = command.returned_us.min(attempt.returned_us);
        if let Some(outcome) = attempt.outcome
            && *command.outcome.get_or_insert_with(|| outcome.clone()) != outcome
        {
            return Err(Violation::TwoAnswers(identity));
        }
    }
    commands.extend(named.into_values());
    Ok(commands)
}

/// A list of `/` runs on into the volumes of other groups, of which this one can say nothing.
fn within_group(record: &Record, outcome: &Outcome) -> Outcome {
    let mut outcome = outcome.clone();
    if let (Op::List { path: "/", .. }, Ok(Answer::Page { entries, more })) =
        (record.op.get(), &mut outcome)
    {
        entries.retain(|entry| entry.name.starts_with(&record.group));
        *more = false;
    }
    outcome
}

/// The identifiers, versions and tokens that show in answers, but that no answered write was given.
fn unclaimed(records: &[&Record]) -> Arc<[u64]> {
    let numbers =
        |of: &Attributes| [Some(of.id), Some(of.version), of.lease.map(|lease| lease.token)];
    let (mut seen, mut claimed) = (BTreeSet::new(), BTreeSet::new());
    for record in records {
        let Reply::Answered(outcome) = &record.reply else { continue };
        match (record.op.get().general(), within_group(record, outcome)) {
            (_, Ok(Answer::Created { id } | Answer::Made { id })) => claimed.extend([id]),
            (Op::Update { .. }, Ok(Answer::Changed { version })) => claimed.extend([version]),
            (_, Ok(Answer::Changed { version })) => seen.extend([Some(version)]),
            (
                Op::Lease { action: LeaseAction::Acquire { .. }, .. },
                Ok(Answer::Leased { token }),
            ) => claimed.extend([token]),
            (_, Ok(Answer::Stat(attributes) | Answer::FullStat(attributes, _))) => {
                seen.extend(numbers(&attributes))
            }
            (op, Ok(answer @ (Answer::Txn(_) | Answer::MadeAll { .. }))) => {
                claimed
                    .extend(given_by_compound(op, &answer).into_iter().map(|(_, number)| number));
                match answer {
                    Answer::MadeAll { id, version, .. } => seen.extend([Some(id), Some(version)]),
                    Answer::Txn(steps) => {
                        seen.extend(steps.into_iter().flatten().map(|it| match it {
                            StepAnswer::Changed { version } => Some(version),
                            _ => None,
                        }))
                    }
                    _ => {}
                }
            }
            (_, Ok(Answer::Trash(page))) => seen.extend(page.entries.iter().map(|it| Some(it.id))),
            (_, Ok(Answer::Page { entries, .. })) => {
                seen.extend(entries.iter().flat_map(|entry| numbers(&entry.attributes)));
            }
            (_, Ok(Answer::FullPage { entries, .. })) => {
                seen.extend(entries.iter().flat_map(|entry| numbers(&entry.attributes)));
            }
            _ => {}
        }
    }
    seen.into_iter().flatten().filter(|number| !claimed.contains(number)).collect()
}

/// The new identifiers and versions in a compound write's answer, each after its distance from the
/// command's position.
pub fn given_by_compound(op: Op<'_>, answer: &Answer) -> Vec<(u64, u64)> {
    match *answer {
        Answer::MadeAll { id, created, .. } => {
            (0..created.into()).rev().zip((0..=id).rev()).collect()
        }
        Answer::Txn(Ok(ref answers)) => {
            let given = |(index, (step, answer)): (u64, (Op<'_>, &StepAnswer))| match (
                step.general(),
                *answer,
            ) {
                (_, StepAnswer::Made { id: number })
                | (Op::Update { .. }, StepAnswer::Changed { version: number }) => {
                    Some((index, number))
                }
                _ => None,
            };
            (1..).zip(op.steps().zip(answers)).filter_map(given).collect()
        }
        _ => Vec::new(),
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "caller {} at {}: {:?} -> ", self.caller, self.invoked_us, self.op)?;
        match &self.outcome {
            Some(outcome) => write!(f, "{outcome:?}"),
            None => write!(f, "unknown"),
        }
    }
}
