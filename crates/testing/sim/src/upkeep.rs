//! What a cluster must still be able to do once the faults have ended and every node has mended.
//!
//! Clients are served even if the log is never trimmed and no member can be replaced, so nothing
//! else would notice. Both depend on timers of different nodes, whose settings may differ.

use std::sync::Arc;

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::{Epoch, Membership, NodeId, Role, Slot, Time};
use strum::VariantArray;

use crate::agenda::{Event, Packet};
use crate::env::{Env, PATIENCE};
use crate::faults::Nodes;
use crate::oracle::{Verdict, require};
use crate::scenario::enrol;

/// How long the operator waits for a change before asking again.
const RETRY_PATIENCES: u32 = 30;
/// A new leader refuses a change until it has heard from the replicas. Beyond that, a change that
/// works only by luck counts as a failure.
const MOST_ATTEMPTS: u32 = 3;

#[derive(Debug)]
pub enum Upkeep {
    /// Until every acceptor has forgotten the slots that the clients used.
    Trimming,
    AddingReplica(Request),
    RemovingReplica(Request),
    Done,
}

/// A change of membership that the operator keeps asking for.
#[derive(Debug)]
pub struct Request {
    replica: NodeId,
    next: Arc<Membership>,
    attempts: u32,
    next_attempt: Time,
}

impl Upkeep {
    /// Takes the next step. It is called whenever every member has mended, up to `slot`.
    pub fn advance(&mut self, slot: Slot, nodes: &Nodes, env: &mut Env) -> Verdict {
        let now = env.oracle.log.membership().clone();
        match self {
            Upkeep::Trimming if is_trimmed(slot, &now, nodes) => {
                *self = Upkeep::AddingReplica(Request::to_add(&now));
            }
            Upkeep::AddingReplica(it) | Upkeep::RemovingReplica(it)
                if now.epoch < it.next.epoch =>
            {
                it.ask(env)?;
            }
            Upkeep::AddingReplica(it) if now.nodes.contains_key(&it.replica) => {
                *self = Upkeep::RemovingReplica(Request::to_remove(it.replica, &now));
            }
            // A change that was asked for during the faults came first.
            Upkeep::AddingReplica(_) => *self = Upkeep::Trimming,
            Upkeep::RemovingReplica(_) => {
                env.count("replicas_removed_after_faults", 1);
                *self = Upkeep::Done;
            }
            Upkeep::Trimming | Upkeep::Done => {}
        }
        Ok(())
    }
}

fn is_trimmed(slot: Slot, membership: &Membership, nodes: &Nodes) -> bool {
    let trimmed = |node| nodes[&node].status()?.acceptor.map(|it| it.trimmed);
    membership.grid.acceptors().all(|node| trimmed(node) >= Some(slot))
}

impl Request {
    fn to_add(now: &Membership) -> Request {
        let mut next = now.clone();
        let roles = if now.plain { Role::VARIANTS } else { &[Role::Replica] };
        let replica = enrol(&mut next, roles, now.placement.shards().into_iter().next());
        Request::new(replica, next)
    }

    fn to_remove(replica: NodeId, now: &Membership) -> Request {
        let mut next = now.clone();
        next.nodes.remove(&replica);
        Request::new(replica, next)
    }

    fn new(replica: NodeId, changed: Membership) -> Request {
        let next = Arc::new(Membership { epoch: Epoch(changed.epoch.0 + 1), ..changed });
        Request { replica, next, attempts: 0, next_attempt: Time::default() }
    }

    fn ask(&mut self, env: &mut Env) -> Verdict {
        if env.now < self.next_attempt {
            return Ok(());
        }
        require!(Progress, self.attempts < MOST_ATTEMPTS, "the operator gave up on {self:?}");
        self.attempts += 1;
        self.next_attempt = env.now + PATIENCE * RETRY_PATIENCES;
        env.trace(format_args!("the operator asks for {:?}", self.next));
        let order = Packet::Order(Admin::Reconfigure(self.next.clone()));
        env.agenda.add(env.now, Event::Arrival(env.oracle.log.ballot.leader, order));
        Ok(())
    }
}
