//! Listing streams, and forgetting deleted ones. A name decides its stream's partition, so both ask every partition.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_log_client::Failure;
use gridlog_machine::{PartitionId, codec};
use serde::{Deserialize, Serialize};

use crate::api::{Answer, Info, Op, Request};
use crate::client::{Error, Streams, decode};

const READS_AT_ONCE: usize = 128;
/// A page ends after this many partitions, or once it has this many streams.
const PARTITIONS_IN_A_PAGE: u16 = 2048;
const STREAMS_IN_A_PAGE: usize = 1000;

/// A stream's name, and what it holds.
pub type Listed = (String, Info);

/// Where a page of a list begins. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListCursor {
    partition: u16,
    after: Option<String>,
}

impl Streams {
    /// The stream `top` and those whose names begin with that and a `/`, in byte order. An empty
    /// `top` stands for all. A stream that is made or deleted meanwhile may or may not be listed.
    pub async fn list(&self, top: &str) -> Result<Vec<Listed>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(ListCursor::default()));
        while let Some(cursor) = next {
            let page;
            (page, next) = self.list_page(top, cursor).await?;
            all.extend(page);
        }
        all.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        Ok(all)
    }

    /// A part of [`list`](Self::list) in no order, which may be empty, and where the next begins.
    pub async fn list_page(
        &self,
        top: &str,
        from: ListCursor,
    ) -> Result<(Vec<Listed>, Option<ListCursor>), Error> {
        let top = top.strip_suffix('/').unwrap_or(top);
        let last = from.partition.saturating_add(PARTITIONS_IN_A_PAGE - 1);
        let later = (from.partition..=last).skip(1).map(start_of);
        let asked = stream::iter([from].into_iter().chain(later)).map(|at| self.list_at(top, at));
        let (mut answers, mut page) = (asked.buffered(READS_AT_ONCE), Vec::new());
        while let Some(mut answer) = answers.next().await {
            loop {
                let (streams, next) = answer?;
                page.extend(streams);
                match next {
                    _ if page.len() >= STREAMS_IN_A_PAGE => return Ok((page, next)),
                    Some(rest) if rest.after.is_some() => answer = self.list_at(top, rest).await,
                    _ => break,
                }
            }
        }
        Ok((page, last.checked_add(1).map(start_of)))
    }

    /// Frees what is kept of the deleted streams of a volume, or of all volumes if that is empty, and
    /// says how many there were. A new stream of the volume may then start at a position above 0,
    /// since no name may give out a position twice.
    ///
    /// It is not atomic. If it fails as [`Failure::Unknown`], a part may be done: run it again.
    pub async fn forget_deleted(&self, volume: &str) -> Result<u64, Error> {
        // Each partition takes a write of its own, so no one number can serve.
        let streams = &Streams { numbered: None, ..self.clone() };
        let count = async |partition, op| match decode(
            &streams.send_to(partition, Request { stream: volume, op }).await?,
        )? {
            Answer::Count(count) => Ok(count),
            _ => Err(Error::Unreadable),
        };
        let has_begun = AtomicBool::new(false);
        let forget = async |partition| match count(partition, Op::CountDeleted).await? {
            0 => Ok(0),
            _ => {
                has_begun.store(true, Relaxed);
                count(partition, Op::Forget).await
            }
        };
        let counts = stream::iter(0..=u16::MAX).map(|id| forget(PartitionId(id)));
        let sum = counts.buffer_unordered(READS_AT_ONCE).try_fold(0, async |sum, it| Ok(sum + it));
        sum.await.map_err(|error| match error {
            Error::Failed(why) if why != Failure::Denied && has_begun.load(Relaxed) => {
                Failure::Unknown.into()
            }
            other => other,
        })
    }

    /// One answer of one partition, and the place after it.
    async fn list_at(
        &self,
        top: &str,
        ListCursor { partition, after }: ListCursor,
    ) -> Result<(Vec<Listed>, Option<ListCursor>), Error> {
        let request = Request { stream: top, op: Op::List { after: after.as_deref() } };
        let answer = self.send_to(PartitionId(partition), request).await?;
        let Answer::Listing { streams, more_after } = decode(&answer)? else {
            return Err(Error::Unreadable);
        };
        let streams = codec::decode_each(streams).collect::<Result<_, _>>();
        let rest = more_after.map(|name| ListCursor { partition, after: Some(name.into()) });
        let next = rest.or(partition.checked_add(1).map(start_of));
        Ok((streams.map_err(|_| Error::Unreadable)?, next))
    }
}

fn start_of(partition: u16) -> ListCursor {
    ListCursor { partition, after: None }
}
