//! What work really takes in one world. The nodes know only their price list, and each true cost is
//! drawn up to three times away from it. Each world also draws which of its resources is narrowest.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::{Context, Cost, NodeId, Role, Settings, Time};
use gridlog_replica::{Outcome, Round};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::scenario::pick;

/// A link drops bulky messages while it has this much to send, as a node's own queue does.
const LINK_BUFFER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Narrowest {
    #[default]
    Lanes,
    Batchers,
    /// The acceptors' disks.
    Disks,
    /// The links from the proxy leaders to the acceptors.
    Links,
}

/// All are in microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    pub narrowest: Narrowest,
    /// For an event loop to send or receive a message, and each of its bytes.
    message: f64,
    message_byte: f64,
    /// A message at a leader, a proxy leader or an acceptor, if that costs something else.
    log_message: Option<f64>,
    /// For a batcher to read a byte of a request, even one that it refuses, and to send a request on.
    request_byte: f64,
    admission: f64,
    /// For a lane to apply a byte of the log, to take in a byte of a query, to do a nanosecond of
    /// counted work, and to make a byte of an answer.
    slot_byte: f64,
    query_byte: f64,
    counted_nano: f64,
    answer_byte: f64,
    sync: f64,
    synced_byte: f64,
    link_byte: f64,
    log_link_byte: f64,
}

/// When each link will have sent the bulky messages that it has been given.
#[derive(Default)]
pub struct Links {
    free_at: BTreeMap<(NodeId, NodeId), Time>,
    pub dropped: u64,
}

/// The defaults, with each size scaled as the machines are.
pub fn settings(slowdown: f64) -> Settings {
    let usual = Settings::default();
    Settings {
        quantum: Cost::from_nanos((usual.quantum.as_nanos() as f64 / slowdown) as u64),
        messages_per_second: usual.messages_per_second / 5,
        answer_window_bytes: usual.answer_window_bytes / 16,
        ..usual
    }
}

impl Costs {
    /// Those of a real machine, with links of 10 Gbit/s.
    pub fn usual() -> Costs {
        let link_byte = 0.0008;
        Costs { link_byte, log_link_byte: link_byte, ..Costs::near_usual(1.0, |usual| usual) }
    }

    pub fn with_messages(self, message: f64, at_log: f64) -> Costs {
        Costs { message, log_message: Some(at_log).filter(|&it| it != message), ..self }
    }

    /// Those of one node's event loop.
    pub fn at(self, cx: &Context) -> Costs {
        let has = |role| cx.membership.has_role(cx.me, role);
        let at_log = self.log_message.filter(|_| !has(Role::Replica) && !has(Role::Batcher));
        Costs { message: at_log.unwrap_or(self.message), ..self }
    }

    pub fn draw(slowdown: f64, rng: &mut SmallRng) -> Costs {
        use Narrowest::*;
        let narrowest = pick(rng, [Lanes, Lanes, Lanes, Batchers, Disks, Links]);
        let mut about = |usual: f64| usual * 3f64.powf(rng.random_range(-0.5..0.5));
        let usual = Costs { narrowest, ..Costs::near_usual(slowdown, &mut about) };
        let mut slowed = |real_nanos: f64| about(real_nanos * slowdown / 1000.0);
        let Costs { slot_byte, counted_nano, .. } = usual;
        let roomy = Costs { slot_byte: slot_byte / 4.0, counted_nano: counted_nano / 4.0, ..usual };
        match narrowest {
            Lanes => usual,
            Batchers => Costs { request_byte: slowed(50.0), admission: slowed(1500.0), ..roomy },
            Disks => Costs { synced_byte: slowed(100.0), ..roomy },
            Links => Costs { log_link_byte: slowed(100.0), ..roomy },
        }
    }

    /// Records take `slowdown` times as long as on a real machine. Messages and syncs are as quick as
    /// real ones, since a slow cluster sends as many of those. `about` varies each cost.
    fn near_usual(slowdown: f64, mut about: impl FnMut(f64) -> f64) -> Costs {
        let (message, sync, link_byte) = (about(10.0), about(400.0), about(0.05));
        let mut slowed = |real_nanos: f64| about(real_nanos * slowdown / 1000.0);
        Costs {
            narrowest: Narrowest::default(),
            message,
            log_message: None,
            sync,
            link_byte,
            message_byte: slowed(0.1),
            request_byte: slowed(2.0),
            admission: slowed(50.0),
            slot_byte: slowed(33.0),
            query_byte: slowed(3.0),
            counted_nano: slowed(2.0),
            answer_byte: slowed(0.57),
            synced_byte: slowed(2.0),
            log_link_byte: slowed(2.0),
        }
    }

    pub fn of_messages(&self, count: u64, bytes: u64) -> Duration {
        micros(self.message * count as f64 + self.message_byte * bytes as f64)
    }

    pub fn of_requests(&self, bytes: usize, admitted: u64) -> Duration {
        micros(self.request_byte * bytes as f64 + self.admission * admitted as f64)
    }

    pub fn of_round(&self, round: &Round, outcome: &Outcome) -> Duration {
        let slot_bytes: usize = round.slots.iter().map(|(_, value)| value.size_bytes()).sum();
        let answer_bytes: u64 = outcome.charges.sent.iter().map(|&(_, bytes)| bytes).sum();
        let counted: u64 = outcome.charges.spent.iter().map(|&(_, nanos)| nanos).sum();
        let writes = self.slot_byte * slot_bytes as f64;
        let queries = self.query_byte * (round.size_bytes() - slot_bytes) as f64;
        let work = self.counted_nano * (counted - answer_bytes) as f64;
        micros(self.message + writes + queries + work + self.answer_byte * answer_bytes as f64)
    }

    pub fn of_sync(&self, bytes: usize) -> Duration {
        micros(self.sync + self.synced_byte * bytes as f64)
    }

    pub fn of_transmission(&self, bytes: usize, is_to_acceptor: bool) -> Duration {
        // Headers are as cheap as on a real link, or they would be most of a slot's few commands.
        micros(
            bytes.saturating_sub(48) as f64
                * if is_to_acceptor { self.log_link_byte } else { self.link_byte },
        )
    }
}

impl Links {
    /// When a message that takes so long to transmit has left, or `None` if the link is full.
    pub fn transmit(&mut self, link: (NodeId, NodeId), takes: Duration, now: Time) -> Option<Time> {
        let free_at = self.free_at.entry(link).or_default();
        if free_at.since(now) > LINK_BUFFER {
            self.dropped += 1;
            return None;
        }
        *free_at = now.max(*free_at) + takes;
        Some(*free_at)
    }
}

fn micros(count: f64) -> Duration {
    Duration::from_micros(count as u64)
}
