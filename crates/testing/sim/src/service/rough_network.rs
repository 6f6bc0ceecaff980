//! TCP on a network that loses packets, and that is slow to find a route between two machines.
//!
//! A lost packet holds up its connection until it has been sent again. While there is no route, calls time
//! out, and the messages that waited for them are lost.

use std::collections::HashMap;
use std::time::Duration;

use gridlog_protocol::{NodeId, Time};
use gridlog_transport::Limits;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::env::PATIENCE;
use crate::lasting::Fate;

const LOSS: f64 = 0.01;
/// Linux's shortest timeout. On a busy connection, the next packet shows the loss sooner.
const RETRANSMISSION: Duration = Duration::from_millis(200);
const ROUND_TRIP: Duration = Duration::from_millis(3);
/// A route that has not been used for this long must be found again.
const ROUTE_LIFETIME: Duration = Duration::from_secs(30);
const LONGEST_SEARCH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct RoughNetwork {
    /// Until this is set, it only records which routes are in use.
    pub has_begun: bool,
    /// By the two machines, the lower first.
    routes: HashMap<(NodeId, NodeId), Passage>,
    /// By sender, receiver and whether it is the connection for bulky messages.
    streams: HashMap<(NodeId, NodeId, bool), Passage>,
}

#[derive(Default)]
struct Passage {
    last_used: Option<Time>,
    opens: Time,
}

impl RoughNetwork {
    /// What becomes of a message that would otherwise arrive `at` that time.
    pub fn carry(
        &mut self,
        (from, to): (NodeId, NodeId),
        is_bulky: bool,
        at: Time,
        rng: &mut SmallRng,
    ) -> Fate {
        let route = self.routes.entry((from.min(to), from.max(to))).or_default();
        if route.idle_until(at) > ROUTE_LIFETIME && self.has_begun {
            // Half of the searches take under 0.2 s, and a quarter take over a second.
            route.opens = at + LONGEST_SEARCH.mul_f64(rng.random::<f64>().powi(4));
        }
        let given_up = at + Limits::new(0, PATIENCE).connect;
        if route.opens > given_up {
            return Fate::Resets(given_up);
        }
        let stream = self.streams.entry((from, to, is_bulky)).or_default();
        // The time since the last packet stands for the time until the next.
        let gap = stream.idle_until(at);
        stream.opens = stream.opens.max(route.opens).max(at);
        if self.has_begun && rng.random_bool(LOSS) {
            stream.opens = stream.opens.max(at + gap.min(RETRANSMISSION) + ROUND_TRIP);
        }
        Fate::Arrives(stream.opens)
    }
}

impl Passage {
    /// Records a use, and returns the time since the last.
    fn idle_until(&mut self, now: Time) -> Duration {
        self.last_used.replace(now).map_or(Duration::MAX, |last| now.since(last))
    }
}
