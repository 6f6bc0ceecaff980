//! How other threads reach the event loop.

use std::sync::mpsc::{self, Receiver, Sender};

use gridlog_protocol::disk::DiskEvent;
use gridlog_protocol::replica;
use gridlog_transport::Waker;
use tokio::sync::oneshot;

use crate::NodeError;
use crate::monitor::Snapshot;

pub enum News {
    Disk(DiskEvent),
    Replica(replica::Event),
    Observe(oneshot::Sender<Snapshot>),
    Stop,
    Failed(NodeError),
}

/// Posting never blocks. The queue is bounded all the same: news answers the loop's own jobs, or
/// one of a fixed number of HTTP connections.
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
