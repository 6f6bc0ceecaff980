//! Limits how many sessions of a process dial at once.
//!
//! Dialling costs far more than a request. If thousands of sessions did it at once, their process
//! would stall. Its other sessions would take their own nodes for silent, and most of the handshakes
//! would time out half done, and begin again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use gridlog_protocol::{NodeId, Time};

/// How many dials a process can make side by side in the time that one is given.
const DIALS_AT_ONCE: usize = 32;

/// What a session stands to gain from a dial.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Urgency {
    /// A call to a frozen sidecar lasts until it times out. Sessions that try to return to it must
    /// leave most of the permits to those that have yet to get away.
    ReturningToSidecar,
    /// It has a pair, or has nothing to send.
    Usual,
    /// It has requests, and no pair.
    Stopped,
}

/// Clones share the permits.
#[derive(Clone, Debug, Default)]
pub struct Dials(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// The permits that are out, by when they lapse and then by number. They lapse because a session
    /// may be left undriven in the middle of a dial.
    permits: BTreeMap<(Time, u64), Urgency>,
    issued: u64,
    /// The nodes that let a dial time out, and until when that is held against them.
    mute: BTreeMap<NodeId, Time>,
}

/// Held by a session while it dials.
pub struct Permit {
    dials: Dials,
    key: (Time, u64),
    /// How long the dial may take.
    pub timeout: Duration,
    /// Whether so many others were dialling that sessions may have to wait for this permit.
    is_scarce: bool,
}

impl Dials {
    /// `timeout` is for a dial that has the processor almost to itself.
    pub fn permit(&self, urgency: Urgency, timeout: Duration, now: Time) -> Option<Permit> {
        let limit = match urgency {
            Urgency::ReturningToSidecar | Urgency::Usual => DIALS_AT_ONCE,
            Urgency::Stopped => DIALS_AT_ONCE * 4,
        };
        let mut state = self.lock();
        while state.permits.first_key_value().is_some_and(|(&(lapse, _), _)| lapse < now) {
            state.permits.pop_first();
        }
        let others = state.permits.len();
        let alike = || state.permits.values().filter(|&&other| other == urgency).count();
        if others >= limit || urgency == Urgency::ReturningToSidecar && alike() >= DIALS_AT_ONCE / 4
        {
            return None;
        }
        let timeout = timeout * (1 + others / DIALS_AT_ONCE) as u32;
        state.issued += 1;
        let key = (now + timeout, state.issued);
        state.permits.insert(key, urgency);
        Some(Permit { dials: self.clone(), key, timeout, is_scarce: others >= DIALS_AT_ONCE / 2 })
    }

    pub fn note_mute(&self, node: NodeId, until: Time) {
        self.lock().mute.insert(node, until);
    }

    pub fn note_answer(&self, node: NodeId) {
        self.lock().mute.remove(&node);
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Permit {
    /// The nodes not to spend it on. A dial to a frozen node holds its permit until it times out, so
    /// a crowd of sessions cannot each find that out for itself.
    pub fn nodes_to_avoid(&self, now: Time) -> Vec<NodeId> {
        let mut state = self.dials.lock();
        state.mute.retain(|_, until| now < *until);
        state.mute.keys().copied().filter(|_| self.is_scarce).collect()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.dials.lock().permits.remove(&self.key);
    }
}
