//! Finds out which nodes are absent. Every leader node does so, so a new leader need not start over.
//!
//! Silence is counted in roll calls, and only in those that a read quorum has answered. So a leader
//! node that was paused or cut off does not blame the others when it returns.

use std::collections::BTreeMap;

use crate::wire::healing::Presence;
use crate::{Incarnation, Membership, NodeId, Role};

/// A node is absent once it has missed this many roll calls.
pub const CALLS_PER_ABSENCE: u64 = 10;
/// A node is relied on once it has answered this many in a row.
pub const STEADY_CALLS: u64 = 2;
/// Fewer restarts than this may be an operator's, as in an upgrade.
const CRASH_LOOP_RESTARTS: u32 = 3;

#[derive(Default)]
pub struct RollCall(BTreeMap<NodeId, Record>);

#[derive(Default)]
struct Record {
    last_word: Option<Presence>,
    has_answered: bool,
    /// Another leader node has said, during this call, that it hears the node.
    is_heard_elsewhere: bool,
    answered_in_a_row: u64,
    missed: u64,
    /// How many calls have ended since it was first heard.
    known: u64,
    /// It was added while this node was calling the roll.
    is_newcomer: bool,
    /// For a replica: its successor at the last call, and how many have been removed since
    /// the replica itself was last saving.
    successor: Option<NodeId>,
    lost_successors: u32,
    /// For a replica: in how many calls in a row it has been saving the log.
    saving: u64,
    /// How many calls it has answered since it was last saving, and in how many of those it served.
    without_saving: u64,
    serving_unsaved: u64,
    /// For a replica: its latest process, and its restarts since it was last saving.
    incarnation: Option<Incarnation>,
    restarts: Option<Restarts>,
}

struct Restarts {
    count: u32,
    /// The value of [`Record::known`] at the first of them, and at the last.
    first_call: u64,
    last_call: u64,
}

impl RollCall {
    pub fn on_answer(&mut self, from: NodeId, mut word: Presence) {
        for node in std::mem::take(&mut word.hears) {
            self.0.entry(node).and_modify(|record| record.is_heard_elsewhere = true);
        }
        self.0.entry(from).and_modify(|it| (it.last_word, it.has_answered) = (Some(word), true));
    }

    pub fn on_incarnation(&mut self, replica: NodeId, incarnation: Incarnation) {
        let Some(it) = self.0.get_mut(&replica) else { return };
        if it.incarnation.replace(incarnation).is_some_and(|before| before != incarnation) {
            let (count, first_call) =
                it.restarts.as_ref().map_or((0, it.known), |past| (past.count, past.first_call));
            it.restarts = Some(Restarts { count: count + 1, first_call, last_call: it.known });
        }
    }

    /// The node has shown in another way that it is at work.
    pub fn on_sign_of_life(&mut self, from: NodeId) {
        self.0.entry(from).and_modify(|it| it.missed = 0);
    }

    /// A blank node has less memory once its host has a new replica, so it must answer afresh.
    pub fn doubt_blanks_beside_successors(&mut self, now: &Membership) {
        let hosts = Vec::from_iter(now.replacements().map(|(_, new)| now.nodes[&new].host()));
        for (&id, _) in
            now.nodes.iter().filter(|(_, it)| it.is_blank() && hosts.contains(&it.host()))
        {
            self.0.entry(id).and_modify(|it| it.answered_in_a_row = 0);
        }
    }

    /// Records which replicas are saving the log, by the reports that trimming goes by.
    pub fn note_saving(&mut self, is_saving: impl Fn(NodeId) -> bool) {
        for (&node, it) in &mut self.0 {
            if is_saving(node) {
                (it.saving, it.without_saving, it.serving_unsaved) = (it.saving + 1, 0, 0);
                (it.lost_successors, it.restarts) = (0, None);
                continue;
            }
            it.saving = 0;
            if let Some(word) = it.last_word.as_ref().filter(|_| it.has_answered) {
                it.without_saving += 1;
                it.serving_unsaved += u64::from(word.is_serving);
            }
        }
    }

    /// Ends one call, and returns the nodes to ask in the next.
    pub fn next_call(&mut self, membership: &Membership) -> Vec<NodeId> {
        let is_watched = |role| matches!(role, Role::Leader | Role::Acceptor | Role::Replica);
        self.0.retain(|id, _| membership.nodes.contains_key(id));
        let has_answered = |node| self.0.get(&node).is_some_and(|it| it.has_answered);
        let counts = membership.grid.is_read_quorum(has_answered);
        for it in self.0.values_mut() {
            it.answered_in_a_row = if it.has_answered { it.answered_in_a_row + 1 } else { 0 };
            let is_heard = it.has_answered || it.is_heard_elsewhere;
            it.missed = if is_heard { 0 } else { it.missed + u64::from(counts) };
            it.known += u64::from(is_heard || it.known > 0);
            (it.has_answered, it.is_heard_elsewhere) = (false, false);
        }
        let is_newcomer = !self.0.is_empty();
        for (&id, member) in &membership.nodes {
            if member.is_blank() || member.roles.iter().copied().any(is_watched) {
                let it =
                    self.0.entry(id).or_insert_with(|| Record { is_newcomer, ..Record::default() });
                let is_lost = it.successor.is_some_and(|new| !membership.nodes.contains_key(&new));
                it.lost_successors += u32::from(is_lost);
                it.successor =
                    membership.replacements().find(|pair| pair.0 == id).map(|pair| pair.1);
                if member.is_blank() {
                    // It has nothing to save until it becomes a successor.
                    it.without_saving = 0;
                }
            }
        }
        self.0.keys().copied().collect()
    }

    /// The nodes that answered this node's own last call. Hearsay is left out, or two leader nodes
    /// would keep a dead node alive between them.
    pub fn heard(&self) -> Vec<NodeId> {
        self.0.iter().filter(|(_, it)| it.answered_in_a_row > 0).map(|(&id, _)| id).collect()
    }

    /// How many calls in a row no leader node has heard the node answer.
    pub fn missed(&self, node: NodeId) -> u64 {
        self.0.get(&node).map_or(0, |it| it.missed)
    }

    pub fn is_called(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn is_absent(&self, node: NodeId) -> bool {
        self.missed(node) >= CALLS_PER_ABSENCE
    }

    /// How many calls have ended since the node was first heard.
    pub fn calls_known(&self, node: NodeId) -> u64 {
        self.0.get(&node).map_or(0, |it| it.known)
    }

    pub fn is_newcomer(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| it.is_newcomer)
    }

    pub fn lost_successors(&self, replica: NodeId) -> u32 {
        self.0.get(&replica).map_or(0, |it| it.lost_successors)
    }

    pub fn calls_saving(&self, replica: NodeId) -> u64 {
        self.0.get(&replica).map_or(0, |it| it.saving)
    }

    pub fn calls_without_saving(&self, replica: NodeId) -> u64 {
        self.0.get(&replica).map_or(0, |it| it.without_saving)
    }

    pub fn calls_serving_unsaved(&self, replica: NodeId) -> u64 {
        self.0.get(&replica).map_or(0, |it| it.serving_unsaved)
    }

    /// For how many calls the replica has kept restarting, with nothing saved in between.
    pub fn calls_in_crash_loop(&self, replica: NodeId) -> u64 {
        let restarts = self.0.get(&replica).and_then(|it| it.restarts.as_ref());
        let crash_loop = restarts.filter(|it| it.count >= CRASH_LOOP_RESTARTS);
        crash_loop.map_or(0, |it| it.last_call - it.first_call)
    }

    /// Whether the replica answers, but has been of no help to trimming for as long as an absence.
    pub fn is_lagging(&self, replica: NodeId) -> bool {
        self.calls_without_saving(replica) >= CALLS_PER_ABSENCE
    }

    /// Whether the replica's last word, however old, was that it has diverged.
    pub fn has_diverged(&self, replica: NodeId) -> bool {
        self.0.get(&replica).and_then(|it| it.last_word.as_ref()).is_some_and(|it| it.has_diverged)
    }

    /// What the node says of itself, if it has been answering steadily.
    pub fn word(&self, node: NodeId) -> Option<&Presence> {
        self.0.get(&node).filter(|it| it.answered_in_a_row >= STEADY_CALLS)?.last_word.as_ref()
    }
}
