//! What all the sessions of a process know about the cluster.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use gridlog_protocol::{ClusterId, Membership, NodeId, Role, Settings, Time};
use rand::Rng;
use rand::rngs::SmallRng;

/// Dialling costs far more than a request. If thousands of sessions did it at once, their process
/// would stall, and every other session in it would take its own nodes for silent.
const MOVES_AT_ONCE: usize = 32;

/// Shared, so that a membership is fetched and held once however many sessions there are.
/// The sessions that share one must also share a clock.
#[derive(Debug)]
pub struct Directory {
    /// `None` accepts whichever cluster the seeds belong to.
    pub cluster: Option<ClusterId>,
    pub seeds: Vec<String>,
    /// A client's timeouts are multiples of the cluster's own.
    pub settings: Settings,
    state: Mutex<State>,
    /// Counted by its clones.
    moves: Permit,
}

/// Held by a session that has a pair, while it dials another.
pub(super) type Permit = Arc<()>;

#[derive(Debug, Default)]
struct State {
    view: Option<Arc<View>>,
    next_fetch: Time,
    trouble: Option<String>,
}

/// A membership, with the nodes that clients talk to picked out.
#[derive(Debug)]
pub(super) struct View {
    pub membership: Arc<Membership>,
    pub batchers: Vec<NodeId>,
    pub unbatchers: Vec<NodeId>,
}

impl Directory {
    pub fn new(cluster: Option<ClusterId>, seeds: Vec<String>, settings: Settings) -> Directory {
        Directory { cluster, seeds, settings, state: Mutex::default(), moves: Permit::default() }
    }

    /// The latest that has been learned.
    pub fn membership(&self) -> Option<Arc<Membership>> {
        self.view().map(|view| view.membership.clone())
    }

    /// Keeps `membership` if it is the latest yet.
    pub fn learn(&self, membership: Arc<Membership>) {
        let mut state = self.lock();
        let is_news = state.view.as_ref().is_none_or(|it| membership.epoch > it.membership.epoch);
        if is_news && membership.check().is_ok() {
            let batchers = membership.with_role(Role::Batcher).collect();
            let unbatchers = membership.with_role(Role::Unbatcher).collect();
            state.view = Some(Arc::new(View { membership, batchers, unbatchers }));
        }
    }

    /// Why a connection last failed, if none has succeeded since.
    pub fn trouble(&self) -> Option<String> {
        self.lock().trouble.clone()
    }

    pub(super) fn set_trouble(&self, trouble: Option<String>) {
        self.lock().trouble = trouble;
    }

    pub(super) fn view(&self) -> Option<Arc<View>> {
        self.lock().view.clone()
    }

    pub(super) fn permit_to_move(&self) -> Option<Permit> {
        (Arc::strong_count(&self.moves) <= MOVES_AT_ONCE).then(|| self.moves.clone())
    }

    /// Whether it is the caller's turn to fetch the membership.
    pub(super) fn claim_fetch(&self, now: Time) -> bool {
        let mut state = self.lock();
        let is_turn = now >= state.next_fetch;
        if is_turn {
            state.next_fetch = now + self.settings.patience / 2;
        }
        is_turn
    }

    /// A seed or a known member, at random.
    pub(super) fn any_address(&self, rng: &mut SmallRng) -> Option<String> {
        let view = self.view();
        let members = view.iter().flat_map(|view| view.membership.nodes.values());
        let mut addresses = members.map(|member| &member.address).chain(&self.seeds);
        let count = addresses.clone().count();
        addresses.nth(rng.random_range(0..count.max(1))).cloned()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
