//! Turns one group's attempts into the commands that may have run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use gridlog_metadata::api::{Answer, Attributes, Op, Outcome};

use super::Violation;
use crate::history::{OwnedOp, Record, Reply};

#[derive(Clone, Debug)]
pub struct Command {
    pub caller: u32,
    pub op: OwnedOp,
    /// When the first attempt that was not refused began.
    pub invoked_us: u64,
    /// When the first answer came, or never.
    pub returned_us: u64,
    pub outcome: Option<Outcome>,
    /// For a write with no outcome: the identifiers and tokens that it may have been given.
    pub unclaimed: Arc<[u64]>,
}

/// Drops the attempts that can have had no effect, and joins those made under one identity.
pub fn merge(records: &[&Record]) -> Result<Vec<Command>, Violation> {
    let unclaimed = unclaimed(records);
    let mut commands = Vec::new();
    let mut named = BTreeMap::new();
    for record in records {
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
        };
        let Some(identity) = record.identity else {
            commands.push(attempt);
            continue;
        };
        let command = named.entry(identity).or_insert_with(|| attempt.clone());
        command.invoked_us = command.invoked_us.min(attempt.invoked_us);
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

/// The identifiers and tokens that show in answers, but that no answered write was given.
fn unclaimed(records: &[&Record]) -> Arc<[u64]> {
    let numbers = |of: &Attributes| [Some(of.id), of.lease.map(|lease| lease.token)];
    let (mut seen, mut claimed) = (BTreeSet::new(), BTreeSet::new());
    for record in records {
        let Reply::Answered(outcome) = &record.reply else { continue };
        match (record.op.get(), within_group(record, outcome)) {
            (_, Ok(Answer::Created { id })) => claimed.extend([id]),
            (Op::LeaseAcquire { .. }, Ok(Answer::Leased { token })) => claimed.extend([token]),
            (_, Ok(Answer::Stat(attributes))) => seen.extend(numbers(&attributes)),
            (_, Ok(Answer::Page { entries, .. })) => {
                seen.extend(entries.iter().flat_map(|entry| numbers(&entry.attributes)));
            }
            _ => {}
        }
    }
    seen.into_iter().flatten().filter(|number| !claimed.contains(number)).collect()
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
