//! How many messages the nodes behind the batchers get, if every batcher sends one batch. A batcher
//! [pauses](crate::pace) for the busiest of them.

use crate::leader::BATCHERS_PER_PROXY;
use crate::{Context, Role};

pub(super) struct FanIn {
    at_proxy: usize,
    /// If each batch goes to every shard.
    at_replica: usize,
    shards: usize,
    /// If each batcher asks a read quorum itself.
    pub at_acceptor: usize,
    /// Whether that is too many, so that proxies ask for the batchers.
    pub are_watermarks_gathered: bool,
}

impl FanIn {
    pub fn new(cx: &Context) -> FanIn {
        let (membership, grid) = (&cx.membership, &cx.membership.grid);
        let batchers = membership.with_role(Role::Batcher).count();
        let copies = membership.replicas_by_shard().values().map(Vec::len).min().unwrap_or(1);
        let (questions, acceptors) = (batchers * grid.read_quorum_size(), grid.acceptors().count());
        FanIn {
            at_proxy: batchers / membership.with_role(Role::Proxy).count(),
            at_replica: batchers / copies,
            shards: membership.placement.shards().len(),
            at_acceptor: questions / acceptors,
            are_watermarks_gathered: questions.div_ceil(acceptors) > cx.settings.fan_out,
        }
    }

    /// For a batch that goes to so many shards.
    pub fn of_batch(&self, shards: usize) -> usize {
        match self.are_watermarks_gathered {
            // Only some of the proxies may be active.
            true => {
                (self.at_replica * shards / self.shards).max(self.at_proxy).max(BATCHERS_PER_PROXY)
            }
            false => self.at_replica.max(self.at_proxy).max(self.at_acceptor),
        }
    }
}
