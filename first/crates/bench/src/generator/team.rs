//! The generator threads of one process.

use std::sync::Arc;
use std::{io, thread};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use gridlog_client::Cluster;
use gridlog_cluster::Config;
use tokio::sync::{mpsc, oneshot};
use tokio::task::LocalSet;

use super::worker::Worker;
use super::{Plan, Trial};
use crate::tally::Tally;
use crate::traffic::{FileTraffic, KeyTraffic, Shared, Traffic};

const STOPPED: &str = "a generator thread has stopped";

type Order = (Trial, oneshot::Sender<io::Result<Tally>>);

/// Its threads end when it is dropped.
pub struct Team {
    threads: Vec<mpsc::Sender<Order>>,
}

impl Team {
    pub async fn start(config: &Config, plan: &Plan) -> Result<Team> {
        let cluster = Cluster::new(config)?;
        let plans = plan.split(plan.threads.min(plan.connections));
        let threads = match &plan.workload.keys {
            Some(keys) => {
                let start = |plan: Plan| spawn(&cluster, KeyTraffic::new(keys, plan.seed), plan);
                try_join_all(plans.map(start)).await?
            }
            None => {
                let shared = Shared::new(&plan.workload);
                // The names are fresh even when the seed is not, or a repeat would find them taken.
                let traffic = |seed| FileTraffic::new(Arc::clone(&shared), seed, rand::random());
                try_join_all(plans.map(|plan| spawn(&cluster, traffic(plan.seed), plan))).await?
            }
        };
        Ok(Team { threads })
    }

    pub async fn run(&mut self, trial: Trial) -> Result<Tally> {
        let each = trial.split(self.threads.len());
        let tallies = self.threads.iter().map(|thread| async move {
            let (reply, tally) = oneshot::channel();
            thread.send((each, reply)).await.ok().context(STOPPED)?;
            anyhow::Ok(tally.await.context(STOPPED)??)
        });
        Ok(trial.sum(&try_join_all(tallies).await?))
    }
}

/// Returns once the thread's sessions are open.
async fn spawn<T>(cluster: &Cluster, traffic: T, plan: Plan) -> Result<mpsc::Sender<Order>>
where
    T: Traffic + Send + 'static,
{
    let (orders, mut inbox) = mpsc::channel::<Order>(1);
    let (report, connected) = oneshot::channel();
    let cluster = cluster.clone();
    // A reply can only fail to be sent when the team has been dropped, which also ends the loop.
    let work = async move || {
        let mut worker = match Worker::connect(&cluster, plan, traffic).await {
            Ok(worker) => worker,
            Err(error) => return drop(report.send(Err(error))),
        };
        let _ = report.send(Ok(()));
        while let Some((trial, reply)) = inbox.recv().await {
            let _ = reply.send(worker.run(trial).await);
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread = thread::Builder::new().name("generator".into());
    thread.spawn(move || LocalSet::new().block_on(&runtime, work()))?;
    connected.await.context(STOPPED)??;
    Ok(orders)
}
