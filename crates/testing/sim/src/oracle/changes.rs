//! Holds the leader to its answers about changes of membership.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::membership::Flag;
use gridlog_protocol::{Epoch, Formats, LogFormat, Membership, NodeId, Role, Tag};

use super::{Log, Verdict, kind_of_repair, require};

#[derive(Default)]
pub struct Changes {
    /// Every change that an operator has asked for, indexed by the tag of the request.
    asked: Vec<Asked>,
    /// The log's epoch when each replica first reported to a leader node.
    first_reports: BTreeMap<NodeId, Epoch>,
}

struct Asked {
    next: Arc<Membership>,
    is_refused: bool,
}

impl Changes {
    pub fn on_asked(&mut self, next: Arc<Membership>) -> Tag {
        self.asked.push(Asked { next, is_refused: false });
        Tag(self.asked.len() as u64 - 1)
    }

    /// The leader has said that the change was not made and never will be.
    pub fn on_refused(&mut self, tag: Tag) {
        self.asked[tag.0 as usize].is_refused = true;
    }

    pub fn on_report(&mut self, replica: NodeId, log: &Log) {
        self.first_reports.entry(replica).or_insert(log.membership().epoch);
    }

    /// The same change may be asked for twice. So each one in the log needs some request that was
    /// not refused, unless it only raises the format to the oldest that is served, only changes flags, or is within the healer's limits.
    pub fn check(&self, log: &Log) -> Verdict {
        for (before, made) in log.memberships().iter().zip(&log.memberships()[1..]) {
            let oldest = Formats::SERVED.oldest;
            let (format, epoch) = (LogFormat(before.format.0 + 1).max(oldest), made.epoch);
            let upgrade = Membership { format, epoch, ..Membership::clone(before) };
            let unchanged = Membership { epoch, ..Membership::clone(before) };
            let asked = || self.asked.iter().filter(|it| asks_for(&it.next, made));
            let is_ordered = || asked().any(|it| !it.is_refused);
            let is_allowed = match made.format == before.format {
                true if kind_of_repair(before, made).is_some() => true,
                true if made.flags != before.flags && asks_for(&unchanged, made) => true,
                true => is_ordered(),
                // Any further raise ends the way back to the last release, so it takes an order.
                false => asks_for(&upgrade, made) && (format == oldest || is_ordered()),
            };
            require!(
                Durability,
                is_allowed || asked().count() > 0,
                "nobody asked for epoch {epoch}, and it is no repair that the healer may make"
            );
            require!(DefiniteRefusal, is_allowed, "epoch {epoch} was refused, but made");
            self.check_flags(before, made)?;
            check_unseated(before, made)?;
            require!(Agreement, made.log == log.id(), "epoch {} names {:?}", made.epoch, made.log);
        }
        Ok(())
    }

    fn check_flags(&self, before: &Membership, made: &Membership) -> Verdict {
        let epoch = made.epoch;
        for &(flag, node) in made.flags.difference(&before.flags) {
            // No simulated replica diverges.
            let is_added = flag == Flag::Unstarted && !before.has_role(node, Role::Replica);
            require!(Agreement, is_added, "epoch {epoch} wrongly calls node {node} {flag}");
        }
        for (flag, node) in before.flags.difference(&made.flags) {
            let may_end = !made.nodes.contains_key(node)
                || self.first_reports.get(node).is_some_and(|&first| first < epoch);
            require!(Agreement, may_end, "epoch {epoch} forgets that node {node} is {flag}");
        }
        Ok(())
    }
}

/// Compares all but what the leader fills in.
fn asks_for(asked: &Membership, made: &Membership) -> bool {
    let filled_in = || {
        let mut filled = Membership { log: made.log, since: made.since, ..asked.clone() };
        filled.grid.seated = made.grid.seated.clone();
        filled.grid.known_runs = made.grid.known_runs.clone();
        filled.grid.roster = made.grid.roster.clone();
        filled.former_names = made.former_names.clone();
        filled.moved = made.moved.clone();
        filled.flags = made.flags.clone();
        if filled.is_shrunk() && made.is_shrunk() {
            filled.healing.unseated = made.healing.unseated.clone();
        }
        filled
    };
    asked.epoch == made.epoch && filled_in() == *made
}

/// The node that marks where a shrunk column may grow is one that has left the column. Another takes over
/// only if that one has been removed, and it is then of the same host or zone.
fn check_unseated(before: &Membership, made: &Membership) -> Verdict {
    if !made.is_shrunk() || made.grid.columns.len() != before.grid.columns.len() {
        return Ok(());
    }
    for (column, marker) in made.healing.unseated.iter().enumerate() {
        let earlier = before.healing.unseated.get(column);
        let has_left = before.grid.columns[column].contains(marker)
            && !made.grid.columns[column].contains(marker);
        let removed = earlier.filter(|it| !made.nodes.contains_key(it));
        let pair = removed.and_then(|it| before.nodes.get(it)).zip(made.nodes.get(marker));
        let is_neighbour = pair.is_some_and(|(old, new)| {
            let may_share_zone = old.zone == new.zone || old.zone.is_empty() || new.zone.is_empty();
            old.host() == new.host() || may_share_zone
        });
        require!(
            Durability,
            earlier == Some(marker) || has_left || is_neighbour,
            "epoch {} moves the empty seat of column {column} to node {marker}",
            made.epoch
        );
    }
    Ok(())
}
