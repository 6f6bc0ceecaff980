//! The namespace's operations on layout, each sent once to the partitions that the caller names.

use gridlog_client::{Failure, Reader};
use gridlog_metadata::api::{
    self, Answer, Holding, Op, Options, Redirect, Reply, Sizes, decode_reply,
};
use gridlog_protocol::{PartitionId, Route, codec};

use crate::Writer;
use crate::interval::Names;
use crate::table::{Span, Table};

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
    #[error("no serving shard has both room and an unused partition; see `gridlog shard list`")]
    NoDestination,
    #[error("the cluster's answer cannot be read; run matching releases of gridlog")]
    Unreadable,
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
        Ok(Reply::Redirect(_)) => Err(Error::Changed),
        _ => Err(Error::Unreadable),
    }
}

pub async fn table(env: &impl Reader, volume: &str) -> Result<Table, Error> {
    let (mut table, mut after) = (Table::unsplit(volume), None);
    loop {
        let op = Op::Table { path: volume, after: after.as_deref() };
        let Answer::Table { directories, more } = read(env, table.home, op).await? else {
            return Err(Error::Unreadable);
        };
        after = directories.last().map(|last| last.path.clone());
        table.extend(directories);
        if !more || after.is_none() {
            return Ok(table);
        }
    }
}

pub async fn sizes(env: &impl Reader, span: &Span, stride: u64) -> Result<Sizes, Error> {
    let (path, Names { start, end }) = (&span.directory, &span.names);
    match read(env, span.owner, Op::Sizes { path, start, end: end.as_deref(), stride }).await? {
        Answer::Sizes(sizes) => Ok(sizes),
        _ => Err(Error::Unreadable),
    }
}

/// All that a partition holds, and the memory that it takes.
pub async fn holdings(
    env: &impl Reader,
    partition: PartitionId,
) -> Result<(Vec<Holding>, u64), Error> {
    let mut all: Vec<Holding> = Vec::new();
    loop {
        let op = Op::Holdings { after: all.last().map(|last| &*last.path) };
        let Answer::Holdings { holdings, size_bytes, more } = read(env, partition, op).await?
        else {
            return Err(Error::Unreadable);
        };
        let is_last = !more || holdings.is_empty();
        all.extend(holdings);
        if is_last {
            return Ok((all, size_bytes));
        }
    }
}
