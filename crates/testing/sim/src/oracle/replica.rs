//! Holds what one replica finds on its disk against what it has said is there.

use gridlog_protocol::wire::message::{Message, ToLeader};
use gridlog_protocol::{NodeId, Slot};
use gridlog_replica::{Event, Job, Task};

use super::{Verdict, require};

/// It lasts as long as the replica's folder does.
#[derive(Default)]
pub struct ReplicaAudit {
    /// What it last told the leaders was durable.
    reported: Slot,
    /// It has chosen to empty its folder since the last load, as it may once the log is trimmed past it.
    was_emptied: bool,
    /// Whether the folder has ever been harmed. Damage may lie unseen through any number of starts.
    pub was_harmed: bool,
    /// The folder holds what is left of the earlier log, and no replica of that log has offered more.
    pub must_keep_earlier_log: bool,
}

impl ReplicaAudit {
    pub fn on_send(&mut self, message: &Message) {
        if let Message::Leader(ToLeader::Checkpointed { durable, .. }) = *message {
            self.reported = durable;
        }
    }

    /// `in_earlier_log` says whether the node follows a log that has since begun again.
    pub fn on_job(&mut self, node: NodeId, job: &Job, in_earlier_log: bool) -> Verdict {
        let may_empty = match job {
            Job::Wipe | Job::WipeSnapshots => true,
            // Only a replica of a vacant shard does this, so it holds no partition.
            Job::Migration(Task::StartFrom(_)) => true,
            Job::Plan { placed_at, .. } => *placed_at > Slot::default(),
            _ => return Ok(()),
        };
        let is_allowed = !std::mem::take(&mut self.must_keep_earlier_log) || in_earlier_log;
        require!(Durability, is_allowed, "node {node} replaces its copy of the earlier log");
        self.was_emptied |= may_empty;
        Ok(())
    }

    /// Failed syncs and power cuts are no harm: they may cost only what was never reported.
    pub fn on_event(&mut self, node: NodeId, event: &Event) -> Verdict {
        if matches!(event, Event::Loaded(_)) && std::mem::take(&mut self.was_emptied) {
            self.reported = Slot::default();
        }
        let reported = self.reported;
        match event {
            _ if self.was_harmed => {}
            Event::Loaded(loaded) => {
                let slot = loaded.slot;
                require!(Durability, slot >= reported, "node {node} had {reported}, not {slot}");
            }
            Event::Damaged(_) | Event::Saved(_) => {
                let is_sound = matches!(event, Event::Saved(saved) if !saved.is_damaged);
                require!(Durability, is_sound, "node {node} has a sound disk, but says {event:?}");
            }
            _ => {}
        }
        Ok(())
    }
}
