//! How other threads reach the event loop.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use gridlog_protocol::disk::DiskEvent;
use gridlog_protocol::wire::planner::PlannerStatus;
use gridlog_protocol::{BackupPlaces, Membership};
use gridlog_transport::Waker;
use tokio::sync::oneshot;

use crate::NodeError;
use crate::snapshot::Snapshot;

#[allow(clippy::large_enum_variant, reason = "a box would be an allocation in every round")]
pub enum News {
    /// What came of one run of the vote log, and how long that took.
    Disk(Vec<DiskEvent>, Duration),
    Replica(gridlog_replica::Event),
    Observe(oneshot::Sender<Snapshot>),
    /// The planner's latest status, or `None` once it has stopped.
    Planned(Option<PlannerStatus>),
    ShowMembership(oneshot::Sender<Arc<Membership>>),
    /// A later membership than the node's, from one of its [seeds](crate::seeds).
    MembershipFound(Arc<Membership>),
    /// The places of backups that a peer has.
    PlacesFound(BackupPlaces),
    /// All the places of backups that are now on disk.
    PlacesSaved(BackupPlaces),
    Stop,
    Failed(NodeError),
}

/// Posting never blocks. The queue is bounded all the same: news answers the loop's own jobs, or
/// one of a fixed number of HTTP connections, or comes from the planner, seeds or peers a few times a second.
#[derive(Clone)]
pub struct Post {
    sender: Sender<News>,
    waker: Waker,
}

pub fn inbox(waker: Waker) -> (Post, Receiver<News>) {
    let (sender, receiver) = mpsc::channel();
    (Post { sender, waker }, receiver)
}

impl Post {
    /// News for a loop that has ended is dropped.
    pub fn send(&self, news: News) {
        if self.sender.send(news).is_ok() {
            self.waker.wake();
        }
    }
}
