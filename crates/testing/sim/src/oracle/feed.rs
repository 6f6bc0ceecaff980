//! Holds what watchers see against what the replicas ran.

use std::collections::BTreeMap;

use gridlog_protocol::Position;
use gridlog_protocol::wire::feed::Scope;

use super::{History, Oracle, Verdict, Violation, require};
use crate::machine::{self, RequestId};

/// What a watcher asks about.
#[derive(Clone, Copy, Debug)]
pub struct Subject {
    pub scope: Scope,
    pub filter: &'static str,
}

/// A stretch of the log, and every change that one watcher was shown in it.
pub struct Watched {
    subject: Subject,
    after: Position,
    through: Position,
    /// Each is known by its command's ID or, in a tree, by its hash.
    changes: Vec<(Position, RequestId)>,
}

/// An index into the oracle's watches.
#[derive(Clone, Copy)]
pub struct WatchId(usize);

impl Watched {
    /// The watcher must have seen exactly the changes that match, once each and in order.
    fn check(&self, oracle: &Oracle) -> Verdict {
        let Watched { subject, after, through, changes } = self;
        let expected = match &oracle.tree {
            Some(tree) => tree.changes_between(subject.filter, *after, *through),
            None => self.expected_of(&oracle.history),
        };
        require!(
            ChangeFeed,
            *changes == expected,
            "{subject:?} from {after} to {through} showed {changes:?}, not {expected:?}"
        );
        Ok(())
    }

    fn expected_of(&self, history: &History) -> Vec<(Position, RequestId)> {
        let runs = history.executions_between(self.subject.scope, self.after, self.through);
        let is_shown =
            |id| machine::is_change(id) && machine::matches(self.subject.filter.as_bytes(), id);
        // All participants of a transaction have the same commit point.
        let expected: BTreeMap<_, _> =
            runs.filter(|run| is_shown(run.id)).map(|run| (run.at.commit, run.id)).collect();
        Vec::from_iter(expected)
    }
}

impl Oracle {
    pub fn on_watch_opened(
        &mut self,
        subject: Subject,
        asked_after: Option<Position>,
        after: Position,
    ) -> Result<WatchId, Violation> {
        let is_as_asked = asked_after.is_none_or(|asked| asked == after);
        require!(ChangeFeed, is_as_asked, "a watch after {asked_after:?} begins after {after}");
        // So every write that is made from now on must come later, where the watcher will see it.
        self.history.see(after, 0);
        self.watches.push(Watched { subject, after, through: after, changes: Vec::new() });
        Ok(WatchId(self.watches.len() - 1))
    }

    pub fn on_watch_advanced(
        &mut self,
        id: WatchId,
        changes: Vec<(Position, RequestId)>,
        through: Position,
    ) -> Verdict {
        let watch = &mut self.watches[id.0];
        let after = std::mem::replace(&mut watch.through, through);
        require!(ChangeFeed, after <= through, "a watch went back from {after} to {through}");
        watch.changes.extend(&changes);
        self.history.see(through, 0);
        Watched { subject: watch.subject, after, through, changes }.check(self)
    }

    /// For the end of a run: every command whose position a watcher went past has run by now.
    pub fn check_watches(&self) -> Verdict {
        self.watches.iter().try_for_each(|watch| watch.check(self))
    }
}
