//! The change feed as a stream. The cluster is asked only as fast as the caller reads.

use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use gridlog_client::{Change, Error, Event, Failure, Watch, WatchError};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::Instant;
use tonic::{Code, Status};

use crate::budget::{Budget, Reservation};
use crate::pb::change::Op;
use crate::{pb, refusal};

/// With the longest paths, this is half of the 4 MiB that gRPC libraries accept by default.
const CHANGES_IN_A_MESSAGE: usize = 256;
const HEARTBEAT: Duration = Duration::from_secs(1);
/// The most that a page of the feed takes once it is decoded, which is when its changes are smallest.
const DECODED_PAGE_BYTES: usize = 2 << 20;

pub type Responses = BoxStream<'static, Result<pb::WatchResponse, Status>>;

pub struct Feed {
    pub watch: Watch,
    pub is_stopping: watch::Receiver<bool>,
    pub memory: Budget,
    /// Pays for the rest of a page while it waits for the caller to read.
    pub unread: Option<Reservation>,
    pub _turn: OwnedSemaphorePermit,
}

impl Feed {
    pub fn into_stream(self) -> Responses {
        let start = pb::WatchResponse { changes: Vec::new(), position: self.watch.position().0 };
        let rest = stream::try_unfold(self, |mut feed| async {
            let response = tokio::select! {
                biased;
                _ = feed.is_stopping.wait_for(|&it| it) => Err(Failure::Unavailable.into()),
                response = next(&mut feed.watch) => response,
            };
            let response = response.map_err(status)?;
            feed.pay_for_unread().map_err(refusal::status)?;
            Ok(Some((response, feed)))
        });
        stream::iter([Ok(start)]).chain(rest).boxed()
    }

    fn pay_for_unread(&mut self) -> Result<(), Failure> {
        match (self.watch.has_unread(), &self.unread) {
            (true, None) => self.unread = Some(self.memory.reserve(DECODED_PAGE_BYTES)?),
            (true, Some(_)) => {}
            (false, _) => self.unread = None,
        }
        Ok(())
    }
}

async fn next(watch: &mut Watch) -> Result<pb::WatchResponse, WatchError> {
    let (due, mut changes) = (Instant::now() + HEARTBEAT, Vec::new());
    while changes.is_empty() && Instant::now() < due {
        changes.extend(watch.poll().await?.map(pb::Change::from));
    }
    while watch.has_unread() && changes.len() < CHANGES_IN_A_MESSAGE {
        changes.push(watch.next().await?.into());
    }
    Ok(pb::WatchResponse { changes, position: watch.position().0 })
}

pub fn status(error: WatchError) -> Status {
    match error {
        WatchError::Trimmed { .. } => refusal::named("trimmed", Code::OutOfRange, error),
        WatchError::Future { .. } => refusal::named("future", Code::OutOfRange, error),
        WatchError::InvalidPath => refusal::named("invalid", Code::InvalidArgument, error),
        WatchError::Failed(failure) => refusal::status(failure),
        WatchError::Unreadable => refusal::status(Error::Unreadable),
    }
}

impl From<Event> for pb::Change {
    fn from(Event { position, change }: Event) -> pb::Change {
        let of = |op: Op, path| pb::Change {
            position: position.0,
            op: op.into(),
            path,
            ..pb::Change::default()
        };
        match change {
            Change::Mkdir { path, id } => pb::Change { id, ..of(Op::Mkdir, path) },
            Change::Create { path, id, size } => {
                pb::Change { id, size: Some(size), ..of(Op::Create, path) }
            }
            Change::SetAttr { path, version, size, mode, owner } => {
                pb::Change { version, size, mode, owner, ..of(Op::SetAttr, path) }
            }
            Change::Delete { path } => of(Op::Delete, path),
            Change::Rename { from, to } => pb::Change {
                to: to.unwrap_or_default(),
                ..of(Op::Rename, from.unwrap_or_default())
            },
            Change::LeaseAcquire { path, token } => {
                pb::Change { token, ..of(Op::LeaseAcquire, path) }
            }
            Change::LeaseRenew { path, token } => pb::Change { token, ..of(Op::LeaseRenew, path) },
            Change::LeaseRelease { path, token } => {
                pb::Change { token, ..of(Op::LeaseRelease, path) }
            }
            Change::QuotaSet { path, names, bytes } => {
                pb::Change { names, bytes, ..of(Op::QuotaSet, path) }
            }
            Change::Import { path, created } => pb::Change { created, ..of(Op::Import, path) },
        }
    }
}
