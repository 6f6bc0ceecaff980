//! What all the sessions of a process know about the cluster.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use gridlog_flow::Bucket;
use gridlog_protocol::{
    ClusterId, Epoch, GenesisHash, LogId, MachineId, Membership, NodeId, Role, Settings, Time,
};
use gridlog_transport::handshake::{Greeting, Identity, Rejection};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::dials::Dials;

/// How many pings a process's busy sessions may send in each `patience`, apart from those to nodes that
/// have fallen silent. When the process itself is short of CPU, all its sessions suspect their nodes,
/// and their pings would keep it so.
const SPARE_PINGS: f64 = 200.0;

/// How often a process may look for the sidecars on its host, in multiples of the cluster's patience.
const SIDECAR_SEARCH: u32 = 5;

/// Says whether the sidecar with this address is listening on the client's own host.
pub type FindSidecar = fn(&str) -> bool;

/// Shared, so that a membership is fetched and held once however many sessions there are.
/// The sessions that share one must also share a clock.
#[derive(Debug)]
pub struct Directory {
    /// The state machine whose commands this process sends. Nodes that run another refuse it.
    pub machine: Option<MachineId>,
    pub seeds: Vec<String>,
    /// Those that an operator has listed as present. The others may all have left.
    preferred_seeds: Vec<String>,
    /// A client's timeouts are multiples of the cluster's own.
    pub settings: Settings,
    find_sidecar: Option<FindSidecar>,
    state: Mutex<State>,
    pub(super) dials: Dials,
    spare_pings: Mutex<Bucket>,
}

#[derive(Debug, Default)]
struct State {
    /// Given at the start, or else that of the first node that answers. It never changes afterwards.
    cluster: Option<ClusterId>,
    /// Likewise. Nodes refuse a configuration file that has been edited.
    genesis: Option<GenesisHash>,
    /// The log that gave the first result, if its sessions stay with one.
    log: Option<LogId>,
    stays_with_one_log: bool,
    /// Whether a node of another cluster has answered since one of this cluster last did.
    has_met_other_cluster: bool,
    view: Option<Arc<View>>,
    /// How many names were revoked when it was last told.
    revoked: Option<usize>,
    /// Whether a name has been revoked since the `view` was learned. Its holder may have made that up.
    may_be_forged: bool,
    /// The memberships later than the `view` that have given way to an earlier one, at most one for each
    /// revocation. Any of them may have been true after all, and then have the only servers that are left.
    disbelieved: Vec<Arc<Membership>>,
    /// Those who have answered over TLS, by address. No revoked key has been among them.
    callees: HashMap<String, Callee>,
    /// The one of those that gave the `view`.
    source: Option<String>,
    next_fetch: Time,
    /// How many addresses have been chosen to fetch the membership from.
    fetches: usize,
    next_sidecar_search: Time,
    trouble: Option<String>,
}

#[derive(Debug, Default)]
struct Callee {
    /// Those of all the certificates that have been shown at its address.
    names: BTreeSet<String>,
    /// The latest that it has shown.
    epoch: Epoch,
}

/// A membership, with the nodes that clients talk to picked out.
#[derive(Clone, Debug)]
pub(super) struct View {
    pub membership: Arc<Membership>,
    /// Neither list has any sidecar.
    pub batchers: Vec<NodeId>,
    pub unbatchers: Vec<NodeId>,
    /// The sidecars that have been seen on this host. One that dies stays here.
    pub sidecars: Vec<NodeId>,
    /// Whether there are others, which could turn out to be on this host too.
    pub has_unseen_sidecars: bool,
}

impl Directory {
    /// Without a `cluster`, it belongs for good to that of the first seed that answers.
    pub fn new(cluster: Option<ClusterId>, seeds: Vec<String>, settings: Settings) -> Directory {
        let (state, dials) = (Mutex::new(State { cluster, ..State::default() }), Dials::default());
        let rate = SPARE_PINGS / settings.patience.as_secs_f64();
        let spare_pings = Mutex::new(Bucket::full(rate, SPARE_PINGS, Time(0)));
        let (machine, preferred_seeds, find_sidecar) = Default::default();
        Directory {
            machine,
            seeds,
            preferred_seeds,
            settings,
            find_sidecar,
            state,
            dials,
            spare_pings,
        }
    }

    /// Gives these seeds every second request for the membership, however many other addresses it has.
    pub fn preferring(self, preferred_seeds: Vec<String>) -> Directory {
        Directory { preferred_seeds, ..self }
    }

    /// Without this, its sessions use no sidecar.
    pub fn with_sidecars(self, find: FindSidecar) -> Directory {
        Directory { find_sidecar: Some(find), ..self }
    }

    pub fn with_machine(self, machine: MachineId) -> Directory {
        Directory { machine: Some(machine), ..self }
    }

    pub fn with_genesis(self, genesis: GenesisHash) -> Directory {
        self.lock().genesis = Some(genesis);
        self
    }

    /// Makes its sessions take a log that has begun again for another cluster. That log has the same
    /// cluster ID and none of the data.
    pub fn staying_with_one_log(self) -> Directory {
        self.lock().stays_with_one_log = true;
        self
    }

    /// Undoes that, for a node's own clients. They must be in whatever log the node is in.
    pub fn follow_any_log(&self) {
        let mut state = self.lock();
        (state.stays_with_one_log, state.log) = (false, None);
    }

    /// The log that its sessions stay with, once they have had a result.
    pub fn log(&self) -> Option<LogId> {
        self.lock().log
    }

    /// Whether results from `log` may be used. A welcome alone does not settle which log is this
    /// process's own, because it may come from a node that was left behind in an earlier one.
    pub(super) fn admits(&self, log: LogId, has_result: bool) -> bool {
        let mut state = self.lock();
        if has_result && state.stays_with_one_log {
            state.log.get_or_insert(log);
        }
        state.log.is_none_or(|own| own == log)
    }

    /// The first bytes to send on a connection.
    pub(crate) fn greeting(&self) -> Greeting {
        let State { cluster, genesis, .. } = *self.lock();
        Greeting { machine: self.machine, genesis, ..Greeting::client(cluster, None) }
    }

    /// Decides whether a node that has accepted a connection may be listened to. The greeting does
    /// not settle that, because several seeds may be greeted before the first has answered.
    pub(crate) fn check_listener(&self, listener: Identity) -> Result<(), Rejection> {
        let mut state = self.lock();
        if *state.cluster.get_or_insert(listener.cluster) != listener.cluster {
            return Err(Rejection::OtherCluster(listener.cluster));
        }
        if *state.genesis.get_or_insert(listener.genesis) != listener.genesis {
            return Err(Rejection::OtherGenesis);
        }
        state.has_met_other_cluster = false;
        Ok(())
    }

    pub(super) fn note_other_cluster(&self) {
        self.lock().has_met_other_cluster = true;
    }

    pub(super) fn has_met_other_cluster(&self) -> bool {
        self.lock().has_met_other_cluster
    }

    /// The latest that has been learned.
    pub fn membership(&self) -> Option<Arc<Membership>> {
        self.view().map(|view| view.membership.clone())
    }

    /// The later memberships that it has given up after revocations. Their servers are still worth asking.
    pub(crate) fn disbelieved(&self) -> Vec<Arc<Membership>> {
        self.lock().disbelieved.clone()
    }

    /// Takes note that so many names are revoked by now, and says whether that is news.
    pub fn note_revoked(&self, count: usize) -> bool {
        let mut state = self.lock();
        let is_news = state.revoked.is_some_and(|before| count > before);
        state.may_be_forged |= is_news;
        state.revoked = state.revoked.max(Some(count));
        is_news
    }

    /// Takes note of the name in a certificate that was shown at this address.
    pub fn note_callee(&self, address: &str, name: &str) {
        self.lock().callees.entry(address.into()).or_default().names.insert(name.into());
    }

    /// Takes note that the node at this address is in that epoch.
    pub(crate) fn note_epoch(&self, address: &str, epoch: Epoch) {
        if let Some(callee) = self.lock().callees.get_mut(address) {
            callee.epoch = callee.epoch.max(epoch);
        }
    }

    /// Forgets what may have been said with a revoked key.
    pub fn forget_callees(&self, is_revoked: impl Fn(&str) -> bool) {
        let State { callees, source, .. } = &mut *self.lock();
        callees.retain(|_, callee| !callee.names.iter().any(|it| is_revoked(it)));
        source.take_if(|address| !callees.contains_key(address));
    }

    /// The latest that has been learned, unless a revoked key may have made it up.
    pub(crate) fn undoubted_membership(&self) -> Option<Arc<Membership>> {
        let state = self.lock();
        let known = state.view.as_ref().map(|view| view.membership.clone());
        known.filter(|_| !state.may_be_forged || state.source.is_some())
    }

    /// Keeps `membership` if it is the latest yet, or the first since a name was revoked. Even that one must be
    /// as late as any epoch that a good key has shown, or a past grid could pass for the present one.
    pub fn learn(&self, membership: Arc<Membership>) {
        self.take(membership, None);
    }

    /// The same, for the answer of the node at this address.
    pub(crate) fn learn_from(&self, address: &str, membership: Arc<Membership>) {
        self.note_epoch(address, membership.epoch);
        self.take(membership, Some(address));
    }

    fn take(&self, membership: Arc<Membership>, source: Option<&str>) {
        let mut state = self.lock();
        let is_news = state.view.as_ref().is_none_or(|it| membership.epoch > it.membership.epoch);
        let is_correction =
            state.may_be_forged && state.callees.values().all(|it| it.epoch <= membership.epoch);
        if (is_news || is_correction) && membership.check().is_ok() {
            (state.may_be_forged, state.source) = (false, source.map(String::from));
            let replaced = state.view.as_ref().map(|view| view.membership.clone());
            state.disbelieved.extend(replaced);
            state.disbelieved.retain(|it| it.epoch > membership.epoch);
            let batchers = membership.servers_with_role(Role::Batcher).collect();
            let unbatchers = membership.servers_with_role(Role::Unbatcher).collect();
            let has_stayed = |before: &View, node: &NodeId| {
                membership.nodes.get(node) == before.membership.nodes.get(node)
            };
            let sidecars = (state.view.iter())
                .flat_map(|before| before.sidecars.iter().filter(|node| has_stayed(before, node)))
                .copied()
                .collect();
            let has_unseen_sidecars = self.find_sidecar.is_some();
            let view = View { membership, batchers, unbatchers, sidecars, has_unseen_sidecars };
            (state.view, state.next_sidecar_search) = (Some(Arc::new(view)), Time(0));
        }
    }

    /// Looks for sidecars on this host, unless that was done a moment ago.
    pub(super) fn search_for_sidecars(&self, now: Time) {
        let Some(find) = self.find_sidecar else { return };
        let State { view: Some(view), next_sidecar_search, .. } = &mut *self.lock() else { return };
        if !view.has_unseen_sidecars || now < *next_sidecar_search {
            return;
        }
        *next_sidecar_search = now + self.settings.patience * SIDECAR_SEARCH;
        let View { membership, sidecars, has_unseen_sidecars, .. } = Arc::make_mut(view);
        let is_here =
            |node: &NodeId| sidecars.contains(node) || find(&membership.nodes[node].address);
        *sidecars = membership.with_role(Role::Sidecar).filter(is_here).collect();
        *has_unseen_sidecars = sidecars.len() < membership.with_role(Role::Sidecar).count();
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

    /// Whether the caller may send a ping that it could do without.
    pub(super) fn claim_spare_ping(&self, now: Time) -> bool {
        let mut pings = self.spare_pings.lock().unwrap_or_else(PoisonError::into_inner);
        let has_credit = pings.has_credit(now);
        if has_credit {
            pings.spend(1.0, now);
        }
        has_credit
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

    /// Where to ask for the membership next. The preferred seeds take turns with all the other addresses.
    pub(super) fn next_address(&self, rng: &mut SmallRng) -> Option<String> {
        let turn = {
            let fetches = &mut self.lock().fetches;
            std::mem::replace(fetches, fetches.wrapping_add(1))
        };
        match (turn / 2).checked_rem(self.preferred_seeds.len()) {
            Some(index) if turn % 2 == 0 => Some(self.preferred_seeds[index].clone()),
            _ => self.any_address(rng),
        }
    }

    /// A seed or a known server, at random.
    fn any_address(&self, rng: &mut SmallRng) -> Option<String> {
        // A forged membership may have any number of servers.
        let prefers_seed = self.lock().may_be_forged && !self.seeds.is_empty() && rng.random();
        let disbelieved = self.disbelieved().choose(rng).cloned();
        let disbelieved = disbelieved.filter(|_| rng.random_ratio(1, 4));
        let membership = disbelieved.or_else(|| self.membership()).filter(|_| !prefers_seed);
        let members = membership.iter().flat_map(|it| it.nodes.values());
        let servers = members.filter(|member| !member.roles.contains(&Role::Sidecar));
        let mut addresses = servers.map(|member| &member.address).chain(&self.seeds);
        let count = addresses.clone().count();
        addresses.nth(rng.random_range(0..count.max(1))).cloned()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
