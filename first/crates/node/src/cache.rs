//! Keeps the latest membership on disk for the next start, without holding up the loop.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use gridlog_protocol::Membership;
use gridlog_storage::DataDir;

use crate::NodeError;
use crate::inbox::{News, Post};

/// It holds the data folder's lock. Dropping it waits for the last write.
pub struct MembershipCache {
    updates: Option<Sender<Arc<Membership>>>,
    thread: Option<JoinHandle<DataDir>>,
}

impl MembershipCache {
    pub fn spawn(dir: DataDir, post: Post) -> io::Result<MembershipCache> {
        let (updates, queue) = mpsc::channel::<Arc<Membership>>();
        let thread = thread::Builder::new().name("membership".into()).spawn(move || {
            if let Err(error) = queue.iter().try_for_each(|latest| dir.cache_membership(&latest)) {
                post.send(News::Failed(NodeError::Cache(error)));
            }
            dir
        })?;
        Ok(MembershipCache { updates: Some(updates), thread: Some(thread) })
    }

    pub fn keep(&self, membership: Arc<Membership>) {
        // If the thread has gone, its reason is in the inbox.
        self.updates.iter().for_each(|updates| _ = updates.send(membership.clone()));
    }
}

impl Drop for MembershipCache {
    fn drop(&mut self) {
        self.updates = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
