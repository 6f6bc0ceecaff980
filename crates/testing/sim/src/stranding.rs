//! A fault that holds an order to recover a vote until a later ballot has filled its slot.
//!
//! It takes three ballots on one slot, which independent faults almost never arrange:
//!
//! 1. A proposal reaches only one acceptor, and its leader is cut off.
//! 2. The next leader finds that vote, and orders a proxy to recover it. The order is held, and
//!    that leader and the acceptor are cut off, so a third ballot chooses another value.
//! 3. The order is let through, and the proxy answers before any acceptor can depose the leader.
//!
//! The targets are the slots whose values a leader acts on: the log's first, and an epoch's last.

use gridlog_protocol::wire::message::{Message, ToAcceptor, ToProxy};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, NodeId, Role, Slot, Time};
use rand::Rng;

use crate::env::{Env, PATIENCE};
use crate::network::{Cut, CutEffect};

/// The share of the first slot's ballots, and of the changes of membership, that are stranded.
const STRANDED_SHARE: f64 = 0.5;
/// About as long as another leader takes to stand and win.
const ELECTION_PATIENCES: std::ops::Range<f64> = 2.0..6.0;
/// Long enough for an election, and for its leader to commit some slots.
const HOLD_PATIENCES: std::ops::Range<f64> = 6.0..14.0;

/// A proposal that only one acceptor may receive.
#[derive(Clone, Copy)]
pub struct Stranded {
    ballot: Ballot,
    slot: Slot,
    /// `None` if the proposal is spared.
    holder: Option<NodeId>,
}

/// Looks at a message that is being sent, and says whether it is lost.
pub fn intercept(from: NodeId, to: NodeId, message: &Message, env: &mut Env) -> bool {
    if !env.scenario.strands_votes || env.is_calm() {
        return false;
    }
    match *message {
        Message::Acceptor(ToAcceptor::Accept { ref vote, .. }) => {
            if is_target(vote, env) && env.stranded.is_none_or(|it| it.ballot < vote.ballot) {
                strand(vote, to, env);
            }
            holder_of(vote.ballot, vote.slot, env).is_some_and(|holder| holder != to)
        }
        Message::Proxy(ToProxy::Recover { slot, voted, holder, .. }) => {
            if holder_of(voted, slot, env).is_some() {
                hold_recovery(from, holder, env);
            }
            false
        }
        _ => false,
    }
}

/// Whether this is a new proposal for the log's first slot or for an epoch's last.
fn is_target(Vote { slot, ballot, value }: &Vote, env: &Env) -> bool {
    match value.membership() {
        Some(next) => next.epoch > ballot.epoch,
        None => *slot == env.scenario.restored_at.next() && value.stamp.ballot == *ballot,
    }
}

fn holder_of(ballot: Ballot, slot: Slot, env: &Env) -> Option<NodeId> {
    env.stranded.filter(|it| (it.ballot, it.slot) == (ballot, slot))?.holder
}

fn strand(&Vote { slot, ballot, .. }: &Vote, acceptor: NodeId, env: &mut Env) {
    let holder = env.rng.random_bool(STRANDED_SHARE).then_some(acceptor);
    env.stranded = Some(Stranded { ballot, slot, holder });
    if holder.is_some() {
        env.count("votes_stranded", 1);
        let until = env.now + PATIENCE.mul_f64(env.rng.random_range(ELECTION_PATIENCES));
        cut(vec![ballot.leader], everyone(env), until, CutEffect::Drop, env);
    }
}

fn hold_recovery(leader: NodeId, holder: NodeId, env: &mut Env) {
    env.count("recoveries_held", 1);
    let until = env.now + PATIENCE.mul_f64(env.rng.random_range(HOLD_PATIENCES));
    let acceptors = env.oracle.log.membership().with_role(Role::Acceptor).collect();
    cut(vec![leader], everyone(env), until, CutEffect::Hold, env);
    cut(vec![holder], everyone(env), until, CutEffect::Drop, env);
    cut(everyone(env), vec![leader], until, CutEffect::Drop, env);
    cut(acceptors, vec![leader], until + PATIENCE, CutEffect::Drop, env);
}

fn everyone(env: &Env) -> Vec<NodeId> {
    env.oracle.log.membership().nodes.keys().copied().collect()
}

fn cut(from: Vec<NodeId>, to: Vec<NodeId>, until: Time, effect: CutEffect, env: &mut Env) {
    let cut = Cut { from, to, topic: None, until: until.min(env.scenario.calm_at), effect };
    env.trace(format_args!("{cut:?}"));
    env.network.cut(cut, env.now);
}
