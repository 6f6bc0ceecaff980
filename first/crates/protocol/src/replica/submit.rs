//! The records that a replica itself puts in the log: halves, and how much room it has.

use crate::message::{Message, ToProxy};
use crate::value::{Batch, Common};
use crate::{Context, NodeId, Note, Role, ShardId, Time, codec};

#[derive(Default)]
pub(super) struct Submitter {
    /// Counts the proxies that have been given up on.
    turn: usize,
    /// Some halves may not have come back through the log.
    halves_pending: bool,
    next_repeat: Time,
    next_room: Time,
}

impl Submitter {
    /// A restored partition may be waiting for a half that was never sent.
    pub fn on_loaded(&mut self) {
        self.halves_pending = true;
    }

    /// Whether the next round should give all unconfirmed halves again.
    pub fn should_repeat(&mut self, cx: &mut Context) -> bool {
        self.halves_pending && cx.every(&mut self.next_repeat, cx.patience())
    }

    /// Takes the halves of one round, which are all that are unconfirmed if it `repeated` them.
    pub fn on_halves(&mut self, halves: Vec<Batch>, repeated: bool, send: bool, cx: &mut Context) {
        if halves.is_empty() {
            self.halves_pending &= !repeated;
            return;
        }
        if !std::mem::replace(&mut self.halves_pending, true) {
            self.next_repeat = cx.now + cx.patience();
        }
        if repeated {
            self.turn += 1;
            cx.note(Note::HalvesRepeated);
        }
        if send {
            halves.into_iter().for_each(|batch| self.submit(batch, cx));
        }
    }

    /// Asks for growth to stop at the limit, and to resume only well below it, so that replicas
    /// whose sizes differ a little do not contradict each other.
    pub fn on_size(&mut self, shard: ShardId, state_bytes: u64, cramped: bool, cx: &mut Context) {
        let limit = cx.settings.state_limit_bytes;
        let wrong = if cramped { state_bytes < limit - limit / 10 } else { state_bytes >= limit };
        if wrong && cx.now >= self.next_room {
            self.next_room = cx.now + cx.patience();
            self.turn += 1;
            cx.note(Note::RoomReported);
            let common = codec::encode(&Common::Room { shard, may_grow: cramped }).into();
            self.submit(Batch { common, ..Batch::default() }, cx);
        }
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        if peer == self.proxy(cx) {
            self.turn += 1;
        }
    }

    fn proxy(&self, cx: &Context) -> NodeId {
        let proxies: Vec<NodeId> = cx.membership.with_role(Role::Proxy).collect();
        proxies[(cx.me.0 as usize + self.turn) % proxies.len()]
    }

    fn submit(&self, batch: Batch, cx: &mut Context) {
        let ticket = cx.ticket();
        cx.send(self.proxy(cx), Message::Proxy(ToProxy::Submit { ticket, batch }));
    }
}
