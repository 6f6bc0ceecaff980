//! Holds the leader to its answers about changes of membership.

use std::sync::Arc;

use gridlog_protocol::membership::Flag;
use gridlog_protocol::{LogFormat, Membership, Role, Tag};

use super::{Log, Verdict, kind_of_repair, require};

/// Every change that an operator has asked for, indexed by the tag of the request.
#[derive(Default)]
pub struct Changes(Vec<Asked>);

struct Asked {
    next: Arc<Membership>,
    is_refused: bool,
}

impl Changes {
    pub fn on_asked(&mut self, next: Arc<Membership>) -> Tag {
        self.0.push(Asked { next, is_refused: false });
        Tag(self.0.len() as u64 - 1)
    }

    /// The leader has said that the change was not made and never will be.
    pub fn on_refused(&mut self, tag: Tag) {
        self.0[tag.0 as usize].is_refused = true;
    }

    /// The same change may be asked for twice. So each one in the log needs some request that was
    /// not refused, unless it only raises the format to 4, only changes flags, or is within the healer's limits.
    pub fn check(&self, log: &Log) -> Verdict {
        for (before, made) in log.memberships().iter().zip(&log.memberships()[1..]) {
            let (format, epoch) = (LogFormat::V4, made.epoch);
            let upgrade = Membership { format, epoch, ..Membership::clone(before) };
            let unchanged = Membership { epoch, ..Membership::clone(before) };
            let asked = || self.0.iter().filter(|it| asks_for(&it.next, made));
            let is_allowed = match made.format == before.format {
                true if kind_of_repair(before, made).is_some() => true,
                true if made.flags != before.flags && asks_for(&unchanged, made) => true,
                true => asked().any(|it| !it.is_refused),
                false => asks_for(&upgrade, made),
            };
            require!(
                Durability,
                is_allowed || asked().count() > 0,
                "nobody asked for epoch {epoch}, and it is no repair that the healer may make"
            );
            require!(DefiniteRefusal, is_allowed, "epoch {epoch} was refused, but made");
            check_notes(before, made)?;
            require!(Agreement, made.log == log.id(), "epoch {} names {:?}", made.epoch, made.log);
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

/// What the leader notes in a membership of its own accord: flags, and where a shrunk column may grow.
fn check_notes(before: &Membership, made: &Membership) -> Verdict {
    let epoch = made.epoch;
    for &(flag, node) in made.flags.iter().filter(|it| !before.flags.contains(it)) {
        // No simulated replica diverges.
        let is_added = flag == Flag::Unstarted && !before.has_role(node, Role::Replica);
        require!(Agreement, is_added, "epoch {epoch} wrongly calls node {node} {flag}");
    }
    if before.is_shrunk() && made.is_shrunk() && before.nodes == made.nodes {
        let is_kept = made.healing.unseated == before.healing.unseated;
        let has_moved = made.grid.columns != before.grid.columns;
        require!(Durability, is_kept || has_moved, "epoch {epoch} moves an empty seat unprompted");
    }
    Ok(())
}
