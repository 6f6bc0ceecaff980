//! Lets the followers that wait at the end of one stream share one follower's polling.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use gridlog_stream::{Error, Page, Streams};
use parking_lot::Mutex;

type NextPage = BoxFuture<'static, Result<Arc<Page>, Error>>;

/// The waits of one name's callers, by stream and position.
#[derive(Default)]
pub struct Followers(Mutex<HashMap<(String, u64), WeakShared<NextPage>>>);

impl Followers {
    /// Waits for the records from `end` on. The caller must have seen the stream end there during its
    /// call. The page was then read after that, whoever asked for it, and so is not stale.
    pub fn next_page(&self, streams: &Streams, stream: &str, end: u64) -> Shared<NextPage> {
        let (mut waits, key) = (self.0.lock(), (stream.to_owned(), end));
        let joined = waits.get(&key).and_then(WeakShared::upgrade);
        if let Some(wait) = joined.filter(|it| !matches!(it.peek(), Some(Err(_)))) {
            return wait;
        }
        if waits.len() == waits.capacity() {
            waits.retain(|_, wait| wait.upgrade().is_some());
        }
        let mut follower = streams.follow(stream, Some(end));
        let wait = async move { follower.next().await.map(Arc::new) }.boxed().shared();
        waits.insert(key, wait.downgrade().expect("it has not been polled"));
        wait
    }
}
