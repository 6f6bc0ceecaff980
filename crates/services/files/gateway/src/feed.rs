//! The change feed as a stream. The cluster is asked only as fast as the caller reads.

use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use gridlog_client::{Change, Error, Event, Failure, Watch, WatchError, Written};
use prost::Message;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use crate::budget::{Budget, Reservation};
use crate::callers::Turn;
use crate::pb::change::Op;
use crate::{pb, refusal};

const HEARTBEAT: Duration = Duration::from_secs(1);
/// A response takes no more changes once it has this much. A stream's buffer keeps the size of its
/// largest message for good.
const FULL_RESPONSE_BYTES: usize = 8 << 10;
/// The changes that any watch may hold, within what is reserved for every call.
const SMALL_ROUND_BYTES: usize = 16 << 10;
/// The changes that a busy watch may hold, while its name has memory to spare.
const LARGE_ROUND_BYTES: usize = 2 << 20;
/// The same for a watch that shares a feed, which holds the changes once for all its watches.
const SHARED_ROUND_BYTES: usize = 64 << 10;

type Response = Result<pb::WatchResponse, Status>;
pub type Responses = BoxStream<'static, Response>;

pub struct Feed {
    watch: Watch,
    memory: Budget,
    /// Pays for a large round, from before it is asked for until the caller has read it.
    large_round: Option<Reservation>,
    /// Whether the last round had any changes.
    is_busy: bool,
    _turn: Turn,
}

impl Feed {
    pub fn new(watch: Watch, memory: Budget, turn: Turn) -> Feed {
        Feed { watch, memory, large_round: None, is_busy: false, _turn: turn }
    }

    /// The rounds run in a task of their own. A round over many lanes may take long, and the stream
    /// must show meanwhile that the gateway is alive.
    pub fn into_stream(self, is_stopping: watch::Receiver<bool>) -> Responses {
        let start = pb::WatchResponse { position: self.watch.position().0, ..Default::default() };
        let (sender, responses) = mpsc::channel(1);
        tokio::spawn(self.run(sender));
        let state = (responses, is_stopping, Box::pin(sleep(2 * HEARTBEAT)), start.position);
        let rest = stream::try_unfold(
            state,
            |(mut responses, mut is_stopping, mut silence, position)| async move {
                // Putting a timer off takes no lock, unlike making one.
                silence.as_mut().reset(Instant::now() + 2 * HEARTBEAT);
                let stopped = || refusal::status(Failure::Unavailable);
                let response = tokio::select! {
                    biased;
                    _ = is_stopping.wait_for(|&it| it) => return Err(stopped()),
                    response = responses.recv() => response.ok_or_else(stopped)??,
                    () = &mut silence => {
                        pb::WatchResponse { changes: Vec::new(), position, waiting: true }
                    }
                };
                let state = (responses, is_stopping, silence, response.position);
                Ok(Some((response, state)))
            },
        );
        stream::iter([Ok(start)]).chain(rest).boxed()
    }

    /// Ends after an error, or when the stream is dropped.
    async fn run(mut self, sender: mpsc::Sender<Response>) {
        while let Ok(room) = sender.reserve().await {
            let response = tokio::select! {
                () = sender.closed() => return,
                response = self.next() => response.map_err(status),
            };
            let has_failed = response.is_err();
            room.send(response);
            if has_failed {
                return;
            }
        }
    }

    async fn next(&mut self) -> Result<pb::WatchResponse, WatchError> {
        let (due, mut changes, mut bytes) = (Instant::now() + HEARTBEAT, Vec::new(), 0);
        while changes.is_empty() && Instant::now() < due
            || self.watch.has_unread() && bytes < FULL_RESPONSE_BYTES
        {
            if let Some(change) = self.poll().await?.map(pb::Change::from) {
                bytes += change.encoded_len();
                changes.push(change);
            }
        }
        Ok(pb::WatchResponse { changes, position: self.watch.position().0, waiting: false })
    }

    /// A watch that cannot pay for a large round takes a small one, so it neither fails nor waits.
    async fn poll(&mut self) -> Result<Option<Event>, WatchError> {
        if !self.watch.has_unread() {
            let bytes =
                if self.watch.is_sharing() { SHARED_ROUND_BYTES } else { LARGE_ROUND_BYTES };
            self.large_round
                .take_if(|it| !self.is_busy || it.bytes() != bytes || !self.memory.has_spare(0));
            if self.is_busy && self.large_round.is_none() {
                self.large_round = self.memory.reserve_spare(bytes);
            }
            let paid = self.large_round.as_ref().map(Reservation::bytes);
            self.watch.limit_memory(paid.unwrap_or(SMALL_ROUND_BYTES));
        }
        let event = self.watch.poll().await?;
        self.is_busy = event.is_some();
        Ok(event)
    }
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

impl From<Written> for pb::Written {
    fn from(Written { group, mtime_ms, data, xattrs, aftermath }: Written) -> pb::Written {
        let removed = xattrs.iter().filter(|(_, value)| value.is_none());
        let remove_xattrs = removed.map(|(name, _)| name.clone()).collect();
        let xattrs = xattrs.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
        let [entry, exchanged] =
            [aftermath.entry, aftermath.exchanged].map(|it| it.map(Into::into));
        pb::Written {
            group,
            mtime_ms,
            data,
            xattrs,
            remove_xattrs,
            entry,
            exchanged,
            dropped_id: aftermath.dropped_id,
        }
    }
}

impl From<Event> for pb::Change {
    fn from(Event { position, change, written }: Event) -> pb::Change {
        let written = (written != Written::default()).then(|| written.into());
        let of = |op: Op, path| pb::Change {
            position: position.0,
            op: op.into(),
            path,
            written,
            ..pb::Change::default()
        };
        match change {
            Change::Mkdir { path, id } => pb::Change { id, ..of(Op::Mkdir, path) },
            Change::Symlink { path, id } => pb::Change { id, ..of(Op::Symlink, path) },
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
            Change::Txn { path, steps } => {
                let step = |(change, written)| Event { position, change, written }.into();
                pb::Change { steps: steps.into_iter().map(step).collect(), ..of(Op::Txn, path) }
            }
            Change::Exchange { from, to } => pb::Change {
                to: to.unwrap_or_default(),
                ..of(Op::Exchange, from.unwrap_or_default())
            },
            Change::DeleteAll { path } => of(Op::DeleteAll, path),
            Change::MkdirAll { path, id, parents } => {
                pb::Change { id, parents, ..of(Op::MkdirAll, path) }
            }
            Change::TrashSet { path, keep_s } => pb::Change { keep_s, ..of(Op::TrashSet, path) },
            Change::Undelete { path, id } => pb::Change { id, ..of(Op::Undelete, path) },
            Change::Import { path, created } => pb::Change { created, ..of(Op::Import, path) },
        }
    }
}
