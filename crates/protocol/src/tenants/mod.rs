//! Charges each tenant for what it causes, and says when it must wait.
//!
//! A tenant is the principal of a certificate, however many connections it has. At each node it has
//! one account, which is charged for everything: reads of its sockets, its bytes,
//! its requests, the answers that the node gives it, and the work that it sends on to other nodes.
//! While it is in debt the driver does not read its connections. Requests that would wait too long
//! for that are refused.
//!
//! | Node | The tenant's rate |
//! | --- | --- |
//! | A batcher, while no other tenant is active | Unlimited. Only admission control holds it back |
//! | A batcher, otherwise | Adapts, so that the paths that its requests take have almost no queue |
//! | An unbatcher | Fixed, and enough for the pings of tens of thousands of connections |
//! | Any other | Fixed and small: a client has only the membership to ask for there |
//!
//! Without TLS all clients are one tenant, which is never limited.

mod account;
mod admitted;
mod bucket;
mod census;
mod cost;

use std::collections::BTreeMap;
use std::time::Duration;

use self::account::Account;
pub(crate) use self::admitted::{Admitted, Paths};
use self::census::ActiveTenants;
pub use self::cost::{Cost, price};
use crate::access::Credentials;
use crate::codec::Malformed;
use crate::wire::frontend::Request;
use crate::wire::message::Census;
use crate::{ConnId, Context, NodeId, Note, Principal, Role, Time};

/// What a tenant may cost a node itself, in cores, as are all rates. At a batcher it earns more with
/// each request that is admitted.
const BATCHER_RATE: f64 = 0.25;
const UNBATCHER_RATE: f64 = 0.5;
const INTERIOR_RATE: f64 = 0.05;
/// No queue takes the rate of a tenant's admitted requests below this, over all batchers together,
const CLUSTER_FLOOR_RATE: f64 = 0.1;
/// nor below this at any one.
const BATCHER_FLOOR_RATE: f64 = 0.005;

/// An account that is paid up is closed after this long without a charge.
const ACCOUNT_LINGER: Duration = Duration::from_secs(10);

/// How much of a tenant's waiting requests the driver may hand over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Nobody else needs the node.
    Unlimited,
    Limited(Cost),
    /// It is in debt. Ask again after this long.
    After(Duration),
}

/// What came of handing over some of a connection's requests.
#[derive(Debug)]
pub struct Served {
    /// The driver adds its own costs to this, and charges the sum.
    pub cost: Cost,
    /// Whom the connection acts for from now on.
    pub tenant: Principal,
    /// After an error the connection must be closed.
    pub outcome: Result<(), Malformed>,
}

/// The connection whose requests are being served.
pub(crate) struct Sender {
    pub conn: ConnId,
    pub principal: Principal,
    /// As it was before any of `admitted`.
    pub credit: Credit,
    pub admitted: Admitted,
}

/// How much more a batcher may admit for a tenant.
#[derive(Clone, Copy)]
pub(crate) enum Credit {
    Unlimited,
    Limited {
        for_work: Cost,
        for_sessions: Cost,
        /// The tenant has been staying within its rate, so it is not the cause of any overload.
        is_light: bool,
    },
}

impl Sender {
    #[inline]
    pub fn is_light(&self) -> bool {
        matches!(self.credit, Credit::Limited { is_light: true, .. })
    }

    #[inline]
    pub fn can_pay_for(&self, request: &Request<'_>) -> bool {
        let Credit::Limited { for_work, for_sessions, .. } = self.credit else { return true };
        let is_work = matches!(request, Request::Read { .. } | Request::Write { .. });
        self.admitted.cost < if is_work { for_work } else { for_sessions }
    }
}

/// How a node sets its tenants' rates, which follows from its roles.
#[derive(Clone, Copy)]
enum Policy {
    Adaptive,
    Fixed(f64),
}

pub(crate) struct Tenants {
    policy: Policy,
    accounts: BTreeMap<Principal, Account>,
    active: ActiveTenants,
    window_began: Time,
    /// How long the requests that are being served have waited to be read.
    pub waited: Duration,
}

impl Tenants {
    pub fn new(cx: &Context) -> Tenants {
        let policy = match |role| cx.membership.has_role(cx.me, role) {
            is if is(Role::Batcher) => Policy::Adaptive,
            is if is(Role::Unbatcher) => Policy::Fixed(UNBATCHER_RATE),
            _ => Policy::Fixed(INTERIOR_RATE),
        };
        let (accounts, active) = Default::default();
        Tenants { policy, accounts, active, window_began: cx.now, waited: Duration::ZERO }
    }

    pub fn next_turn(&mut self, tenant: Principal, cx: &mut Context) -> Turn {
        if tenant == Credentials::UNAUTHENTICATED.principal {
            return Turn::Unlimited;
        }
        let (rate, is_limited) = match self.policy {
            Policy::Adaptive => (BATCHER_RATE, self.active.has_any_but(tenant, cx.now)),
            Policy::Fixed(rate) => (rate, true),
        };
        let account = self.accounts.entry(tenant).or_insert_with(|| Account::new(rate, cx.now));
        if !is_limited {
            account.forgive();
            return Turn::Unlimited;
        }
        let turn = account.next_turn(longest_wait(cx), cx.now);
        if let Turn::After(_) = turn {
            cx.note(Note::TenantsHeldBack);
        }
        turn
    }

    pub fn charge(&mut self, tenant: Principal, cost: Cost, now: Time) {
        self.accounts.get_mut(&tenant).into_iter().for_each(|account| account.charge(cost, now));
    }

    pub fn record(&mut self, tenant: Principal, admitted: &Admitted, now: Time) {
        let Some(account) = self.accounts.get_mut(&tenant) else { return };
        account.record(admitted, self.waited);
        if admitted.cost > Cost::ZERO {
            self.active.on_admitted(tenant, now);
        }
    }

    pub fn credit(&self, tenant: Principal, now: Time) -> Credit {
        let account = self.accounts.get(&tenant).filter(|_| self.active.has_any_but(tenant, now));
        account.map_or(Credit::Unlimited, |account| account.credit(now))
    }

    pub fn on_message(&mut self, from: NodeId, message: Census, cx: &mut Context) {
        self.active.on_message(from, message, cx);
    }

    /// `queued` says which paths have had a queue since it was last called.
    pub fn poll(&mut self, queued: impl FnOnce(&Context) -> Paths, cx: &mut Context) {
        if self.accounts.is_empty() {
            self.window_began = cx.now;
            return;
        }
        let length = match self.policy {
            Policy::Adaptive => {
                self.active.poll(cx);
                // As often as replicas report their backlogs.
                cx.patience() / 4
            }
            Policy::Fixed(_) => ACCOUNT_LINGER,
        };
        if cx.due(self.window_began + length) {
            if let Policy::Adaptive = self.policy {
                self.adapt_rates(queued(cx), cx);
            }
            let now = cx.now;
            self.accounts.retain(|_, account| !account.is_dormant(ACCOUNT_LINGER, now));
            self.window_began = now;
            cx.due(now + length);
        }
    }

    fn adapt_rates(&mut self, queued: Paths, cx: &Context) {
        let batchers = cx.membership.with_role(Role::Batcher).count().max(1);
        let floor = (CLUSTER_FLOOR_RATE / batchers as f64).max(BATCHER_FLOOR_RATE);
        let length = cx.now.since(self.window_began);
        for (&tenant, account) in &mut self.accounts {
            match self.active.has_any_but(tenant, cx.now) {
                true => account.end_shared_window(length, queued, floor, cx.now),
                false => account.end_unshared_window(length),
            }
        }
    }
}

/// How long a request may wait for its tenant's credit. It is well short of the time after which
/// the client would send it again.
fn longest_wait(cx: &Context) -> Duration {
    cx.patience() / 2
}
