//! A node's part in the [fan-out](crate::fan_out) of a large cluster, as a sender, a relay or a replica.

use super::{Host, ReplicaRole};
use crate::wire::fan_out::{FanOut, Forwarded};
use crate::{Epoch, NodeId};

impl<R: ReplicaRole> Host<R> {
    /// Takes a message that a server of this node's log has sent in `epoch`.
    pub(super) fn on_fan_out(&mut self, from: NodeId, epoch: Epoch, message: FanOut) {
        let cx = &mut self.cx;
        match message {
            FanOut::Forward { to, news } => {
                self.relay.forward(&Forwarded { origin: from, log: cx.log, epoch, news }, &to, cx)
            }
            FanOut::Forwarded(all) => {
                cx.on_forwarded_by(from);
                for forwarded in all.into_iter().filter(|it| it.news.is_news()) {
                    if forwarded.epoch != self.cx.membership.epoch {
                        // The relay compares epochs with both ends, so the origin need not hear from all.
                        self.gossip.pass_over(forwarded.origin, &self.cx);
                    }
                    self.take_message(forwarded.origin, forwarded.into_envelope());
                }
            }
            FanOut::Unreachable(replicas) => cx.bypass_relay_for(replicas),
            FanOut::Hurry { holds } => self.relay.on_hurry(from, holds, cx),
        }
    }
}
