//! Runs a service's planner, on a thread of its own, for as long as this node leads.
//!
//! The planner is a client like any other, with the node's certificate. The node knows nothing of
//! what it plans. Leadership only makes it usual for exactly one to run: two must do no harm.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use gridlog_log_client::Cluster;
use gridlog_protocol::wire::planner::PlannerStatus;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::inbox::{News, Post};

/// Makes a future that plans until it is dropped, and publishes its status through the callback.
pub type Planner = fn(Cluster, Publish) -> Pin<Box<dyn Future<Output = ()>>>;
pub type Publish = Box<dyn Fn(&PlannerStatus) + Send + Sync>;

const POLL: Duration = Duration::from_secs(1);
/// Every change of membership is a short election, which should not cost the planner its history.
const POLLS_BEFORE_STOPPING: u32 = 3;

pub fn spawn(planner: Planner, cluster: Cluster, post: Post) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let work = move || runtime.block_on(plan_while_leading(planner, cluster, post));
    std::thread::Builder::new().name("planner".into()).spawn(work).map(drop)
}

async fn plan_while_leading(planner: Planner, cluster: Cluster, post: Post) {
    loop {
        loop {
            match leads_after_a_pause(&post).await {
                Some(true) => break,
                Some(false) => {}
                None => return,
            }
        }
        let to_node = post.clone();
        let publish =
            move |status: &PlannerStatus| to_node.send(News::Planned(Some(status.clone())));
        tokio::select! {
            () = planner(cluster.clone(), Box::new(publish)) => {}
            () = until_deposed(&post) => {}
        }
        post.send(News::Planned(None));
    }
}

async fn until_deposed(post: &Post) {
    let mut misses = 0;
    while misses < POLLS_BEFORE_STOPPING {
        misses = if leads_after_a_pause(post).await == Some(true) { 0 } else { misses + 1 };
    }
}

/// `None` once the node has ended.
async fn leads_after_a_pause(post: &Post) -> Option<bool> {
    sleep(POLL).await;
    let (observer, snapshot) = oneshot::channel();
    post.send(News::Observe(observer));
    Some(snapshot.await.ok()?.status.leader.is_some_and(|leader| leader.leading))
}
