//! Slows the writes of a shard whose slow replicas would otherwise fill the log.
//!
//! The log is trimmed only as far as enough replicas of every shard have saved it, and once it is full
//! every shard stops. A shard's quickest replica may serve it all the while, so the windows of
//! [flow control](gridlog_flow) see nothing wrong. That replica therefore sets a limit on the shard's writes,
//! which goes to the batchers with its pongs.
//!
//! It does so only where fewer writes can help: the log is half full, this shard holds it back, and the
//! replica that trimming waits for is saving, but fewer bytes than are added. A dead shard still fills the log.
//!
//! Bytes are compared, and not slots. The slow replica is at slots from before the limit, so its pace in
//! slots would show nothing of the limit until it had worked off its whole lag.

use std::collections::{BTreeMap, VecDeque};

use crate::timeouts::{DISK_FULL_REPORT, write_limit_period};
use crate::{Context, Cost, NodeId, ShardId, Slot, Time};

/// The first limit, in quanta a second. It is more than one batcher can send, so the first steps refuse nothing.
const HIGHEST_QUANTA: f64 = 512.0;
/// By default the lowest limit is about 20 small writes a second.
const LOWEST_QUANTA: f64 = 1.0 / 16.0;
const FALL: f64 = 0.5;
const RISE: f64 = 1.25;
/// The limit falls while the shard adds more than this share of what its slow replica saves.
const MOST_ADDED: f64 = 0.9;
/// By default these cover over an hour. Earlier slots count as being of the same size as the oldest.
const MAX_SAMPLES: usize = 4096;

#[derive(Default)]
pub struct WriteLimit {
    /// How far each replica of the shard was last known to have saved the log.
    saved: BTreeMap<NodeId, Slot>,
    /// When an acceptor last said that the log was half full, and how far it was trimmed then.
    half_full: Option<(Time, Slot)>,
    /// The size of this shard's part of all the slots that this replica has run.
    run_bytes: u64,
    /// The last of those slots, and that sum, at each review. Invariant: the slots increase.
    samples: VecDeque<(Slot, u64)>,
    /// The slot that trimming waited at for this shard at the last review, if the log was half full.
    awaited: Option<Slot>,
    next_review: Time,
    quanta_per_second: Option<f64>,
}

impl WriteLimit {
    /// What each tenant's writes to the shard may cost in a second, at each batcher. Tenants that send less
    /// are not slowed.
    pub fn per_second(&self, cx: &Context) -> Option<Cost> {
        self.quanta_per_second.map(|it| Cost::from_secs(cx.settings.quantum.as_secs() * it))
    }

    pub fn on_peer_saved(&mut self, peer: NodeId, slot: Slot) {
        self.saved.insert(peer, slot);
    }

    pub fn on_log_half_full(&mut self, trimmed: Slot, cx: &Context) {
        self.half_full = Some((cx.now, trimmed));
    }

    pub fn on_slots_run(&mut self, bytes: usize) {
        self.run_bytes += bytes as u64;
    }

    /// Takes how far this replica of `shard` has `run` the log, and how far it has `saved` it. It sets no
    /// timer, since the pings of any batcher that has writes cause a poll.
    pub fn poll(&mut self, shard: ShardId, run: Slot, saved: Slot, cx: &Context) {
        if cx.now < self.next_review {
            return;
        }
        self.next_review = cx.now + write_limit_period(cx);
        self.half_full
            .take_if(|(at, _)| cx.now.since(*at) > DISK_FULL_REPORT.lifetime(cx.patience()));
        self.saved.insert(cx.me, saved);
        let of = |node| self.saved.get(&node).copied().unwrap_or_default();
        let rule = self.half_full.and_then(|_| cx.membership.copy_rules().remove(&shard));
        let before = std::mem::replace(&mut self.awaited, rule.map(|it| it.saved_by_enough(of)));
        let limit = self.quanta_per_second;
        self.quanta_per_second = match self.adds_too_much(run, before) {
            Some(true) => Some(limit.map_or(HIGHEST_QUANTA, |it| LOWEST_QUANTA.max(it * FALL))),
            _ => limit.map(|it| it * RISE).filter(|&it| it <= HIGHEST_QUANTA),
        };
        self.samples.retain(|&(slot, _)| slot < run);
        if self.samples.len() == MAX_SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back((run, self.run_bytes));
    }

    /// Judges the time since the last review, at which trimming waited at the slot `before`.
    fn adds_too_much(&self, run: Slot, before: Option<Slot>) -> Option<bool> {
        let (awaited, (_, trimmed)) = self.awaited.zip(self.half_full)?;
        let &(last_run, last_bytes) = self.samples.back()?;
        // A shard that is only a little behind is not the reason, if another has stopped saving.
        let holds_log_back = awaited < last_run && run.since(awaited) * 2 > run.since(trimmed);
        let saved_bytes = awaited.since(before?) as f64 * self.slot_bytes_at(awaited)?;
        let added_bytes = (self.run_bytes - last_bytes) as f64;
        Some(holds_log_back && saved_bytes > 0.0 && added_bytes > saved_bytes * MOST_ADDED)
    }

    /// The mean size of the slots near this one.
    fn slot_bytes_at(&self, slot: Slot) -> Option<f64> {
        let after = self.samples.partition_point(|&(it, _)| it < slot).max(1);
        let (&(first, bytes_before), &(last, bytes)) =
            self.samples.get(after - 1).zip(self.samples.get(after))?;
        Some((bytes - bytes_before) as f64 / last.since(first) as f64)
    }
}
