//! Questions and orders for single nodes, and what operators' tools make of them.

mod survey;
mod verify;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use gridlog_protocol::frontend::{Admin, Refusal, Request, Response};
use gridlog_protocol::status::Status;
use gridlog_protocol::{Membership, NodeId, PartitionId, Route, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting, WireError};
use rand::seq::SliceRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep_until};

pub use self::survey::{NodeReport, Survey, status};
pub use self::verify::{ShardVerdict, Verdict, verify};
use crate::{Cluster, Failure};

/// How long a node may take over a question.
pub const PATIENCE: Duration = Duration::from_secs(1);
const SEEDS_AT_ONCE: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("no answer in time")]
    TimedOut,
    /// The order had no effect.
    #[error("{0}")]
    Refused(String),
    #[error("the node gave an answer to some other question; run matching releases of gridlog")]
    Unexpected,
    #[error("no node answers; start the cluster, or correct the addresses in its configuration")]
    Unreachable,
}

/// The membership that some node has, or a later one if that was known before.
pub async fn membership(cluster: &Cluster) -> Result<Arc<Membership>, Error> {
    let directory = cluster.directory();
    let known = directory.membership();
    let members = known.iter().flat_map(|known| known.nodes.values()).map(|member| &member.address);
    let mut addresses: Vec<_> = members.chain(&directory.seeds).cloned().collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses.shuffle(&mut rand::rng());
    // Usually the first answers, and the rest are never asked.
    let hedge = Instant::now() + directory.settings.patience / 2;
    let mut answers = stream::iter(addresses.into_iter().enumerate())
        .map(|(rank, address)| async move {
            if rank > 0 {
                sleep_until(hedge).await;
            }
            membership_at(cluster, &address).await
        })
        .buffer_unordered(SEEDS_AT_ONCE);
    while let Some(answer) = answers.next().await {
        if answer.is_ok() {
            return directory.membership().ok_or(Error::Unexpected);
        }
    }
    Err(Error::Unreachable)
}

/// Asks one node for its membership, and teaches it to the cluster's directory.
async fn membership_at(cluster: &Cluster, address: &str) -> Result<(), Error> {
    let request = Request::Membership { tag: Tag(0) };
    let Response::Membership { membership, .. } =
        ask(cluster, address, None, &request, PATIENCE).await?
    else {
        return Err(Error::Unexpected);
    };
    cluster.directory().learn(membership);
    Ok(())
}

/// `node` must be in `membership`, here and below.
pub async fn node_status(
    cluster: &Cluster,
    membership: &Membership,
    node: NodeId,
) -> Result<Status, Error> {
    match order(cluster, membership, node, Admin::Status, PATIENCE).await? {
        Response::Status { status, .. } => Ok(*status),
        _ => Err(Error::Unexpected),
    }
}

/// Tells an acceptor that its disk was not rolled back.
pub async fn vouch(
    cluster: &Cluster,
    membership: &Membership,
    acceptor: NodeId,
) -> Result<(), Error> {
    done(order(cluster, membership, acceptor, Admin::Vouch, PATIENCE * 5).await?)
}

/// Has the active `leader` of the `present` membership make `next` the membership.
///
/// If no answer comes, the change may or may not be made: look at the membership.
pub async fn reconfigure(
    cluster: &Cluster,
    present: &Membership,
    leader: NodeId,
    next: Membership,
    timeout: Duration,
) -> Result<(), Error> {
    done(order(cluster, present, leader, Admin::Reconfigure(Arc::new(next)), timeout).await?)
}

/// Waits until a write succeeds, and a read on every shard.
///
/// It changes nothing, for every state machine rejects a command that it cannot decode.
pub async fn wait_ready(cluster: &Cluster, timeout: Duration) -> Result<(), Failure> {
    let client = cluster.client().with_timeout(timeout);
    // A denial comes from a cluster that is serving.
    let served = |outcome| match outcome {
        Ok(_) | Err(Failure::Denied) => Ok(()),
        Err(_) => Err(Failure::Unavailable),
    };
    served(client.write(Route::One(PartitionId(0)), &[u8::MAX]).await)?;
    let membership = cluster.directory().membership().ok_or(Failure::Unavailable)?;
    for shard in membership.shards() {
        let mut partitions = (0..=u16::MAX).map(PartitionId);
        if let Some(partition) = partitions.find(|&it| membership.placement.shard_of(it) == shard) {
            served(client.read(partition, &[u8::MAX]).await)?;
        }
    }
    Ok(())
}

fn done(response: Response<'_>) -> Result<(), Error> {
    match response {
        Response::Done { outcome, .. } => outcome.map_err(Error::Refused),
        _ => Err(Error::Unexpected),
    }
}

async fn order(
    cluster: &Cluster,
    membership: &Membership,
    node: NodeId,
    order: Admin,
    timeout: Duration,
) -> Result<Response<'static>, Error> {
    let (address, request) =
        (&membership.nodes[&node].address, Request::Admin { tag: Tag(0), order });
    ask(cluster, address, Some(node), &request, timeout).await
}

/// One request and its response, on a connection of their own.
async fn ask(
    cluster: &Cluster,
    address: &str,
    node: Option<NodeId>,
    request: &Request<'_>,
    timeout: Duration,
) -> Result<Response<'static>, Error> {
    let mut bytes = Vec::with_capacity(16 << 10);
    Greeting::client(cluster.directory().cluster, node).append(&mut bytes);
    frame::append(&codec::encode(request), &mut bytes);
    let exchange = async {
        let mut stream = cluster.connect(address).await?;
        stream.write_all(&bytes).await?;
        stream.flush().await?;
        let (mut reader, mut answer) = (CallerReader::default(), None);
        loop {
            bytes.clear();
            if stream.read_buf(&mut bytes).await? == 0 {
                return Err(io::Error::other("the node closed the connection").into());
            }
            reader.feed(&bytes, |frame| {
                for response in codec::decode_each(frame) {
                    answer = answer.take().or(owned(response?));
                }
                Ok(())
            })?;
            if let Some(answer) = answer {
                return answer;
            }
        }
    };
    tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(Error::TimedOut))
}

/// `None` for what a node may send unasked.
fn owned(response: Response<'_>) -> Option<Result<Response<'static>, Error>> {
    Some(match response {
        Response::Welcome { .. } => return None,
        Response::Membership { tag, membership } => Ok(Response::Membership { tag, membership }),
        Response::Status { tag, status } => Ok(Response::Status { tag, status }),
        Response::Done { tag, outcome } => Ok(Response::Done { tag, outcome }),
        Response::Refused { why: Refusal::Denied, .. } => {
            Err(Error::Refused("denied: this takes an operator's certificate".into()))
        }
        Response::Refused { why, .. } => Err(Error::Refused(format!("refused: {why:?}"))),
        Response::Result { .. } | Response::SessionOpened { .. } => Err(Error::Unexpected),
    })
}
