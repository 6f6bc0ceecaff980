//! The namespace's operations on layout, each sent once to the partitions that the caller names.

use std::cell::Cell;

use gridlog_client::{Failure, Reader};
use gridlog_metadata::api::{
    self, Answer, Holding, Op, Options, Redirect, Reply, Sizes, decode_reply,
};
use gridlog_protocol::{PartitionId, Route, codec};

use crate::Writer;
use crate::interval::{Names, tree_order, volume_path};
use crate::scan::take;
use crate::table::{Scope, Span, Table, just_beyond};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Rejected(#[from] api::Error),
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the volume's routing table is full; try again once some of it has been merged")]
    TableFull,
    #[error("the directory kept changing while its entries were being moved; try again")]
    Changed,
    #[error(
        "a directory in the range is too large to move in one piece, and one that is over 128 names deep \
         is never divided; split elsewhere, or rename it to a shorter path"
    )]
    TooLarge,
    #[error("no serving shard has both room and an unused partition; see `gridlog shard list`")]
    NoDestination,
    #[error("the cluster's answer cannot be read; run matching releases of gridlog")]
    Unreadable,
    #[error(
        "a replica differs from its peers; first follow 'If replicas differ' in docs/troubleshooting.md"
    )]
    Diverged,
}

pub async fn read(env: &impl Reader, partition: PartitionId, op: Op<'_>) -> Result<Answer, Error> {
    answer_in(&env.read(partition, &codec::encode(&op)).await?)
}

/// Runs a transaction of the volume's home partition and `others`. See [`Options::makes_room`].
pub async fn write(
    env: &impl Writer,
    others: &[PartitionId],
    op: Op<'_>,
    makes_room: bool,
) -> Result<(), Error> {
    let home = api::partition_of(op.path());
    let route = Route::many(std::iter::once(home).chain(others.iter().copied()));
    let mut command = codec::encode(&op);
    Options { makes_room, ..Options::default() }.append_to(&mut command);
    answer_in(&env.write(route, &command).await?).map(drop)
}

fn answer_in(result: &[u8]) -> Result<Answer, Error> {
    match decode_reply(result) {
        Ok(Reply::Ok(answer)) => Ok(answer),
        Ok(Reply::Err(error)) => Err(error.into()),
        Ok(Reply::Redirect(Redirect::TableFull)) => Err(Error::TableFull),
        Ok(Reply::Redirect(Redirect::TooLarge)) => Err(Error::TooLarge),
        Ok(Reply::Redirect(_)) => Err(Error::Changed),
        _ => Err(Error::Unreadable),
    }
}

pub async fn table(env: &impl Reader, volume: &str, scope: Scope) -> Result<Table, Error> {
    let table = table_within(env, volume, scope, &Cell::new(usize::MAX)).await?;
    Ok(table.expect("there is room for any table"))
}

/// Takes the table's size from `room` as it is read. Gives `None`, and takes nothing, if that runs out.
pub async fn table_within(
    env: &impl Reader,
    volume: &str,
    scope: Scope,
    room: &Cell<usize>,
) -> Result<Option<Table>, Error> {
    let (mut table, mut after, mut taken) = (Table { scope, ..Table::unsplit(volume) }, None, 0);
    let failure = loop {
        let op = Op::Table { path: volume, after: after.as_deref() };
        let (directories, more) = match read(env, table.home, op).await {
            Ok(Answer::Table { directories, more }) => (directories, more),
            other => break other.and(Err(Error::Unreadable)),
        };
        after = directories.last().map(|last| table.scope.resume_after(&last.path));
        table.extend(directories);
        if !take(room, table.size_bytes - taken) {
            break Ok(None);
        }
        taken = table.size_bytes;
        if !more || after.is_none() || table.next.is_some() {
            return Ok(Some(table));
        }
    };
    room.set(room.get() + taken);
    failure
}

pub async fn sizes(env: &impl Reader, span: &Span, stride: u64) -> Result<Sizes, Error> {
    let (path, Names { start, end }) = (&span.directory, &span.names);
    match read(env, span.owner, Op::Sizes { path, start, end: end.as_deref(), stride }).await? {
        Answer::Sizes(sizes) => Ok(sizes),
        _ => Err(Error::Unreadable),
    }
}

/// The volumes of which a partition has a part, without their ranges, and the memory that it takes.
pub async fn volumes_in(
    env: &impl Reader,
    partition: PartitionId,
) -> Result<(Vec<Holding>, u64), Error> {
    let (mut volumes, mut after) = (Vec::new(), None);
    loop {
        let (page, size_bytes, more) = holdings(env, partition, after.as_deref()).await?;
        after = page.last().map(|last| just_beyond(volume_path(&last.path)));
        let page = page.into_iter().filter(|it| volume_path(&it.path) == it.path);
        volumes.extend(page.map(|it| Holding { ranges: it.ranges.map(|_| Vec::new()), ..it }));
        if !more || after.is_none() {
            return Ok((volumes, size_bytes));
        }
    }
}

/// Visits what a partition holds below a volume, at least of all the directories in `table`.
pub async fn for_each_holding(
    env: &impl Reader,
    partition: PartitionId,
    volume: &str,
    table: &Table,
    mut visit: impl FnMut(Holding),
) -> Result<(), Error> {
    let is_past = |path: &str| {
        volume_path(path) != volume
            || table.next.as_ref().is_some_and(|next| tree_order(next, path).is_le())
    };
    let mut after = Some(table.scope.resume_after(volume));
    while let Some(last) = after {
        let (page, _, more) = holdings(env, partition, Some(&last)).await?;
        let last = page.last().filter(|last| more && !is_past(&last.path));
        after = last.map(|last| table.scope.resume_after(&last.path));
        page.into_iter().for_each(&mut visit);
    }
    Ok(())
}

async fn holdings(
    env: &impl Reader,
    partition: PartitionId,
    after: Option<&str>,
) -> Result<(Vec<Holding>, u64, bool), Error> {
    match read(env, partition, Op::Holdings { after }).await? {
        Answer::Holdings { holdings, size_bytes, more } => Ok((holdings, size_bytes, more)),
        _ => Err(Error::Unreadable),
    }
}
