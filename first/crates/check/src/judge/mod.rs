//! Decides whether a history could have come from one correct namespace.
//!
//! Porcupine searches for an order of each group's commands that respects real time and that the
//! reference model accepts.

mod commands;
mod specification;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use gridlog_metadata::api::Answer;
use gridlog_protocol::{ClientId, Seq};
use porcupine_rs::{CheckResult, LinearizationInfo, Operation};
use serde::Serialize;

use crate::history::{Gaps, Record, Reply};
use commands::Command;
use specification::Specification;

/// A group is a few hundred commands, and takes milliseconds.
const SEARCH_LIMIT: Duration = Duration::from_secs(60);

/// What a history that passed contained.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub groups: usize,
    pub writes: usize,
    pub reads: usize,
    pub refused: usize,
    pub unknown: usize,
    pub gaps: Gaps,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the history has no answered write, so it shows nothing")]
    Empty,
    #[error("client {} got two different answers for its write {}", .0.0, .0.1)]
    TwoAnswers((ClientId, Seq)),
    #[error("the identifier {0} was given out twice")]
    DuplicateId(u64),
    #[error("group {group} is not linearizable; no order explains any of these next:\n{stuck}")]
    NotLinearizable { group: String, stuck: String },
    #[error("the search for an order of group {0} ran out of time, which proves nothing")]
    Undecided(String),
}

pub fn judge(records: &[Record]) -> Result<Summary, Violation> {
    let mut groups: BTreeMap<&str, Vec<&Record>> = BTreeMap::new();
    for record in records {
        groups.entry(&record.group).or_default().push(record);
    }
    let mut ids = BTreeSet::new();
    for (group, records) in &groups {
        let commands = commands::merge(records)?;
        for command in &commands {
            if let Some(Ok(Answer::Created { id })) = command.outcome
                && !ids.insert(id)
            {
                return Err(Violation::DuplicateId(id));
            }
        }
        linearize(group, commands)?;
    }
    let summary = summarize(records, groups.len());
    if summary.writes == 0 { Err(Violation::Empty) } else { Ok(summary) }
}

fn linearize(group: &str, commands: Vec<Command>) -> Result<(), Violation> {
    let time = |us| i64::try_from(us).unwrap_or(i64::MAX);
    let operation = |command: Command| Operation::<Specification> {
        client_id: Some(command.caller),
        call_time: time(command.invoked_us),
        return_time: time(command.returned_us),
        op: command,
        metadata: None,
    };
    let operations: Vec<_> = commands.into_iter().map(operation).collect();
    match porcupine_rs::check_operations_timeout(&operations, SEARCH_LIMIT) {
        CheckResult::Ok => Ok(()),
        CheckResult::Unknown => Err(Violation::Undecided(group.into())),
        CheckResult::Illegal => {
            let (_, info) = porcupine_rs::check_operations_info_timeout(&operations, SEARCH_LIMIT);
            Err(Violation::NotLinearizable { group: group.into(), stuck: where_stuck(&info) })
        }
    }
}

/// The commands that could have followed the longest order that was found.
fn where_stuck(info: &LinearizationInfo<Specification>) -> String {
    let longest = info.partial_linearizations[0].iter().max_by_key(|order| order.len());
    let left = info.partition_ops[0]
        .iter()
        .enumerate()
        .filter(|(index, _)| longest.is_none_or(|order| !order.contains(index)))
        .map(|(_, operation)| &operation.op);
    let first_return_us = left.clone().map(|command| command.returned_us).min();
    let next = left.filter(|command| Some(command.invoked_us) <= first_return_us);
    next.map(|command| format!("  {command}")).collect::<Vec<_>>().join("\n")
}

fn summarize(records: &[Record], groups: usize) -> Summary {
    let mut summary = Summary { groups, gaps: Gaps::of(records), ..Summary::default() };
    for record in records {
        match record.reply {
            Reply::Answered(_) if record.op.get().is_read() => summary.reads += 1,
            Reply::Answered(_) => summary.writes += 1,
            Reply::Refused(_) => summary.refused += 1,
            Reply::Unknown(_) => summary.unknown += 1,
        }
    }
    summary
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { groups, writes, reads, refused, unknown, gaps } = self;
        writeln!(f, "linearizable: {writes} writes and {reads} reads in {groups} groups")?;
        writeln!(f, "attempts without an answer: {refused} refused, {unknown} unknown")?;
        writeln!(f, "longest gap in writes: {}", gaps.writes)?;
        write!(f, "longest gap in reads: {}", gaps.reads)
    }
}
