//! A proxy's part in the leader's choice of active proxies: it reports its load to the leader, and
//! passes the choice on to batchers and replicas, so that the leader need not talk to each of them.

use crate::timeouts::{self, ACTIVE_PROXIES};
use crate::wire::message::{Message, ToBatcher, ToLeader};
use crate::{Context, NodeId, Time};

#[derive(Default)]
pub(super) struct Activity {
    /// The leader's last choice, and when it came.
    choice: Option<(Vec<NodeId>, Time)>,
    /// The size of the values that have been chosen since then.
    chosen_bytes: u64,
}

impl Activity {
    pub fn on_chosen(&mut self, bytes: usize) {
        self.chosen_bytes += bytes as u64;
    }

    /// `copies` is how many acceptors and replicas are sent each byte.
    pub fn on_choice(
        &mut self,
        leader: NodeId,
        active: Vec<NodeId>,
        copies: usize,
        cx: &mut Context,
    ) {
        let sent_bytes = std::mem::take(&mut self.chosen_bytes) * copies as u64;
        if let Some((_, last)) = self.choice.replace((active, cx.now)) {
            let elapsed = cx.now.since(last).max(timeouts::least_load_interval(cx));
            let bytes_per_second = (sent_bytes as f64 / elapsed.as_secs_f64()) as u64;
            cx.send(leader, Message::Leader(ToLeader::ProxyLoad { bytes_per_second }));
        }
    }

    /// Zero if the leader has made no choice, as on one machine.
    pub fn active_count(&self) -> usize {
        self.choice.as_ref().map_or(0, |(active, _)| active.len())
    }

    /// Goes with each pong to a batcher.
    pub fn tell(&self, batcher: NodeId, cx: &mut Context) {
        if let Some(active) = self.current(cx) {
            cx.send(batcher, Message::Batcher(ToBatcher::ActiveProxies(active.to_vec())));
        }
    }

    /// A proxy that no longer hears the leader says nothing, or it would contradict the others.
    pub fn current(&self, cx: &Context) -> Option<&[NodeId]> {
        let (active, heard) = self.choice.as_ref()?;
        (cx.now.since(*heard) < ACTIVE_PROXIES.lifetime(cx.settings.patience)).then_some(active)
    }
}
