//! Keeps a replica that has been behind from serving until it has drawn level with the log.
//!
//! Until then each read would wait for all that it has yet to apply, and would slow its catching up. A late
//! answer is better than none, so it holds back only while some peer is ahead of it.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::timeouts::{STATE_TRANSFER_HOLD, level_lag, longest_return};
use gridlog_protocol::{Context, NodeId, Time};

/// A peer is believed to be ahead until it has missed this many reports.
const MISSED_REPORTS: u32 = 2;

#[derive(Default)]
pub(crate) struct Returning {
    standing: Standing,
    /// The peers whose disks were ahead of this replica at their latest reports, and when those came.
    ahead: BTreeMap<NodeId, Time>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    #[default]
    Behind,
    /// It has been near enough to the end of the log to serve since this time.
    Near(Time),
    Level,
}

impl Returning {
    pub fn on_report(&mut self, peer: NodeId, is_ahead: bool, cx: &Context) {
        match is_ahead {
            true => self.ahead.insert(peer, cx.now),
            false => self.ahead.remove(&peer),
        };
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.ahead.remove(&peer);
    }

    /// `lag` is `None` if it has applied all that it knows to be committed. The lag is measured only from
    /// the end of a load, so a short one means nothing until as long has passed.
    pub fn observe(&mut self, is_current: bool, lag: Option<Duration>, cx: &Context) {
        let is_level = |since: Time| {
            let waited = cx.now.since(since);
            lag.is_none_or(|lag| lag <= level_lag(cx) && waited > level_lag(cx))
                || waited > longest_return(cx)
        };
        self.standing = match self.standing {
            _ if !is_current => Standing::Behind,
            Standing::Behind if !is_level(cx.now) => Standing::Near(cx.now),
            Standing::Near(since) if !is_level(since) => Standing::Near(since),
            _ => Standing::Level,
        };
    }

    pub fn holds_back(&self, cx: &Context) -> bool {
        let lifetime = || STATE_TRANSFER_HOLD.period(cx.settings.patience) * MISSED_REPORTS;
        self.standing != Standing::Level
            && self.ahead.values().any(|&at| cx.now.since(at) <= lifetime())
    }
}
