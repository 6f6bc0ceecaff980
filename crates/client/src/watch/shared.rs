//! One feed for all the watchers of a volume.
//!
//! A task pulls the volume's changes, matches each against the watched paths once, and wakes the
//! watchers that it concerns. Sharing only ever moves a watcher's own position forward. A watcher
//! for which the shared feed is too far ahead, or has failed, asks the cluster by itself from that
//! position. So every error that a watcher reports is its own, and a slow one holds up no other.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use gridlog_metadata::api::volume_of;
use gridlog_metadata::{paths_of_change, scope_of};
use gridlog_protocol::Position;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::path_index::PathIndex;
use super::recent::{Candidates, Encoded, MOST_MATCHES, Matches, Recent};
use crate::{Client, Feed, WatchError};

/// Fewer watchers ask by themselves, since replicas then send only the changes that concern them.
const LEAST_WATCHERS: usize = 8;
/// The most memory for one volume's changes. Its watchers' limits may allow less.
const MOST_RECENT_BYTES: usize = 32 << 20;
/// One round fills at most this fraction of that memory, so a watcher may be a few rounds behind.
const ROUNDS_KEPT: usize = 4;
/// The pauses between rounds, while there are changes and while there are none. The longer one costs
/// the cluster about as many reads as [`LEAST_WATCHERS`] would make by themselves.
const PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(10));
/// Watchers that have no changes are woken this often, to move their positions on. A feed that has
/// ended is not started again any sooner.
const HEARTBEAT: Duration = Duration::from_millis(250);

/// Lets [watches](super::Watch::sharing) of one volume share their reads. Clones share them too.
#[derive(Clone, Debug)]
pub struct SharedFeeds {
    client: Client,
    groups: Arc<Mutex<HashMap<String, Weak<Group>>>>,
}

/// The watchers of one volume, or those of `/`.
#[derive(Debug)]
struct Group {
    feeds: SharedFeeds,
    top: String,
    /// It is locked before `state`, and from when a round is matched until it has been added there.
    index: Mutex<PathIndex>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    watchers: Slab<Watcher>,
    has_task: bool,
    /// It is there while the task's feed works.
    recent: Option<Recent>,
}

#[derive(Debug)]
struct Watcher {
    matches: Matches,
    /// Its part of the memory for the group's changes.
    lent_bytes: usize,
    has_news: Arc<Notify>,
}

/// A watch's place in its group.
#[derive(Debug)]
pub struct Member {
    group: Arc<Group>,
    key: usize,
    path: String,
    has_news: Arc<Notify>,
    is_served: bool,
}

impl SharedFeeds {
    /// The client must be of the watches' cluster, and may read all of their volumes.
    pub fn new(client: Client) -> SharedFeeds {
        SharedFeeds { client, groups: Arc::default() }
    }

    pub(super) fn join(&self, path: &str) -> Member {
        let (group, has_news) = (self.group_of(format!("/{}", volume_of(path))), Arc::default());
        let watcher =
            Watcher { matches: Matches::default(), lent_bytes: 0, has_news: Arc::clone(&has_news) };
        let mut index = group.index.lock();
        let key = group.state.lock().watchers.insert(watcher);
        index.insert(path, key);
        Member { group: group.clone(), key, path: path.into(), has_news, is_served: false }
    }

    fn group_of(&self, top: String) -> Arc<Group> {
        let mut groups = self.groups.lock();
        let known = groups.entry(top.clone()).or_default();
        let group = known.upgrade().unwrap_or_else(|| {
            let (index, state) = Default::default();
            Arc::new(Group { feeds: self.clone(), top, index, state })
        });
        *known = Arc::downgrade(&group);
        group
    }
}

impl Member {
    /// Waits for changes after `position`, or for a heartbeat. Gives `None` if the watcher must ask
    /// the cluster by itself. Nothing is lost if it is cancelled.
    pub async fn next(&mut self, position: Position, most_bytes: usize) -> Option<Candidates> {
        tokio::task::coop::consume_budget().await;
        let ready = self.candidates(position, most_bytes)?;
        if !ready.changes.is_empty() {
            return Some(ready);
        }
        self.has_news.notified().await;
        self.candidates(position, most_bytes)
    }

    fn candidates(&mut self, position: Position, most_bytes: usize) -> Option<Candidates> {
        let State { watchers, recent, .. } = &mut *self.group.state.lock();
        let Watcher { matches, lent_bytes, .. } = &mut watchers[self.key];
        *lent_bytes = MOST_RECENT_BYTES.min(most_bytes / 2);
        let found = recent.as_ref().and_then(|it| it.candidates(position, matches, most_bytes / 4));
        self.is_served = found.is_some();
        found
    }

    /// Whether the shared feed could serve it last time.
    pub fn is_served(&self) -> bool {
        self.is_served
    }

    /// Starts the shared feed if it is due. Call it when the cluster has just answered.
    pub fn start_feed(&self) {
        let mut state = self.group.state.lock();
        if state.watchers.len() >= LEAST_WATCHERS && !std::mem::replace(&mut state.has_task, true) {
            tokio::spawn(self.group.clone().run());
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let mut index = self.group.index.lock();
        index.remove(&self.path, self.key);
        self.group.state.lock().watchers.remove(self.key);
    }
}

impl Group {
    async fn run(self: Arc<Group>) {
        // If the cause lasts, each watcher will meet it by itself.
        _ = self.pull().await;
        self.state.lock().end_feed();
        sleep(HEARTBEAT).await;
        self.state.lock().has_task = false;
    }

    /// Goes on until too few watchers are left.
    async fn pull(&self) -> Result<(), WatchError> {
        let (client, filter) = (self.feeds.client.clone(), self.top.clone().into_bytes());
        let mut feed = Feed::open(client, scope_of(&self.top), filter, None).await?;
        feed.set_pauses(PAUSES);
        self.state.lock().recent = Some(Recent::after(feed.position()));
        let mut next_heartbeat = Instant::now();
        while let Some(most_bytes) = self.memory_for_changes() {
            feed.limit_memory(most_bytes / ROUNDS_KEPT);
            let changes = feed.advance_shared(Some).await?;
            let is_heartbeat = next_heartbeat <= Instant::now();
            if is_heartbeat {
                next_heartbeat = Instant::now() + HEARTBEAT;
            }
            let concerned = self.add_round(changes, feed.position(), most_bytes, is_heartbeat);
            concerned.iter().for_each(|has_news| has_news.notify_one());
        }
        Ok(())
    }

    fn memory_for_changes(&self) -> Option<usize> {
        let watchers = &self.state.lock().watchers;
        let lent_bytes: usize = watchers.iter().map(|(_, it)| it.lent_bytes).sum();
        (watchers.len() >= LEAST_WATCHERS).then_some(lent_bytes.min(MOST_RECENT_BYTES))
    }

    /// Returns the watchers to wake.
    fn add_round(
        &self,
        changes: Vec<Encoded>,
        through: Position,
        most_bytes: usize,
        wakes_all: bool,
    ) -> Vec<Arc<Notify>> {
        // The watchers can go on reading meanwhile.
        let (index, mut found) = (self.index.lock(), Vec::<Vec<usize>>::new());
        for (offset, (_, change)) in changes.iter().enumerate() {
            let mut note = |&key: &usize| {
                found.resize_with(found.len().max(key + 1), Vec::new);
                if found[key].len() <= MOST_MATCHES && found[key].last() != Some(&offset) {
                    found[key].push(offset);
                }
            };
            paths_of_change(change, |path| index.around(path, &mut note));
        }
        let State { watchers, recent, .. } = &mut *self.state.lock();
        let recent = recent.as_mut().expect("only this task takes it away");
        let mut concerned = Vec::new();
        for (key, Watcher { matches, has_news, .. }) in watchers {
            let offsets = found.get(key).map_or(&[][..], Vec::as_slice);
            offsets.iter().for_each(|&it| matches.push(changes[it].0, recent.next_number() + it));
            concerned.extend((wakes_all || !offsets.is_empty()).then(|| has_news.clone()));
        }
        recent.extend(changes, through, most_bytes);
        concerned
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let mut groups = self.feeds.groups.lock();
        // Another group may have taken its place already.
        if groups.get(&self.top).is_some_and(|it| it.strong_count() == 0) {
            groups.remove(&self.top);
        }
    }
}

impl State {
    fn end_feed(&mut self) {
        self.recent = None;
        for (_, watcher) in &mut self.watchers {
            watcher.matches = Matches::default();
            watcher.has_news.notify_one();
        }
    }
}
