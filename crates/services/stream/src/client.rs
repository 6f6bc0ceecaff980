//! The Rust client.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use gridlog_log_client::{Call, Client, Failure, Identity};
use gridlog_machine::{LogFormat, MachineId, MachineMismatch, PartitionId, Route, codec};
use gridlog_protocol::Seq;
use gridlog_protocol::wire::frontend::NO_FLOOR;

use crate::api::{Answer, Info, MAX_PAGE_BYTES, Op, Rejection, Request, WhenFull};
use crate::batch::{Batch, unpack};
use crate::store::Store;

/// A follower that has caught up asks again after the first of these, and doubles its wait up to
/// the second for as long as nothing comes.
const FOLLOW_WAIT: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(16);
/// A follower that is behind reads up to this many pages at once.
const PAGES_AT_ONCE: usize = 6;
/// It asks only for as many as should arrive in this time. Pages that time out would still fill its link.
const READ_AHEAD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The service refused the request, which changed nothing.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The request got no answer. The failure says whether a write may have happened.
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the answer cannot be read, so a write may have happened; check the versions")]
    Unreadable,
}

impl Error {
    /// The name that scripts and gateways use, such as `trimmed`.
    pub fn name(&self) -> &'static str {
        match self {
            Error::Rejected(rejection) => rejection.into(),
            Error::Failed(failure) => failure.into(),
            Error::Unreadable => Failure::Unknown.into(),
        }
    }
}

/// A client of a cluster of streams. Clones share one session and its connections.
///
/// Every write runs at most once, however often it has to be sent. Appends that are in flight
/// together may take effect in any order, so a writer that needs its own order waits for each
/// append, and puts all the records that have come meanwhile into the next [`Batch`].
#[derive(Clone, Debug)]
pub struct Streams {
    pub(crate) client: Client,
    pub(crate) numbered: Option<(Identity, Seq)>,
}

impl Streams {
    /// Fails if the client's cluster runs another state machine.
    pub fn new(client: Client) -> Result<Streams, MachineMismatch> {
        client.machine().map(|found| found.must_be(MachineId::of::<Store>())).transpose()?;
        Ok(Streams { client, numbered: None })
    }

    /// The client for one write that any process may repeat, and that still runs at most once. Its
    /// session comes from [`Client::open_session`].
    pub fn with_identity(&self, identity: Identity) -> Streams {
        self.with_identity_above(NO_FLOOR, identity)
    }

    /// The same, and lets the cluster forget the results of the session's writes below `floor`.
    pub fn with_identity_above(&self, floor: Seq, identity: Identity) -> Streams {
        Streams { client: self.client.clone(), numbered: Some((identity, floor)) }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Appends all of the batch or none of it, and gives the positions of its records. The first
    /// append makes the stream.
    pub async fn append(&self, stream: &str, batch: &Batch) -> Result<Range<u64>, Error> {
        self.append_if(stream, None, batch).await
    }

    /// As [`append`](Self::append). With `end`, it succeeds only if the stream ends there.
    pub async fn append_if(
        &self,
        stream: &str,
        end: Option<u64>,
        batch: &Batch,
    ) -> Result<Range<u64>, Error> {
        let result = self.send(stream, Op::Append { if_end: end, packed: batch.packed() }).await?;
        let Answer::Appended { first } = decode(&result)? else { return Err(Error::Unreadable) };
        Ok(first..first + batch.len())
    }

    /// Reads up to a mebibyte of records, from a position or else from the oldest that is kept. The
    /// page is empty only at the end of the stream.
    pub async fn read(&self, stream: &str, from: Option<u64>) -> Result<Page, Error> {
        self.read_up_to(stream, from, MAX_PAGE_BYTES).await
    }

    /// As [`read`](Self::read), with a lower limit. The page has one record even if that is larger.
    pub async fn read_up_to(
        &self,
        stream: &str,
        from: Option<u64>,
        max_bytes: u32,
    ) -> Result<Page, Error> {
        Page::of(self.send(stream, Op::Read { from, max_bytes }).await?)
    }

    /// Follows a stream from a position, or else from the oldest that is kept. The stream need not
    /// exist yet.
    pub fn follow(&self, stream: &str, from: Option<u64>) -> Follower {
        Follower {
            streams: self.clone(),
            stream: stream.into(),
            next: from,
            last_delete: None,
            backlog: None,
            ahead: VecDeque::new(),
            time_per_page: Duration::ZERO,
        }
    }

    /// Drops the records before a position. It is no error if they are gone already.
    pub async fn trim(&self, stream: &str, before: u64) -> Result<Info, Error> {
        self.info_after(stream, Op::Trim { before }).await
    }

    /// Changes what is given of a stream's retention, and makes the stream if it is new.
    pub async fn retain(
        &self,
        stream: &str,
        max_bytes: Option<u64>,
        when_full: Option<WhenFull>,
    ) -> Result<Info, Error> {
        self.info_after(stream, Op::Retain { max_bytes, when_full }).await
    }

    /// Drops a stream's records and retention. With `end`, it does so only if the stream ends there.
    /// If the stream is made again, its positions go on from where it ended.
    pub async fn delete(&self, stream: &str, end: Option<u64>) -> Result<(), Error> {
        match decode(&self.send(stream, Op::Delete { if_end: end }).await?)? {
            Answer::Deleted => Ok(()),
            _ => Err(Error::Unreadable),
        }
    }

    pub async fn info(&self, stream: &str) -> Result<Info, Error> {
        self.info_after(stream, Op::Info).await
    }

    async fn info_after(&self, stream: &str, op: Op<'_>) -> Result<Info, Error> {
        match decode(&self.send(stream, op).await?)? {
            Answer::Info(info) => Ok(info),
            _ => Err(Error::Unreadable),
        }
    }

    async fn send(&self, stream: &str, op: Op<'_>) -> Result<Vec<u8>, Error> {
        let request = Request { stream, op };
        self.send_to(request.partition(), request).await
    }

    pub(crate) async fn send_to(
        &self,
        partition: PartitionId,
        request: Request<'_>,
    ) -> Result<Vec<u8>, Error> {
        let bytes = &codec::encode(&request.checked()?);
        let route = Route::One(partition);
        let call = match self.numbered {
            _ if request.is_read() => Call::Read { partition, query: bytes },
            None => Call::Write { route, width: 1, command: bytes },
            Some((identity, floor)) => {
                Call::WriteAs { identity, floor, route, width: 1, command: bytes }
            }
        };
        Ok(self.client.call(call).await?)
    }
}

pub(crate) fn decode(answer: &[u8]) -> Result<Answer<'_>, Error> {
    match codec::decode(answer).map_err(|_| Error::Unreadable)? {
        Answer::Rejected(rejection) => Err(rejection.into()),
        answer => Ok(answer),
    }
}

/// Consecutive records of one stream.
#[derive(Clone, Debug)]
pub struct Page {
    /// The positions of the records. The next page begins at `positions.end`.
    pub positions: Range<u64>,
    /// The position that the stream's next record was to get, when the page was read.
    pub end: u64,
    answer: Vec<u8>,
    records_at: usize,
}

impl Page {
    fn of(answer: Vec<u8>) -> Result<Page, Error> {
        let Answer::Page { first, next, end, packed } = decode(&answer)? else {
            return Err(Error::Unreadable);
        };
        Ok(Page { positions: first..next, end, records_at: answer.len() - packed.len(), answer })
    }

    /// Each record, with its position.
    pub fn records(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let records = unpack(&self.answer[self.records_at..]);
        self.positions.clone().zip(records.map(|record| record.bytes))
    }

    fn starting_at(mut self, position: u64) -> Page {
        let skipped = (self.positions.start..position).zip(unpack(&self.answer[self.records_at..]));
        self.records_at += skipped.map(|(_, record)| record.packed.len()).sum::<usize>();
        self.positions.start = position;
        self
    }

    fn backlog(&self) -> Option<Backlog> {
        let Range { start, end } = self.positions;
        (start < end && end < self.end)
            .then(|| Backlog { positions: end..self.end, records_in_a_page: end - start })
    }
}

/// Gives every record of a stream once, in order. The cluster keeps nothing for it.
#[derive(Debug)]
pub struct Follower {
    streams: Streams,
    stream: String,
    next: Option<u64>,
    /// Set while it waits for the stream to be made. See [`Op::Follow`].
    last_delete: Option<u64>,
    /// Set if the last page did not reach the stream's end.
    backlog: Option<Backlog>,
    /// Pages that have been read early, in order. They may overlap, and have gaps between them.
    ahead: VecDeque<Page>,
    /// Of the last read, or of the last few that were made at once.
    time_per_page: Duration,
}

#[derive(Debug)]
struct Backlog {
    positions: Range<u64>,
    /// How many records the last page had, which was full.
    records_in_a_page: u64,
}

impl Follower {
    /// Waits for the next records. After a [`Failure`], or if the future is dropped, nothing is
    /// lost: call it again. It gives [`Rejection::Trimmed`] or [`Rejection::Deleted`] if records
    /// went before it had read them.
    pub async fn next(&mut self) -> Result<Page, Error> {
        if let Some(backlog) = self.backlog.take().filter(|_| self.ahead.is_empty()) {
            let began = Instant::now();
            self.ahead = self.read_ahead(backlog).await;
            self.time_per_page = began.elapsed() / self.ahead.len().max(1) as u32;
        }
        if let Some(page) = self.take_ahead() {
            return Ok(page);
        }
        loop {
            if let Some(page) = self.wait().await? {
                return Ok(page);
            }
        }
    }

    /// Polls until its [position](Self::position) changes. That gives no records if the position at
    /// which the stream will be made has risen, as it may when deleted streams are forgotten.
    pub async fn wait(&mut self) -> Result<Option<Page>, Error> {
        let (before, mut wait) = (self.next, FOLLOW_WAIT.start);
        loop {
            let page = self.poll().await?.filter(|page| !page.positions.is_empty());
            if self.next != before {
                return Ok(page);
            }
            tokio::time::sleep(wait).await;
            wait = (wait * 2).min(FOLLOW_WAIT.end);
        }
    }

    /// Asks once, without waiting. The page may be empty, and is `None` until the stream exists.
    pub async fn poll(&mut self) -> Result<Option<Page>, Error> {
        let (from, began) = (self.next, Instant::now());
        // A new client may take over a `last_delete` before it has learned the format.
        let can_follow =
            self.last_delete.is_some() || self.streams.client.format() >= Some(LogFormat::V5);
        let op = match can_follow {
            true => Op::Follow { from, last_delete: self.last_delete },
            false => Op::Read { from, max_bytes: MAX_PAGE_BYTES },
        };
        let outcome = self.streams.send(&self.stream, op).await;
        self.time_per_page = began.elapsed();
        let (answer, is_at) = (outcome?, |end| from.is_none_or(|from| from == end));
        let (next, last_delete, page) = match decode(&answer) {
            Ok(Answer::Page { next, .. }) => (next, None, Some(Page::of(answer)?)),
            Ok(Answer::Absent { end, last_delete }) => (end, Some(last_delete), None),
            Ok(_) => return Err(Error::Unreadable),
            Err(Error::Rejected(Rejection::NotFound)) if is_at(0) => (0, None, None),
            Err(Error::Rejected(Rejection::Deleted { end })) if is_at(end) => (end, None, None),
            Err(error) => return Err(error),
        };
        self.last_delete = last_delete;
        (self.next, self.backlog) = (Some(next), page.as_ref().and_then(Page::backlog));
        Ok(page)
    }

    /// Guesses where each page of the backlog begins. It ignores failures, since an ordinary read
    /// meets them again when it gets there.
    async fn read_ahead(
        &self,
        Backlog { positions, records_in_a_page }: Backlog,
    ) -> VecDeque<Page> {
        // A gap would cost another trip, so the pages overlap a little.
        let starts = positions.step_by((records_in_a_page - records_in_a_page / 32) as usize);
        let read = |from| self.streams.read(&self.stream, Some(from));
        let pages = READ_AHEAD.div_duration_f32(self.time_per_page) as usize;
        join_all(starts.take(pages.clamp(1, PAGES_AT_ONCE)).map(read))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    fn take_ahead(&mut self) -> Option<Page> {
        let next = self.next?;
        self.ahead.retain(|page| page.positions.end > next);
        let page = self.ahead.pop_front_if(|page| page.positions.start <= next)?;
        (self.next, self.backlog) = (Some(page.positions.end), page.backlog());
        Some(page.starting_at(next))
    }

    /// The position of the next record that it will give, once that is known.
    pub fn position(&self) -> Option<u64> {
        self.next
    }

    /// While it waits for the stream to be made, this is what shows that it has missed nothing when
    /// deleted streams are forgotten.
    pub fn last_delete(&self) -> Option<u64> {
        self.last_delete
    }

    /// Takes over the [`last_delete`](Self::last_delete) of a follower that was at the same position.
    pub fn with_last_delete(self, last_delete: Option<u64>) -> Follower {
        Follower { last_delete, ..self }
    }
}
