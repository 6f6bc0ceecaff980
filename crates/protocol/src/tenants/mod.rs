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
//! | A batcher, usually | Unlimited. Only admission control holds it back |
//! | A batcher, while it [floods](allowance) and others are active | [Adapts](limit), so that the paths that its requests take have almost no queue |
//! | An unbatcher | Fixed, and enough for the pings of tens of thousands of connections |
//! | Any other | Fixed and small: a client has only the membership to ask for there |
//!
//! So a tenant that sends no more than the cluster can carry is never slowed for another's sake. Nor
//! do batchers limit a certificate for all volumes, whose holder could do far worse than flood.
//! Without TLS all clients are one tenant, which is never limited.

mod account;
mod admitted;
mod allowance;
mod bucket;
mod census;
mod cost;
mod limit;
mod queues;

use std::collections::BTreeMap;
use std::time::Duration;

use self::account::Account;
pub(crate) use self::admitted::{Admitted, Paths};
use self::census::ActiveTenants;
pub use self::cost::{Charge, Cost, price};
pub(crate) use self::queues::{Queued, Queues};
use crate::access::{Credentials, Rights};
use crate::codec::Malformed;
use crate::wire::frontend::Request;
use crate::wire::message::Census;
use crate::{ConnId, Context, NodeId, Note, Principal, Role, Time};

/// What a tenant may cost a node that is not a batcher, in cores, as are all rates.
const UNBATCHER_RATE: f64 = 0.25;
const INTERIOR_RATE: f64 = 0.05;

/// An account is closed after this long without a charge. No debt or penalty lasts as long.
const ACCOUNT_LINGER: Duration = Duration::from_secs(10);

/// How much of a tenant's waiting requests the driver may hand over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Nobody need be protected from it.
    Unlimited,
    /// It has no rate limit, but after this much the other tenants have their turns.
    Shared(Cost),
    /// This is what its rate limit allows now.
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
    /// The batcher's encoded refusals. They are sent together, because under overload most requests
    /// are refused, and that must cost much less than serving them.
    pub refusals: Vec<u8>,
}

/// How much more a batcher may admit for a tenant.
#[derive(Clone, Copy)]
pub(crate) enum Credit {
    Unlimited {
        /// Others are active, and this tenant sends too little to be the cause of any overload.
        is_light: bool,
    },
    Limited {
        for_work: Cost,
        for_sessions: Cost,
    },
}

impl Sender {
    #[inline]
    pub fn is_light(&self) -> bool {
        matches!(self.credit, Credit::Unlimited { is_light: true })
    }

    #[inline]
    pub fn can_pay_for(&self, request: &Request<'_>) -> bool {
        let Credit::Limited { for_work, for_sessions } = self.credit else { return true };
        let is_work = matches!(
            request,
            Request::Read { .. } | Request::ReadMany { .. } | Request::Write { .. }
        );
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
        let fixed_rate = match self.policy {
            Policy::Adaptive => None,
            Policy::Fixed(rate) => Some(rate),
        };
        let account =
            self.accounts.entry(tenant).or_insert_with(|| Account::new(fixed_rate, cx.now));
        let turn = account.next_turn(!self.active.has_any_but(tenant, cx.now), cx);
        if let Turn::After(_) = turn {
            cx.note(Note::TenantsHeldBack);
        }
        turn
    }

    pub fn charge(&mut self, tenant: Principal, charge: Charge, now: Time) {
        self.accounts.get_mut(&tenant).into_iter().for_each(|account| account.charge(charge, now));
    }

    /// Some requests have been served on a connection that has these `rights`.
    pub fn record(&mut self, tenant: Principal, rights: &Rights, admitted: &Admitted, now: Time) {
        let Some(account) = self.accounts.get_mut(&tenant) else { return };
        // A gateway has every volume too, but its requests are those of its callers.
        account.is_trusted = matches!(rights, Rights::Admin | Rights::AllVolumes | Rights::Planner);
        account.record(admitted, self.waited);
        if admitted.cost > Cost::ZERO && !tenant.is_node() {
            self.active.on_admitted(tenant, now);
        }
    }

    pub fn credit(&self, tenant: Principal, now: Time) -> Credit {
        match self.accounts.get(&tenant) {
            Some(account) => account.credit(!self.active.has_any_but(tenant, now)),
            None => Credit::Unlimited { is_light: false },
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: Census, cx: &mut Context) {
        self.active.on_message(from, message, cx);
    }

    /// `queues` says where requests have had to wait since it was last called.
    pub fn poll(&mut self, queues: impl FnOnce(&Context) -> Queues, cx: &mut Context) {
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
                self.end_window(&queues(cx), cx);
            }
            let now = cx.now;
            self.accounts.retain(|_, account| now.since(account.last_charged()) < ACCOUNT_LINGER);
            self.window_began = now;
            cx.due(now + length);
        }
    }

    fn end_window(&mut self, queues: &Queues, cx: &Context) {
        let length = cx.now.since(self.window_began);
        for (&tenant, account) in &mut self.accounts {
            account.end_window(tenant, length, queues, cx.now);
        }
    }
}
