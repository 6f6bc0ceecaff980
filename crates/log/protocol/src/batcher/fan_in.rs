//! How many messages the nodes behind the batchers get, if every batcher sends one batch. A batcher
//! [pauses](crate::pace) for the busiest of them.

use crate::leader::BATCHERS_PER_PROXY;
use crate::{Context, Role};

pub(super) struct FanIn {
    at_proxy: usize,
    /// If only as many proxies are active as the batchers need.
    at_active_proxy: usize,
    /// If each batch goes to every shard.
    at_replica: usize,
    shards: usize,
    /// If each batcher asks a read quorum itself.
    pub at_acceptor: usize,
    /// Whether that is so many that proxies had better ask for the batchers, though it doubles what
    /// the proxies get.
    pub are_watermarks_gathered: bool,
}

impl FanIn {
    pub fn new(cx: &Context) -> FanIn {
        let (membership, grid) = (&cx.membership, &cx.membership.grid);
        let batchers = membership.with_role(Role::Batcher).count();
        let copies = membership.replicas_by_shard().values().map(Vec::len).min().unwrap_or(1);
        let at_acceptor = batchers * grid.read_quorum_size() / grid.acceptors().count();
        let at_proxy = batchers / membership.with_role(Role::Proxy).count();
        let fan_out = cx.settings.fan_out;
        FanIn {
            at_proxy,
            at_active_proxy: batchers.min(BATCHERS_PER_PROXY),
            at_replica: batchers / copies,
            shards: membership.placement.shards().len(),
            at_acceptor,
            are_watermarks_gathered: at_acceptor > at_proxy.max(fan_out).saturating_mul(2)
                || fan_out == 0,
        }
    }

    /// For a batch that goes to so many shards.
    pub fn of_batch(&self, shards: usize) -> usize {
        match self.are_watermarks_gathered {
            true => (self.at_replica * shards / self.shards)
                .max(2 * self.at_proxy.max(self.at_active_proxy)),
            false => self.at_replica.max(self.at_proxy).max(self.at_acceptor),
        }
    }
}
