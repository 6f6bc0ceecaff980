//! Reads routing tables and holdings into a [`View`], within a budget of memory.
//!
//! Tenants decide how many split directories their volumes have, and how long their paths are. So
//! the planner may not be able to keep every table at once, nor all of one. A table that is too large
//! is read one [window](Scope) in each round. A volume for which no room is left comes first in the
//! next round.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_client::Reader;
use gridlog_metadata::api::Holding;
use gridlog_protocol::PartitionId;

use crate::observe::each;
use crate::requests::{self, Error};
use crate::table::{Scope, Table};
use crate::view::{Part, View, Volume};
use crate::{Limits, decide};

/// What the planner keeps, in all its copies, for one partition's entries below one directory.
const SHARE_BYTES: usize = 160;
/// A job reads its table again, and may find it larger by this fraction, and by this many bytes.
const JOB_SLACK_DIVISOR: usize = 4;
const JOB_SLACK_BYTES: usize = 256 << 10;

/// The volumes of which a partition has a part, and the memory that it takes.
type Summaries = BTreeMap<PartitionId, (Vec<Holding>, u64)>;

#[derive(Default)]
pub struct Scanner {
    /// Where the next window begins, for each table that was not read to its end.
    windows: BTreeMap<String, String>,
    /// The volumes that have been left out for lack of room, in the order of their turns.
    overdue: Vec<String>,
    /// What each volume of the last view takes, and each that has had a job since it was read.
    sizes: BTreeMap<String, usize>,
}

impl Scanner {
    /// Adds the volumes that may need a job, except those that have one.
    pub async fn add_volumes(
        &mut self,
        env: &impl Reader,
        view: &mut View,
        limits: &Limits,
        has_job: impl Fn(&str) -> bool,
    ) {
        let most_bytes = view.partition_bytes(limits);
        let large = view.sizes.iter().filter(|&(_, &bytes)| bytes > most_bytes).map(|(&id, _)| id);
        let busy = view.loads.iter().filter(|&(_, &load)| load > limits.busy).map(|(&id, _)| id);
        let notable: BTreeSet<_> = large.chain(busy).chain(decide::on_full_shards(view)).collect();
        let mut summaries = read_summaries(env, view, notable.union(&view.homes).copied()).await;

        let all = summaries.iter().flat_map(|(id, (all, _))| all.iter().map(move |it| (id, it)));
        let wanted = all.filter(|(id, holding)| holding.ranges.is_some() || notable.contains(id));
        let mut paths: BTreeSet<_> = wanted.map(|(_, it)| it.path.clone()).collect();
        self.windows.retain(|path, _| paths.contains(path));
        paths.retain(|path| path.len() > 1 && !has_job(path));
        self.sizes.retain(|path, _| has_job(path));
        let room = &Cell::new(limits.tables_bytes.saturating_sub(self.sizes.values().sum()));
        let tables = self.read_tables(env, paths, limits, room).await;

        let holders: BTreeSet<_> = tables.values().flat_map(Table::holders).collect();
        let unread: Vec<_> = holders.into_iter().filter(|id| !summaries.contains_key(id)).collect();
        summaries.append(&mut read_summaries(env, view, unread).await);
        view.sizes.extend(summaries.iter().map(|(&id, &(_, bytes))| (id, bytes)));
        for (path, mut volume) in read_parts(env, view, tables, &summaries, limits).await {
            let (table, parts) = (&mut volume.table, volume.parts.values());
            let slack_bytes = table.size_bytes / JOB_SLACK_DIVISOR + JOB_SLACK_BYTES;
            table.scope.most_bytes = table.scope.most_bytes.min(table.size_bytes + slack_bytes);
            let shares: usize = parts.map(|part| part.bytes_below.len()).sum();
            self.sizes.insert(path.clone(), table.scope.most_bytes + SHARE_BYTES * shares);
            view.volumes.insert(path, volume);
        }
    }

    /// Those that are overdue are read one at a time, so that the first has all the room there is.
    async fn read_tables(
        &mut self,
        env: &impl Reader,
        mut paths: BTreeSet<String>,
        limits: &Limits,
        room: &Cell<usize>,
    ) -> BTreeMap<String, Table> {
        let read = async |path: &String| {
            let (from, most_bytes) = (self.windows.get(path).cloned(), limits.window_bytes);
            Some(requests::table_within(env, path, Scope { from, most_bytes }, room).await)
        };
        let mut outcomes = Vec::new();
        for path in self.overdue.iter().filter_map(|path| paths.take(path)) {
            outcomes.extend(read(&path).await.map(|outcome| (path, outcome)));
        }
        outcomes.extend(each(paths, read).await);

        self.overdue.clear();
        let mut tables = BTreeMap::new();
        for (path, outcome) in outcomes {
            match outcome {
                Ok(Some(table)) => {
                    self.windows.remove(&path);
                    self.windows.extend(table.next.clone().map(|next| (path.clone(), next)));
                    tables.insert(path, table);
                }
                Ok(None) => self.overdue.push(path),
                Err(_) => {}
            }
        }
        tables
    }
}

async fn read_summaries(
    env: &impl Reader,
    view: &View,
    partitions: impl IntoIterator<Item = PartitionId>,
) -> Summaries {
    // Asking a shard that is down would only hold up the round.
    let is_up = |id: &PartitionId| view.shards.contains_key(&view.placement.shard_of(*id));
    let partitions = partitions.into_iter().filter(is_up);
    each(partitions, async |&id| requests::volumes_in(env, id).await.ok()).await
}

/// A table whose holders are being asked what they have below each of its directories.
struct Unfinished {
    table: Table,
    /// Its directories, each with whether there was no room to note what some holder has of it.
    directories: BTreeMap<Arc<str>, Cell<bool>>,
}

/// Leaves out a volume if any of its holders cannot be read. One whose shard is down counts as empty.
async fn read_parts(
    env: &impl Reader,
    view: &View,
    mut tables: BTreeMap<String, Table>,
    summaries: &Summaries,
    limits: &Limits,
) -> Vec<(String, Volume)> {
    let is_known = |&id: &PartitionId| summaries.contains_key(&id) || view.is_down(id);
    tables.retain(|_, table| table.holders().iter().all(is_known));
    let unfinished = |(path, table): (String, Table)| {
        let directories = table.directories.keys().map(|it| (Arc::from(&**it), Cell::new(false)));
        (path, Unfinished { directories: directories.collect(), table })
    };
    let all: BTreeMap<_, _> = tables.into_iter().map(unfinished).collect();
    // Each volume is sure of an equal part of the room for shares.
    let most_shares = limits.shares_bytes / SHARE_BYTES / all.len().max(1);
    let rooms = BTreeMap::from_iter(all.keys().map(|path| (path, Cell::new(most_shares))));
    let spare = &Cell::new(limits.shares_bytes / SHARE_BYTES);
    let pairs =
        all.iter().flat_map(|(path, it)| it.table.holders().into_iter().map(move |id| (path, id)));
    let read = async |&(path, id): &(&String, PartitionId)| {
        let Some(summary) = summaries.get(&id) else { return Some(Part::default()) };
        let has_room = || [&rooms[path], spare].into_iter().any(|room| take(room, 1));
        read_part(env, (path, &all[path]), (id, summary), has_room).await.ok()
    };
    let parts = each(pairs, read).await.into_iter();
    let mut parts: BTreeMap<_, _> =
        parts.map(|((path, id), it)| ((path.clone(), id), it)).collect();

    let finished = |(path, Unfinished { mut table, directories }): (String, _)| {
        let lacking = directories.into_iter().filter(|(_, is_lacking)| is_lacking.get());
        table.incomplete.extend(lacking.map(|(directory, _)| directory.to_string()));
        let part = |id| Some((id, parts.remove(&(path.clone(), id))?));
        let parts = table.holders().into_iter().map(part).collect::<Option<_>>()?;
        Some((path, Volume { table, parts }))
    };
    all.into_iter().filter_map(finished).collect()
}

/// A partition's memory is shared out between its volumes and directories by their entries.
async fn read_part(
    env: &impl Reader,
    (volume, Unfinished { table, directories }): (&str, &Unfinished),
    (id, (volumes, size_bytes)): (PartitionId, &(Vec<Holding>, u64)),
    has_room: impl Fn() -> bool,
) -> Result<Part, Error> {
    let bytes_per_entry = size_bytes / volumes.iter().map(|it| it.entries).sum::<u64>().max(1);
    let own = volumes.iter().find(|it| it.path == volume).map(|it| it.entries);
    let entries = own.unwrap_or(0);
    let mut bytes_below = BTreeMap::from_iter(own.map(|it| (volume.into(), it * bytes_per_entry)));
    let note = |Holding { path, entries, .. }| match directories.get_key_value(&*path) {
        Some((path, _)) if has_room() => {
            bytes_below.insert(path.clone(), entries * bytes_per_entry);
        }
        Some((_, is_lacking)) => is_lacking.set(true),
        None => {}
    };
    if directories.len() > 1 {
        requests::for_each_holding(env, id, volume, table, note).await?;
    }
    Ok(Part { bytes: entries * bytes_per_entry, entries, bytes_below })
}

/// Takes `amount` from `room`, if it has that much.
pub fn take(room: &Cell<usize>, amount: usize) -> bool {
    room.get().checked_sub(amount).map(|left| room.set(left)).is_some()
}
