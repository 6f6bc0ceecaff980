//! What a rollback tells its operator: the changes, and each entry that is not as it was.

use std::collections::BTreeMap;
use std::io;

use super::HashMap;
use super::plan::{Deleted, Obstacle, Plan, Write};
use super::staging::{ANY_PREFIX, Origin, Staged};
use super::tree::ANCHOR;
use crate::commands::past::out_of_reach;
use crate::escape;

/// Counts the changes by the entries that an operator knows. The steps on an entry's way do not count.
#[derive(Default)]
pub struct Changes<'a> {
    /// If there is one, it gets a line for each change.
    out: Option<&'a mut dyn io::Write>,
    counts: BTreeMap<&'static str, u64>,
    /// How each entry of the past has come back.
    arrivals: HashMap<u64, &'static str>,
    pub notes: Vec<String>,
}

impl<'a> Changes<'a> {
    pub fn listed_in(out: Option<&'a mut dyn io::Write>) -> Self {
        Changes { out, ..Changes::default() }
    }

    /// The write has succeeded, and the plan has yet to take it up. `subject` is the entry that it was sent for.
    pub fn add(&mut self, plan: &Plan<'_>, subject: u64, write: &Write) -> io::Result<()> {
        let is_alive = |id| plan.origin(id) == Origin::Alive;
        let (verb, dropped) = match *write {
            Write::Undelete { .. } => (Some("undelete"), None),
            Write::Revive { to: Some(_), .. } => (Some("revive"), None),
            Write::Make { .. } => (Some("make"), None),
            Write::Revive { .. } => return self.count("revive", || plan.past().path(subject)),
            Write::Update { .. } => return self.count("set", || plan.past().path(subject)),
            Write::Move { ref to, over, .. } => {
                (Some("move").filter(|_| Staged::parse(&to.1).is_none()), over)
            }
            Write::Exchange { other, .. } => (Some("move"), Some(other)),
            Write::Delete { id } => {
                (None, Some(id).filter(|&it| is_alive(it) && !plan.displaced.contains(&it)))
            }
            Write::PutBack { .. } => {
                let count = self.arrivals.remove(&subject).and_then(|it| self.counts.get_mut(it));
                count.into_iter().for_each(|it| *it -= 1);
                (None, None)
            }
        };
        let is_first = plan.past().contains(subject) && !self.arrivals.contains_key(&subject);
        if let Some(verb) = verb.filter(|_| is_first) {
            self.arrivals.insert(subject, verb);
            self.count(verb, || plan.past().path(subject))?;
        }
        let Some(id) = dropped else { return Ok(()) };
        if plan.then.leased.contains(&id) {
            self.notes.push(format!(
                "{} was leased elsewhere at that moment, as an upload is, so it goes to the trash with the ID {id}",
                escape::line(plan.present.path(id))
            ));
        }
        self.count("delete", || plan.present.path(id))
    }

    fn count(&mut self, verb: &'static str, path: impl Fn() -> String) -> io::Result<()> {
        *self.counts.entry(verb).or_default() += 1;
        self.out.iter_mut().try_for_each(|out| writeln!(out, "{verb} {}", escape::line(path())))
    }

    pub fn summary(&self) -> String {
        let counts = self.counts.iter().filter(|(_, count)| **count > 0);
        let counts = Vec::from_iter(counts.map(|(verb, count)| format!("{verb} {count}")));
        if counts.is_empty() { "nothing".into() } else { counts.join(", ") }
    }
}

/// A line for each entry that is not as it was, or that could not be read.
pub fn problems(plan: &Plan<'_>) -> Vec<String> {
    let (past, present, found) = (plan.past(), &plan.present, &plan.found);
    let is_all_read = found.unopened.is_empty()
        && found.unread.is_empty()
        && !plan.obstacles.values().any(|it| *it == Obstacle::Changed);
    let why_missing = match found.are_rows_denied {
        _ if !is_all_read => {
            "it has not been found, and may be in a directory that could not be read"
        }
        true => {
            "it is in neither this tree nor the trash, and only an administrator can revive a dead file"
        }
        false => "it has gone for good, or has been moved out of this tree",
    };
    let describe = |(&id, obstacle): (&u64, &Obstacle)| {
        let why: &dyn std::fmt::Display = match obstacle {
            Obstacle::Missing => &why_missing,
            Obstacle::OtherData if found.are_rows_denied => {
                &"its data has changed, and only an administrator can revive the former data"
            }
            other => other,
        };
        match past.contains(id) {
            true => Some(format!("cannot bring back {}: {why}", escape::line(past.path(id)))),
            false => present
                .contains(id)
                .then(|| format!("left {}: {why}", escape::line(present.path(id)))),
        }
    };
    let mut lines = Vec::from_iter(plan.obstacles.iter().filter_map(describe));
    if plan.obstacles.values().any(|it| *it == Obstacle::Missing) {
        lines.extend(found.unopened.iter().map(|(&id, deleted)| unopened(id, deleted)));
    }
    let is_on_its_way =
        |id: &u64| present.get(*id).name.starts_with(ANY_PREFIX) && !plan.settled.contains(id);
    let unsettled =
        plan.obstacles.keys().chain(plan.stand_ins.keys()).filter(|it| present.contains(**it));
    let on_their_way = unsettled.filter_map(|&id| present.ancestry(id).find(is_on_its_way));
    let is_unnamed = |id: &u64| past.contains(*id) || !plan.obstacles.contains_key(id);
    let has_made_way = |&id: &u64| {
        let name = &present.get(id).name;
        Staged::parse(name).is_some() && past.contains(id) && past.get(id).name != *name
    };
    let made_way = present.children(ANCHOR).flat_map(|it| present.subtree(it)).filter(has_made_way);
    for id in plan.own_leftovers().chain(on_their_way).chain(made_way).filter(is_unnamed) {
        let path = escape::line(present.path(id));
        lines.push(format!("left {path}: it was on its way, and a later run finds it there"));
    }
    lines.extend(plan.then.unread.iter().chain(&found.unread).map(|path| out_of_reach(path)));
    lines.sort_unstable();
    lines.dedup();
    lines
}

fn unopened(id: u64, Deleted { path, is_above, refusal }: &Deleted) -> String {
    let why = match refusal {
        Some(refusal) => refusal.to_string(),
        None if *is_above => {
            "it was above this tree; roll that directory back, or undelete it".into()
        }
        None => "only a real run looks inside it".into(),
    };
    format!("cannot read {}, which is in the trash with the ID {id}: {why}", escape::line(path))
}
