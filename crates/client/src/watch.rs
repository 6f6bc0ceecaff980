//! The change feed: committed changes in log order.

use std::collections::VecDeque;

use futures_util::Stream;
pub use gridlog_metadata::{Change, Written};
use gridlog_metadata::{Path, decode_change, scope_of};
use gridlog_protocol::Position;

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
        Ok(Watch { feed, unread: VecDeque::new() })
    }
}

impl Watch {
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
            self.unread = self.feed.advance(|change| Some(change.to_vec())).await?.into();
        }
        let Some(&(position, ref encoded)) = self.unread.front() else { return Ok(None) };
        let (change, written) = decode_change(encoded).map_err(|_| WatchError::Unreadable)?;
        self.unread.pop_front();
        if self.unread.is_empty() {
            self.unread.shrink_to_fit();
        }
        Ok(Some(Event { position, change, written }))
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
