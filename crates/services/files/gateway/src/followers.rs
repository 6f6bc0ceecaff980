//! Lets the followers that wait at the end of one stream share one follower's polling.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use gridlog_stream::{Error, Follower, Page};
use parking_lot::Mutex;

/// The records, if there are any, and the place after them.
type NextPage = BoxFuture<'static, Result<(Option<Arc<Page>>, Place), Error>>;

/// What a caller carries from one read's follower to the next, so that the gateway keeps nothing.
#[derive(Clone, Copy)]
pub struct Place {
    pub position: u64,
    pub last_delete: Option<u64>,
}

impl Place {
    pub fn of(follower: &Follower) -> Place {
        let position = follower.position().expect("it has had an answer");
        Place { position, last_delete: follower.last_delete() }
    }
}

/// The waits of one name's callers, by stream and position.
#[derive(Default)]
pub struct Followers(Mutex<HashMap<(String, u64), WeakShared<NextPage>>>);

impl Followers {
    /// Waits for the records from `end` on. `follower` must have seen the stream end there during the
    /// call. The page was then read after that, whoever asked for it, and so is not stale.
    pub fn next_page(&self, mut follower: Follower, stream: &str, end: u64) -> Shared<NextPage> {
        let (mut waits, key) = (self.0.lock(), (stream.to_owned(), end));
        let joined = waits.get(&key).and_then(WeakShared::upgrade);
        if let Some(wait) = joined.filter(|it| !matches!(it.peek(), Some(Err(_)))) {
            return wait;
        }
        if waits.len() == waits.capacity() {
            waits.retain(|_, wait| wait.upgrade().is_some());
        }
        let wait = async move {
            let page = follower.wait().await?;
            Ok((page.map(Arc::new), Place::of(&follower)))
        };
        let wait = wait.boxed().shared();
        waits.insert(key, wait.downgrade().expect("it has not been polled"));
        wait
    }
}
