//! The actors that change where entries live: the production planner, and a random shuffler.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, select};
use gridlog_check::generator::Shuffler;
use gridlog_client::{Call, Failure, Reader};
use gridlog_planner::{Observer, Statistics, Writer};
use gridlog_protocol::wire::frontend::{Admin, Response};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::planner::{PlannerCounts, PlannerStatus};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{NodeId, PartitionId, Route};
use rand::Rng;

use super::caller::{Library, draw_timeout};
use crate::env::{Env, PATIENCE};
use crate::oracle::Verdict;
use crate::scripts::{Io, Line, decode_response};

/// The longest that a planner lives before it is dropped, as it is when its node stops leading.
const LONGEST_LIFE: Duration = PATIENCE.saturating_mul(80);
/// After each request, the chance that the shuffler decides anew whether to gather or to spread.
const CHANGE_OF_MIND_CHANCE: f64 = 0.04;

pub async fn shuffle(io: Io) -> Verdict {
    let new =
        |env: &mut Env| Shuffler::new(env.rng.random(), env.tree().limits.most_split_directories);
    let shuffler = Rc::new(RefCell::new(io.env(new).await));
    let library = Library::new(io.clone()).await;
    while !io.is_calm().await {
        let shared = shuffler.clone();
        let next = io.env(move |env| {
            let (mut shuffler, tree) = (shared.borrow_mut(), env.oracle.tree_mut());
            if env.rng.random_bool(CHANGE_OF_MIND_CHANCE) {
                shuffler.is_gathering = env.rng.random_ratio(1, 3);
            }
            let op = shuffler.next(&tree.sketch)?;
            Some((tree.add(op.clone())?, op, draw_timeout(env)))
        });
        if let Some((id, op, timeout)) = next.await
            && let Ok(Some(outcome)) = library.execute(id, None, timeout).await?
        {
            shuffler.borrow_mut().learn(op.get(), &outcome);
        }
        io.idle(PATIENCE / 10).await;
    }
    Ok(())
}

/// Runs one planner after another. Each is dropped wherever it happens to be.
pub async fn plan(io: Io) -> Verdict {
    while !io.is_calm().await {
        let planner = Simulated::new(io.clone());
        select(pin!(io.idle(LONGEST_LIFE)), pin!(gridlog_planner::run(&planner))).await;
        let PlannerCounts { splits, transfers, merges, .. } = planner.counts.get();
        io.count("planner_splits", splits);
        io.count("planner_transfers", transfers);
        io.count("planner_merges", merges);
    }
    Ok(())
}

/// The simulated cluster, as a planner sees it.
pub struct Simulated {
    io: Io,
    counts: Cell<PlannerCounts>,
}

impl Simulated {
    pub fn new(io: Io) -> Simulated {
        Simulated { io, counts: Cell::default() }
    }

    async fn order(&self, node: NodeId, order: Admin) -> Option<Vec<u8>> {
        Line::open(&self.io, node).await.order(order).await.ok()
    }

    async fn status(&self, node: NodeId) -> Option<(NodeId, ReplicaStatus)> {
        match decode_response(&self.order(node, Admin::Status).await?) {
            Response::Status { status, .. } => Some((node, status.replica?)),
            _ => None,
        }
    }
}

impl Reader for Simulated {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        self.io.read(partition, query).await
    }

    fn timeout(&self) -> Duration {
        self.io.timeout()
    }

    fn now(&self) -> Instant {
        self.io.now()
    }

    async fn sleep_until(&self, deadline: Instant) {
        self.io.sleep_until(deadline).await;
    }
}

impl Writer for Simulated {
    async fn write(&self, route: Route, command: &[u8]) -> Result<Vec<u8>, Failure> {
        self.io.call(command.into(), |command| Call::Write { route, width: 1, command }).await
    }
}

impl Observer for Simulated {
    /// Half of the time it goes by what its session has learned, which may be an old membership.
    async fn statistics(&self) -> Option<Statistics> {
        let membership = self.io.driver(|driver, env| {
            let learned = driver.directory.membership().filter(|_| env.rng.random());
            learned.unwrap_or_else(|| env.oracle.log.membership().clone())
        });
        let membership = membership.await;
        let replicas = membership.nodes.iter().filter(|(_, member)| member.shard.is_some());
        let answers = join_all(replicas.map(|(&id, _)| self.status(id))).await;
        let replicas = answers.into_iter().flatten().collect();
        Some(Statistics { replicas, ..Statistics::of(membership, []) })
    }

    async fn samples(&self, replica: NodeId, partition: PartitionId) -> Vec<Sample> {
        let answer = self.order(replica, Admin::Samples(partition)).await;
        match answer.as_deref().map(decode_response) {
            Some(Response::Samples { samples, .. }) => samples,
            _ => Vec::new(),
        }
    }

    fn report(&self, status: &PlannerStatus) {
        self.counts.set(status.counts);
    }
}
