//! The change feed: committed changes in log order.

mod path_index;
mod recent;
mod shared;

use std::collections::VecDeque;

use futures_util::Stream;
use gridlog_machine::parts::ChangeFeed;
pub use gridlog_metadata::{Change, Written};
use gridlog_metadata::{Path, decode_change, scope_of};
use gridlog_protocol::Position;

use self::shared::Member;
pub use self::shared::SharedFeeds;
use crate::{Feed, Namespace, WatchError};

/// The changes at or below one path. The cluster keeps nothing for it, so it may be read as slowly
/// as it likes, or dropped.
///
/// ```no_run
/// # async fn example(files: gridlog_client::Namespace) -> Result<(), gridlog_client::WatchError> {
/// let mut watch = files.watch("/acme/logs", None).await?;
/// loop {
///     let event = watch.next().await?;
///     println!("{} {:?}", event.position, event.change);
/// }
/// # }
/// ```
#[derive(Debug)]
pub struct Watch {
    feed: Feed,
    /// They stay encoded, since an event takes many times as much memory.
    unread: VecDeque<(Position, Vec<u8>)>,
    member: Option<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// Rises from each event to the next, and is the same for every watcher.
    pub position: Position,
    pub change: Change,
    /// The group, time, data and extended attributes that the write gave, and what it has left.
    pub written: Written,
}

impl Namespace {
    /// Watches `path`, which need not exist, from `after` that position or else from now: every
    /// write that begins once this has returned is seen.
    pub async fn watch(&self, path: &str, after: Option<Position>) -> Result<Watch, WatchError> {
        Path::parse(path).map_err(|_| WatchError::InvalidPath)?;
        let feed = Feed::open(self.client().clone(), scope_of(path), path.into(), after).await?;
        Ok(Watch { feed, unread: VecDeque::new(), member: None })
    }
}

impl Watch {
    /// Lets it share its reads with the other watches of its volume in `feeds`. It gives the same
    /// changes, and many watches then cost the cluster about as much as one.
    pub fn sharing(self, feeds: &SharedFeeds) -> Watch {
        let path = str::from_utf8(self.feed.filter()).expect("its filter is its path");
        Watch { member: Some(feeds.join(path)), ..self }
    }

    /// Whether it is taking its changes from a shared feed at present.
    pub fn is_sharing(&self) -> bool {
        self.member.as_ref().is_some_and(Member::is_served)
    }

    /// Waits for the next change. Nothing is lost if it fails or is cancelled.
    pub async fn next(&mut self) -> Result<Event, WatchError> {
        loop {
            if let Some(event) = self.poll().await? {
                return Ok(event);
            }
        }
    }

    /// As [`next`](Self::next), but it asks the cluster at most once. After a `None`,
    /// [`position`](Self::position) may have moved on.
    pub async fn poll(&mut self) -> Result<Option<Event>, WatchError> {
        if self.unread.is_empty() {
            self.unread = self.advance().await?.into();
        }
        let Some(&(position, ref encoded)) = self.unread.front() else { return Ok(None) };
        let (change, written) = decode_change(encoded).map_err(|_| WatchError::Unreadable)?;
        self.unread.pop_front();
        if self.unread.is_empty() {
            self.unread.shrink_to_fit();
        }
        Ok(Some(Event { position, change, written }))
    }

    /// The next change at or before `last`, which the log must have reached. It does not pause
    /// between its questions.
    pub async fn next_through(&mut self, last: Position) -> Result<Option<Event>, WatchError> {
        while self.position() < last {
            self.feed.skip_pause();
            if self.unread.is_empty() {
                self.unread = self.advance().await?.into();
            } else {
                return self.poll().await;
            }
        }
        Ok(None)
    }

    /// The next changes, which may be none. It moves on only if it succeeds.
    async fn advance(&mut self) -> Result<Vec<(Position, Vec<u8>)>, WatchError> {
        let (copy, feed) = (|change: &[u8]| Some(change.to_vec()), &mut self.feed);
        let Some(member) = &mut self.member else { return feed.advance(copy).await };
        let Some(candidates) = member.next(feed.position(), feed.memory_limit()).await else {
            return feed.advance(copy).await.inspect(|_| member.start_feed());
        };
        let mut changes = Vec::new();
        for (position, change) in candidates.changes {
            let mut shown = Vec::with_capacity(change.len());
            gridlog_metadata::Namespace::show_change(feed.filter(), &change, &mut shown);
            if !shown.is_empty() {
                changes.push((position, shown));
            }
        }
        feed.skip_to(candidates.through);
        Ok(changes)
    }

    /// Bounds the changes that it fetches from now on and has yet to return. See
    /// [`Feed::limit_memory`].
    pub fn limit_memory(&mut self, bytes: usize) {
        self.feed.limit_memory(bytes);
    }

    /// Whether the next event is here already.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Where to resume so as to see exactly what this has not yet returned. It moves on even while
    /// nothing changes, so it stays good for longer than the last event's.
    pub fn position(&self) -> Position {
        self.unread.front().map_or(self.feed.position(), |(next, _)| Position(next.0 - 1))
    }

    /// A stream that never ends. It goes on after an error, which will repeat unless it is
    /// [`WatchError::Failed`].
    pub fn into_stream(self) -> impl Stream<Item = Result<Event, WatchError>> {
        futures_util::stream::unfold(self, |mut watch| async { Some((watch.next().await, watch)) })
    }
}
