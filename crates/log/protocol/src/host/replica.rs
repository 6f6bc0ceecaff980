//! Where the protocol ends: what a [`Host`](super::Host) asks of the replica.
//!
//! The protocol chooses a value for each slot, and knows nothing of how values are executed or
//! saved. The replica is the one role that lives in another crate, behind [`ReplicaRole`].

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

use crate::wire::catch_up::Question;
use crate::wire::load::Sample;
use crate::wire::message::{Found, ToReplica};
use crate::wire::status::Status;
use crate::{ConnId, Context, Effect, LogId, NodeId, PartitionId, Tag, Ticket};

/// The role that is sent chosen slots and reads. Like every role, it does no I/O itself.
pub trait ReplicaRole {
    /// Work that it gives to the driver.
    type Job;
    /// What the driver reports of that work.
    type Event;

    fn new(cx: &mut ReplicaContext<Self::Job>) -> Self;

    /// The log that its state comes from, once it has one. That never changes.
    fn log(&self) -> Option<LogId>;

    /// Whether it cannot catch up: its disk has no room for a peer's checkpoint, or it has got nowhere
    /// for as long as the healer waits to rebuild a replica.
    fn is_stuck(&self, cx: &Context) -> bool;

    fn on_message(&mut self, from: NodeId, message: ToReplica, cx: &mut ReplicaContext<Self::Job>);

    /// Takes an acceptor's answer to the replica's [`Learner`](crate::Learner).
    fn on_found(&mut self, from: NodeId, found: Found, cx: &mut ReplicaContext<Self::Job>);

    /// A batch that this node has submitted is in the log.
    fn on_logged(&mut self, ticket: Ticket, cx: &Context);

    /// Answers an operator who is taking a backup, as it would a peer that is catching up.
    fn on_operator_question(
        &mut self,
        operator: (ConnId, Tag),
        question: Question,
        cx: &mut ReplicaContext<Self::Job>,
    );

    /// Checks the state in memory against its digests, and then answers the operator.
    fn on_audit_order(&mut self, operator: (ConnId, Tag), cx: &mut ReplicaContext<Self::Job>);

    fn on_event(&mut self, event: Self::Event, cx: &mut ReplicaContext<Self::Job>);

    fn on_membership(&mut self, cx: &mut ReplicaContext<Self::Job>);

    fn on_link_down(&mut self, peer: NodeId, cx: &mut ReplicaContext<Self::Job>);

    /// Fires timers, and starts whatever work has become possible.
    fn poll(&mut self, cx: &mut ReplicaContext<Self::Job>);

    fn status(&self, cx: &Context, status: &mut Status);

    /// Some of the requests that it has lately executed for a partition.
    fn samples_of(&self, partition: PartitionId) -> Vec<Sample>;
}

/// The [`Context`] that every role has, and a way to give the driver jobs of type `J`.
pub struct ReplicaContext<'a, J> {
    cx: &'a mut Context,
    jobs: &'a mut VecDeque<J>,
}

impl<J> ReplicaContext<'_, J> {
    /// Queues a job, and leaves an [`Effect::Replica`] to mark its place among the effects.
    pub fn assign(&mut self, job: J) {
        self.jobs.push_back(job);
        self.cx.effects.push(Effect::Replica);
    }
}

impl<J> Deref for ReplicaContext<'_, J> {
    type Target = Context;

    fn deref(&self) -> &Context {
        self.cx
    }
}

impl<J> DerefMut for ReplicaContext<'_, J> {
    fn deref_mut(&mut self) -> &mut Context {
        self.cx
    }
}

/// A node's replica, with one job for each [`Effect::Replica`] that the driver has yet to carry out.
pub(super) struct Hosted<R: ReplicaRole> {
    pub role: R,
    pub jobs: VecDeque<R::Job>,
}

impl<R: ReplicaRole> Hosted<R> {
    pub fn new(cx: &mut Context) -> Self {
        let mut jobs = VecDeque::new();
        Hosted { role: R::new(&mut ReplicaContext { cx, jobs: &mut jobs }), jobs }
    }

    /// Passes on something from the node's log, unless the replica's state is of another.
    pub fn deliver(
        &mut self,
        cx: &mut Context,
        call: impl FnOnce(&mut R, &mut ReplicaContext<R::Job>),
    ) {
        if cx.log.is_some() && self.role.log().is_none_or(|own| Some(own) == cx.log) {
            self.call(cx, call);
        }
    }

    /// Runs the replica. What it sends names the log of its state, which may not be the node's.
    pub fn call(
        &mut self,
        cx: &mut Context,
        call: impl FnOnce(&mut R, &mut ReplicaContext<R::Job>),
    ) {
        let nodes_log = cx.log;
        cx.log = self.role.log().or(nodes_log);
        call(&mut self.role, &mut ReplicaContext { cx, jobs: &mut self.jobs });
        cx.log = nodes_log;
    }
}
