//! What the role does when a load fails or falls short, or when its own memory is in doubt.
//!
//! A read error may pass, and may strike every replica at once. So a disk that gave one is loaded
//! once more before it is wiped, and again from time to time while no peer can help.
//!
//! State that a peer cannot decode may have gone bad in this replica's memory, where state hashes
//! do not see it. The replica then tests its own snapshots, and if they fail it loads its disk. It
//! does so only once, since the fault may be in the program.
//!
//! State that fails an [audit](super::auditor), or a state machine's own check, would give wrong
//! answers. The replica stops answering and loads its disk, however often that happens.

use gridlog_protocol::timeouts::unreadable_disk_pause;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::migration::Migration;
use gridlog_protocol::{Context, Epoch, Membership, NodeId, Note, ShardId, Slot, Time};

use crate::job::{Damage, Job, Loaded};
use crate::migration::Task;
use crate::role::{JobContext, Replica, State};

#[derive(Default)]
pub(crate) struct Doubts {
    /// When to load again, if the last load met a read error.
    reload_at: Option<Time>,
    /// Whether the disk has been given its last load before a wipe.
    has_tried_again: bool,
    /// The peer whose checkpoint is being loaded for the first time.
    pub copied_from: Option<NodeId>,
    search: Option<Search>,
    is_testing: bool,
    /// How often the state in memory has failed its test.
    failed_tests: u32,
    is_memory_bad: bool,
    /// The state in memory has failed an audit, and how many states have.
    pub is_altered: bool,
    alterations: u32,
}

/// What a replica with a damaged disk has found in the log.
#[derive(Clone, Copy)]
struct Search {
    through: Slot,
    /// Whether a move to the replica's shard begins in that slot.
    has_move: bool,
}

impl Doubts {
    /// Whether a damaged disk must be loaded once more instead of being wiped. The caller must then
    /// do so.
    pub fn take_last_try(&mut self) -> bool {
        self.reload_at.is_some() && !std::mem::replace(&mut self.has_tried_again, true)
    }

    pub fn on_load_ended(&mut self, met_unreadable: bool, cx: &Context) {
        self.reload_at = met_unreadable.then(|| cx.now + unreadable_disk_pause(cx));
        self.has_tried_again &= met_unreadable;
        (self.copied_from, self.is_memory_bad, self.is_altered) = (None, false, false);
    }

    pub fn on_altered(&mut self, fault: &str) {
        if !std::mem::replace(&mut self.is_altered, true) {
            tracing::error!("the state has been altered in memory, and will be reloaded: {fault}");
            self.alterations += 1;
        }
    }

    /// A replica could not decode what this one sent it.
    pub fn on_undecodable(&mut self, cx: &mut JobContext) {
        if self.failed_tests < 2 && !std::mem::replace(&mut self.is_testing, true) {
            cx.assign(Job::Migration(Task::TestMemory));
        }
    }

    pub fn on_tested(&mut self, fault: Option<String>) {
        self.is_testing = false;
        if let Some(fault) = fault {
            tracing::error!("the state in memory has gone bad: {fault}");
            self.failed_tests += 1;
            self.is_memory_bad = self.failed_tests == 1;
        }
    }

    pub fn complaint(&self) -> Option<String> {
        if self.alterations > 1 {
            return Some(format!(
                "the state has been altered in memory {} times; check this machine's memory, and \
                 replace the node",
                self.alterations
            ));
        }
        (self.failed_tests > 1).then(|| {
            "the state in memory has gone bad twice, and cannot be copied; check this machine's \
             memory, and replace the node"
                .into()
        })
    }
}

impl Replica {
    pub(crate) fn on_damaged(&mut self, damage: Damage, cx: &mut JobContext) {
        let Damage { why, logs, met_unreadable } = damage;
        self.doubts.search = None;
        tracing::error!("the checkpoint is damaged: {why}");
        cx.note(Note::CheckpointsDamaged);
        if let Some(source) = self.doubts.copied_from {
            cx.send(source, Message::Replica(ToReplica::Migration(Migration::Undecodable)));
            self.give_up_on_source(cx);
        }
        logs.into_iter().for_each(|log| self.log.on_found_on_disk(log));
        self.on_loaded(State::Damaged(why), Loaded { met_unreadable, ..Loaded::default() }, cx);
    }

    /// Whether a damaged disk must be kept until a peer shows that it has the shard's state, though the
    /// acceptors have the whole log. A partition that was moved here cannot be rebuilt from that, since
    /// it came as a snapshot from a shard that has dropped it since.
    pub(crate) fn awaits_proof_of_copy(&self, cx: &Context) -> bool {
        matches!(self.state, State::Damaged(_))
            && self.learner.has_next()
            && self.has_imports(cx) == Some(true)
    }

    /// The slot that a peer must have on its disk to replace the files that could not be loaded, if
    /// there are any. That disk and the log then have all that those files may hold.
    ///
    /// Once the log is being trimmed, it may drop more at any time. So the peer must have every slot that
    /// had been chosen when this replica found that out, and not only those that were trimmed by then.
    ///
    /// A slot counts as on a disk only with every partition that had begun to move there by then. No
    /// move began after the last change of membership.
    pub(crate) fn source_must_have_saved(&self, cx: &Context) -> Option<Slot> {
        let (delivered, chosen) = (self.learner.delivered(), self.learner.known_when_trimmed());
        let is_damaged = matches!(self.state, State::Damaged(_));
        let has_unused_snapshots = is_damaged || delivered < self.whole_at;
        let beyond_log = match has_unused_snapshots && self.has_imports(cx) != Some(false) {
            true => chosen.max(cx.membership.since),
            false => chosen,
        };
        if is_damaged {
            return Some(beyond_log);
        }
        // Otherwise the acceptors may not have said yet how far they have trimmed.
        let is_known = self.learner.is_trimmed_past();
        let needed = if is_known { beyond_log.min(self.once_reached) } else { self.once_reached };
        (delivered < self.once_reached).then_some(needed)
    }

    /// Whether a move to this shard has ever begun, if that is known. The damaged files cannot tell.
    ///
    /// The membership is recent enough, since acceptors of a later epoch would not supply any slot.
    pub(crate) fn has_imports(&self, cx: &Context) -> Option<bool> {
        let Membership { epoch, next_shard, .. } = *cx.membership;
        match self.doubts.search {
            _ if epoch == Epoch::default() || next_shard <= ShardId(1) => Some(false),
            Some(Search { has_move: true, .. }) => Some(true),
            Some(Search { through, .. }) if through >= cx.membership.since => Some(false),
            _ => None,
        }
    }

    /// Reads the log for a move to this shard, as far as the last change of membership. The learner
    /// then starts again, so the files are given up only while the acceptors still have the first slot.
    pub(crate) fn search_log_for_moves(&mut self, cx: &mut JobContext) {
        while let Some((through, value)) = self.learner.pop() {
            self.catch_up = None;
            let followers = value.membership().map(|next| next.placement.followers());
            let has_move = followers.is_some_and(|shards| shards.contains(&self.shard));
            if has_move || through >= cx.membership.since {
                self.doubts.search = Some(Search { through, has_move });
                return self.forget_tail(cx);
            }
        }
        if self.is_searching_log() && self.learner.is_trimmed_past() {
            self.forget_tail(cx);
        }
    }

    /// While this holds, the learner is ahead of the state, so nothing may be asked of a peer.
    pub(crate) fn is_searching_log(&self) -> bool {
        matches!(self.state, State::Damaged(_)) && self.learner.delivered() > Slot::default()
    }

    /// Loads the disk again if there is a reason to. While it returns true, no round may start.
    pub(crate) fn reload_if_in_doubt(&mut self, cx: &mut JobContext) -> bool {
        let is_loaded = matches!(self.state, State::Loaded);
        if is_loaded && self.has_caught_up() {
            self.doubts.reload_at = None;
        }
        let is_stranded = (is_loaded || matches!(self.state, State::Damaged(_)))
            && (self.learner.is_trimmed_past() || self.awaits_proof_of_copy(cx))
            && self.catch_up.is_none();
        let is_due = is_loaded && (self.doubts.is_memory_bad || self.doubts.is_altered)
            || is_stranded && self.doubts.reload_at.is_some_and(|at| cx.due(at));
        let is_due = is_due && self.from_peer.is_empty();
        // The disk may be loaded only while the lanes are idle.
        if is_due && self.progress.is_idle() {
            self.reload(cx);
        }
        is_due
    }
}
