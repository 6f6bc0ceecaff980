//! The one record that a pool keeps of each peer.

use std::time::Duration;

use super::average::Average;
use super::delay::Delay;
use super::stalls::Stalls;
use super::standing_queue::StandingQueue;
use crate::{Context, NodeId, Time, timeouts};

pub(super) struct Peer {
    pub id: NodeId,
    /// The last two round trips, each with the backlog that the peer reported.
    pub samples: [Delay; 2],
    /// How long it last said that work waits there.
    pub backlog: Delay,
    /// The last two round trips alone, the latest first.
    pub round_trips: Option<[Duration; 2]>,
    /// The distance that it last reported from itself to the nodes that it needs.
    pub onward: Delay,
    /// It has finished all that it was sent before this time.
    pub finished_before: Time,
    pub silent_since: Option<Time>,
    pub link_down: bool,
    pub is_remote: bool,
    /// Whether the work that this pool gives it travels in bulky messages.
    pub gets_bulk: bool,
    /// Whether it has answered anything since the last ping.
    pub has_answered: bool,
    /// Of all its samples.
    pub usual: Average,
    pub stalls: Stalls,
    pub standing_queue: StandingQueue,
    /// Its share accrues here at each of its turns, and a piece of work costs one.
    pub credit: f32,
}

impl Peer {
    pub fn new(id: NodeId) -> Peer {
        Peer {
            id,
            samples: [Delay::ZERO; 2],
            backlog: Delay::ZERO,
            round_trips: None,
            onward: Delay::ZERO,
            is_remote: false,
            gets_bulk: true,
            finished_before: Time::default(),
            silent_since: None,
            link_down: false,
            has_answered: false,
            usual: Average::default(),
            stalls: Stalls::default(),
            standing_queue: StandingQueue::default(),
            credit: 0.0,
        }
    }

    pub fn silence(&self, cx: &Context) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| cx.now.since(since))
    }

    pub fn is_silent(&self, cx: &Context) -> bool {
        self.silent_since.is_some_and(|since| cx.now.since(since) > timeouts::peer_silence(cx))
    }

    pub fn is_down(&self, cx: &Context) -> bool {
        self.link_down || self.is_silent(cx)
    }

    pub fn delay(&self, cx: &Context) -> Delay {
        if self.is_down(cx) {
            return Delay::Down;
        }
        // The better of two samples, so that one hiccup moves no traffic.
        let usual =
            self.samples[0].min(self.samples[1]).max(Delay::Up(self.silence(cx))).max(self.onward);
        match self.lag(cx) {
            Duration::ZERO => usual,
            // Enough to be unfit beside a peer with the same backlog, however slow the disks are.
            lag => usual + lag + usual.at_most(lag * 10) * 2,
        }
    }

    pub fn lag(&self, cx: &Context) -> Duration {
        if self.gets_bulk && cx.lags(self.id) { timeouts::lag_penalty(cx) } else { Duration::ZERO }
    }

    pub fn distance(&self, cx: &Context) -> Delay {
        self.link(cx) + self.onward
    }

    pub fn link(&self, cx: &Context) -> Delay {
        let [last, before] = self.round_trips.unwrap_or_default();
        if self.is_down(cx) { Delay::CutOff } else { Delay::Up(last.min(before) + self.lag(cx)) }
    }
}
